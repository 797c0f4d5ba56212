//! Reads a number as a timestamp. Senders count seconds, milliseconds, microseconds or nanoseconds since 1970, and some
//! write a date's digits in a row. Each of those gives some timestamp in every unit, so an unlikely one is refused.

use std::ops::Range;

use freshet_plan::TimestampUnit;
use freshet_scalar::calendar::{self, SECOND};
use freshet_scalar::{Code, Result, text};

/// The years 1980 to 2200, in microseconds since 1970. No count in another unit gives a time of our days in this range.
const LIKELY: Range<i64> = 315_532_800 * SECOND..7_289_654_400 * SECOND;
/// The start of the year 10000. A count that reaches it is in a smaller unit than was declared.
const DECLARED_END: i64 = 253_402_300_800 * SECOND;

/// Reads a count since 1970, which may have a fraction, as a timestamp in microseconds. `unit` is the table's
/// `timestamp_unit`. Without one, the count must be milliseconds that give a year from 1980 to 2200.
pub fn timestamp_of_number(number: &str, unit: Option<TimestampUnit>) -> Result<i64> {
    let is_in = |unit, range: &Range<i64>| micros(number, unit).filter(|micros| range.contains(micros));
    let found = match unit {
        None => is_in(TimestampUnit::Milliseconds, &LIKELY),
        Some(unit) => is_in(unit, &(i64::MIN..DECLARED_END)),
    };
    if let Some(micros) = found.and_then(|micros| calendar::timestamp(micros).ok()) {
        return Ok(micros);
    }
    let shown = &number[..number.floor_char_boundary(40)];
    let problem = match unit {
        None => format!("{shown} is not a time from 1980 to 2200 in milliseconds since 1970"),
        Some(unit) => format!("{shown} is not a time from the year 1 to 9999 in {} since 1970", unit.name()),
    };
    let advice = match TimestampUnit::ALL.into_iter().find(|unit| is_in(*unit, &LIKELY).is_some()) {
        Some(likely) => format!("if it counts {0}, use ALTER TABLE ... SET (timestamp_unit = '{0}')", likely.name()),
        None => "write it like 2027-01-04T08:00:00, or give its unit with the table's option timestamp_unit".to_owned(),
    };
    Err(Code::DatetimeOverflow.error(format!("{problem}; {advice}")))
}

fn micros(number: &str, unit: TimestampUnit) -> Option<i64> {
    let units = |places| text::decimal(number, places).ok().map(|decimal| decimal.units);
    match unit {
        TimestampUnit::Seconds => units(6)?.try_into().ok(),
        TimestampUnit::Milliseconds => units(3)?.try_into().ok(),
        TimestampUnit::Microseconds => units(0)?.try_into().ok(),
        TimestampUnit::Nanoseconds => units(0)?.try_into().ok().map(calendar::round_nanos),
    }
}

/// Reads a text that `error` says is no timestamp as a count, if it is a number.
#[cold]
pub(crate) fn timestamp_of_digits(
    text: &str,
    unit: Option<TimestampUnit>,
    error: freshet_scalar::Error,
) -> Result<i64> {
    // Eight digits are a date, even if there is no such day.
    let is_date = text.trim_ascii().len() == 8 && text.trim_ascii().bytes().all(|byte| byte.is_ascii_digit());
    if is_date || text::decimal(text, 0).is_err() { Err(error) } else { timestamp_of_number(text.trim_ascii(), unit) }
}
