//! Timestamps with a time zone. Arrow counts them from 1970 in UTC, and the zone says where their writer saw them.

use std::error::Error;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use freshet_plan::Type;
use freshet_scalar::Zone;
use freshet_scalar::calendar::{self, SECOND};

/// Gives zoned timestamps the form from which they convert to `ty`, and returns any other array as it is.
///
/// A day or a time of day is that of the array's own zone, as it would be in a text with an offset. Any other type
/// keeps the instant, and a text names it in UTC.
pub(super) fn apply(array: ArrayRef, ty: Type) -> Result<ArrayRef, Box<dyn Error>> {
    let DataType::Timestamp(unit, Some(zone)) = array.data_type() else { return Ok(array) };
    let in_zone = |counts: &dyn Array, zone| {
        Ok(make_array(counts.to_data().into_builder().data_type(DataType::Timestamp(*unit, zone)).build()?))
    };
    match ty {
        Type::Text => in_zone(&array, Some("+00:00".into())),
        // Arrow prints a time in a zone that is a plain offset, and knows no zone by its name.
        Type::Date | Type::Time if zone.parse::<Tz>().is_ok() => Ok(array),
        Type::Date | Type::Time => in_zone(&local_counts(&array, *unit, &zone.parse()?)?, None),
        _ => in_zone(&array, None),
    }
}

/// A count that is no finite timestamp stays as it is.
fn local_counts(array: &ArrayRef, unit: TimeUnit, zone: &Zone) -> Result<ArrayRef, Box<dyn Error>> {
    let per_second = match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    };
    let local = |count: i64| {
        let at = calendar::timestamp(count.div_euclid(per_second).checked_mul(SECOND)?).ok()?;
        count.checked_add((zone.to_local(at).ok()? - at) / SECOND * per_second)
    };
    let counts = cast(array, &DataType::Int64)?;
    Ok(Arc::new(counts.as_primitive::<Int64Type>().unary::<_, Int64Type>(|count| local(count).unwrap_or(count))))
}
