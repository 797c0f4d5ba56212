//! Percentiles of a group's values, which are kept in order but not by position.
//!
//! A [`Bookmark`] remembers where the last result stood. The next is no further from it than there were changes, so a
//! percentile of millions of values costs no more than its input.

use std::ops::Bound::{Excluded, Included, Unbounded};

use freshet_plan::Value;
use freshet_rows::{Codec, Field, varint};
use freshet_scalar::Interval;
use freshet_state::Rows;

use super::group::take_bytes;

/// A place among a group's values. It stays valid when its own value goes.
#[derive(Default)]
pub struct Bookmark<'a> {
    /// How many values there are, and how many of them are less than `value`.
    pub len: i64,
    before: i64,
    value: &'a [u8],
}

impl<'a> Bookmark<'a> {
    /// No bytes are the start of a group without values.
    pub fn read(mut bytes: &'a [u8]) -> Self {
        if bytes.is_empty() {
            return Self::default();
        }
        let [len, before] = [(); 2].map(|()| varint::take_signed(&mut bytes).expect("a whole bookmark"));
        Self { len, before, value: take_bytes(&mut bytes) }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        [self.len, self.before].into_iter().for_each(|count| varint::put_signed(out, count));
        varint::put_bytes(out, self.value);
    }

    pub fn note(&mut self, value: &[u8], count: i64) {
        self.len += count;
        self.before += if value < self.value { count } else { 0 };
    }

    /// Moves to the value that has so many before it.
    pub fn seek(&mut self, values: Rows<'a>, position: i64) -> Option<&'a [u8]> {
        (self.value, self.before) = seek(values, (self.value, self.before), position)?;
        Some(self.value)
    }
}

/// The row that has `position` copies of rows before one of its own, and how many rows are less than it. The search walks
/// from `start`, which need not be among the rows, and has `before` rows that are less than it.
pub fn seek<'a>(rows: Rows<'a>, (start, mut before): (&[u8], i64), position: i64) -> Option<(&'a [u8], i64)> {
    let (row, _) = if position < before {
        rows.range(Unbounded, Excluded(start)).rev().find(|(_, count)| {
            before -= count;
            before <= position
        })?
    } else {
        rows.range(Included(start), Unbounded).find(|(_, count)| {
            let is_found = position < before + count;
            before += if is_found { 0 } else { *count };
            is_found
        })?
    };
    Some((row, before))
}

/// Of `len` values, of which `at` gives the one that has so many before it.
pub fn percentile<'a>(
    len: i64,
    mut at: impl FnMut(i64) -> Option<&'a [u8]>,
    field: Field,
    fraction: f64,
    continuous: bool,
) -> Value {
    let mut at = |position: f64| {
        at(position.max(0.0) as i64).map_or(Value::Null, |value| Codec::new([field]).values(value).remove(0))
    };
    if !continuous {
        return at((fraction * len as f64).ceil() - 1.0);
    }
    let position = fraction * (len - 1) as f64;
    match (at(position.floor()), at(position.ceil())) {
        (Value::Float(low), Value::Float(high)) if position.fract() != 0.0 => {
            let (low, high) = (f64::from_bits(low), f64::from_bits(high));
            Value::Float((low + position.fract() * (high - low)).to_bits())
        }
        (low, high) => match interval(&low).zip(interval(&high)) {
            Some((low, high)) => {
                let Interval { months, days, micros } = low.towards(high, position.fract());
                Value::Interval { months, days, micros }
            }
            None => low,
        },
    }
}

fn interval(value: &Value) -> Option<Interval> {
    if let Value::Interval { months, days, micros } = *value { Some(Interval { months, days, micros }) } else { None }
}

/// The value that has so many before it, found from the start.
pub fn nth<'a>(mut values: impl Iterator<Item = (&'a [u8], i64)>, mut skipped: i64) -> Option<&'a [u8]> {
    let found = values.find(|(_, count)| {
        skipped -= count;
        skipped < 0
    });
    found.map(|(value, _)| value)
}
