//! The fields of dates, times and intervals, for `extract` and `date_trunc`.

use std::str::FromStr;

use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND};
use crate::error::quoted;
use crate::interval::DAYS_IN_MONTH;
use crate::{BigDecimal, Code, Decimal, Error, Interval, Result};

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Field {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Dow,
    Doy,
    IsoDow,
    IsoYear,
    Epoch,
}

impl FromStr for Field {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match &*name.to_ascii_lowercase() {
            "microsecond" | "microseconds" | "us" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" => Self::Millisecond,
            "second" | "seconds" | "sec" | "s" => Self::Second,
            "minute" | "minutes" | "min" | "m" => Self::Minute,
            "hour" | "hours" | "h" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" => Self::Year,
            "decade" | "decades" => Self::Decade,
            "century" | "centuries" => Self::Century,
            "millennium" | "millennia" => Self::Millennium,
            "dow" => Self::Dow,
            "doy" => Self::Doy,
            "isodow" => Self::IsoDow,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => return Err(Code::InvalidParameter.error(format!("unit {} not recognized", quoted(name)))),
        })
    }
}

impl Field {
    /// The number of decimal places in what `extract` returns for this field.
    #[inline]
    pub fn scale(self) -> u8 {
        match self {
            Self::Second | Self::Epoch => 6,
            Self::Millisecond => 3,
            _ => 0,
        }
    }

    #[inline]
    fn value(self, units: impl Into<i128>) -> Decimal {
        Decimal { units: units.into(), scale: self.scale() }
    }

    #[cold]
    fn unsupported(self, ty: &str) -> Error {
        Code::NotSupported.error(format!("unit \"{self:?}\" not supported for type {ty}").to_lowercase())
    }

    /// Whether the field only ever grows with time, as the year does. The others go round, as the month does.
    pub fn is_monotonic(self) -> bool {
        matches!(self, Self::Year | Self::Decade | Self::Century | Self::Millennium | Self::IsoYear | Self::Epoch)
    }

    /// A field that goes round is NULL for an infinite time. The others are infinite, which no `numeric` can be.
    #[cold]
    fn of_infinity(self) -> Result<Option<Decimal>> {
        let reason = "a numeric can't be infinite: test the time with isfinite, or use date_part";
        Code::OutOfRange.unless(!self.is_monotonic(), reason)?;
        Ok(None)
    }

    #[inline(always)]
    pub(super) fn of_timestamp(self, micros: i64) -> Result<Option<Decimal>> {
        match self {
            _ if calendar::is_infinite(micros) => self.of_infinity(),
            Self::Epoch => Ok(Some(self.value(micros))),
            _ if self <= Self::Hour => self.of_time(calendar::split(micros).1).map(Some),
            _ => self.of_date(calendar::split(micros).0),
        }
    }

    /// Implements `date_part` for a timestamp.
    #[inline(always)]
    pub(super) fn as_float(self, micros: i64) -> Result<Option<f64>> {
        if calendar::is_infinite(micros) {
            return Ok(self.is_monotonic().then_some(f64::INFINITY.copysign(micros as f64)));
        }
        Ok(self.of_timestamp(micros)?.map(|field| BigDecimal::from(field).to_f64()))
    }

    #[inline]
    pub(super) fn of_time(self, micros: i64) -> Result<Decimal> {
        Ok(self.value(match self {
            Self::Microsecond | Self::Millisecond | Self::Second => micros % MINUTE,
            Self::Minute => micros % HOUR / MINUTE,
            Self::Hour => micros / HOUR,
            Self::Epoch => micros,
            _ => return Err(self.unsupported("time")),
        }))
    }

    pub(super) fn of_date(self, days: i64) -> Result<Option<Decimal>> {
        if calendar::is_infinite(days * DAY) && self > Self::Hour {
            return self.of_infinity();
        }
        let civil = Civil::from_days(days);
        Ok(Some(self.value(match self {
            Self::Day => civil.day,
            Self::Week => calendar::iso_week(days).1,
            Self::Month => civil.month,
            Self::Quarter => (civil.month + 2) / 3,
            Self::Year => civil.year,
            Self::Decade => civil.year / 10,
            Self::Century => (civil.year + 99) / 100,
            Self::Millennium => (civil.year + 999) / 1000,
            Self::Dow => calendar::weekday(days) % 7,
            Self::Doy => civil.day_of_year(),
            Self::IsoDow => calendar::weekday(days),
            Self::IsoYear => calendar::iso_week(days).0,
            Self::Epoch => days * DAY,
            _ => return Err(self.unsupported("date")),
        })))
    }

    pub(super) fn of_interval(self, interval: Interval) -> Result<Decimal> {
        const YEAR: i64 = 365 * DAY + DAY / 4;
        let (months, days, micros) = interval.parts();
        Ok(self.value(match self {
            _ if self <= Self::Hour => return self.of_time(micros),
            Self::Day => days,
            Self::Month => months % 12,
            Self::Quarter => months % 12 / 3 + 1,
            Self::Epoch => {
                let rest = i128::from(months % 12 * DAYS_IN_MONTH + days) * i128::from(DAY) + i128::from(micros);
                return Ok(self.value(i128::from(months / 12) * i128::from(YEAR) + rest));
            }
            _ => months / self.months().ok_or_else(|| self.unsupported("interval"))?,
        }))
    }

    /// The field's length in months, if it is a whole number of them.
    pub fn months(self) -> Option<i64> {
        match self {
            Self::Month => Some(1),
            Self::Quarter => Some(3),
            Self::Year => Some(12),
            Self::Decade => Some(120),
            Self::Century => Some(1200),
            Self::Millennium => Some(12_000),
            _ => None,
        }
    }

    /// Implements `date_trunc` for a timestamp. Each arm divides by its own constant, which the compiler turns into a
    /// cheap multiplication.
    #[inline(always)]
    pub(super) fn truncate(self, micros: i64) -> Result<i64> {
        Ok(match self {
            _ if calendar::is_infinite(micros) => micros,
            Self::Microsecond => micros,
            Self::Millisecond => micros - micros.rem_euclid(1000),
            Self::Second => micros - micros.rem_euclid(SECOND),
            Self::Minute => micros - micros.rem_euclid(MINUTE),
            Self::Hour => micros - micros.rem_euclid(HOUR),
            Self::Day => micros - micros.rem_euclid(DAY),
            _ => calendar::timestamp(self.truncate_date(calendar::split(micros).0)? * DAY)?,
        })
    }

    fn truncate_date(self, days: i64) -> Result<i64> {
        if self == Self::Week {
            return Ok(days + 1 - calendar::weekday(days));
        }
        let length = self.months().ok_or_else(|| self.unsupported("timestamp"))?;
        // Centuries and millennia count from the year 1, but decades from the year 0.
        let origin = if self >= Self::Century { 12 } else { 0 };
        let civil = Civil::from_days(days);
        let months = civil.year * 12 + civil.month - 1;
        let months = months - (months - origin) % length;
        Ok(Civil { year: months / 12, month: months % 12 + 1, day: 1 }.days())
    }

    pub fn truncate_interval(self, interval: Interval) -> Result<Interval> {
        let (months, days, micros) = interval.parts();
        match self {
            _ if self <= Self::Hour => Interval::new(months, days, self.truncate(micros.abs())? * micros.signum()),
            Self::Day => Interval::new(months, days, 0),
            _ => Interval::new(months - months % self.months().ok_or_else(|| self.unsupported("interval"))?, 0, 0),
        }
    }
}
