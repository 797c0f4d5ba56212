//! The calls that need all of a group's values: a minimum that may be retracted, a percentile, a joined text.

use freshet_plan::{AggregateFunction, TotalsCall, Value};
use freshet_rows::{Changes, Codec, Field, varint};
use freshet_state::{Key, Rows, Tables};

use super::group::{Stored, Written, take_bytes};
use crate::heap::{Head, Heaps};

const VALUES: u8 = 0;
const PAGES: u8 = 1;

pub struct Bags<'a> {
    tables: Tables<'a>,
    heaps: Option<Heaps<'a>>,
    key: Vec<u8>,
    head: Vec<u8>,
}

impl<'a> Bags<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables, heaps: None, key: Vec::new(), head: Vec::new() }
    }

    /// Applies changes to the bag of a group's `index`th call. Reads the call's part of the `old` state, if there is
    /// one, and writes it to the `new`: the result, encoded as [`result_field`] says or empty for NULL, and for a
    /// minimum or maximum the head of its heap.
    pub fn update<'b>(
        &mut self,
        (group, index): (Key, usize),
        (call, fields): (&TotalsCall, &[Field]),
        parts: impl Iterator<Item = &'b [u8]>,
        old: &mut Option<Stored<'b>>,
        new: &mut Written,
    ) {
        let is_heap = matches!(call.function, AggregateFunction::Min | AggregateFunction::Max);
        let result = old.as_mut().map(|old| take_bytes(&mut old.shown)).unwrap_or_default();
        let head = old.as_mut().filter(|_| is_heap).map(|old| take_bytes(&mut old.hidden)).unwrap_or_default();
        let mut parts = parts.filter(|part| !part.is_empty()).peekable();
        self.key.clear();
        self.key.extend_from_slice(group.bytes());
        varint::put(&mut self.key, index as u64);
        let key = Key::new(group.vnode(), &self.key);

        if is_heap {
            self.head.clear();
            let heaps = self.heaps.get_or_insert_with(|| Heaps::new(self.tables.index(PAGES)));
            let mut update = heaps.open(key, Head::read(head));
            for mut part in parts {
                update.change(Changes::read(take_bytes(&mut part)));
                std::iter::from_fn(|| varint::take_bytes(&mut part)).for_each(|page| update.file(page));
            }
            update.close(1, &mut self.head);
            varint::put_bytes(&mut new.hidden, &self.head);
            varint::put_bytes(&mut new.shown, Head::read(&self.head).values().next().unwrap_or_default().0);
        } else if parts.peek().is_some() {
            let mut table = self.tables.index(VALUES);
            let changes = parts.flat_map(|mut part| Changes::read(take_bytes(&mut part)));
            changes.for_each(|(value, count)| _ = table.add(key, value, count));
            varint::put_bytes(&mut new.shown, &result_of(call, fields, table.rows(key)));
        } else {
            varint::put_bytes(&mut new.shown, result);
        }
    }
}

fn result_of(call: &TotalsCall, fields: &[Field], values: Rows) -> Vec<u8> {
    if values.iter().next().is_none() {
        return Vec::new();
    }
    let result = match &call.function {
        AggregateFunction::Percentile { fraction, continuous, .. } => {
            percentile(values.iter(), fields[0], f64::from_bits(*fraction), *continuous)
        }
        AggregateFunction::StringAgg { separator, .. } => joined(values.iter(), fields, separator),
        // Of equal counts, `max_by_key` takes the last.
        AggregateFunction::Mode { .. } => {
            let (mut most_frequent, _) = values.iter().rev().max_by_key(|(_, count)| *count).expect("there is a first");
            fields[0].take_value(&mut most_frequent)
        }
        AggregateFunction::Nth { skipped, .. } => nth(values.iter(), fields, i64::from(*skipped)),
        other => unreachable!("{other:?} keeps no bag"),
    };
    Codec::new([result_field(call)]).encode_values(&[result])
}

pub fn result_field(call: &TotalsCall) -> Field {
    Field { descending: call.function == AggregateFunction::Max, ..Field::row(call.ty) }
}

pub fn percentile<'a>(
    values: impl Iterator<Item = (&'a [u8], i64)> + Clone,
    field: Field,
    fraction: f64,
    continuous: bool,
) -> Value {
    let len: i64 = values.clone().map(|(_, count)| count).sum();
    let at = |position: f64| {
        let mut seen = 0;
        let found = values.clone().find(|(_, count)| {
            seen += count;
            seen as f64 > position
        });
        found.map_or(Value::Null, |(value, _)| Codec::new([field]).values(value).remove(0))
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
        (low, _) => low,
    }
}

fn nth<'a>(mut values: impl Iterator<Item = (&'a [u8], i64)>, fields: &[Field], mut skipped: i64) -> Value {
    let found = values.find(|(_, count)| {
        skipped -= count;
        skipped < 0
    });
    found.and_then(|(value, _)| Codec::new(fields.iter().copied()).values(value).pop()).unwrap_or(Value::Null)
}

pub fn joined<'a>(values: impl Iterator<Item = (&'a [u8], i64)> + Clone, fields: &[Field], separator: &str) -> Value {
    let columns = Codec::new(fields.iter().copied()).decode(values.clone().map(|(value, _)| value));
    let texts = arrow::array::AsArray::as_string::<i32>(&columns[fields.len() - 1]);
    let repeated = values.clone().enumerate().flat_map(|(row, (_, count))| (0..count).map(move |_| texts.value(row)));
    Value::Text(repeated.collect::<Vec<_>>().join(separator))
}
