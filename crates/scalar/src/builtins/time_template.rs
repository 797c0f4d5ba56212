//! `to_char`, `to_timestamp` and `to_date`, with templates such as `YYYY-MM-DD HH24:MI`.

use std::fmt::Write;
use std::str::FromStr;

use super::Builtin;
use super::datetime::{make_date, make_time};
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND};
use crate::error::quoted;
use crate::eval::kernel::{Date, Interval, Parsed, Text, Timestamp};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "to_char"(at: Timestamp, template: Parsed<Template>) -> Text = template.print(Fields::of_timestamp(at))?;
    partial "to_char"(span: Interval, template: Parsed<Template>) -> Text = template.print(Fields::of_interval(span))?;
    partial "to_timestamp"(text: Text, template: Parsed<Template>) -> Timestamp = template.read(text)?;
    partial "to_date"(text: Text, template: Parsed<Template>) -> Date = calendar::split(template.read(text)?).0 as i32;
};

const MONTHS: &[&str] = &[
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const WEEKDAYS: &[&str] = &["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

#[derive(Clone, Copy)]
enum Pattern {
    /// So many digits of a number.
    Number(usize, fn(&Fields) -> Option<i64>),
    /// One of these names, cut or padded to so many letters.
    Name(usize, &'static [&'static str], fn(&Fields) -> Option<i64>),
}

/// Where one is the start of another, the longer comes first.
const PATTERNS: &[(&str, Pattern)] = {
    use Pattern::{Name, Number};
    &[
        ("HH24", Number(2, |f| Some(f.time / HOUR))),
        ("HH12", Number(2, |f| Some((f.time / HOUR + 11) % 12 + 1))),
        ("HH", Number(2, |f| Some((f.time / HOUR + 11) % 12 + 1))),
        ("MI", Number(2, |f| Some(f.time / MINUTE % 60))),
        ("SSSS", Number(0, |f| Some(f.time / SECOND))),
        ("SS", Number(2, |f| Some(f.time / SECOND % 60))),
        ("MS", Number(3, |f| Some(f.time % SECOND / 1000))),
        ("US", Number(6, |f| Some(f.time % SECOND))),
        ("AM", Name(2, &["Am", "Pm"], |f| Some(f.time.abs() / HOUR % 24 / 12 + 1))),
        ("PM", Name(2, &["Am", "Pm"], |f| Some(f.time.abs() / HOUR % 24 / 12 + 1))),
        ("YYYY", Number(4, |f| Some(f.civil.year))),
        ("YY", Number(2, |f| Some(f.civil.year % 100))),
        ("IYYY", Number(4, |f| Some(calendar::iso_week(f.date?).0))),
        ("IW", Number(2, |f| Some(calendar::iso_week(f.date?).1))),
        ("ID", Number(1, |f| f.date.map(calendar::weekday))),
        ("Q", Number(1, |f| f.date.map(|_| (f.civil.month + 2) / 3))),
        ("MONTH", Name(9, MONTHS, |f| f.date.map(|_| f.civil.month))),
        ("MON", Name(3, MONTHS, |f| f.date.map(|_| f.civil.month))),
        ("MM", Number(2, |f| Some(f.civil.month))),
        ("WW", Number(2, |f| f.date.map(|_| (f.civil.day_of_year() + 6) / 7))),
        ("W", Number(1, |f| Some((f.civil.day + 6) / 7))),
        ("DAY", Name(9, WEEKDAYS, |f| f.date.map(calendar::weekday))),
        ("DY", Name(3, WEEKDAYS, |f| f.date.map(calendar::weekday))),
        ("DDD", Number(3, |f| f.date.map(|_| f.civil.day_of_year()))),
        ("DD", Number(2, |f| Some(f.civil.day))),
        ("D", Number(1, |f| Some(calendar::weekday(f.date?) % 7 + 1))),
    ]
};

struct Fields {
    civil: Civil,
    time: i64,
    /// `None` for an interval, which has no place in the calendar.
    date: Option<i64>,
}

impl Fields {
    fn of_timestamp(micros: i64) -> Self {
        let (date, time) = calendar::split(micros);
        Self { civil: Civil::from_days(date), time, date: Some(date) }
    }

    fn of_interval(interval: crate::Interval) -> Self {
        let (months, day, time) = interval.parts();
        Self { civil: Civil { year: months / 12, month: months % 12, day }, time, date: None }
    }
}

#[derive(Clone)]
enum Item {
    Literal(char),
    /// `written` gives a name its case. A field that is not `padded` had the prefix `FM`.
    Field {
        key: &'static str,
        pattern: Pattern,
        written: [u8; 2],
        padded: bool,
    },
}

#[derive(Clone)]
struct Template(Vec<Item>);

impl FromStr for Template {
    type Err = Error;

    fn from_str(mut rest: &str) -> Result<Self> {
        let mut items = Vec::new();
        while let Some(first) = rest.chars().next() {
            let after_prefix = rest.strip_prefix("FM").or(rest.strip_prefix("fm"));
            let text = after_prefix.unwrap_or(rest);
            let starts = |key: &str| text.get(..key.len()).is_some_and(|start| start.eq_ignore_ascii_case(key));
            if let Some(&(key, pattern)) = PATTERNS.iter().find(|(key, _)| starts(key)) {
                let written = [0, key.len() - 1].map(|at| text.as_bytes()[at]);
                items.push(Item::Field { key, pattern, written, padded: after_prefix.is_none() });
                rest = &text[key.len()..];
            } else if first == '"' {
                let (literal, after) = rest[1..].split_once('"').unwrap_or((&rest[1..], ""));
                items.extend(literal.chars().map(Item::Literal));
                rest = after;
            } else if ["TZ", "OF", "FX", "FF", "CC", "TH", "RM", "J", "Y"].into_iter().any(starts) {
                return Err(
                    Code::NotSupported.error(format!("unsupported pattern at {}; quote plain text", quoted(text)))
                );
            } else {
                items.push(Item::Literal(first));
                rest = &rest[first.len_utf8()..];
            }
        }
        Ok(Self(items))
    }
}

impl Template {
    fn print(&self, fields: Fields) -> Result<Option<String>> {
        let needs_date = || Code::InvalidDatetime.error("invalid format specification for an interval value");
        let mut out = String::new();
        for item in &self.0 {
            let _ = match *item {
                Item::Literal(c) => out.write_char(c),
                Item::Field { key, pattern: Pattern::Number(digits, number), padded, .. } => {
                    let number = number(&fields).ok_or_else(needs_date)?;
                    let width = if padded || matches!(key, "MS" | "US") {
                        digits + usize::from(number < 0 && key != "DD")
                    } else {
                        0
                    };
                    write!(out, "{number:0width$}")
                }
                Item::Field { pattern: Pattern::Name(letters, names, position), written, padded, .. } => {
                    let name = names[position(&fields).ok_or_else(needs_date)? as usize - 1];
                    let name = match written.map(|letter| letter.is_ascii_uppercase()) {
                        [true, true] => name.to_ascii_uppercase(),
                        [true, false] => name.to_owned(),
                        [false, _] => name.to_ascii_lowercase(),
                    };
                    write!(out, "{name:width$.letters$}", width = if padded { letters } else { 0 })
                }
            };
        }
        Ok((!self.0.is_empty()).then_some(out))
    }

    fn read(&self, text: &str) -> Result<i64> {
        let ([mut year, mut month, mut day], [mut hour, mut minute]) = ([1; 3], [0; 2]);
        let (mut seconds, mut half_day, mut rest) = (0.0, None, text);
        for item in &self.0 {
            let (key, pattern) = match *item {
                _ if rest.is_empty() => break,
                Item::Field { key, pattern, .. } => (key, pattern),
                Item::Literal(literal) => {
                    rest =
                        rest.strip_prefix(|c: char| literal.is_alphanumeric() || !c.is_alphanumeric()).unwrap_or(rest);
                    continue;
                }
            };
            rest = rest.trim_start();
            let invalid = || Code::InvalidDatetime.error(format!("invalid value {} for \"{key}\"", quoted(rest)));
            let (value, length) = pattern.read(rest).ok_or_else(invalid)?;
            match key {
                "YYYY" => year = value,
                "YY" => year = value + if value < 70 { 2000 } else { 1900 },
                "MM" | "MON" | "MONTH" => month = value,
                "DD" => day = value,
                "HH24" => hour = value,
                "HH12" | "HH" => (hour, half_day) = (value, half_day.or(Some(0))),
                "AM" | "PM" => half_day = Some(value - 1),
                "MI" => minute = value,
                "SS" => seconds += f64::from(value),
                "MS" | "US" => seconds += f64::from(value) / 10_f64.powi(length as i32),
                "DAY" | "DY" | "D" | "Q" => {}
                _ => return Err(Code::NotSupported.error(format!("the pattern \"{key}\" can only be printed"))),
            }
            rest = &rest[length..];
        }
        let hour = half_day.map_or(hour, |half| hour % 12 + 12 * half);
        calendar::timestamp(make_date(year, month, day)? * DAY + make_time(hour, minute, seconds)?)
    }
}

impl Pattern {
    /// The value at the start of the text, and its length there.
    fn read(self, text: &str) -> Option<(i32, usize)> {
        match self {
            Self::Number(digits, _) => {
                let length = text.bytes().take(digits).take_while(u8::is_ascii_digit).count();
                Some((text[..length].parse().ok()?, length))
            }
            Self::Name(letters, names, _) => (1..).zip(names).find_map(|(value, name)| {
                let length = letters.min(name.len());
                text.get(..length)?.eq_ignore_ascii_case(&name[..length]).then_some((value, length))
            }),
        }
    }
}
