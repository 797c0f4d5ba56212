//! The unit of a timestamp in an event of Debezium that has no schema.
//!
//! Debezium counts milliseconds, microseconds or nanoseconds since 1970, by the precision of the source's column. A
//! number is a time in each of them, so the unit is guessed from its size, and a guess that is doubtful is refused.

use freshet_plan::{Declared, Type, Value};
use freshet_scalar::calendar::{self, DAY, SECOND};
use serde::Deserialize;
use serde_json::value::RawValue;

/// A count below this is taken for milliseconds (up to the year 5138), and any other for microseconds (from March 1973).
pub(super) const MILLISECONDS_MAX: u64 = 100_000_000_000_000;
/// The years 1800 to 2199, in microseconds. Any other time is more likely to be one near 1970, in a smaller unit.
const USUAL_YEARS: std::ops::Range<i64> = -62_091 * DAY..84_006 * DAY;

/// Whether the guess is likely to be wrong for this count. `source` is the event's field of that name.
pub(super) fn is_doubtful(count: i64, declared: Option<&Declared>, source: &RawValue) -> bool {
    let is_unusual = |micros| !USUAL_YEARS.contains(&micros) && !is_placeholder(micros);
    if count.unsigned_abs() < MILLISECONDS_MAX {
        // Debezium sends a column of up to three places in milliseconds.
        is_unusual(count * 1000) && !matches!(declared, Some(Declared::Places(..=3)))
    } else {
        count.checked_mul(1000).is_some_and(is_placeholder)
            || is_unusual(count) && !matches!(declared, Some(Declared::Places(_))) && may_have_nanoseconds(source)
    }
}

/// Whether applications or databases use this time for "always", "never" or "unknown".
fn is_placeholder(micros: i64) -> bool {
    const DAYS: [&str; 5] = ["0001-01-01", "1601-01-01", "1753-01-01", "4712-12-31", "9999-09-09"];
    const IN_EACH_CENTURY: [&str; 4] = ["00-01-01", "00-12-31", "99-01-01", "99-12-31"];
    // It is at midnight, or in the last second of its day.
    if (1..DAY - SECOND).contains(&micros.rem_euclid(DAY)) || calendar::timestamp(micros).is_err() {
        return false;
    }
    let day = freshet_scalar::print(&Value::Int(micros.div_euclid(DAY)), Type::Date);
    // From the year 3000 on, only the turns of millennia count.
    let is_round = matches!(day.as_bytes(), [b'0'..=b'2', ..] | [_, b'0', b'0', ..] | [_, b'9', b'9', ..]);
    DAYS.contains(&&*day) || is_round && IN_EACH_CENTURY.contains(&&day[2..])
}

/// PostgreSQL, MySQL and MariaDB have no column that is finer than a microsecond.
fn may_have_nanoseconds(source: &RawValue) -> bool {
    #[derive(Deserialize)]
    struct Source {
        connector: String,
    }
    let source = serde_json::from_str::<Source>(source.get());
    !source.is_ok_and(|source| matches!(&*source.connector, "postgresql" | "mysql" | "mariadb"))
}
