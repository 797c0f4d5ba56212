//! Reads a date and a time by a template, as leniently about spaces and separators as PostgreSQL does.

use std::str::FromStr;

use super::{Item, Pattern, Slot, Template, is_separator};
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND};
use crate::error::quoted;
use crate::{Code, Error, Result, Zone};

/// The part of a date or time that a pattern supplies when a text is parsed.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Year,
    Month,
    Day,
    DayOfYear,
    Weekday,
    Era,
    Hour,
    HalfOfDay,
    Minute,
    Second,
    SecondOfDay,
    Millisecond,
    Microsecond,
    ZoneHour,
    ZoneMinute,
    Quarter,
}

impl Part {
    const COUNT: usize = Part::Quarter as usize + 1;

    fn of(key: &str) -> Option<Self> {
        Some(match key {
            "YYYY" | "YYY" | "YY" | "Y" => Self::Year,
            "MM" | "MON" | "MONTH" => Self::Month,
            "DD" => Self::Day,
            "DDD" => Self::DayOfYear,
            "DAY" | "DY" | "D" => Self::Weekday,
            "AD" | "BC" | "A.D." | "B.C." => Self::Era,
            "HH24" | "HH12" | "HH" => Self::Hour,
            "AM" | "PM" | "A.M." | "P.M." => Self::HalfOfDay,
            "MI" => Self::Minute,
            "SS" => Self::Second,
            "SSSS" | "SSSSS" => Self::SecondOfDay,
            "MS" => Self::Millisecond,
            "US" | "FF6" => Self::Microsecond,
            "TZH" => Self::ZoneHour,
            "TZM" => Self::ZoneMinute,
            "Q" => Self::Quarter,
            _ => return None,
        })
    }
}

/// A template for parsing. Unlike a [`Template`], it has only patterns that can be read.
#[derive(Clone)]
pub(super) struct Layout(Vec<Item>);

impl FromStr for Layout {
    type Err = Error;

    fn from_str(template: &str) -> Result<Self> {
        let Template(items) = template.parse()?;
        for item in &items {
            if let Item::Field(Slot { key, .. }) = item
                && Part::of(key).is_none()
            {
                return Err(Code::NotSupported.error(format!("the pattern \"{key}\" can be printed but not read")));
            }
        }
        Ok(Self(items))
    }
}

/// The parts that have been parsed from a text. As in PostgreSQL, a part that is zero counts as not given.
#[derive(Default)]
struct Reading {
    parts: [i64; Part::COUNT],
    has_twelve_hours: bool,
    has_offset: bool,
    is_west: bool,
}

impl Layout {
    /// Parses a timestamp. It is in `zone`, unless the text has an offset of its own.
    pub fn timestamp(&self, text: &str, zone: &Zone) -> Result<i64> {
        let reading = self.read_with_year(text)?;
        let (time, date, offset) = (reading.time()?, reading.date()?, reading.offset()?);
        if reading.has_offset || zone.is_utc() {
            calendar::timestamp(date * DAY + time - offset)
        } else {
            zone.to_utc(date * DAY + time)
        }
    }

    pub fn date(&self, text: &str) -> Result<i32> {
        let reading = self.read_with_year(text)?;
        reading.time()?;
        calendar::date(reading.date()?)
    }

    pub fn time(&self, text: &str) -> Result<i64> {
        let mut reading = self.read(text)?;
        if reading.get(Part::Year) == 0 {
            // In PostgreSQL a missing year means 1 BC, which is a leap year. Use the year 4, so that 29 February is
            // valid here too.
            reading.parts[Part::Year as usize] = 4;
        }
        reading.date()?;
        Ok((reading.time()? - reading.offset()?).rem_euclid(DAY))
    }

    /// Parses a text, and refuses a template without a year. PostgreSQL would use 1 BC, which Freshet can't represent.
    fn read_with_year(&self, text: &str) -> Result<Reading> {
        let is_year = |item: &Item| matches!(item, Item::Field(slot) if Part::of(slot.key) == Some(Part::Year));
        Code::NotSupported
            .unless(self.0.iter().any(is_year), "the template needs a year, since there are no dates BC")?;
        self.read(text)
    }

