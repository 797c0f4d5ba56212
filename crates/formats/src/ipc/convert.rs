//! Converts an array of whatever Arrow type the client chose into the column's own type.
//!
//! Arrow's cast is used where it is known to be right, and preserves every value. Anything else is converted through
//! text, one value at a time. That gives the same results as the text formats, and finds the row that is at fault.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, is_null, take};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Field, Fields, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use freshet_plan::Type;
use freshet_rows::data_type;
use freshet_scalar::{calendar, type_name};

use super::malformed;
use crate::builder::Builder;
use crate::target::Target;
use crate::{DECODED_BYTES_MAX, RowError};

/// Refuses a field that we can't read, or whose stored values only encode those that its writer meant.
pub(super) fn check_readable(field: &Field) -> Result<(), String> {
    if field.extension_type_name() == Some("pandas.period") {
        return Err("a pandas Period is stored as a bare count; convert it with to_timestamp() or astype(str)".into());
    }
    check_type(field.data_type())
}

fn check_type(ty: &DataType) -> Result<(), String> {
    match ty {
        DataType::Dictionary(_, values) if !matches!(**values, DataType::Dictionary(..)) => check_type(values),
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => check_readable(item),
        DataType::Struct(fields) if is_variant(fields) => Err("can't read a VARIANT; cast it to JSON first".into()),
        DataType::Struct(fields) => fields.iter().try_for_each(|field| check_readable(field)),
        DataType::Null | DataType::Boolean | DataType::FixedSizeBinary(1..) => Ok(()),
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => Ok(()),
        _ if ty.is_primitive() || ty.is_string() => Ok(()),
        _ => Err(format!("can't read Arrow's {ty}")),
    }
}

/// Parquet's `VARIANT` is known by its fields, since not all writers mark it.
fn is_variant(fields: &Fields) -> bool {
    let has_bytes = |name| fields.find(name).is_some_and(|(_, field)| is_binary(field.data_type()));
    let is_shredded = fields.find("typed_value").is_some();
    has_bytes("metadata")
        && fields.len() > 1
        && fields.len() == 1 + usize::from(has_bytes("value")) + usize::from(is_shredded)
}

fn is_binary(ty: &DataType) -> bool {
    matches!(ty, DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_))
}

pub(super) fn convert(array: ArrayRef, column: usize, ty: Type, target: &mut Target) -> Result<ArrayRef, RowError> {
    target.reserve(expansion(&array))?;
    let array = plain(array, ty).map_err(malformed)?;
    let array = super::zones::apply(array, ty).map_err(|reason| target.error(0, Some(column), reason))?;
    if array.logical_null_count() == array.len() {
        return Ok(new_null_array(&data_type(ty), array.len()));
    }
    if array.data_type().is_nested() {
        return super::nested::convert(&array, column, ty, target);
    }
    if let Some(converted) = cast_whole(&array, ty).filter(|converted| is_in_range(converted, ty)) {
        return Ok(converted);
    }
    match super::infinities::split(&array, ty).map_err(malformed)? {
        Some((finite, infinite)) => {
            let converted = convert(finite, column, ty, target)?;
            zip(&is_null(&infinite).map_err(malformed)?, &converted, &infinite).map_err(malformed)
        }
        None => through_text(&array, ty, target.builder(ty))
            .map_err(|(row, reason)| target.error(row, Some(column), reason)),
    }
}

