//! Intervals: months, days and microseconds, kept apart because neither of the first two has a fixed length.

use arrow::datatypes::IntervalMonthDayNano;

use crate::calendar::{self, Civil, DAY, SECOND};
use crate::{Code, Error, Result};

/// The number of days that a month counts as, wherever intervals are compared or split.
pub(crate) const DAYS_IN_MONTH: i64 = 30;

/// A SQL `interval`. Arrow stores the microseconds as nanoseconds, which limits them to about 292 years in either
/// direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

pub(crate) fn overflow() -> Error {
    Code::DatetimeOverflow.error("interval out of range")
}

impl Interval {
    /// An interval of these parts, or an error if one of them is out of range.
    #[inline]
    pub fn new(months: i64, days: i64, micros: i64) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.checked_mul(1000)) {
            (Ok(months), Ok(days), Some(_)) => Ok(Self { months, days, micros }),
            _ => Err(overflow()),
        }
    }

    /// A duration, as whole days and the rest.
    #[inline]
    pub(crate) fn from_micros(micros: i64) -> Self {
        Self { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }
    }

    #[inline]
    pub(crate) fn parts(self) -> (i64, i64, i64) {
        (self.months.into(), self.days.into(), self.micros)
    }

    /// The interval's total length in microseconds, with months of 30 days. Intervals are compared by this.
    #[inline]
    pub fn span(self) -> i128 {
        let (months, days, micros) = self.parts();
        i128::from(months * DAYS_IN_MONTH + days) * i128::from(DAY) + i128::from(micros)
    }

    pub(crate) fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::new(a.0 + b.0, a.1 + b.1, a.2 + b.2)
    }

    #[inline]
    pub(crate) fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::new(-months, -days, -micros)
    }

    pub(crate) fn multiply(self, factor: f64) -> Result<Self> {
        self.scale(|part| part * factor)
    }

    /// The interval that lies this fraction of the way to another.
    #[must_use]
    pub fn towards(self, other: Self, fraction: f64) -> Self {
        let by_difference = || other.plus(self.negated()?)?.multiply(fraction)?.plus(self);
        // The difference may be out of range, although the result is not.
        let by_weights = |_| self.multiply(1.0 - fraction)?.plus(other.multiply(fraction)?);
        by_difference().or_else(by_weights).unwrap_or(self)
    }

    /// Divides the interval by a number. Fractions of months and days are carried into the smaller parts.
    pub fn divide(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 { Err(Error::division_by_zero()) } else { self.scale(|part| part / divisor) }
    }

    /// Fractions of months spill into days, and those of days into microseconds.
    fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_millionths(months.fract() * DAYS_IN_MONTH as f64);
        let day_seconds = (DAY / SECOND) as f64;
        let spilt_seconds = to_millionths((days.fract() + spilt_days - spilt_days.trunc()) * day_seconds);
        let days = days.trunc() + spilt_days.trunc() + (spilt_seconds / day_seconds).trunc();
        let micros = (scale(self.micros as f64) + spilt_seconds % day_seconds * 1e6).round_ties_even();
        if micros.is_finite() { Self::new(months as i64, days as i64, micros as i64) } else { Err(overflow()) }
    }

    /// Adds the interval to a timestamp, in microseconds since 1970.
    #[inline]
    pub fn after(self, mut timestamp: i64) -> Result<i64> {
        if calendar::is_infinite(timestamp) {
            return Ok(timestamp);
        }
        let (months, days, micros) = self.parts();
        if months != 0 {
            let (date, time) = calendar::split(timestamp);
            let moved = Civil::from_days(date).plus_months(months).ok_or_else(calendar::timestamp_overflow)?;
            timestamp = moved.days() * DAY + time;
        }
        calendar::timestamp(timestamp.saturating_add(days.saturating_mul(DAY)).saturating_add(micros))
    }

    /// The time from `earlier` to `later` in calendar months, days and the rest.
    pub(crate) fn age(later: i64, earlier: i64) -> Result<Self> {
        if calendar::is_infinite(later) || calendar::is_infinite(earlier) {
            return Err(calendar::timestamp_overflow());
        }
        if later < earlier {
            return Self::age(earlier, later)?.negated();
        }
        let ((to, to_time), (from, from_time)) = (calendar::split(later), calendar::split(earlier));
        let (to, from) = (Civil::from_days(to), Civil::from_days(from));
        let mut months = (to.year - from.year) * 12 + to.month - from.month;
        let mut days = to.day - from.day - i64::from(to_time < from_time);
        if days < 0 {
            days += calendar::days_in_month(from.year, from.month);
            months -= 1;
        }
        Self::new(months, days, (to_time - from_time).rem_euclid(DAY))
    }

    /// Turns each 24 hours into a day.
    pub(crate) fn justify_hours(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        let (days, micros) = carry(days, micros, DAY);
        Self::new(months, days, micros)
    }

    /// Turns each 30 days into a month.
    pub(crate) fn justify_days(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        let (months, days) = carry(months, days, DAYS_IN_MONTH);
        Self::new(months, days, micros)
    }

    /// Turns hours into days and days into months, and gives all parts the same sign.
    pub(crate) fn justify(self) -> Result<Self> {
        let (days, micros) = ((self.span() / i128::from(DAY)) as i64, (self.span() % i128::from(DAY)) as i64);
        Self::new(days / DAYS_IN_MONTH, days % DAYS_IN_MONTH, micros)
    }
}

/// Moves whole units from `small` to `large`, and leaves the two with one sign.
fn carry(large: i64, small: i64, unit: i64) -> (i64, i64) {
    let total = i128::from(large) * i128::from(unit) + i128::from(small);
    ((total / i128::from(unit)) as i64, (total % i128::from(unit)) as i64)
}

impl From<IntervalMonthDayNano> for Interval {
    #[inline]
    fn from(value: IntervalMonthDayNano) -> Self {
        Self { months: value.months, days: value.days, micros: value.nanoseconds / 1000 }
    }
}

impl From<Interval> for IntervalMonthDayNano {
    #[inline]
    fn from(value: Interval) -> Self {
        Self::new(value.months, value.days, value.micros * 1000)
    }
}
