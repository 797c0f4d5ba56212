//! Conversions between the plan's types and values, and Arrow's.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, PrimitiveArray, StringArray,
};
use arrow::datatypes::*;
use freshet_plan::{Type, Value, held_as_bytes};

/// The Arrow type in which columns of this SQL type are held.
pub fn data_type(ty: Type) -> DataType {
    match ty {
        Type::Bool => DataType::Boolean,
        Type::Int2 => DataType::Int16,
        Type::Int4 => DataType::Int32,
        Type::Int8 => DataType::Int64,
        Type::Float4 => DataType::Float32,
        Type::Float8 => DataType::Float64,
        Type::Numeric { scale, .. } => DataType::Decimal128(38, scale as i8),
        Type::Text => DataType::Utf8,
        held_as_bytes!() => DataType::Binary,
        Type::Uuid => DataType::FixedSizeBinary(16),
        Type::Date => DataType::Date32,
        Type::Time => DataType::Time64(TimeUnit::Microsecond),
        Type::Timestamp | Type::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
    }
}

/// The value in one row of an array, whose Arrow type must be one that [`data_type`] returns.
pub fn value_at(array: &dyn Array, row: usize) -> Value {
    if array.is_null(row) {
        return Value::Null;
    }
    match array.data_type() {
        DataType::Boolean => Value::Bool(array.as_boolean().value(row)),
        DataType::Int16 => Value::Int(array.as_primitive::<Int16Type>().value(row).into()),
        DataType::Int32 => Value::Int(array.as_primitive::<Int32Type>().value(row).into()),
        DataType::Int64 => Value::Int(array.as_primitive::<Int64Type>().value(row)),
        DataType::Float32 => Value::Float(f64::from(array.as_primitive::<Float32Type>().value(row)).to_bits()),
        DataType::Float64 => Value::Float(array.as_primitive::<Float64Type>().value(row).to_bits()),
        DataType::Decimal128(..) => Value::Numeric(array.as_primitive::<Decimal128Type>().value(row)),
        DataType::Utf8 => Value::Text(array.as_string::<i32>().value(row).to_owned()),
        DataType::Binary => Value::Bytes(array.as_binary::<i32>().value(row).to_vec()),
        DataType::FixedSizeBinary(_) => Value::Bytes(array.as_fixed_size_binary().value(row).to_vec()),
        DataType::Date32 => Value::Int(array.as_primitive::<Date32Type>().value(row).into()),
        DataType::Time64(_) => Value::Int(array.as_primitive::<Time64MicrosecondType>().value(row)),
        DataType::Timestamp(..) => Value::Int(array.as_primitive::<TimestampMicrosecondType>().value(row)),
        DataType::Interval(_) => {
            let interval = array.as_primitive::<IntervalMonthDayNanoType>().value(row);
            Value::Interval { months: interval.months, days: interval.days, micros: interval.nanoseconds / 1000 }
        }
        other => unreachable!("no type is held as {other}"),
    }
}

/// Builds an array from values, each of which must be NULL or of the type `ty`.
pub fn array_of<'a>(ty: Type, values: impl IntoIterator<Item = &'a Value>) -> ArrayRef {
    macro_rules! each {
        ($pattern:pat => $native:expr) => {
            values.into_iter().map(|value| match value {
                Value::Null => None,
                $pattern => Some($native),
                other => panic!("{other:?} is not a {ty:?}"),
            })
        };
    }
    match ty {
        Type::Bool => Arc::new(BooleanArray::from_iter(each!(Value::Bool(flag) => *flag))),
        Type::Int2 => primitive::<Int16Type>(ty, each!(Value::Int(int) => *int as i16)),
        Type::Int4 => primitive::<Int32Type>(ty, each!(Value::Int(int) => *int as i32)),
        Type::Int8 => primitive::<Int64Type>(ty, each!(Value::Int(int) => *int)),
        Type::Float4 => primitive::<Float32Type>(ty, each!(Value::Float(bits) => f64::from_bits(*bits) as f32)),
        Type::Float8 => primitive::<Float64Type>(ty, each!(Value::Float(bits) => f64::from_bits(*bits))),
        Type::Numeric { .. } => primitive::<Decimal128Type>(ty, each!(Value::Numeric(unscaled) => *unscaled)),
        Type::Text => Arc::new(StringArray::from_iter(each!(Value::Text(text) => text))),
        held_as_bytes!() => Arc::new(BinaryArray::from_iter(each!(Value::Bytes(bytes) => bytes))),
        Type::Uuid => uuids(each!(Value::Bytes(bytes) => bytes)),
        Type::Date => primitive::<Date32Type>(ty, each!(Value::Int(int) => *int as i32)),
        Type::Time => primitive::<Time64MicrosecondType>(ty, each!(Value::Int(int) => *int)),
        Type::Timestamp | Type::TimestampTz => {
            primitive::<TimestampMicrosecondType>(ty, each!(Value::Int(int) => *int))
        }
        Type::Interval => primitive::<IntervalMonthDayNanoType>(
            ty,
            each!(Value::Interval { months, days, micros } => {
                IntervalMonthDayNano::new(*months, *days, micros.saturating_mul(1000))
            }),
        ),
    }
}

fn primitive<T: ArrowPrimitiveType>(ty: Type, values: impl Iterator<Item = Option<T::Native>>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter(values).with_data_type(data_type(ty)))
}

pub(crate) fn uuids(values: impl Iterator<Item = Option<impl AsRef<[u8]>>>) -> ArrayRef {
    Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, 16).expect("a UUID has 16 bytes"))
}
