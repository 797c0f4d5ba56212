//! `AT TIME ZONE`. The rules of the zones are compiled in and not read from the machine, so all workers agree.

mod changes;

use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use freshet_plan::{Element, Type, Value, ZoneName};
use freshet_rows::array::{self, List};

use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

pub use self::changes::{greatest_fall, least_from};
use super::{Builtin, Field};
use crate::calendar::{self, DAY, SECOND, if_finite};
use crate::error::quoted;
use crate::eval::kernel::{Any, AnyArray, Float8, Interval, Parsed, Text, Timestamp, VarNumeric, Word};
use crate::eval::output::InZone;
use crate::text::{check_zones, parse_with_any_zone};
use crate::{BigDecimal, Code, Error, Result, print, print_in};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "utc_to_local"(zone: Parsed<Zone>, at: Timestamp) -> Timestamp = zone.to_local(at)?;
    partial "local_to_utc"(zone: Parsed<Zone>, local: Timestamp) -> Timestamp = zone.to_utc(local)?;
    partial "date_trunc"(field: Word<Field>, at: Timestamp, zone: Parsed<Zone>) -> Timestamp = zone.truncate(field, at)?;
    partial "date_trunc in zone"(field: Word<Field>, at: Timestamp, zone: Parsed<Zone>) -> Timestamp = zone.truncate(field, at)?;
    partial "least truncated to"(field: Word<Field>, start: Timestamp, zone: Parsed<Zone>) -> Timestamp = zone.least_truncated_to(field, start)?;
    partial "checked zone"(zone: Parsed<CheckedZone>) -> Text = zone.0.clone();
    partial "checked zones"(texts: Any) -> Any = check_zones(&print(&texts.0, texts.1)).map(|()| texts.0)?;
    // The instant is in an array, since it may be NULL.
    partial "nullif in zone"(local: Timestamp, unless: AnyArray, zone: Parsed<Zone>) -> Timestamp =
        (unless.values().next() != Some(Value::Int(zone.to_utc(local)?))).then_some(local);
    partial "add in zone"(at: Timestamp, span: Interval, zone: Parsed<Zone>) -> Timestamp = zone.add(at, span)?;
    partial "extract in zone"(field: Word<Field>, at: Timestamp, zone: Parsed<Zone>) -> VarNumeric =
        field.of_timestamp(zone.to_local_for(field, at)?)?.map(BigDecimal::from);
    partial "date part in zone"(field: Word<Field>, at: Timestamp, zone: Parsed<Zone>) -> Float8 = field.as_float(zone.to_local_for(field, at)?)?;
    partial "series in zone"(start: Timestamp, stop: Timestamp, step: Interval, zone: Parsed<Zone>) -> AnyArray = zone.series(start, stop, step)?;
    partial "cast in zone"(value: Any, zone: Parsed<Zone>) -> Any = InZone(value, zone);
};

/// Time zone abbreviations, with their offsets in hours east of UTC. PostgreSQL reads them as fixed offsets, even those
/// such as `CET` that also name a zone with daylight saving time.
const ABBREVIATIONS: &[(&str, i8)] = &[
    ("Z", 0),
    ("BST", 1),
    ("WET", 0),
    ("CET", 1),
    ("MET", 1),
    ("CEST", 2),
    ("EET", 2),
    ("EEST", 3),
    ("JST", 9),
    ("EST", -5),
    ("EDT", -4),
    ("CST", -6),
    ("CDT", -5),
    ("MST", -7),
    ("MDT", -6),
    ("PST", -8),
    ("PDT", -7),
];

/// A time zone, and the name that it was read from.
#[derive(Clone, Debug)]
pub struct Zone(TimeZone, Arc<str>);

impl FromStr for Zone {
    type Err = Error;

    /// Parses a zone's name, abbreviation or offset. As in POSIX, an offset counts westwards: `UTC+2` and `+02` are two
    /// hours behind UTC.
    fn from_str(name: &str) -> Result<Self> {
        let abbreviated = ABBREVIATIONS.iter().find(|(short, _)| short.eq_ignore_ascii_case(name));
        let zone = match abbreviated {
            Some((_, hours)) => Ok(Offset::constant(*hours).to_time_zone()),
            None if name.starts_with(|c: char| !c.is_alphabetic() && c != '<') => {
                TimeZone::posix(&format!("UTC{name}"))
            }
            None => TimeZone::get(name).or_else(|_| TimeZone::posix(name)),
        };
        zone.map(|rules| Self(rules, name.into()))
            .map_err(|_| Code::InvalidParameter.error(format!("time zone {} not recognized", quoted(name))))
    }
}

/// The name of a zone that a new statement may use. That of no zone passes, since its function fails for it only if the
/// time is not NULL.
#[derive(Clone)]
struct CheckedZone(String);

impl FromStr for CheckedZone {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        name.parse().ok().map(Zone::checked).transpose()?;
        Ok(Self(name.to_owned()))
    }
}

