//! Intervals as text: `1 day 02:00:00`, `90 minutes ago`, `P1DT2H`.
//!
//! As in PostgreSQL, the terms are read from right to left, since a number takes its unit from what follows it. Each unit
//! may be given only once.

use std::fmt;

use freshet_plan::Type;

use super::datetime::write_minutes_and_seconds;
use super::invalid;
use super::number::split_digits;
use crate::builtins::Field;
use crate::calendar::{DAY, HOUR, MINUTE, SECOND};
use crate::interval::{DAYS_IN_MONTH, overflow};
use crate::{Code, Interval, Result};

fn unit(word: &str) -> Option<Field> {
    Some(match &*word.to_ascii_lowercase() {
        "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecond" | "microseconds" => Field::Microsecond,
        "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecond" | "milliseconds" => Field::Millisecond,
        "s" | "sec" | "secs" | "second" | "seconds" => Field::Second,
        "m" | "min" | "mins" | "minute" | "minutes" => Field::Minute,
        "h" | "hr" | "hrs" | "hour" | "hours" => Field::Hour,
        "d" | "day" | "days" => Field::Day,
        "w" | "week" | "weeks" => Field::Week,
        "mon" | "mons" | "month" | "months" => Field::Month,
        "y" | "yr" | "yrs" | "year" | "years" => Field::Year,
        "dec" | "decs" | "decade" | "decades" => Field::Decade,
        "c" | "cent" | "century" | "centuries" => Field::Century,
        "mil" | "mils" | "millennium" | "millennia" => Field::Millennium,
        _ => return None,
    })
}

/// Reads an interval that names its own units. A bare number counts seconds.
pub fn interval(text: &str) -> Result<Interval> {
    read(text, None, Field::Second)
}

/// Reads `INTERVAL 'text' first TO last`, or `INTERVAL 'text' last`. A bare number is of the `last` field, and whatever is
/// smaller than that field is dropped.
pub fn interval_of_fields(text: &str, first: Option<&str>, last: &str) -> Result<Interval> {
    let (first, last) = (first.map(str::parse).transpose()?, last.parse()?);
    let interval = read(text, first, last)?;
    if last == Field::Second { Ok(interval) } else { last.truncate_interval(interval) }
}

fn read(text: &str, first: Option<Field>, last: Field) -> Result<Interval> {
    let mut sum = Sum::default();
    let complete = match text.strip_prefix('P') {
        Some(designated) => sum.add_designated(designated),
        None => sum.add_terms(text, first == Some(Field::Minute), last),
    };
    if sum.has_overflowed {
        return Err(
            Code::IntervalOverflow.error(format!("interval field value out of range: {}", crate::error::quoted(text)))
        );
    }
    if complete.is_none() || sum.given == 0 {
        return Err(invalid(text, Type::Interval));
    }
    let [months, days, micros] = [sum.months, sum.days, sum.micros].map(i64::try_from);
    let interval =
        Interval::new(months.map_err(|_| overflow())?, days.map_err(|_| overflow())?, micros.map_err(|_| overflow())?)?;
    if sum.is_ago { interval.negated() } else { Ok(interval) }
}

/// A number whose fraction is kept separately, so that a large whole part does not reduce its precision. Both parts
/// have the number's sign.
#[derive(Clone, Copy)]
struct Amount {
    whole: i64,
    fraction: f64,
}

impl Amount {
    fn read(text: &str) -> Option<Self> {
        let (sign, magnitude) = split_sign(text);
        let (whole, fraction) = split_digits(magnitude);
        let fraction = match fraction.strip_prefix('.') {
            None if fraction.is_empty() && !whole.is_empty() => 0.0,
            Some("") if !whole.is_empty() => 0.0,
            Some(digits) if digits.bytes().all(|byte| byte.is_ascii_digit()) => fraction.parse().ok()?,
            _ => return None,
        };
        let whole = if whole.is_empty() { 0 } else { whole.parse().unwrap_or(i64::MAX) };
        Some(Self { whole: sign * whole, fraction: sign as f64 * fraction })
    }
}

