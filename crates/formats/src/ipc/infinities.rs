//! Infinite dates and timestamps in Arrow and Parquet. Neither format defines them, and their writers use the ends of
//! the integers. In nanoseconds those are ordinary times, of the years 1677 and 2262, and are read as such.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, is_not_null, nullif};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use freshet_plan::{Type, Value};
use freshet_rows::array_of;

/// Splits an array into its finite values and its infinite ones, each with NULL in place of the others. The infinite
/// ones are converted to `ty`. Returns `None` if there is none, or if `ty` can't hold them.
pub(super) fn split(array: &ArrayRef, ty: Type) -> Result<Option<(ArrayRef, ArrayRef)>, ArrowError> {
    let end = match array.data_type() {
        DataType::Date32 => i32::MAX.into(),
        DataType::Timestamp(unit, _) if *unit != TimeUnit::Nanosecond => i64::MAX,
        _ => return Ok(None),
    };
    let [Ok(last), Ok(first)] = ["infinity", "-infinity"].map(|name| freshet_scalar::parse(name, ty)) else {
        return Ok(None);
    };
    let counts = cast(array, &DataType::Int64)?;
    let values = counts.as_primitive::<Int64Type>().iter().map(|count| match count {
        Some(count) if count == end => &last,
        Some(count) if count <= -end => &first,
        _ => &Value::Null,
    });
    let infinite = array_of(ty, values);
    let is_infinite = is_not_null(&infinite)?;
    Ok(if is_infinite.true_count() > 0 { Some((nullif(array, &is_infinite)?, infinite)) } else { None })
}