impl Zone {
    /// The zone of every session that has not set another.
    pub fn utc() -> &'static Zone {
        static UTC: LazyLock<Zone> = LazyLock::new(|| Zone(TimeZone::UTC, "UTC".into()));
        &UTC
    }

    /// The zone that the catalog has stored under this name.
    pub fn stored(name: &ZoneName) -> Zone {
        name.0.parse().expect("only a known zone is stored, and the time zone database forgets no name")
    }

    /// Whether the zone is named `UTC` or `Etc/UTC`. Other zones with an offset of zero do not count.
    pub fn is_utc(&self) -> bool {
        ["UTC", "Etc/UTC"].iter().any(|name| self.1.eq_ignore_ascii_case(name))
    }

    /// The name that it was read from.
    pub fn name(&self) -> &str {
        &self.1
    }

    /// Its name as the time zone database spells it, or else as it was given.
    pub fn proper_name(&self) -> &str {
        self.0.iana_name().filter(|name| name.eq_ignore_ascii_case(&self.1)).unwrap_or(&self.1)
    }

    /// What the zone's clocks show at an instant.
    pub fn to_local(&self, at: i64) -> Result<i64> {
        if_finite(at, || calendar::timestamp(at + self.offset_at(at)?))
    }

    /// The time from which a field of an instant is read. Only the epoch is the same in every zone.
    fn to_local_for(&self, field: Field, at: i64) -> Result<i64> {
        if field == Field::Epoch { Ok(at) } else { self.to_local(at) }
    }

    /// Adds an interval to an instant. Months and days are added to the local time, so a day can have 23 or 25 hours.
    fn add(&self, mut at: i64, crate::Interval { months, days, micros }: crate::Interval) -> Result<i64> {
        for (months, days) in [(months, 0), (0, days)].into_iter().filter(|step| *step != (0, 0)) {
            at = self.to_utc(crate::Interval { months, days, micros: 0 }.after(self.to_local(at)?)?)?;
        }
        if_finite(at, || calendar::timestamp(at.saturating_add(micros)))
    }

    /// The values of `generate_series`, as an array. Each is the one before it plus the step.
    fn series(&self, start: i64, stop: i64, step: crate::Interval) -> Result<Vec<u8>> {
        const VALUES_MAX: usize = 100_000;
        Code::InvalidParameter.unless(step.span() != 0, "step size cannot equal zero")?;
        let (mut values, mut next) = (Vec::new(), start);
        while if step.span() > 0 { next <= stop } else { next >= stop } {
            freshet_limits::interruption_point();
            if values.len() == VALUES_MAX {
                let message = format!("a series by the days of a time zone can have at most {VALUES_MAX} values");
                return Err(Code::InvalidParameter.error(message));
            }
            values.push(Value::Int(next));
            next = self.add(next, step)?;
        }
        Ok(array::of_values(Element::TimestampTz, values))
    }

    /// Casts to or from a `timestamptz`, or an array of them.
    pub(crate) fn cast(&self, value: Value, from: Type, to: Type) -> Result<Value> {
        Ok(match (value, from, to) {
            (Value::Null, ..) => Value::Null,
            (Value::Text(text), ..) => parse_with_any_zone(&text, to, self)?,
            (value, _, Type::Text) => Value::Text(print_in(&value, from, self)),
            (Value::Bytes(bytes), Type::Array(element), Type::Array(target)) => {
                let items =
                    List { bytes: &bytes, element }.values().map(|item| self.cast(item, element.ty(), target.ty()));
                Value::Bytes(array::of_values(target, items.collect::<Result<Vec<_>>>()?))
            }
            (Value::Int(days), Type::Date, _) => Value::Int(self.to_utc(days * DAY)?),
            (Value::Int(local), Type::Timestamp, _) => Value::Int(self.to_utc(local)?),
            (Value::Int(at), _, Type::Date) => Value::Int(calendar::split(self.to_local(at)?).0),
            (Value::Int(at), _, Type::Time) if calendar::is_infinite(at) => Value::Null,
            (Value::Int(at), _, Type::Time) => Value::Int(calendar::split(self.to_local(at)?).1),
            (Value::Int(at), ..) => Value::Int(self.to_local(at)?),
            _ => unreachable!("no cast from {from:?} to {to:?}"),
        })
    }

    /// The zone's offset at an instant, in microseconds east of UTC.
    pub(crate) fn offset_at(&self, at: i64) -> Result<i64> {
        Ok(i64::from(self.0.to_offset(instant(at)?).seconds()) * SECOND)
    }

    /// Its offset and its abbreviation at an instant.
    pub(super) fn describe(&self, at: i64) -> Result<(i64, String)> {
        Ok((self.offset_at(at)?, self.0.to_offset_info(instant(at)?).abbreviation().to_owned()))
    }

    /// Converts a local time to an instant. If the clocks skipped that time or showed it twice, the later of the two
    /// possible instants is used.
    pub fn to_utc(&self, local: i64) -> Result<i64> {
        if calendar::is_infinite(local) {
            return Ok(local);
        }
        let offset = match self.0.to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(local)?)).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => before.min(after),
        };
        calendar::timestamp(local - i64::from(offset.seconds()) * SECOND)
    }

    fn truncate(&self, field: Field, at: i64) -> Result<i64> {
        if calendar::is_infinite(at) {
            return Ok(at);
        }
        let offset = self.offset_at(at)?;
        let local = field.truncate(at + offset)?;
        if field <= Field::Hour { calendar::timestamp(local - offset) } else { self.to_utc(local) }
    }
}

/// Converts microseconds since 1970 to a `jiff` timestamp that has the same offset in every zone.
///
/// `jiff` ends in the year 9999, so a distant instant is moved back by a multiple of 400 years. The calendar repeats
/// with that period, and so do the zones' rules that far in the future.
fn instant(micros: i64) -> Result<jiff::Timestamp> {
    const CYCLE: i64 = calendar::DAYS_IN_400_YEARS * DAY;
    let folded = if micros < 2 * CYCLE { micros } else { CYCLE + micros % CYCLE };
    jiff::Timestamp::from_second(folded.div_euclid(SECOND)).map_err(|_| calendar::timestamp_overflow())
}
