//! The proleptic Gregorian calendar in UTC. A date counts days from 1970, and a timestamp microseconds.
//!
//! Every finite date and timestamp lies in the years 1 to [`YEAR_MAX`]: there is no BC.
//!
//! `infinity` and `-infinity` are two midnights just outside those years, and not the ends of the integers. So they sort
//! and cast like any other time, no difference overflows, and the planner has values beyond them for its bounds. Other
//! systems use the ends of the integers, which [`timestamp_or_infinity`] and [`date_or_infinity`] translate.

use crate::{Code, Error, Result};

/// The microseconds in a second.
pub const SECOND: i64 = 1_000_000;
/// The microseconds in a minute.
pub const MINUTE: i64 = 60 * SECOND;
/// The microseconds in an hour.
pub const HOUR: i64 = 60 * MINUTE;
/// The microseconds in a day.
pub const DAY: i64 = 24 * HOUR;

/// The last year that a date can be in. It is low enough that the difference of any two timestamps fits in 64 bits.
pub const YEAR_MAX: i64 = 99_999;
/// The start of the year 1, in microseconds since 1970. No finite timestamp is earlier.
pub const EARLIEST_TIMESTAMP: i64 = FIRST_DAY * DAY;
/// The last finite timestamp, in microseconds since 1970.
pub const LATEST_TIMESTAMP: i64 = (LAST_DAY + 1) * DAY - 1;
/// The timestamp `infinity`. Divided by [`DAY`], it is the date `infinity`.
pub const INFINITY: i64 = (LAST_DAY + 2) * DAY;
/// The timestamp `-infinity`. Divided by [`DAY`], it is the date `-infinity`.
pub const NEGATIVE_INFINITY: i64 = (FIRST_DAY - 2) * DAY;

const FIRST_DAY: i64 = Civil { year: 1, month: 1, day: 1 }.days();
const LAST_DAY: i64 = Civil { year: YEAR_MAX, month: 12, day: 31 }.days();

/// The days from 1 March of year 0, where a cycle of leap years starts, to 1970.
const CYCLE_START_TO_1970: i64 = 719_468;
pub(crate) const DAYS_IN_400_YEARS: i64 = 146_097;

/// Nanoseconds as microseconds, rounded as their text would be.
#[inline]
pub fn round_nanos(nanos: i64) -> i64 {
    const NANOS_IN_SECOND: i64 = 1000 * SECOND;
    let fraction = nanos.rem_euclid(NANOS_IN_SECOND) as f64 / NANOS_IN_SECOND as f64;
    nanos.div_euclid(NANOS_IN_SECOND) * SECOND + round_seconds(fraction)
}

/// A fraction of a second as microseconds. PostgreSQL multiplies floats, so their errors decide which way a half goes.
#[inline]
pub(crate) fn round_seconds(fraction: f64) -> i64 {
    (fraction * SECOND as f64).round_ties_even() as i64
}

/// A date as its year, month and day. Months and days count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    /// `None` if there is no such day.
    #[inline]
    pub fn new(year: i64, month: i64, day: i64) -> Option<Self> {
        let exists = (1..=YEAR_MAX).contains(&year)
            && (1..=12).contains(&month)
            && (1..=days_in_month(year, month)).contains(&day);
        exists.then_some(Self { year, month, day })
    }

    // Both conversions start the year in March, which puts the leap day last and makes month lengths periodic.

    #[inline]
    pub fn from_days(days: i64) -> Self {
        let quarter_days = 4 * (days + CYCLE_START_TO_1970) + 3;
        let century = quarter_days.div_euclid(DAYS_IN_400_YEARS);
        let in_century = quarter_days.rem_euclid(DAYS_IN_400_YEARS) | 3;
        let (year, day_of_year) = (100 * century + in_century / 1461, in_century % 1461 / 4);
        let month = (5 * day_of_year + 2) / 153;
        let day = day_of_year - (153 * month + 2) / 5 + 1;
        if month < 10 { Self { year, month: month + 3, day } } else { Self { year: year + 1, month: month - 9, day } }
    }

    #[inline]
    pub const fn days(self) -> i64 {
        let (year, month) = if self.month > 2 { (self.year, self.month - 3) } else { (self.year - 1, self.month + 9) };
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        365 * year + leap_days + (153 * month + 2) / 5 + self.day - 1 - CYCLE_START_TO_1970
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Self { month: 1, day: 1, ..self }.days() + 1
    }

    /// The same day of the month, this many months later. If that month is too short, its last day is used.
    pub fn plus_months(self, months: i64) -> Option<Self> {
        let months = self.year * 12 + self.month - 1 + months;
        let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
        Self::new(year, month, self.day.min(days_in_month(year, month)))
    }
}

