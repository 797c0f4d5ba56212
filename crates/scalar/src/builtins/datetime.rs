//! Arithmetic and functions on dates, times, timestamps and intervals.

use freshet_plan::{Type, Value};
use freshet_rows::array::{self, List};

use super::{Builtin, Field};
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND, if_finite, is_infinite};
use crate::eval::kernel::{AnyArray, Bool, Date, Float8, Int4, Interval, Parsed, Time, Timestamp, VarNumeric};
use crate::{BigDecimal, Code, Interval as Span, Result};

pub(super) const OPERATORS: &[Builtin] = builtins! {
    partial "+"(at: Timestamp, span: Interval) -> Timestamp = span.after(at)?;
    partial "+"(span: Interval, at: Timestamp) -> Timestamp = span.after(at)?;
    partial "-"(at: Timestamp, span: Interval) -> Timestamp = span.negated()?.after(at)?;
    total "-"(a: Timestamp, b: Timestamp) -> Interval = Span::from_micros(difference(a, b, "timestamps")?);

    partial "+"(day: Date, days: Int4) -> Date = add_days(day, days.into())?;
    partial "+"(days: Int4, day: Date) -> Date = add_days(day, days.into())?;
    partial "-"(day: Date, days: Int4) -> Date = add_days(day, -i64::from(days))?;
    total "-"(a: Date, b: Date) -> Int4 = (difference(a * DAY, b * DAY, "dates")? / DAY) as i32;
    partial "+"(day: Date, span: Interval) -> Timestamp = span.after(day * DAY)?;
    partial "+"(span: Interval, day: Date) -> Timestamp = span.after(day * DAY)?;
    partial "-"(day: Date, span: Interval) -> Timestamp = span.negated()?.after(day * DAY)?;
    partial "+"(day: Date, time: Time) -> Timestamp = if_finite(day * DAY, || calendar::timestamp(day * DAY + time))?;
    partial "+"(time: Time, day: Date) -> Timestamp = if_finite(day * DAY, || calendar::timestamp(day * DAY + time))?;

    total "+"(time: Time, span: Interval) -> Time = (time + span.micros).rem_euclid(DAY);
    total "+"(span: Interval, time: Time) -> Time = (time + span.micros).rem_euclid(DAY);
    total "-"(time: Time, span: Interval) -> Time = (time - span.micros).rem_euclid(DAY);
    total "-"(a: Time, b: Time) -> Interval = Span { months: 0, days: 0, micros: a - b };

    partial "+"(a: Interval, b: Interval) -> Interval = a.plus(b)?;
    partial "-"(a: Interval, b: Interval) -> Interval = a.plus(b.negated()?)?;
    partial "-"(span: Interval) -> Interval = span.negated()?;
    partial "*"(span: Interval, factor: Float8) -> Interval = span.multiply(factor)?;
    partial "*"(factor: Float8, span: Interval) -> Interval = span.multiply(factor)?;
    partial "/"(span: Interval, divisor: Float8) -> Interval = span.divide(divisor)?;
};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "extract"(field: Parsed<Field>, at: Timestamp) -> VarNumeric = field.of_timestamp(at)?.map(BigDecimal::from);
    partial "extract"(field: Parsed<Field>, day: Date) -> VarNumeric = field.of_date(day)?.map(BigDecimal::from);
    partial "extract"(field: Parsed<Field>, time: Time) -> VarNumeric = BigDecimal::from(field.of_time(time)?);
    partial "extract"(field: Parsed<Field>, span: Interval) -> VarNumeric = BigDecimal::from(field.of_interval(span)?);
    partial "date part"(field: Parsed<Field>, at: Timestamp) -> Float8 = field.as_float(at)?;
    partial "date_trunc"(field: Parsed<Field>, at: Timestamp) -> Timestamp = field.truncate(at)?;
    partial "date_trunc"(field: Parsed<Field>, span: Interval) -> Interval = field.truncate_interval(span)?;
    partial "date_bin"(stride: Interval, at: Timestamp, origin: Timestamp) -> Timestamp = bin(stride, at, origin)?;

    // The precision of a cast, as in `timestamp(3)`. `unit` is in microseconds.
    partial "round seconds"(at: Timestamp, unit: Int4) -> Timestamp = round_timestamp(at, unit)?;
    total "items with places"(list: AnyArray, places: Int4) -> AnyArray = items_with_places(list, places as u8);
    total "round seconds"(time: Time, unit: Int4) -> Time = round(time, unit);
    partial "round seconds"(span: Interval, unit: Int4) -> Interval = Span::new(span.months.into(), span.days.into(), round(span.micros, unit))?;

    total "isfinite"(at: Timestamp) -> Bool = !is_infinite(at);
    total "isfinite"(day: Date) -> Bool = !is_infinite(day * DAY);
    total "isfinite"(_span: Interval) -> Bool = true;

    partial "age"(later: Timestamp, earlier: Timestamp) -> Interval = Span::age(later, earlier)?;
    partial "justify_hours"(span: Interval) -> Interval = span.justify_hours()?;
    partial "justify_days"(span: Interval) -> Interval = span.justify_days()?;
    partial "justify_interval"(span: Interval) -> Interval = span.justify()?;

    partial "to_timestamp"(seconds: Float8) -> Timestamp = from_finite_epoch(seconds)?;
    partial "make_date"(year: Int4, month: Int4, day: Int4) -> Date = make_date(year, month, day)? as i32;
    partial "make_time"(hour: Int4, minute: Int4, second: Float8) -> Time = make_time(hour, minute, second)?;
    partial "make_timestamp"(year: Int4, month: Int4, day: Int4, hour: Int4, minute: Int4, second: Float8) -> Timestamp =
        calendar::timestamp(make_date(year, month, day)? * DAY + make_time(hour, minute, second)?)?;
    partial "make_interval"(years: Int4, months: Int4, weeks: Int4, days: Int4, hours: Int4, minutes: Int4, seconds: Float8) -> Interval =
        Span::new(
            i64::from(years) * 12 + i64::from(months),
            i64::from(weeks) * 7 + i64::from(days),
            (i64::from(hours) * HOUR + i64::from(minutes) * MINUTE).saturating_add(micros(seconds)),
        )?;
};

