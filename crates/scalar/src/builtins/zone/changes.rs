//! Bounds on the functions of a zone, which rise with their time except where the zone's clocks are changed.
//!
//! Between two changes none of them falls. So the least that one gives from some time on is what it gives at that time,
//! or just after one of the next changes.

use freshet_plan::{Expr, ExprKind, Type, Value};
use jiff::tz::Offset;

use super::{Field, Zone, instant};
use crate::builtins::name_of;
use crate::calendar::{self, DAY, SECOND, if_finite};
use crate::error::quoted;
use crate::{Code, Interval, Result, constant};

/// No offset is this far from another, since each is under 26 hours.
const REACH: i64 = 3 * DAY;
/// Enough to get from the first change of any zone to the rules that hold for ever, and through all kinds of year.
const CHANGES_MAX: usize = 600;

/// A change of the clocks, with the offsets on either side of it.
struct Change {
    at: i64,
    before: i64,
    after: i64,
}

/// A lower bound of what an expression gives if its one column has this time or any later one. The expression must
/// never fall, except where the clocks are changed. Away from such changes, this is its value.
pub fn least_from(expr: &Expr, time: i64) -> Option<i64> {
    if expr.as_column().is_some() { Some(time) } else { integer(&lowered(expr, time)?) }
}

/// The most by which an expression that adds days to a time can fall as that time rises, in microseconds.
pub fn greatest_fall(expr: &Expr) -> i64 {
    let ExprKind::Call(function, args) = &expr.kind else { return 0 };
    // It converts twice, and each conversion can meet any of the zone's offsets.
    let is_zoned = name_of(function) == "add in zone";
    let own = if is_zoned { 2 * parsed::<Zone>(&args[2]).map_or(REACH, |zone| zone.spread()) } else { 0 };
    own + args.iter().map(greatest_fall).max().unwrap_or(0)
}

/// The expression with the time in place of its column, and with each call of that in a zone replaced by its lower bound.
fn lowered(expr: &Expr, time: i64) -> Option<Expr> {
    let (function, args) = match &expr.kind {
        ExprKind::Column(_) => return Some(Expr::literal(Value::Int(time), expr.ty)),
        ExprKind::Call(function, args) if !expr.columns().is_empty() => (function, args),
        _ => return Some(expr.clone()),
    };
    let args: Vec<Expr> = args.iter().map(|arg| lowered(arg, time)).collect::<Option<_>>()?;
    let least = match (name_of(function), &args[..]) {
        ("add in zone", [at, span, zone]) if let Ok(Value::Interval { months: 0, days, micros }) = constant(span) => {
            parsed::<Zone>(zone)?.least_sum(integer(at)?, days, micros)
        }
        ("date_trunc" | "date_trunc in zone", [field, at, zone]) => {
            parsed::<Zone>(zone)?.least_truncated(parsed(field)?, integer(at)?)
        }
        ("cast in zone", [at, zone]) if is_time(at.ty) && is_time(expr.ty) => {
            let (zone, value) = (parsed::<Zone>(zone)?, integer(at)?);
            match (at.ty, expr.ty) {
                (Type::Date, _) => zone.least_instant(value * DAY),
                (Type::Timestamp, _) => zone.least_instant(value),
                (_, Type::Date) => zone.least_local(value).map(|local| calendar::split(local).0),
                _ => zone.least_local(value),
            }
        }
        _ => return Some(Expr::call(function.clone(), args, expr.ty)),
    };
    Some(Expr::literal(Value::Int(least.ok()?), expr.ty))
}

fn is_time(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
}

fn integer(expr: &Expr) -> Option<i64> {
    if let Ok(Value::Int(value)) = constant(expr) { Some(value) } else { None }
}

fn parsed<T: std::str::FromStr>(expr: &Expr) -> Option<T> {
    if let Ok(Value::Text(text)) = constant(expr) { text.parse().ok() } else { None }
}

fn micros(offset: Offset) -> i64 {
    i64::from(offset.seconds()) * SECOND
}