fn split_sign(text: &str) -> (i64, &str) {
    (if text.starts_with('-') { -1 } else { 1 }, text.strip_prefix(['-', '+']).unwrap_or(text).trim_ascii_start())
}

/// The sum of the terms that have been read so far. Its methods return `None` if the text is malformed.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each field that has been given, to detect a field that is given twice.
    given: u32,
    is_ago: bool,
    /// Whether a term had a field that is out of range, such as 61 minutes in `1:61`.
    has_overflowed: bool,
}

impl Sum {
    fn claim(&mut self, fields: &[Field]) -> Option<()> {
        let bits = fields.iter().fold(0, |bits, field| bits | 1 << *field as u32);
        let is_new = self.given & bits == 0;
        self.given |= bits;
        is_new.then_some(())
    }

    fn check(&mut self, is_in_range: bool) -> Option<()> {
        self.has_overflowed |= !is_in_range;
        is_in_range.then_some(())
    }

    /// Adds an amount of one unit. Its fraction is carried into the smaller parts, except that a fraction of a year is
    /// rounded to whole months.
    fn add(&mut self, Amount { whole, fraction }: Amount, unit: Field) {
        let whole = i128::from(whole);
        let (days, micros) = match unit {
            Field::Microsecond => (0, 1),
            Field::Millisecond => (0, 1000),
            Field::Second => (0, SECOND),
            Field::Minute => (0, MINUTE),
            Field::Hour => (0, HOUR),
            Field::Day => (1, 0),
            Field::Week => (7, 0),
            _ => (0, 0),
        };
        let months = unit.months().unwrap_or(0);
        self.months += whole * i128::from(months);
        self.days += whole * i128::from(days);
        self.micros += whole * i128::from(micros);
        if months > 1 {
            self.months += (fraction * months as f64).round_ties_even() as i128;
            return;
        }
        let spilt_days = fraction * (days + months * DAYS_IN_MONTH) as f64;
        let spilt_micros = spilt_days.fract() * DAY as f64 + fraction * micros as f64;
        self.days += spilt_days as i128;
        self.micros +=
            spilt_micros as i128 + i128::from(spilt_micros.fract() > 0.5) - i128::from(spilt_micros.fract() < -0.5);
    }

    /// Adds `hh:mm[:ss[.f]]` or `mm:ss.f`. With `starts_at_minutes`, two fields are minutes and seconds in any case.
    fn add_clock(&mut self, text: &str, starts_at_minutes: bool) -> Option<()> {
        let (sign, magnitude) = split_sign(text);
        let mut fields: Vec<&str> = magnitude.split(':').collect();
        match fields[..] {
            [_, second] if starts_at_minutes || second.contains('.') => fields.insert(0, "0"),
            [_, _] => fields.push("0"),
            _ => {}
        }
        let [hours, minutes, seconds] = fields[..] else { return None };
        let (hours, minutes, seconds) =
            (hours.parse::<u32>().ok()?, minutes.parse::<u32>().ok()?, Amount::read(seconds)?);
        if minutes >= 60 || !(0..=60).contains(&seconds.whole) {
            // If the text has a sign, PostgreSQL reports a malformed number, and not an overflow.
            return self.check(magnitude != text).and(None);
        }
        let whole =
            i128::from(hours) * i128::from(HOUR) + i128::from(i64::from(minutes) * MINUTE + seconds.whole * SECOND);
        self.micros += i128::from(sign) * (whole + (seconds.fraction * 1e6).round_ties_even() as i128);
        self.claim(&[Field::Hour, Field::Minute, Field::Second, Field::Millisecond, Field::Microsecond])
    }