#[inline]
pub(crate) fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// A timestamp's date and its time of day.
#[inline]
pub(crate) fn split(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(DAY), timestamp.rem_euclid(DAY))
}

/// From 1 for Monday to 7 for Sunday.
#[inline]
pub(crate) fn weekday(days: i64) -> i64 {
    (days + 3).rem_euclid(7) + 1
}

/// The ISO 8601 year and week, which are those of the week's Thursday.
pub(crate) fn iso_week(days: i64) -> (i64, i64) {
    let thursday = Civil::from_days(days - weekday(days) + 4);
    (thursday.year, (thursday.day_of_year() - 1) / 7 + 1)
}

/// Whether a timestamp is `infinity` or `-infinity`. For a date, pass its days times [`DAY`].
#[inline]
pub fn is_infinite(timestamp: i64) -> bool {
    timestamp == INFINITY || timestamp == NEGATIVE_INFINITY
}

/// Applies `change` to a finite timestamp. An infinite one stays as it is.
#[inline(always)]
pub(crate) fn if_finite(timestamp: i64, change: impl FnOnce() -> Result<i64>) -> Result<i64> {
    if is_infinite(timestamp) { Ok(timestamp) } else { change() }
}

/// Like [`date`], for a count in which the ends of `i32` stand for the infinities. PostgreSQL writes `-infinity` as the
/// least integer, and DuckDB as the greatest one negated.
#[inline]
pub fn date_or_infinity(days: i32) -> Result<i32> {
    match days {
        i32::MAX => Ok((INFINITY / DAY) as i32),
        _ if days <= -i32::MAX => Ok((NEGATIVE_INFINITY / DAY) as i32),
        _ => date(days.into()),
    }
}

/// Like [`timestamp`], for a count in which the ends of `i64` stand for the infinities. The count must be as it was
/// sent: one that has saturated in a conversion would pass for an infinity.
#[inline]
pub fn timestamp_or_infinity(micros: i64) -> Result<i64> {
    match micros {
        i64::MAX => Ok(INFINITY),
        _ if micros <= -i64::MAX => Ok(NEGATIVE_INFINITY),
        _ => timestamp(micros),
    }
}

/// Checks that a number of days since 1970 is in the range of finite dates.
#[inline]
pub fn date(days: i64) -> Result<i32> {
    Code::DatetimeOverflow.unless((FIRST_DAY..=LAST_DAY).contains(&days), "date out of range")?;
    Ok(days as i32)
}

/// Checks that a number of microseconds since 1970 is in the range of finite timestamps.
#[inline]
pub fn timestamp(micros: i64) -> Result<i64> {
    if (EARLIEST_TIMESTAMP..=LATEST_TIMESTAMP).contains(&micros) { Ok(micros) } else { Err(timestamp_overflow()) }
}

pub(crate) fn timestamp_overflow() -> Error {
    Code::DatetimeOverflow.error("timestamp out of range")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn days_and_civil_dates_agree() {
        assert_eq!(Civil::from_days(0), Civil { year: 1970, month: 1, day: 1 });
        let mut days = FIRST_DAY..;
        for (year, month) in (1..=2500).flat_map(|year| (1..=12).map(move |month| (year, month))) {
            for (day, days) in (1..=days_in_month(year, month)).zip(&mut days) {
                let civil = Civil { year, month, day };
                assert_eq!((civil.days(), Civil::from_days(days)), (days, civil));
            }
        }
    }
}
