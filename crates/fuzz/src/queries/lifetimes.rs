//! What PostgreSQL is given in place of expiry, histories and watermarks, which it lacks.
//!
//! `NAME_history` has a copy of each row for each epoch, with the period in which it was `valid`. `NAME_watermark` has one row.

use freshet_plan::{Type, Value};
use freshet_scalar::calendar::MINUTE;

use super::scenario::{EVENT_TIME, Kind, Table};

pub(super) fn create(table: &Table) -> String {
    let name = &table.name;
    match (table.kind, table.retention_minutes) {
        (Kind::Watermarked(_), _) => format!("CREATE TEMP TABLE {name}_watermark AS SELECT NULL::timestamptz AS at;"),
        (Kind::Keyed(_), Some(_)) => format!("CREATE TEMP TABLE {name}_history (LIKE {name}, valid tstzrange);"),
        _ => String::new(),
    }
}

/// Ends an epoch. `newest` is the table's greatest event time in the epochs before.
pub(super) fn seal(table: &Table, newest: Option<i64>, now: i64) -> String {
    let literal = |time| format!("timestamptz '{}'", freshet_scalar::print(&Value::Int(time), Type::TimestampTz));
    let (name, now) = (&table.name, literal(now));
    match (table.kind, table.retention_minutes, newest) {
        (Kind::Watermarked(delay), _, Some(newest)) => {
            format!("UPDATE {name}_watermark SET at = {};", literal(newest - delay * MINUTE))
        }
        (Kind::Keyed(_), Some(minutes), _) => format!(
            "DELETE FROM {name} WHERE c{EVENT_TIME} + '{minutes} minutes' < {now};
             UPDATE {name}_history SET valid = tstzrange(lower(valid), {now}) WHERE upper_inf(valid);
             INSERT INTO {name}_history SELECT *, tstzrange({now}, NULL) FROM {name};"
        ),
        _ => String::new(),
    }
}