/// PostgreSQL counts timestamps from the year 2000 and rounds halves away from zero, so halves of earlier timestamps
/// round down. Rounding relative to this instant gives the same results.
const YEAR_2000: i64 = Civil { year: 2000, month: 1, day: 1 }.days() * DAY;

/// A time, a timestamp or an array of them with so many decimal places. One that would leave its range that way stays as it is.
pub fn with_places(value: Value, ty: Type, places: u8) -> Value {
    let unit = 10_i32.pow(6 - u32::from(places));
    match (value, ty) {
        (Value::Int(time), Type::Time) => Value::Int(round(time, unit)),
        (Value::Int(at), _) => Value::Int(round_timestamp(at, unit).unwrap_or(at)),
        (Value::Bytes(bytes), Type::Array(element)) => {
            Value::Bytes(items_with_places(List { bytes: &bytes, element }, places))
        }
        (null, _) => null,
    }
}

fn items_with_places(list: List, places: u8) -> Vec<u8> {
    array::of_values(list.element, list.values().map(|item| with_places(item, list.element.ty(), places)))
}

fn round_timestamp(at: i64, unit: i32) -> Result<i64> {
    if_finite(at, || calendar::timestamp(round(at - YEAR_2000, unit) + YEAR_2000))
}

pub(super) fn from_epoch(seconds: f64) -> Result<i64> {
    match seconds {
        f64::INFINITY => Ok(calendar::INFINITY),
        f64::NEG_INFINITY => Ok(calendar::NEGATIVE_INFINITY),
        _ => from_finite_epoch(seconds),
    }
}

fn from_finite_epoch(seconds: f64) -> Result<i64> {
    calendar::timestamp(micros(seconds - (YEAR_2000 / SECOND) as f64).saturating_add(YEAR_2000))
}

#[inline]
fn add_days(day: i64, days: i64) -> Result<i32> {
    if is_infinite(day * DAY) { Ok(day as i32) } else { calendar::date(day + days) }
}

/// The microseconds from one timestamp to another. `kind` is what an error calls the two.
#[inline]
pub(super) fn difference(later: i64, earlier: i64, kind: &str) -> Result<i64> {
    if is_infinite(later) || is_infinite(earlier) {
        return Err(Code::DatetimeOverflow.error(format!("cannot subtract infinite {kind}")));
    }
    Ok(later - earlier)
}

/// Rounds to a multiple of the unit, with halves away from zero.
fn round(micros: i64, unit: i32) -> i64 {
    let unit = i64::from(unit.max(1));
    (micros + micros.signum() * (unit / 2)) / unit * unit
}

#[inline]
fn bin(stride: Span, at: i64, origin: i64) -> Result<i64> {
    if is_infinite(at) {
        return Ok(at);
    }
    Code::DatetimeOverflow.unless(!is_infinite(origin), "origin out of range")?;
    Code::NotSupported
        .unless(stride.months == 0, "timestamps cannot be binned into intervals containing months or years")?;
    Code::DatetimeOverflow.unless(stride.span() > 0, "stride must be greater than zero")?;
    let stride = i64::try_from(stride.span()).map_err(|_| crate::interval::overflow())?;
    calendar::timestamp(at.saturating_sub((at - origin).rem_euclid(stride)))
}

/// Converts seconds to microseconds. NaN gives `i64::MAX`, which every caller's range check rejects.
fn micros(seconds: f64) -> i64 {
    if seconds.is_nan() { i64::MAX } else { (seconds * 1e6).round_ties_even() as i64 }
}

pub(super) fn make_date(year: i32, month: i32, day: i32) -> Result<i64> {
    let out_of_range =
        || Code::DatetimeOverflow.error(format!("date field value out of range: {year}-{month:02}-{day:02}"));
    Civil::new(year.into(), month.into(), day.into()).map(Civil::days).ok_or_else(out_of_range)
}

pub(super) fn make_time(hour: i32, minute: i32, second: f64) -> Result<i64> {
    let time = (i64::from(hour) * HOUR + i64::from(minute) * MINUTE).saturating_add(micros(second));
    let exists = hour >= 0 && (0..60).contains(&minute) && (0.0..=60.0).contains(&second) && time <= DAY;
    Code::DatetimeOverflow.unless(exists, "time field value out of range")?;
    Ok(time)
}