    fn read(&self, text: &str) -> Result<Reading> {
        let (mut reading, mut rest) = (Reading::default(), text);
        // How many more characters have been skipped than the template has asked for.
        let mut surplus = 0;
        for (at, item) in self.0.iter().enumerate() {
            if rest.is_empty() {
                break;
            }
            if at == 0 || matches!(item, Item::Field(_)) {
                surplus += skip_spaces(&mut rest);
            }
            match item {
                Item::Separator(_) => match rest.strip_prefix(is_separator) {
                    Some(after) => rest = after,
                    None => surplus -= 1,
                },
                Item::Literal(_) if surplus > 0 => surplus -= 1,
                Item::Literal(_) => skip_chars(&mut rest, 1),
                Item::Field(slot) => {
                    if slot.key == "TZH" {
                        // The sign may have been taken for a separator.
                        let was_skipped = surplus > 0 && text[..text.len() - rest.len()].ends_with('-');
                        let unsigned = rest.strip_prefix(['+', '-']);
                        reading.is_west = if unsigned.is_some() { rest.starts_with('-') } else { was_skipped };
                        rest = unsigned.unwrap_or(rest);
                    }
                    reading.take(slot, self.0.get(at + 1), &mut rest)?;
                    surplus = skip_spaces(&mut rest);
                }
            }
        }
        Ok(reading)
    }
}

fn skip_spaces(text: &mut &str) -> isize {
    let before = text.len();
    *text = text.trim_ascii_start();
    (before - text.len()) as isize
}

fn skip_chars(text: &mut &str, count: usize) {
    *text = &text[text.char_indices().nth(count).map_or(text.len(), |(at, _)| at)..];
}

/// Takes an integer of any length, or else of exactly `width` characters. Also gives its length.
fn take_integer(text: &mut &str, width: Option<usize>) -> Option<(i64, usize)> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let available = text.len() - unsigned.trim_start_matches(|c: char| c.is_ascii_digit()).len();
    let length = width.unwrap_or(available);
    let value: i32 = text[..available].get(..length)?.parse().ok()?;
    *text = &text[length..];
    Some((value.into(), length))
}

/// Takes one of the names, and gives its position from 1.
fn take_name(text: &mut &str, names: &[&str], letters: usize) -> Option<i64> {
    (1..).zip(names).find_map(|(position, name)| {
        let name = &name[..letters.min(name.len())];
        text.get(..name.len()).filter(|start| start.eq_ignore_ascii_case(name))?;
        *text = &text[name.len()..];
        Some(position)
    })
}

fn check_range(holds: bool) -> Result<()> {
    Code::DatetimeOverflow.unless(holds, "date/time field value out of range")
}

impl Reading {
    fn get(&self, part: Part) -> i64 {
        self.parts[part as usize]
    }