/// The number of bytes that the array's strings and lists will take once each row has its own copy. In a dictionary or a view
/// array, many rows can share one value, so this can be far more than the array's own size.
pub(super) fn expansion(array: &dyn Array) -> usize {
    fn lengths(values: &dyn Array, rows: impl Iterator<Item = usize>) -> usize {
        match values.data_type() {
            DataType::Utf8 => sum(rows, values.as_string::<i32>(), |array, row| array.value(row).len()),
            DataType::LargeUtf8 => sum(rows, values.as_string::<i64>(), |array, row| array.value(row).len()),
            DataType::Utf8View => sum(rows, values.as_string_view(), |array, row| array.value(row).len()),
            DataType::Binary => sum(rows, values.as_binary::<i32>(), |array, row| array.value(row).len()),
            DataType::LargeBinary => sum(rows, values.as_binary::<i64>(), |array, row| array.value(row).len()),
            DataType::BinaryView => sum(rows, values.as_binary_view(), |array, row| array.value(row).len()),
            DataType::FixedSizeBinary(width) => rows.count() * *width as usize,
            _ => 0,
        }
    }
    fn sum<A>(rows: impl Iterator<Item = usize>, array: &A, length: impl Fn(&A, usize) -> usize) -> usize {
        rows.map(|row| length(array, row)).sum()
    }
    match array.as_any_dictionary_opt() {
        Some(dictionary) if dictionary.values().data_type().is_nested() && !dictionary.values().is_empty() => {
            let (values, mut sizes, mut total) = (dictionary.values(), HashMap::new(), 0_usize);
            for key in dictionary.normalized_keys() {
                total = total.saturating_add(*sizes.entry(key).or_insert_with(|| copied_bytes(&values.slice(key, 1))));
                if total > DECODED_BYTES_MAX {
                    break;
                }
            }
            total
        }
        Some(dictionary) if dictionary.values().is_empty() => lengths(dictionary.values(), std::iter::empty()),
        Some(dictionary) => lengths(dictionary.values(), dictionary.normalized_keys().into_iter()),
        None if matches!(array.data_type(), DataType::Utf8View | DataType::BinaryView) => {
            lengths(array, 0..array.len())
        }
        None => 0,
    }
}

/// About how many bytes a copy of all the array's values takes, at any depth.
fn copied_bytes(array: &dyn Array) -> usize {
    const VALUE_BYTES: usize = 16;
    let of_children = match (super::nested::items(array), array.as_struct_opt()) {
        (Some((items, _)), _) => copied_bytes(&items),
        (_, Some(rows)) => rows.columns().iter().map(|column| copied_bytes(column)).fold(0, usize::saturating_add),
        _ if array.as_any_dictionary_opt().is_some() => expansion(array),
        _ => array.to_data().get_slice_memory_size().unwrap_or(0).saturating_add(expansion(array)),
    };
    of_children.saturating_add(array.len().saturating_mul(VALUE_BYTES))
}

/// Expands a dictionary array. A narrow float that is to become an integer is widened, since its shortest text may be
/// that of another integer.
fn plain(array: ArrayRef, ty: Type) -> Result<ArrayRef, ArrowError> {
    match (array.as_any_dictionary_opt(), array.data_type()) {
        (_, DataType::Dictionary(..)) if array.null_count() == array.len() => {
            Ok(new_null_array(&DataType::Null, array.len()))
        }
        (Some(dictionary), _) => plain(take(dictionary.values(), dictionary.keys(), None)?, ty),
        (_, DataType::Float16 | DataType::Float32) if data_type(ty).is_integer() => cast(&array, &DataType::Float64),
        _ => Ok(array),
    }
}

fn cast_whole(array: &ArrayRef, ty: Type) -> Option<ArrayRef> {
    let (from, to) = (array.data_type(), data_type(ty));
    let is_safe = match ty {
        // These types are stored in an encoding of our own, and a client's bytes can't be trusted to be valid in it.
        _ if to == DataType::Binary && ty != Type::Bytea => false,
        _ if *from == to => return Some(array.clone()),
        Type::Int2 | Type::Int4 | Type::Int8 => from.is_integer() || from.is_floating(),
        Type::Float4 | Type::Float8 => from.is_integer() || from.is_floating(),
        Type::Numeric { scale, .. } => {
            from.is_integer() || matches!(from, DataType::Decimal128(_, own) if *own as u8 == scale)
        }
        Type::Text | Type::Bytea => is_binary(from) || from.is_string() && ty == Type::Text,
        // Arrow's cast would cut the nanoseconds off, and a text's are rounded.
        Type::Timestamp | Type::TimestampTz if matches!(from, DataType::Timestamp(TimeUnit::Nanosecond, _)) => {
            let nanos = array.as_primitive::<TimestampNanosecondType>();
            return Some(Arc::new(
                nanos.unary::<_, TimestampMicrosecondType>(calendar::round_nanos).with_data_type(to),
            ));
        }
        Type::Timestamp | Type::TimestampTz => matches!(from, DataType::Timestamp(..)),
        Type::Interval => matches!(from, DataType::Duration(_) | DataType::Interval(_)),
        _ => false,
    };
    // Arrow's cast turns a value that does not fit into NULL, which the count of NULLs reveals. But a float silently
    // loses its fraction or range, so floats are cast back and compared.
    let converted = is_safe.then(|| cast(array, &to).ok())??;
    let is_exact = || !from.is_floating() || cast(&converted, from).is_ok_and(|back| *back == **array);
    (converted.null_count() == array.null_count() && is_exact()).then_some(converted)
}

