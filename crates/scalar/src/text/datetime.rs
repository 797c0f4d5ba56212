//! Dates, times and timestamps as ISO 8601 text.

use freshet_plan::Type;

use super::invalid;
use crate::builtins::Zone;
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND};
use crate::error::quoted;
use crate::{Code, Error, Result};

/// Parses a date, and returns it in days since 1970. A time of day after the date is ignored.
pub fn date(text: &str) -> Result<i32> {
    Syntax::Current.date(text)
}

/// Parses a time of day, and returns it in microseconds. A date before it and a zone after it are ignored.
pub fn time(text: &str) -> Result<i64> {
    Syntax::Current.time(text)
}

/// Parses a `timestamp`, and returns it in microseconds since 1970. As in PostgreSQL, a zone after it is ignored.
#[inline]
pub fn timestamp(text: &str) -> Result<i64> {
    usual_timestamp(text.as_bytes()).map_or_else(|| Syntax::Current.timestamp(text), Ok)
}

/// Parses a `timestamptz`, and returns it in microseconds since 1970. A text without a zone is in UTC.
#[inline]
pub fn timestamptz(text: &str) -> Result<i64> {
    usual_timestamp(text.as_bytes()).map_or_else(|| super::check_zones(text).and(Syntax::Current.timestamptz(text)), Ok)
}

/// Which texts are read, and how.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Syntax {
    Current,
    /// That of the casts in the plans of format 2, which must keep their results. It lacks the infinities, `AM` and `PM`
    /// and a zone right after a date, it rounds a fraction by its first nine digits, and it takes a date alone as a time.
    Released,
}

impl Syntax {
    pub fn date(self, text: &str) -> Result<i32> {
        match self.infinity(text) {
            Some(micros) => Ok((micros / DAY) as i32),
            None => calendar::date(moment(text, Type::Date, self)?.days),
        }
    }

    pub fn time(self, text: &str) -> Result<i64> {
        let mut cursor = Cursor(text.trim_ascii().as_bytes(), self);
        match cursor.clock().filter(|_| cursor.zone().is_some()) {
            Some(clock) => clock.micros().ok_or_else(|| field_overflow(text)),
            None => {
                let time = moment(text, Type::Time, self)?.time;
                // A date alone, or a number that looks like one, is no midnight.
                let has_clock = self == Syntax::Released || text.contains(':');
                if has_clock { Ok(time) } else { Err(invalid(text, Type::Time)) }
            }
        }
    }

    pub fn timestamp(self, text: &str) -> Result<i64> {
        if let Some(micros) = usual_timestamp(text.as_bytes()).or_else(|| self.infinity(text)) {
            return Ok(micros);
        }
        let Moment { days, time, .. } = moment(text, Type::Timestamp, self)?;
        calendar::timestamp(days * DAY + time)
    }

    pub fn timestamptz(self, text: &str) -> Result<i64> {
        if let Some(micros) = usual_timestamp(text.as_bytes()).or_else(|| self.infinity(text)) {
            return Ok(micros);
        }
        if let Some((local, zone)) = text.trim_ascii().rsplit_once(' ')
            && zone.starts_with(char::is_alphabetic)
            && Cursor(zone.as_bytes(), self).half_of_day().is_none()
        {
            return zone.parse::<Zone>()?.to_utc(self.timestamp(local)?);
        }
        let Moment { days, time, offset } = moment(text, Type::TimestampTz, self)?;
        calendar::timestamp(days * DAY + time - offset)
    }

    /// The infinite timestamp that the text names, if it names one.
    fn infinity(self, text: &str) -> Option<i64> {
        let (micros, word) = match text.trim_ascii().strip_prefix('-') {
            Some(word) => (calendar::NEGATIVE_INFINITY, word),
            None => (calendar::INFINITY, text),
        };
        (self == Self::Current && word.trim_ascii().eq_ignore_ascii_case("infinity")).then_some(micros)
    }
}

/// Whether a timestamp's text says which instant it is, by a zone or an offset after its date.
pub(super) fn has_zone(text: &str) -> bool {
    let mut cursor = Cursor(text.trim_ascii().as_bytes(), Syntax::Current);
    if cursor.date().is_none() {
        return true;
    }
    cursor.clock_after_date();
    cursor.0.iter().any(|byte| byte.is_ascii_alphabetic() || b"+-".contains(byte))
}

