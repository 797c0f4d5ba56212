//! The calls that need all of a group's values: a minimum that may be retracted, a percentile, a joined text.

use freshet_plan::{AggregateFunction, TotalsCall, Value};
use freshet_rows::{Changes, Codec, Field, varint};
use freshet_state::{Key, Rows, Tables};

use super::group::{Stored, Written, take_bytes};
use super::quantile::{Bookmark, nth, percentile};
use crate::heap::{Head, Heaps};

const VALUES: u8 = 0;
const PAGES: u8 = 1;

pub struct Bags<'a> {
    tables: Tables<'a>,
    append_only: bool,
    heaps: Option<Heaps<'a>>,
    key: Vec<u8>,
    note: Vec<u8>,
}

impl<'a> Bags<'a> {
    pub fn new(tables: Tables<'a>, append_only: bool) -> Self {
        Self { tables, append_only, heaps: None, key: Vec::new(), note: Vec::new() }
    }

    /// Applies changes to the bag of a group's `index`th call. Reads the call's part of the `old` state, if there is
    /// one, and writes it to the `new`: the result, encoded as [`result_field`] says or empty for NULL, and a note of
    /// the call's own, such as the head of a heap.
    pub fn update<'b>(
        &mut self,
        (group, index): (Key, usize),
        (call, fields): (&TotalsCall, &[Field]),
        parts: impl Iterator<Item = &'b [u8]>,
        old: &mut Option<Stored<'b>>,
        new: &mut Written,
    ) {
        let (result, note) =
            old.as_mut().map(|old| (take_bytes(&mut old.shown), take_bytes(&mut old.hidden))).unwrap_or_default();
        let mut parts = parts.filter(|part| !part.is_empty()).peekable();
        if parts.peek().is_none() {
            varint::put_bytes(&mut new.hidden, note);
            return varint::put_bytes(&mut new.shown, result);
        }
        self.key.clear();
        self.key.extend_from_slice(group.bytes());
        varint::put(&mut self.key, index as u64);
        let key = Key::new(group.vnode(), &self.key);
        self.note.clear();

        if matches!(call.function, AggregateFunction::Min | AggregateFunction::Max) {
            let heaps = self.heaps.get_or_insert_with(|| Heaps::new(self.tables.index(PAGES)));
            let mut update = heaps.open(key, Head::read(note));
            for mut part in parts {
                update.change(Changes::read(take_bytes(&mut part)));
                std::iter::from_fn(|| varint::take_bytes(&mut part)).for_each(|page| update.file(page));
            }
            update.close(1, &mut self.note);
            varint::put_bytes(&mut new.hidden, &self.note);
            return varint::put_bytes(&mut new.shown, Head::read(&self.note).values().next().unwrap_or_default().0);
        }
        let changes = parts.flat_map(|mut part| Changes::read(take_bytes(&mut part)));
        let result = match call.function {
            // What is not first now never will be.
            AggregateFunction::Nth { skipped: 0, .. } if self.append_only => {
                let first = changes.map(|(value, _)| value).chain((!note.is_empty()).then_some(note)).min();
                self.note.extend_from_slice(first.unwrap_or_default());
                argument(first, fields)
            }
            AggregateFunction::Percentile { fraction, continuous, .. } => {
                let (mut table, mut bookmark) = (self.tables.index(VALUES), Bookmark::read(note));
                for (value, count) in changes {
                    table.add(key, value, count);
                    bookmark.note(value, count);
                }
                let (len, at) = (bookmark.len, |position| bookmark.seek(table.rows(key), position));
                let result = percentile(len, at, fields[0], f64::from_bits(fraction), continuous);
                bookmark.write(&mut self.note);
                result
            }
            _ => {
                let mut table = self.tables.index(VALUES);
                changes.for_each(|(value, count)| _ = table.add(key, value, count));
                result_of(call, fields, table.rows(key))
            }
        };
        varint::put_bytes(&mut new.hidden, &self.note);
        varint::put_bytes(&mut new.shown, &Codec::new([result_field(call)]).encode_values(&[result]));
    }
}

fn result_of(call: &TotalsCall, fields: &[Field], values: Rows) -> Value {
    match &call.function {
        _ if values.is_empty() => Value::Null,
        AggregateFunction::StringAgg { separator, .. } => joined(values.iter(), fields, separator),
        AggregateFunction::ArrayAgg { .. } => listed(values.iter(), fields),
        // Of equal counts, `max_by_key` takes the last.
        AggregateFunction::Mode { .. } => {
            let (mut most_frequent, _) = values.iter().rev().max_by_key(|(_, count)| *count).expect("there is a first");
            fields[0].take_value(&mut most_frequent)
        }
        AggregateFunction::Nth { skipped, .. } => argument(nth(values.iter(), i64::from(*skipped)), fields),
        other => unreachable!("{other:?} keeps no plain bag"),
    }
}

fn argument(value: Option<&[u8]>, fields: &[Field]) -> Value {
    value.and_then(|value| Codec::new(fields.iter().copied()).values(value).pop()).unwrap_or(Value::Null)
}

pub fn result_field(call: &TotalsCall) -> Field {
    Field { descending: call.function == AggregateFunction::Max, ..Field::row(call.ty) }
}

/// The array of the arguments, which are already encoded as an array's items are.
pub fn listed<'a>(values: impl Iterator<Item = (&'a [u8], i64)>, fields: &[Field]) -> Value {
    let order = Codec::new(fields[..fields.len() - 1].iter().copied());
    let mut array = Vec::new();
    for (value, count) in values {
        array.extend(order.split(value).1.repeat(count.max(0) as usize));
    }
    Value::Bytes(array)
}

pub fn joined<'a>(values: impl Iterator<Item = (&'a [u8], i64)> + Clone, fields: &[Field], separator: &str) -> Value {
    let columns = Codec::new(fields.iter().copied()).decode(values.clone().map(|(value, _)| value));
    let texts = arrow::array::AsArray::as_string::<i32>(&columns[fields.len() - 1]);
    let size = |(row, (_, count)): (usize, (&[u8], i64))| {
        (texts.value(row).len() + separator.len() + size_of::<&str>()).saturating_mul(count.max(0) as usize)
    };
    freshet_limits::before_allocating(values.clone().enumerate().map(size).fold(0, usize::saturating_add));
    let repeated = values.clone().enumerate().flat_map(|(row, (_, count))| (0..count).map(move |_| texts.value(row)));
    Value::Text(repeated.collect::<Vec<_>>().join(separator))
}