    fn add_terms(&mut self, text: &str, starts_at_minutes: bool, last: Field) -> Option<()> {
        // The unit of the number that comes next, going left.
        let mut pending = Some(last);
        for token in tokens(text)?.into_iter().rev() {
            let (sign, magnitude) = split_sign(token);
            if token.eq_ignore_ascii_case("ago") {
                self.is_ago = true;
                pending = None;
            } else if token.starts_with(char::is_alphabetic) {
                pending = Some(unit(token)?);
            } else if token.contains(':') {
                self.add_clock(token, starts_at_minutes)?;
                pending = Some(Field::Day);
            } else if let Some((years, months)) = magnitude.split_once('-') {
                let (years, months) = (years.parse::<u32>().ok()?, months.parse::<u32>().ok()?);
                self.check(months < 12)?;
                self.months += i128::from(sign * (i64::from(years) * 12 + i64::from(months)));
                self.claim(&[Field::Month])?;
                pending = Some(Field::Month);
            } else {
                let (amount, unit) = (Amount::read(token)?, pending?);
                self.add(amount, unit);
                self.claim(&[unit])?;
                if unit == Field::Second && amount.fraction != 0.0 {
                    self.claim(&[Field::Millisecond, Field::Microsecond])?;
                }
                if unit == Field::Hour {
                    pending = Some(Field::Day);
                }
            }
        }
        Some(())
    }

    /// Adds what follows the `P` in ISO 8601's format with designators.
    fn add_designated(&mut self, text: &str) -> Option<()> {
        use Field::*;
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let parts: [(_, &[_]); 2] = [
            (date, &[('Y', Year), ('M', Month), ('W', Week), ('D', Day)]),
            (time, &[('H', Hour), ('M', Minute), ('S', Second)]),
        ];
        for (text, designators) in parts {
            for term in text.split_inclusive(char::is_alphabetic) {
                let (number, unit) =
                    designators.iter().find_map(|(letter, unit)| Some((term.strip_suffix(*letter)?, *unit)))?;
                let amount = Amount::read(number).filter(|_| !number.starts_with('+'))?;
                // In this format PostgreSQL parses the whole number as one float, which is less exact. Do the same, to
                // get the same result.
                self.add(Amount { fraction: number.parse::<f64>().ok()?.fract(), ..amount }, unit);
                self.given = 1;
            }
        }
        Some(())
    }
}

/// The words and the numbers of a text. A number may have a sign before it, and colons or a hyphen in it.
fn tokens(text: &str) -> Option<Vec<&str>> {
    let (mut tokens, mut rest) = (Vec::new(), text);
    loop {
        rest = rest.trim_start_matches(|c: char| c.is_ascii_whitespace() || c == ',' || c == '@');
        let Some(first) = rest.chars().next() else { return Some(tokens) };
        let after = if first.is_ascii_alphabetic() {
            rest.trim_start_matches(|c: char| c.is_ascii_alphabetic())
        } else {
            split_sign(rest).1.trim_start_matches(|c: char| c.is_ascii_digit() || ".:-".contains(c))
        };
        if after.len() == rest.len() {
            return None;
        }
        tokens.push(&rest[..rest.len() - after.len()]);
        rest = after;
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A positive part shows its sign if it follows a negative one.
        let (mut space, mut plus) = ("", "");
        for (amount, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if amount != 0 {
                let (sign, plural) = (if amount > 0 { plus } else { "" }, if amount == 1 { "" } else { "s" });
                write!(f, "{space}{sign}{amount} {unit}{plural}")?;
                (space, plus) = (" ", if amount < 0 { "+" } else { "" });
            }
        }
        if self.micros != 0 || space.is_empty() {
            let mut rest = Vec::new();
            write_minutes_and_seconds(self.micros.abs() % HOUR, &mut rest);
            let sign = if self.micros < 0 { "-" } else { plus };
            write!(f, "{space}{sign}{:02}{}", self.micros.abs() / HOUR, rest.escape_ascii())?;
        }
        Ok(())
    }
}