/// A fast path for the form that programs usually write, `2027-01-04T08:00:00.123456`, whose fields are at fixed
/// positions.
#[inline]
fn usual_timestamp(text: &[u8]) -> Option<i64> {
    let (head @ [_, _, _, _, b'-', _, _, b'-', _, _, b'T' | b' ', _, _, b':', _, _, b':', _, _], tail) =
        text.split_first_chunk()?
    else {
        return None;
    };
    let number = |digits: &[u8]| {
        digits
            .iter()
            .all(u8::is_ascii_digit)
            .then(|| digits.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0')))
    };
    let fraction = match tail.strip_suffix(b"Z").unwrap_or(tail) {
        [] => 0,
        [b'.', digits @ ..] if digits.len() == 3 => number(digits)? * 1000,
        [b'.', digits @ ..] if digits.len() == 6 => number(digits)?,
        _ => return None,
    };
    let civil = Civil::new(number(&head[..4])?, number(&head[5..7])?, number(&head[8..10])?)?;
    let clock =
        Clock { hour: number(&head[11..13])?, minute: number(&head[14..16])?, second: number(&head[17..])?, fraction };
    Some(civil.days() * DAY + clock.micros()?)
}

struct Moment {
    days: i64,
    time: i64,
    /// The offset of its zone, in microseconds east of UTC.
    offset: i64,
}

#[derive(Default)]
struct Clock {
    hour: i64,
    minute: i64,
    second: i64,
    fraction: i64,
}

impl Clock {
    /// A leap second and `24:00` are allowed.
    #[inline]
    fn micros(&self) -> Option<i64> {
        let micros = self.hour * HOUR + self.minute * MINUTE + self.second * SECOND + self.fraction;
        (self.minute < 60 && self.second <= 60 && micros <= DAY).then_some(micros)
    }
}

fn field_overflow(text: &str) -> Error {
    Code::DatetimeOverflow.error(format!("date/time field value out of range: {}", quoted(text)))
}

#[inline]
fn moment(text: &str, ty: Type, syntax: Syntax) -> Result<Moment> {
    let mut cursor = Cursor(text.trim_ascii().as_bytes(), syntax);
    let mut fields = || Some((cursor.date()?, cursor.clock_after_date()?, cursor.zone()?));
    match fields() {
        Some(((year, month, day), clock, offset)) => match (Civil::new(year, month, day), clock.micros()) {
            (Some(civil), Some(time)) => Ok(Moment { days: civil.days(), time, offset }),
            _ => Err(field_overflow(text)),
        },
        None if text.eq_ignore_ascii_case("epoch") => Ok(Moment { days: 0, time: 0, offset: 0 }),
        None => Err(invalid(text, ty)),
    }
}

/// The text that is still to be read.
struct Cursor<'a>(&'a [u8], Syntax);