/// Whether all values are within the SQL type's range, which is narrower than that of its Arrow type.
fn is_in_range(array: &ArrayRef, ty: Type) -> bool {
    fn all<T: arrow::datatypes::ArrowPrimitiveType>(array: &ArrayRef, test: impl Fn(T::Native) -> bool) -> bool {
        let array = array.as_primitive::<T>();
        array.values().iter().all(|value| test(*value)) || array.iter().flatten().all(test)
    }
    match ty {
        Type::Numeric { precision, .. } => {
            let limit = 10_u128.pow(precision.into());
            all::<Decimal128Type>(array, |units| units.unsigned_abs() < limit)
        }
        Type::Date => all::<Date32Type>(array, |days| calendar::date(days.into()).is_ok()),
        Type::Time => all::<Time64MicrosecondType>(array, |micros| (0..=calendar::DAY).contains(&micros)),
        Type::Timestamp | Type::TimestampTz => {
            all::<TimestampMicrosecondType>(array, |micros| calendar::timestamp(micros).is_ok())
        }
        Type::Interval => all::<IntervalMonthDayNanoType>(array, |interval| interval.nanoseconds % 1000 == 0),
        _ => true,
    }
}

/// Reads a column of WKB, which is how GeoParquet and GeoArrow hold shapes.
fn shapes(array: &ArrayRef, mut builder: Builder) -> Result<ArrayRef, (usize, String)> {
    let array = cast(array, &DataType::Binary).map_err(|error| (0, error.to_string()))?;
    for (row, wkb) in array.as_binary::<i32>().iter().enumerate() {
        match wkb {
            Some(wkb) => builder.push_shape(wkb).map_err(|error| (row, error.to_string()))?,
            None => builder.push_null(),
        }
    }
    Ok(builder.finish())
}

/// Converts each value by printing and parsing it. The error has the offending row, counted from 0, and the reason.
fn through_text(array: &ArrayRef, ty: Type, mut builder: Builder) -> Result<ArrayRef, (usize, String)> {
    if is_binary(array.data_type()) && ty.as_shape().is_some() {
        return shapes(array, builder);
    }
    if is_binary(array.data_type()) && ty != Type::Uuid {
        let culprit =
            (0..array.len()).find(|&row| array.is_valid(row) && cast_whole(&array.slice(row, 1), ty).is_none());
        return Err((culprit.unwrap_or(0), format!("these bytes are not valid as {}", type_name(ty))));
    }
    let options = FormatOptions::new().with_display_error(false);
    let formatter = ArrayFormatter::try_new(array, &options).map_err(|error| (0, error.to_string()))?;
    let mut text = String::new();
    for row in 0..array.len() {
        if array.is_null(row) {
            builder.push_null();
            continue;
        }
        text.clear();
        formatter.value(row).write(&mut text).map_err(|error| (row, error.to_string()))?;
        // Accept a whole float as an integer, because data frames turn a column of integers into floats in order to
        // hold NULLs.
        let text = text.strip_suffix(".0").filter(|_| array.data_type().is_floating()).unwrap_or(&text);
        let is_count = array.data_type().is_numeric() && matches!(ty, Type::Timestamp | Type::TimestampTz);
        let pushed = if is_count { builder.push_json(text) } else { builder.push(text) };
        pushed.map_err(|error| (row, error.to_string()))?;
    }
    Ok(builder.finish())
}
