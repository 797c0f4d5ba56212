//! `to_char`, `to_timestamp` and `to_date`, with templates such as `YYYY-MM-DD HH24:MI`.
//!
//! Every pattern that PostgreSQL knows is known here, so none can be mistaken for plain text. All can be printed. Those
//! that can't be read are refused.

mod read;

use std::fmt::Write;
use std::str::FromStr;

use self::read::Layout;
use super::{Builtin, Zone};
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND, is_infinite};
use crate::eval::kernel::{Date, Interval, Parsed, Text, Time, Timestamp, Word};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "to_char"(at: Timestamp, template: Parsed<Template>) -> Text = if is_infinite(at) { None } else { template.print(Fields::of_timestamp(at))? };
    partial "to_char"(span: Interval, template: Parsed<Template>) -> Text = template.print(Fields::of_interval(span))?;
    partial "to_char in zone"(at: Timestamp, template: Parsed<Template>, zone: Text) -> Text = if is_infinite(at) { None } else { template.print(Fields::in_zone(at, zone)?)? };
    partial "to_timestamp"(text: Text, layout: Parsed<Layout>) -> Timestamp = layout.timestamp(text, Zone::utc())?;
    partial "to_timestamp in zone"(text: Text, layout: Parsed<Layout>, zone: Word<Zone>) -> Timestamp = layout.timestamp(text, &zone)?;
    partial "to_date"(text: Text, layout: Parsed<Layout>) -> Date = layout.date(text)?;
    // `to_timestamp(..)::time`, for which the template needs no year.
    partial "to_time"(text: Text, layout: Parsed<Layout>) -> Time = layout.time(text)?;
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

const ROMAN_MONTHS: &[&str] = &["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
/// The day that the Julian day number gives to 1970-01-01.
const JULIAN_1970: i64 = 2_440_588;

#[derive(Clone, Copy)]
enum Pattern {
    /// A number, padded to this many digits.
    Number(usize, fn(&Fields) -> Option<i64>),
    /// One of these names, chosen by its position from 1, and truncated or padded to this many letters.
    Name(usize, &'static [&'static str], fn(&Fields) -> Option<i64>),
    /// Any other text.
    Other(fn(&Fields) -> Option<String>),
}

/// All patterns. If one is a prefix of another, the longer one comes first, so that the first match is the right one.
const PATTERNS: &[(&str, Pattern)] = {
    use Pattern::{Name, Number, Other};
    &[
        ("HH24", Number(2, |f| Some(f.time / HOUR))),
        ("HH12", Number(2, Fields::hour_of_twelve)),
        ("HH", Number(2, Fields::hour_of_twelve)),
        ("MI", Number(2, |f| Some(f.time / MINUTE % 60))),
        ("SSSSS", Number(0, |f| Some(f.time / SECOND))),
        ("SSSS", Number(0, |f| Some(f.time / SECOND))),
        ("SS", Number(2, |f| Some(f.time / SECOND % 60))),
        ("FF1", Number(1, |f| Some(f.time % SECOND / 100_000))),
        ("FF2", Number(2, |f| Some(f.time % SECOND / 10_000))),
        ("FF3", Number(3, |f| Some(f.time % SECOND / 1000))),
        ("FF4", Number(4, |f| Some(f.time % SECOND / 100))),
        ("FF5", Number(5, |f| Some(f.time % SECOND / 10))),
        ("FF6", Number(6, |f| Some(f.time % SECOND))),
        ("MS", Number(3, |f| Some(f.time % SECOND / 1000))),
        ("US", Number(6, |f| Some(f.time % SECOND))),
        ("AM", Name(2, &["AM", "PM"], Fields::half_of_day)),
        ("PM", Name(2, &["AM", "PM"], Fields::half_of_day)),
        ("A.M.", Name(4, &["A.M.", "P.M."], Fields::half_of_day)),
        ("P.M.", Name(4, &["A.M.", "P.M."], Fields::half_of_day)),
        ("AD", Name(2, &["AD", "BC"], |f| f.date.map(|_| 1))),
        ("BC", Name(2, &["AD", "BC"], |f| f.date.map(|_| 1))),
        ("A.D.", Name(4, &["A.D.", "B.C."], |f| f.date.map(|_| 1))),
        ("B.C.", Name(4, &["A.D.", "B.C."], |f| f.date.map(|_| 1))),
        ("CC", Number(2, |f| f.date.map(|_| (f.civil.year + 99) / 100))),
        ("Y,YYY", Other(|f| Some(format!("{},{:03}", f.civil.year / 1000, f.civil.year % 1000)))),
        ("YYYY", Number(4, |f| Some(f.civil.year))),
        ("YYY", Number(3, |f| Some(f.civil.year % 1000))),
        ("YY", Number(2, |f| Some(f.civil.year % 100))),
        ("Y", Number(1, |f| Some(f.civil.year % 10))),
        ("IYYY", Number(4, |f| Some(calendar::iso_week(f.date?).0))),
        ("IYY", Number(3, |f| Some(calendar::iso_week(f.date?).0 % 1000))),
        ("IY", Number(2, |f| Some(calendar::iso_week(f.date?).0 % 100))),
        ("IW", Number(2, |f| Some(calendar::iso_week(f.date?).1))),
        ("IDDD", Number(3, |f| Some((calendar::iso_week(f.date?).1 - 1) * 7 + calendar::weekday(f.date?)))),
        ("ID", Number(1, |f| f.date.map(calendar::weekday))),
        ("I", Number(1, |f| Some(calendar::iso_week(f.date?).0 % 10))),
        ("J", Number(0, |f| Some(f.date? + JULIAN_1970))),
        ("Q", Number(1, |f| f.date.map(|_| (f.civil.month + 2) / 3))),
        ("MONTH", Name(9, MONTHS, |f| f.date.map(|_| f.civil.month))),
        ("MON", Name(3, MONTHS, |f| f.date.map(|_| f.civil.month))),
        ("MM", Number(2, |f| Some(f.civil.month))),
        ("RM", Name(4, ROMAN_MONTHS, |f| f.date.map(|_| f.civil.month))),
        ("WW", Number(2, |f| f.date.map(|_| (f.civil.day_of_year() + 6) / 7))),
        ("W", Number(1, |f| Some((f.civil.day - 1) / 7 + 1))),
        ("DAY", Name(9, WEEKDAYS, |f| f.date.map(calendar::weekday))),
        ("DY", Name(3, WEEKDAYS, |f| f.date.map(calendar::weekday))),
        ("DDD", Number(3, |f| f.date.map(|_| f.civil.day_of_year()))),
        ("DD", Number(2, |f| Some(f.civil.day))),
        ("D", Number(1, |f| Some(calendar::weekday(f.date?) % 7 + 1))),
        ("TZH", Other(|f| f.date.map(|_| f.offset_text()[..3].to_owned()))),
        ("TZM", Other(|f| f.date.map(|_| f.offset_text()[4..].to_owned()))),
        ("TZ", Other(|f| f.date.map(|_| f.zone.clone()))),
        ("OF", Other(|f| f.date.map(|_| f.offset_text().trim_end_matches(":00").to_owned()))),
        ("FX", Other(|_| Some(String::new()))),
    ]
};