impl Cursor<'_> {
    #[inline]
    fn eat(&mut self, byte: u8) -> bool {
        let is_next = self.0.first() == Some(&byte);
        if is_next {
            self.0 = &self.0[1..];
        }
        is_next
    }

    /// A number of `least` to `most` digits.
    #[inline]
    fn number(&mut self, least: usize, most: usize) -> Option<i64> {
        let (mut value, mut length) = (0, 0);
        while length < most
            && let Some(digit @ b'0'..=b'9') = self.0.get(length)
        {
            value = value * 10 + i64::from(digit - b'0');
            length += 1;
        }
        self.0 = &self.0[length..];
        (length >= least).then_some(value)
    }

    #[inline]
    fn date(&mut self) -> Option<(i64, i64, i64)> {
        let year = self.number(4, 8)?;
        let Some(&separator @ (b'-' | b'/')) = self.0.first() else {
            return (year >= 10_000_000).then_some((year / 10_000, year / 100 % 100, year % 100));
        };
        let mut field = || self.eat(separator).then(|| self.number(1, 2))?;
        Some((year, field()?, field()?))
    }

    /// Reads the time of day that follows a date. It is midnight if there is none.
    #[inline]
    fn clock_after_date(&mut self) -> Option<Clock> {
        let is_zone = |rest: &[u8]| self.1 == Syntax::Current && Cursor(rest, self.1).zone().is_some();
        match self.0 {
            [b' ', rest @ ..] if is_zone(rest) => Some(Clock::default()),
            [b'T' | b't' | b' ', rest @ ..] => {
                self.0 = rest.trim_ascii_start();
                self.clock()
            }
            _ => Some(Clock::default()),
        }
    }

    /// Reads `AM` or `PM`, and returns the hour at which that half of the day starts.
    #[inline]
    fn half_of_day(&mut self) -> Option<i64> {
        let (word, rest) = self.0.trim_ascii_start().split_first_chunk::<2>()?;
        let half = [b"am", b"pm"].iter().position(|half| word.eq_ignore_ascii_case(*half))?;
        (self.1 == Syntax::Current && rest.first().is_none_or(u8::is_ascii_whitespace)).then(|| {
            self.0 = rest;
            12 * half as i64
        })
    }

    #[inline]
    fn clock(&mut self) -> Option<Clock> {
        let hour = self.number(1, 4)?;
        let minute = self.eat(b':').then(|| self.number(1, 2))??;
        if self.eat(b'.') {
            // Two fields and a fraction are minutes and seconds.
            return Some(Clock { hour: 0, minute: hour, second: minute, fraction: self.fraction()? });
        }
        let second = if self.eat(b':') { self.number(1, 2)? } else { 0 };
        let fraction = if self.eat(b'.') { self.fraction()? } else { 0 };
        let hour = match self.half_of_day() {
            Some(start) if hour <= 12 => start + hour % 12,
            // This is out of range, as it should be.
            Some(_) => hour + 24,
            None => hour,
        };
        Some(Clock { hour, minute, second, fraction })
    }

    /// Reads the fraction of a second, and returns it in microseconds.
    #[inline]
    fn fraction(&mut self) -> Option<i64> {
        const NANOS_IN_LAST_DIGIT: [i64; 10] =
            [0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1000, 100, 10, 1];
        let digits = self.0;
        let nanos = self.number(1, 9)? * NANOS_IN_LAST_DIGIT[digits.len() - self.0.len()];
        while self.number(1, 9).is_some() {}
        Some(match (self.1, &digits[..digits.len() - self.0.len()]) {
            (Syntax::Released, _) => nanos / 1000 + (nanos % 1000 + 499 + ((nanos / 1000) & 1)) / 1000,
            (_, digits) if digits.len() <= 9 => calendar::round_nanos(nanos),
            (_, digits) => calendar::round_seconds(format!(".{}", digits.escape_ascii()).parse().ok()?),
        })
    }

    /// Reads the rest of the text as a zone, and returns its offset in microseconds east of UTC.
    #[inline]
    fn zone(&mut self) -> Option<i64> {
        let (sign, rest) = match self.0.trim_ascii_start() {
            [] | b"Z" | b"z" | b"UTC" | b"utc" | b"GMT" => return Some(0),
            [b'+', rest @ ..] => (1, rest),
            [b'-', rest @ ..] => (-1, rest),
            _ => return None,
        };
        self.0 = rest;
        let hours = self.number(1, 2)?;
        let minutes = if self.eat(b':') || !self.0.is_empty() { self.number(2, 2)? } else { 0 };
        let seconds = if self.eat(b':') { self.number(2, 2)? } else { 0 };
        let is_valid = self.0.is_empty() && hours < 16 && minutes < 60 && seconds < 60;
        is_valid.then_some(sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND))
    }
}

fn digits<const N: usize>(mut value: i64) -> [u8; N] {
    let mut digits = [b'0'; N];
    for digit in digits.iter_mut().rev() {
        *digit += (value % 10).unsigned_abs() as u8;
        value /= 10;
    }
    digits
}

/// Appends a date, given in days since 1970, as `YYYY-MM-DD`, `infinity` or `-infinity`.
pub fn write_date(days: i64, out: &mut Vec<u8>) {
    if calendar::is_infinite(days * DAY) {
        return out.extend_from_slice(if days < 0 { b"-infinity" } else { b"infinity" });
    }
    let Civil { year, month, day } = Civil::from_days(days);
    out.extend_from_slice(&digits::<5>(year)[usize::from(year < 10_000)..]);
    for field in [month, day] {
        let [tens, ones] = digits(field);
        out.extend_from_slice(&[b'-', tens, ones]);
    }
}

/// Appends a time of day, given in microseconds, as `HH:MM:SS`, with a fraction if it has one.
pub fn write_time(micros: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(&digits::<2>(micros / HOUR));
    write_minutes_and_seconds(micros % HOUR, out);
}

/// Appends `:MM:SS`, and the fraction of the second without its trailing zeros.
pub(super) fn write_minutes_and_seconds(micros: i64, out: &mut Vec<u8>) {
    for field in [micros / MINUTE, micros / SECOND % 60] {
        let [tens, ones] = digits(field);
        out.extend_from_slice(&[b':', tens, ones]);
    }
    let fraction = digits::<6>(micros % SECOND);
    if let Some(last) = fraction.iter().rposition(|digit| *digit != b'0') {
        out.push(b'.');
        out.extend_from_slice(&fraction[..=last]);
    }
}

/// Appends a timestamp, given in microseconds since 1970, with `separator` between its date and its time.
pub fn write_timestamp(micros: i64, separator: u8, out: &mut Vec<u8>) {
    let (days, time) = calendar::split(micros);
    write_date(days, out);
    if !calendar::is_infinite(micros) {
        out.push(separator);
        write_time(time, out);
    }
}
