//! `AT TIME ZONE`. The rules of the zones are compiled in and not read from the machine, so all workers agree.

use std::str::FromStr;

use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{Builtin, Field};
use crate::calendar::{self, DAY, SECOND};
use crate::error::quoted;
use crate::eval::kernel::{Parsed, Timestamp, Word};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "utc_to_local"(zone: Parsed<Zone>, at: Timestamp) -> Timestamp = calendar::timestamp(at + zone.offset_at(at)?)?;
    partial "local_to_utc"(zone: Parsed<Zone>, local: Timestamp) -> Timestamp = zone.to_utc(local)?;
    partial "date_trunc"(field: Word<Field>, at: Timestamp, zone: Parsed<Zone>) -> Timestamp = zone.truncate(field, at)?;
};

/// In hours east. PostgreSQL reads these as fixed offsets, even those that also name a zone with summer time.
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

#[derive(Clone)]
pub(crate) struct Zone(TimeZone);

impl FromStr for Zone {
    type Err = Error;

    /// An offset here counts west, as POSIX has it: `UTC+2` and `+02` are two hours behind Greenwich.
    fn from_str(name: &str) -> Result<Self> {
        let abbreviated = ABBREVIATIONS.iter().find(|(short, _)| short.eq_ignore_ascii_case(name));
        let zone = match abbreviated {
            Some((_, hours)) => Ok(Offset::constant(*hours).to_time_zone()),
            None if name.starts_with(|c: char| !c.is_alphabetic()) => TimeZone::posix(&format!("UTC{name}")),
            None => TimeZone::get(name).or_else(|_| TimeZone::posix(name)),
        };
        zone.map(Self).map_err(|_| Code::InvalidParameter.error(format!("time zone {} not recognized", quoted(name))))
    }
}

impl Zone {
    /// East of Greenwich, in microseconds.
    fn offset_at(&self, at: i64) -> Result<i64> {
        Ok(i64::from(self.0.to_offset(instant(at)?).seconds()) * SECOND)
    }

    /// Its offset and its abbreviation at an instant.
    pub(super) fn describe(&self, at: i64) -> Result<(i64, String)> {
        Ok((self.offset_at(at)?, self.0.to_offset_info(instant(at)?).abbreviation().to_owned()))
    }

    /// A time that the clocks skipped or showed twice is taken as the later of the two that it could be.
    pub fn to_utc(&self, local: i64) -> Result<i64> {
        let offset = match self.0.to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(local)?)).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => before.min(after),
        };
        calendar::timestamp(local - i64::from(offset.seconds()) * SECOND)
    }

    fn truncate(&self, field: Field, at: i64) -> Result<i64> {
        let offset = self.offset_at(at)?;
        let local = field.truncate(at + offset)?;
        if field <= Field::Hour { calendar::timestamp(local - offset) } else { self.to_utc(local) }
    }
}

/// The library's calendar ends in the year 9999. Ours repeats every 400 years, and by then so do all zones' rules.
fn instant(micros: i64) -> Result<jiff::Timestamp> {
    const CYCLE: i64 = calendar::DAYS_IN_400_YEARS * DAY;
    let folded = if micros < 2 * CYCLE { micros } else { CYCLE + micros % CYCLE };
    jiff::Timestamp::from_second(folded.div_euclid(SECOND)).map_err(|_| calendar::timestamp_overflow())
}