/// The parts of a timestamp or an interval, from which the patterns take their values.
struct Fields {
    civil: Civil,
    time: i64,
    /// `None` for an interval, which has no place in the calendar.
    date: Option<i64>,
    /// The abbreviation of the time zone, if there is one.
    zone: String,
    /// East of Greenwich, in microseconds.
    offset: i64,
}

impl Fields {
    fn of_timestamp(micros: i64) -> Self {
        let (date, time) = calendar::split(micros);
        Self { civil: Civil::from_days(date), time, date: Some(date), zone: String::new(), offset: 0 }
    }

    fn in_zone(micros: i64, zone: &str) -> Result<Self> {
        let (offset, zone) =
            if zone == "UTC" { (0, zone.to_owned()) } else { zone.parse::<Zone>()?.describe(micros)? };
        Ok(Self { zone, offset, ..Self::of_timestamp(calendar::timestamp(micros + offset)?) })
    }

    fn of_interval(interval: crate::Interval) -> Self {
        let (months, day, time) = interval.parts();
        Self {
            civil: Civil { year: months / 12, month: months % 12, day },
            time,
            date: None,
            zone: String::new(),
            offset: 0,
        }
    }

    fn hour_of_twelve(&self) -> Option<i64> {
        let hour = self.time / HOUR % 12;
        Some(if hour == 0 { 12 } else { hour })
    }

    fn half_of_day(&self) -> Option<i64> {
        Some(1 + i64::from(self.time % DAY >= 12 * HOUR))
    }

    /// Such as `+05:30`.
    fn offset_text(&self) -> String {
        let minutes = self.offset.abs() / MINUTE;
        format!("{}{:02}:{:02}", if self.offset < 0 { '-' } else { '+' }, minutes / 60, minutes % 60)
    }
}

#[derive(Clone)]
enum Item {
    /// A space or a sign, outside quotes.
    Separator(char),
    Literal(char),
    Field(Slot),
}

/// A pattern with its modifiers.
#[derive(Clone)]
struct Slot {
    key: &'static str,
    pattern: Pattern,
    case: Case,
    /// It has the prefix `FM`.
    is_compact: bool,
    /// It has the prefix `TM`. The language is always English.
    is_translated: bool,
    /// The case of its suffix `TH`.
    ordinal: Option<Case>,
}