impl Zone {
    /// The changes that can bear on an instant or a local time.
    fn changes_near(&self, time: i64) -> Result<Vec<Change>> {
        if calendar::is_infinite(time) {
            return Ok(Vec::new());
        }
        let start = (time - REACH).div_euclid(SECOND) * SECOND;
        let from = instant(start)?;
        let mut offset = micros(self.0.to_offset(from));
        let changes = self.0.following(from).map(|change| {
            let (at, after) =
                (start + (change.timestamp().as_second() - from.as_second()) * SECOND, micros(change.offset()));
            Change { at, before: std::mem::replace(&mut offset, after), after }
        });
        Ok(changes.take(CHANGES_MAX).take_while(|change| change.at <= time + REACH).collect())
    }

    /// The least that a function gives from an instant on, if it falls only at a change.
    fn least_of(&self, at: i64, function: impl Fn(i64) -> Result<i64>) -> Result<i64> {
        let mut later = self.changes_near(at)?.into_iter().filter(|change| change.at > at);
        later.try_fold(function(at)?, |least, change| Ok(least.min(function(change.at)?)))
    }

    fn least_local(&self, at: i64) -> Result<i64> {
        self.least_of(at, |at| self.to_local(at))
    }

    /// A skipped local time stands for an instant after the change, so the first one that is not skipped gives less.
    fn least_instant(&self, local: i64) -> Result<i64> {
        let later = self.changes_near(local)?.into_iter().filter(|change| change.at + change.after > local);
        Ok(later.map(|change| change.at).fold(self.to_utc(local)?, i64::min))
    }

    fn least_sum(&self, mut at: i64, days: i32, micros: i64) -> Result<i64> {
        if days != 0 {
            at = self.least_instant(Interval { months: 0, days, micros: 0 }.after(self.least_local(at)?)?)?;
        }
        if_finite(at, || calendar::timestamp(at.saturating_add(micros)))
    }

    fn least_truncated(&self, field: Field, at: i64) -> Result<i64> {
        if field <= Field::Hour {
            return self.least_of(at, |at| self.truncate(field, at));
        }
        if_finite(at, || self.least_instant(field.truncate(self.least_local(at)?)?))
    }

    /// A lower bound of the instants that are truncated to `start` or more. A midnight that comes twice stands for its
    /// second coming, so the instants between the two are truncated to a later one.
    pub(super) fn least_truncated_to(&self, field: Field, start: i64) -> Result<i64> {
        let earliest = |Change { at, before, after }| {
            let is_met = field > Field::Hour && start < at + (after - before).abs();
            is_met.then(|| if after < before { start.max(at) - (before - after) } else { at })
        };
        Ok(self.changes_near(start)?.into_iter().filter_map(earliest).fold(start, i64::min))
    }

    /// The difference between the greatest and the least offset that it has ever had.
    fn spread(&self) -> i64 {
        let start = instant(calendar::EARLIEST_TIMESTAMP).expect("it is in range");
        let first = micros(self.0.to_offset(start));
        let later = self.0.following(start).take(CHANGES_MAX).map(|change| micros(change.offset()));
        let (least, greatest) = later.fold((first, first), |(least, greatest), it| (least.min(it), greatest.max(it)));
        greatest - least
    }

