//! The unit of a date or a time in an event that has no schema.
//!
//! Debezium counts milliseconds, microseconds or nanoseconds, by the precision of the source's column. Nearly every number
//! is a time in more than one of them. So the unit is the one that the table declares, or else the only one that is possible.

use std::ops::Range;

use freshet_plan::TimestampUnit::{self, Microseconds, Milliseconds, Nanoseconds};
use freshet_plan::{Declared, Type};
use freshet_scalar::calendar::DAY;

use super::encoding::Encoding;

/// The end of the year 9999, in microseconds. A count that goes beyond it is in a smaller unit.
const END: i64 = 2_932_897 * DAY;
/// The counts that may be milliseconds. PostgreSQL's timestamps begin in 4714 BC.
const MILLISECONDS: Range<i64> = -2_440_588 * DAY / 1000..END / 1000;
/// The years 1800 to 2199, in microseconds.
const USUAL_YEARS: Range<i64> = -62_091 * DAY..84_006 * DAY;

/// The kind of database that an event comes from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Connector {
    Postgres,
    /// MySQL or MariaDB.
    MySql,
    Oracle,
    /// Any other, such as SQL Server. Like Oracle, it may have columns that are finer than a microsecond.
    Other,
    /// The event does not say.
    Unnamed,
    /// It is a record's key, which must find the row of an event from any database.
    Any,
}

impl Connector {
    pub fn named(name: &str) -> Connector {
        match name {
            "postgresql" => Connector::Postgres,
            "mysql" | "mariadb" => Connector::MySql,
            "oracle" => Connector::Oracle,
            _ => Connector::Other,
        }
    }

    fn has_nanoseconds(self) -> bool {
        matches!(self, Connector::Oracle | Connector::Other)
    }
}

/// The encoding of a count for a column of this type. `of_table` is the table's `timestamp_unit`.
pub(super) fn encoding(
    count: i64,
    (ty, declared): (Type, Option<&Declared>),
    of_table: Option<TimestampUnit>,
    connector: Connector,
) -> Result<Encoding, String> {
    let of_column = match declared {
        Some(Declared::Places(..=3)) => Some(Milliseconds),
        Some(Declared::Places(_)) => Some(Microseconds),
        _ => None,
    };
    let encoding = match ty {
        Type::Timestamp | Type::TimestampTz => {
            timestamp(count, of_column.or(of_table), connector).map(|unit| Encoding::Count(Type::Timestamp, unit))
        }
        Type::Time => time(count, of_column, connector).map(|unit| Encoding::Count(ty, unit)),
        Type::Interval => Ok(Encoding::Count(ty, Microseconds)),
        Type::Date if connector == Connector::Oracle => Err("Oracle's DATE is a TIMESTAMP(0), so declare it as that"),
        Type::Date => Ok(Encoding::Days),
        _ => Ok(Encoding::Plain),
    };
    encoding.map_err(|advice| {
        format!(
            "without the event's schema, the unit of {count} is not known; {advice}, or have the connector send schemas"
        )
    })
}

fn timestamp(count: i64, declared: Option<TimestampUnit>, connector: Connector) -> Result<TimestampUnit, &'static str> {
    let is_only_micros = || match connector {
        _ if MILLISECONDS.contains(&count) || count >= END => false,
        Connector::Unnamed => USUAL_YEARS.contains(&count),
        _ => !connector.has_nanoseconds(),
    };
    match declared {
        _ if count == 0 || super::convert::infinity(count).is_some() => Ok(Microseconds),
        Some(Milliseconds) if MILLISECONDS.contains(&count) => Ok(Milliseconds),
        Some(Microseconds) if count < END => Ok(Microseconds),
        Some(unit) if !matches!(unit, Milliseconds | Microseconds) => Ok(unit),
        None if is_only_micros() => Ok(Microseconds),
        // A record's key finds the row that its event has written.
        None if count >= END && (connector.has_nanoseconds() || connector == Connector::Any) => Ok(Nanoseconds),
        _ => Err(
            "declare the column as TIMESTAMP(3) if it counts milliseconds, as TIMESTAMP(6) if microseconds, or without a \
                  precision and with the table's timestamp_unit",
        ),
    }
}

fn time(count: i64, declared: Option<TimestampUnit>, connector: Connector) -> Result<TimestampUnit, &'static str> {
    let may_be_millis = count <= DAY / 1000;
    match (declared, connector) {
        _ if count == 0 => Ok(Microseconds),
        (Some(Microseconds), _) if count <= DAY => Ok(Microseconds),
        // By default, MySQL's connector counts microseconds whatever the precision is.
        (_, Connector::MySql) if may_be_millis => Err("declare MySQL's TIME as TIME(6), since it counts microseconds"),
        (_, Connector::MySql) => Ok(Microseconds),
        (Some(Milliseconds), _) if may_be_millis => Ok(Milliseconds),
        (None, _) if !may_be_millis && count <= DAY && !connector.has_nanoseconds() => Ok(Microseconds),
        _ => Err("declare the column as TIME(3) if it counts milliseconds and as TIME(6) if microseconds"),
    }
}
