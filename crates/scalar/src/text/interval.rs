//! Intervals as text: `1 day 02:00:00`, `90 minutes ago`, `P1DT2H`.

use std::fmt;

use freshet_plan::Type;

use super::datetime::write_minutes_and_seconds;
use super::invalid;
use crate::calendar::{DAY, HOUR, MINUTE, SECOND};
use crate::interval::{DAYS_IN_MONTH, overflow};
use crate::{Interval, Result};

#[derive(Clone, Copy)]
enum Unit {
    Months(i64),
    Days(i64),
    Micros(i64),
}

fn unit(word: &str) -> Option<Unit> {
    Some(match word {
        "us" | "usec" | "usecs" | "microsecond" | "microseconds" => Unit::Micros(1),
        "ms" | "msec" | "msecs" | "millisecond" | "milliseconds" => Unit::Micros(1000),
        "" | "s" | "sec" | "secs" | "second" | "seconds" => Unit::Micros(SECOND),
        "m" | "min" | "mins" | "minute" | "minutes" => Unit::Micros(MINUTE),
        "h" | "hr" | "hrs" | "hour" | "hours" => Unit::Micros(HOUR),
        "d" | "day" | "days" => Unit::Days(1),
        "w" | "week" | "weeks" => Unit::Days(7),
        "mon" | "mons" | "month" | "months" => Unit::Months(1),
        "y" | "yr" | "yrs" | "year" | "years" => Unit::Months(12),
        "decade" | "decades" => Unit::Months(120),
        "century" | "centuries" => Unit::Months(1200),
        "millennium" | "millennia" => Unit::Months(12_000),
        _ => return None,
    })
}

pub fn interval(text: &str) -> Result<Interval> {
    let lower = text.trim_ascii().to_ascii_lowercase();
    let (body, ago) = lower.strip_suffix("ago").map_or((&*lower, false), |body| (body, true));
    let terms = match body.strip_prefix('p') {
        Some(designated) => iso_terms(designated),
        None => terms(body.trim_start_matches('@').trim_ascii()),
    };
    let terms = terms.filter(|terms| !terms.is_empty()).ok_or_else(|| invalid(text, Type::Interval))?;
    let sum = terms.into_iter().try_fold(Interval::default(), |sum, (amount, unit)| sum.plus(term(amount, unit)?))?;
    if ago { sum.negated() } else { Ok(sum) }
}

/// A fraction spills into the smaller parts, though that of a year only as far as months.
fn term(amount: f64, unit: Unit) -> Result<Interval> {
    let (months, days, micros) = match unit {
        Unit::Months(1) => (amount.trunc(), amount.fract() * DAYS_IN_MONTH as f64, 0.0),
        Unit::Months(months) => ((amount * months as f64).round_ties_even(), 0.0, 0.0),
        Unit::Days(days) => (0.0, amount * days as f64, 0.0),
        Unit::Micros(micros) => (0.0, 0.0, amount * micros as f64),
    };
    let micros = (micros + days.fract() * DAY as f64).round_ties_even();
    if micros.is_finite() { Interval::new(months as i64, days as i64, micros as i64) } else { Err(overflow()) }
}

/// Splits off a number, which may have colons or a hyphen in it, and the word after it.
fn number_and_word(text: &str) -> (&str, &str, &str) {
    let (number, rest) = text.split_at(text.bytes().take_while(|byte| b"+-.:0123456789".contains(byte)).count());
    let rest = rest.trim_ascii_start();
    let (word, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_alphabetic).count());
    (number, word, rest.trim_start_matches([' ', ',']))
}

fn terms(mut text: &str) -> Option<Vec<(f64, Unit)>> {
    let mut terms = Vec::new();
    while !text.is_empty() {
        let (number, word, rest) = number_and_word(text);
        let sign = if number.starts_with('-') { -1.0 } else { 1.0 };
        let magnitude = number.strip_prefix(['-', '+']).unwrap_or(number);
        let (separator, units): (_, &[Unit]) = match word {
            "" if magnitude.contains(':') => (':', &[Unit::Micros(HOUR), Unit::Micros(MINUTE), Unit::Micros(SECOND)]),
            "" if magnitude.contains('-') => ('-', &[Unit::Months(12), Unit::Months(1)]),
            "" if rest.contains(':') => (' ', &[Unit::Days(1)]),
            _ => (' ', &[unit(word)?]),
        };
        for (index, field) in magnitude.split(separator).enumerate() {
            terms.push((sign * field.parse::<f64>().ok()?, *units.get(index)?));
        }
        text = rest;
    }
    Some(terms)
}

fn iso_terms(text: &str) -> Option<Vec<(f64, Unit)>> {
    let (date, time) = text.split_once('t').unwrap_or((text, ""));
    let mut terms = Vec::new();
    for (mut text, m) in [(date, "month"), (time, "minute")] {
        while !text.is_empty() {
            let (number, word, rest) = number_and_word(text);
            terms.push((number.parse().ok()?, unit(if word == "m" { m } else { word })?));
            text = rest;
        }
    }
    Some(terms)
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