#[derive(Clone, Copy, PartialEq)]
enum Case {
    Upper,
    Lower,
    Capitalized,
}

impl Case {
    fn apply(self, text: &str) -> String {
        match self {
            Self::Upper => text.to_ascii_uppercase(),
            Self::Lower => text.to_ascii_lowercase(),
            Self::Capitalized => text.to_owned(),
        }
    }
}

/// Takes a key off the front of a text, if it is there in a case that PostgreSQL accepts for it.
fn take_key(text: &mut &str, key: &str) -> Option<Case> {
    let written = text.get(..key.len()).filter(|start| start.eq_ignore_ascii_case(key))?;
    let case = match written {
        _ if written == key => Case::Upper,
        "Month" | "Mon" | "Day" | "Dy" => Case::Capitalized,
        _ if !written.contains(char::is_uppercase) => Case::Lower,
        _ => return None,
    };
    *text = &text[key.len()..];
    Some(case)
}

#[derive(Clone)]
struct Template(Vec<Item>);

impl FromStr for Template {
    type Err = Error;

    fn from_str(mut rest: &str) -> Result<Self> {
        let mut items = Vec::new();
        while !rest.is_empty() {
            let is_compact = take_key(&mut rest, "FM").is_some();
            let is_translated = !is_compact && take_key(&mut rest, "TM").is_some();
            let found = PATTERNS.iter().find_map(|&(key, pattern)| Some((key, pattern, take_key(&mut rest, key)?)));
            if let Some((key, pattern, case)) = found {
                let ordinal = take_key(&mut rest, "TH");
                if ordinal.is_none() {
                    // PostgreSQL accepts this suffix and does nothing with it.
                    rest = rest.strip_prefix("SP").unwrap_or(rest);
                }
                Code::NotSupported.unless(!(is_compact && key == "OF"), "the pattern FMOF is not supported")?;
                items.push(Item::Field(Slot { key, pattern, case, is_compact, is_translated, ordinal }));
                continue;
            }
            let mut chars = rest.chars();
            match chars.next() {
                Some('"') => {
                    while let Some(c) = chars.next().filter(|c| *c != '"') {
                        items.push(Item::Literal(if c == '\\' { chars.next().unwrap_or(c) } else { c }));
                    }
                }
                Some('\\') if chars.as_str().starts_with('"') => items.extend(chars.next().map(Item::Separator)),
                Some(c) if is_separator(c) => items.push(Item::Separator(c)),
                other => items.extend(other.map(Item::Literal)),
            }
            rest = chars.as_str();
        }
        Ok(Self(items))
    }
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || c.is_ascii_whitespace()
}

impl Template {
    fn print(&self, fields: Fields) -> Result<Option<String>> {
        let needs_date = || Code::InvalidDatetime.error("invalid format specification for an interval value");
        let mut out = String::new();
        for item in &self.0 {
            match item {
                Item::Separator(c) | Item::Literal(c) => out.push(*c),
                Item::Field(slot) => slot.print(&fields, &mut out).ok_or_else(needs_date)?,
            }
        }
        Ok((!self.0.is_empty()).then_some(out))
    }
}

impl Slot {
    /// `None` if the pattern needs a date and there is none.
    fn print(&self, fields: &Fields, out: &mut String) -> Option<()> {
        let start = out.len();
        match self.pattern {
            Pattern::Number(digits, number) => {
                let number = number(fields)?;
                let is_fraction = matches!(self.key, "MS" | "US") || self.key.starts_with("FF");
                let has_room_for_sign = match self.key {
                    "HH12" | "HH" => fields.time <= -HOUR,
                    "YYY" | "YY" => fields.civil.year < 0,
                    _ => number < 0 && self.key != "DD" && !is_fraction,
                };
                let width = if self.is_compact && !is_fraction { 0 } else { digits + usize::from(has_room_for_sign) };
                write!(out, "{number:0width$}").ok()?;
            }
            Pattern::Name(letters, names, position) => {
                let name = self.case.apply(names[position(fields)? as usize - 1]);
                let is_padded = !self.is_compact && (!self.is_translated || self.key == "RM");
                write!(out, "{name:width$.letters$}", width = if is_padded { letters } else { 0 }).ok()?;
            }
            Pattern::Other(text) => out.push_str(&self.case.apply(&text(fields)?)),
        }
        if let Some(case) = self.ordinal.filter(|_| matches!(self.pattern, Pattern::Number(..)) || self.key == "Y,YYY")
        {
            out.push_str(&case.apply(match out.as_bytes()[start..] {
                [.., b'1', _] => "th",
                [.., b'1'] => "st",
                [.., b'2'] => "nd",
                [.., b'3'] => "rd",
                _ => "th",
            }));
        }
        Some(())
    }
}