    /// Refuses a POSIX rule with a change that is not in one year by UTC and by the local times before and after it.
    /// Such rules are applied year by year, so the times around that change would be converted wrongly.
    pub fn checked(self) -> Result<Self> {
        let spans_years = |change: jiff::tz::TimeZoneTransition| {
            let (at, second) = (change.timestamp(), jiff::SignedDuration::from_secs(1));
            let offsets = [Offset::UTC, self.0.to_offset(at - second), change.offset()];
            // A change that falls outside its year is reported at that year's very edge.
            let years = offsets.map(|offset| [at - second, at + second].map(|at| offset.to_datetime(at).year()));
            years.as_flattened().iter().any(|year| *year != years[0][0])
        };
        let mut changes = self.0.following(jiff::Timestamp::UNIX_EPOCH).take(CHANGES_MAX);
        if self.0.iana_name().is_none() && changes.any(spans_years) {
            let message =
                format!("time zone {} is not supported: it changes its clocks at the New Year", quoted(self.name()));
            return Err(Code::NotSupported.error(message));
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calendar::MINUTE;
    use crate::{binary, cast, in_time_zone, resolve, text};

    /// Among these are changes at midnight and just after it, by half an hour, by a whole day, and before 1970.
    const CHANGES: &[(&str, &str)] = &[
        ("Europe/Oslo", "2027-03-28"),
        ("Europe/Oslo", "2027-10-31"),
        ("Europe/Oslo", "12027-10-31"),
        ("Atlantic/Azores", "2024-03-31"),
        ("America/Havana", "2024-11-03"),
        ("America/Santiago", "2024-04-07"),
        ("America/Goose_Bay", "1988-10-30"),
        ("America/St_Johns", "2010-03-14"),
        ("Australia/Lord_Howe", "2024-04-07"),
        ("Australia/Lord_Howe", "2024-10-06"),
        ("Pacific/Apia", "2011-12-30"),
        ("Pacific/Kwajalein", "1969-09-30"),
        ("AAA0BBB,J100/23:30,J200/0:30", "2027-04-10"),
        ("AAA0BBB,J100/23:30,J200/0:30", "2027-07-19"),
    ];

    fn times_around(day: &str) -> impl DoubleEndedIterator<Item = i64> {
        let middle = text::timestamp(day).unwrap();
        (-400..400).map(move |step| middle + step * 10 * MINUTE)
    }

    #[test]
    fn no_later_time_gives_less_and_the_bound_is_exact_away_from_a_change() {
        let word = |word: &str| Expr::literal(Value::Text(word.into()), Type::Text);
        let day = Expr::literal(Value::Interval { months: 0, days: 1, micros: 0 }, Type::Interval);
        let at = || Expr::column(0, Type::TimestampTz);
        for (zone, date) in CHANGES {
            let exprs = in_time_zone(&zone.parse().unwrap(), || {
                [
                    cast(at(), Type::Date),
                    cast(at(), Type::Timestamp),
                    cast(cast(at(), Type::Date).unwrap(), Type::TimestampTz),
                    cast(Expr::column(0, Type::Timestamp), Type::TimestampTz),
                    binary("+", at(), day.clone()),
                    binary("-", at(), day.clone()),
                    resolve("date_trunc", vec![word("hour"), at()]),
                    resolve("date_trunc", vec![word("day"), at()]),
                    resolve("date_trunc", vec![word("day"), at(), word(zone)]),
                ]
            });
            for expr in exprs.map(Result::unwrap) {
                let value = |time| integer(&expr.substitute(&|_, ty| Expr::literal(Value::Int(time), ty))).unwrap();
                let (mut least, mut later_bound) = (i64::MAX, i64::MAX);
                for time in times_around(date).rev() {
                    let bound = least_from(&expr, time).unwrap();
                    least = least.min(value(time));
                    assert!(bound <= least.min(later_bound), "{expr:?} at {time}");
                    later_bound = bound;
                }
                assert_eq!(later_bound, least, "{expr:?}");
            }
        }
    }

    #[test]
    fn no_instant_is_before_the_bound_of_its_day() {
        for (name, date) in CHANGES {
            let (zone, mut earlier_bound) = (name.parse::<Zone>().unwrap(), i64::MIN);
            for time in times_around(date) {
                let bound = |start| zone.least_truncated_to(Field::Day, start).unwrap();
                assert!(bound(zone.truncate(Field::Day, time).unwrap()) <= time, "{name} at {time}");
                assert!(std::mem::replace(&mut earlier_bound, bound(time)) <= bound(time), "{name} at {time}");
            }
        }
    }
}
