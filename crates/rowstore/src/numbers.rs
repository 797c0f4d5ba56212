//! Columns whose values each fit into an `i64`. A float is its bits, and a `numeric` counts units of its last digit.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use freshet_plan::Type;
use freshet_rows::data_type;

/// Calls `$then` with the Arrow type of a type of numbers, and with its conversions to and from `i64`.
macro_rules! with_type {
    ($ty:expr, $then:ident($($arg:expr),*)) => {
        match $ty {
            Type::Int2 => $then::<Int16Type>($($arg),*, i64::from, |it| it as i16),
            Type::Int4 => $then::<Int32Type>($($arg),*, i64::from, |it| it as i32),
            Type::Date => $then::<Date32Type>($($arg),*, i64::from, |it| it as i32),
            Type::Int8 => $then::<Int64Type>($($arg),*, i64::from, i64::from),
            Type::Timestamp | Type::TimestampTz => $then::<TimestampMicrosecondType>($($arg),*, i64::from, i64::from),
            Type::Float8 => $then::<Float64Type>($($arg),*, |it| it.to_bits() as i64, |it| f64::from_bits(it as u64)),
            Type::Numeric { .. } => $then::<Decimal128Type>($($arg),*, |it| it as i64, i128::from),
            other => unreachable!("{other:?} is no type of numbers"),
        }
    };
}

pub fn are_of(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz | Float8 | Numeric { .. })
}

/// A column's values, with any number for a NULL. It is `None` for other types, or if a `numeric` is too long.
pub fn of(ty: Type, column: &dyn Array) -> Option<Vec<i64>> {
    fn each<T: ArrowPrimitiveType>(
        column: &dyn Array,
        to: impl Fn(T::Native) -> i64,
        from: impl Fn(i64) -> T::Native,
    ) -> Option<Vec<i64>> {
        let values = column.as_primitive::<T>().values();
        let fits = size_of::<T::Native>() <= size_of::<i64>() || values.iter().all(|value| from(to(*value)) == *value);
        fits.then(|| values.iter().map(|value| to(*value)).collect())
    }
    if are_of(ty) { with_type!(ty, each(column)) } else { None }
}

/// The inverse of [`of`].
pub fn column(ty: Type, numbers: Vec<i64>, nulls: Option<NullBuffer>) -> ArrayRef {
    fn each<T: ArrowPrimitiveType>(
        (ty, numbers, nulls): (Type, Vec<i64>, Option<NullBuffer>),
        _: impl Fn(T::Native) -> i64,
        from: impl Fn(i64) -> T::Native,
    ) -> ArrayRef {
        let (values, nulls) = (Vec::from_iter(numbers.into_iter().map(from)), nulls.filter(|it| it.null_count() > 0));
        Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type(ty)))
    }
    with_type!(ty, each((ty, numbers, nulls)))
}