    /// Reads one field. A number has a fixed width only if another follows it directly.
    fn take(&mut self, slot: &Slot, next: Option<&Item>, rest: &mut &str) -> Result<()> {
        let (part, text) = (Part::of(slot.key).expect("a layout has only patterns that can be read"), *rest);
        let invalid = || Code::InvalidDatetime.error(format!("invalid value {} for \"{}\"", quoted(text), slot.key));
        let value = if let Pattern::Name(letters, names, _) = slot.pattern {
            let position = take_name(rest, names, letters).ok_or_else(invalid)?;
            match part {
                Part::Era | Part::HalfOfDay => position - 1,
                Part::Weekday => position % 7 + 1,
                _ => position,
            }
        } else {
            let precedes_digit = match next {
                Some(Item::Field(next)) => matches!(next.pattern, Pattern::Number(..)) || next.key == "TZM",
                Some(Item::Literal(c)) => c.is_ascii_digit(),
                _ => false,
            };
            let width = match slot.pattern {
                _ if slot.is_compact || slot.ordinal.is_some() || !precedes_digit => None,
                Pattern::Number(0, _) => Some(slot.key.len()),
                Pattern::Number(digits, _) => Some(digits),
                _ => Some(2),
            };
            let (value, length) = take_integer(rest, width).ok_or_else(invalid)?;
            if slot.ordinal.is_some() {
                skip_chars(rest, 2);
            }
            match part {
                Part::Year if slot.key != "YYYY" && length < 4 => year_near_2020(value),
                Part::Millisecond => value * 10_i64.pow(3_u32.saturating_sub(length as u32)),
                Part::Microsecond => value * 10_i64.pow(6_u32.saturating_sub(length as u32)),
                _ => value,
            }
        };
        if part != Part::Quarter && ![0, value].contains(&self.get(part)) {
            return Err(Code::InvalidDatetime
                .error(format!("conflicting values for \"{}\" field in formatting string", slot.key)));
        }
        self.parts[part as usize] = value;
        self.has_offset |= matches!(part, Part::ZoneHour | Part::ZoneMinute);
        self.has_twelve_hours |= part == Part::HalfOfDay || matches!(slot.key, "HH" | "HH12");
        Ok(())
    }

    /// The date, in days since 1970.
    fn date(&self) -> Result<i64> {
        check_range(self.get(Part::Era) == 0)?;
        let [year, mut month, mut day] = [Part::Year, Part::Month, Part::Day].map(|part| self.get(part));
        let day_of_year = self.get(Part::DayOfYear);
        if day_of_year != 0 && (month <= 1 || day <= 1) {
            let civil = Civil::from_days(Civil { year, month: 1, day: 1 }.days() + day_of_year - 1);
            check_range(civil.year == year)?;
            month = if month <= 1 { civil.month } else { month };
            day = if day <= 1 { civil.day } else { day };
        }
        let civil = Civil::new(year, if month == 0 { 1 } else { month }, if day == 0 { 1 } else { day });
        check_range(civil.is_some())?;
        Ok(civil.map_or(0, Civil::days))
    }

    /// The time of day, in microseconds.
    fn time(&self) -> Result<i64> {
        let seconds = self.get(Part::SecondOfDay);
        let given_or = |part, otherwise| if self.get(part) == 0 { otherwise } else { self.get(part) };
        let mut hour = given_or(Part::Hour, seconds / 3600);
        let (minute, second) = (given_or(Part::Minute, seconds / 60 % 60), given_or(Part::Second, seconds % 60));
        if self.has_twelve_hours {
            Code::InvalidDatetime.unless((1..=12).contains(&hour), "the hour is invalid for the 12-hour clock")?;
            hour = hour % 12 + 12 * self.get(Part::HalfOfDay);
        }
        let fraction = self.get(Part::Millisecond) * 1000 + self.get(Part::Microsecond);
        check_range(
            [(hour, 24), (minute, 60), (second, 60), (fraction, SECOND)]
                .iter()
                .all(|(value, end)| (0..*end).contains(value)),
        )?;
        Ok(hour * HOUR + minute * MINUTE + second * SECOND + fraction)
    }

    /// East of Greenwich, in microseconds.
    fn offset(&self) -> Result<i64> {
        let (hours, minutes) = (self.get(Part::ZoneHour), self.get(Part::ZoneMinute));
        Code::InvalidZoneDisplacement
            .unless((0..16).contains(&hours) && (0..60).contains(&minutes), "time zone displacement out of range")?;
        Ok((hours * HOUR + minutes * MINUTE) * if self.is_west { -1 } else { 1 })
    }
}

/// The year with these last digits that is nearest to 2020.
fn year_near_2020(digits: i64) -> i64 {
    match digits {
        ..70 | 100..520 => digits + 2000,
        70..100 => digits + 1900,
        520..1000 => digits + 1000,
        _ => digits,
    }
}
