//! The calls that need all of a group's values: a minimum that may be retracted, a percentile, a joined text.

use std::collections::BTreeMap;

use freshet_limits::{before_allocating, interruption_point, note_stored_rows};
use freshet_plan::{AggregateFunction, TotalsCall, Value};
use freshet_rows::{Changes, Codec, Field, varint};
use freshet_state::{Key, Rows, Tables, append, compare};

use super::group::{Written, take_bytes};
use super::minimums::Minimums;
use super::quantile::{Bookmark, nth, percentile};
use crate::heap::{Entry, NETTED_VALUES_MIN, net_unordered};
use crate::sorting::{DIRECT_BYTES_MAX, Item, sort_in_runs};

pub const VALUES: u8 = 0;
pub const PAGES: u8 = 1;
pub const RANK_PAGES: u8 = 2;

/// One call's bag of one group.
#[derive(Clone, Copy)]
pub struct BagKey<'a> {
    pub group: Key<'a>,
    pub call: usize,
}

impl BagKey<'_> {
    /// The key of its values or pages. Most changes need none.
    pub fn write(self, buffer: &mut Vec<u8>) -> Key<'_> {
        buffer.clear();
        append(buffer, self.group.bytes());
        varint::put(buffer, self.call as u64);
        Key::new(self.group.vnode(), buffer)
    }
}

pub struct Bags<'a> {
    tables: Tables<'a>,
    append_only: bool,
    minimums: Minimums<'a>,
    key: Vec<u8>,
    note: Vec<u8>,
}

impl<'a> Bags<'a> {
    pub fn new(tables: Tables<'a>, append_only: bool) -> Self {
        Self { tables, append_only, minimums: Minimums::new(tables), key: Vec::new(), note: Vec::new() }
    }

    /// Applies the records' `parts`, none of which may be empty, to a bag. The call's part of the state is its result, encoded as
    /// [`result_field`] says or empty for NULL, and a note of its own, such as the head of a heap. It writes the new ones.
    #[inline(always)]
    pub fn update<'b>(
        &mut self,
        bag: BagKey,
        (call, fields): (&TotalsCall, &[Field]),
        (result, note): (&'b [u8], &'b [u8]),
        parts: &[&'b [u8]],
        new: &mut Written,
    ) {
        if matches!(call.function, AggregateFunction::Min | AggregateFunction::Max) {
            self.minimums.update(bag, fields[0], (result, note), parts, new);
        } else {
            self.update_values(bag, (call, fields), note, parts, new);
        }
    }

    fn update_values<'b>(
        &mut self,
        bag: BagKey,
        (call, fields): (&TotalsCall, &[Field]),
        note: &'b [u8],
        parts: &[&'b [u8]],
        new: &mut Written,
    ) {
        let key = bag.write(&mut self.key);
        self.note.clear();
        let changes = parts.iter().flat_map(|part| Changes::read(take_bytes(&mut &**part)));
        // One record may bring thousands of values, and counts as only one item.
        let changes = changes.inspect(|_| note_stored_rows(1));
        let result = match call.function {
            // What is not first now never will be.
            AggregateFunction::Nth { skipped: 0, .. } if self.append_only => {
                let first = changes.map(|(value, _)| value).chain((!note.is_empty()).then_some(note)).min();
                self.note.extend_from_slice(first.unwrap_or_default());
                argument(first, fields)
            }
            AggregateFunction::Percentile { fraction, continuous, .. } => {
                let (mut table, mut bookmark) = (self.tables.index(VALUES), Bookmark::read(note));
                for (value, count) in in_filing_order(changes, &mut Vec::new()) {
                    table.append(key, value, count);
                    bookmark.note(value, count);
                }
                let (len, at) = (bookmark.len, |position| bookmark.seek(table.rows(key), position));
                let result = percentile(len, at, fields[0], f64::from_bits(fraction), continuous);
                bookmark.write(&mut self.note);
                result
            }
            _ => {
                let mut table = self.tables.index(VALUES);
                for (value, count) in in_filing_order(changes, &mut Vec::new()) {
                    table.append(key, value, count);
                }
                result_of(call, fields, table.rows(key))
            }
        };
        varint::put_bytes(&mut new.hidden, &self.note);
        varint::put_bytes(&mut new.shown, &Codec::new([result_field(call)]).encode_values(&[result]));
    }
}

/// Every worker may have sent the same values, so many are netted first. They are then filed in their order, since they would
/// otherwise jump about in a tree that may not fit in memory.
fn in_filing_order<'a, 'b: 'a>(
    changes: impl Iterator<Item = Entry<'b>>,
    copies: &'a mut Vec<u8>,
) -> impl Iterator<Item = Entry<'a>> {
    let mut changes: Vec<Entry<'a>> = changes.collect::<Vec<Entry<'b>>>();
    if changes.iter().map(Entry::size).sum::<usize>() > DIRECT_BYTES_MAX {
        sort_in_runs(&mut changes, copies, |a, b| compare(a.0, b.0));
    } else if changes.len() >= NETTED_VALUES_MIN {
        changes = net_unordered(changes.iter().copied(), changes.len() / 2);
        changes.sort_unstable_by(|a, b| compare(a.0, b.0));
    }
    changes.into_iter().inspect(|_| interruption_point())
}

fn result_of(call: &TotalsCall, fields: &[Field], values: Rows) -> Value {
    let rows = values.iter().inspect(|_| note_stored_rows(1));
    match &call.function {
        _ if values.is_empty() => Value::Null,
        AggregateFunction::StringAgg { separator, .. } => {
            joined(rows.collect::<Vec<_>>().iter().copied(), fields, separator)
        }
        AggregateFunction::ArrayAgg { .. } => listed(rows, fields),
        AggregateFunction::Mode { descending } if !call.ty.has_one_form() => {
            // Values that are equal are counted together, and shown as the first of them is spelled.
            let (key, mut counts) = (Codec::new([Field::sort(call.ty, *descending, false)]), BTreeMap::new());
            for (mut bytes, count) in rows {
                let value = fields[0].take_value(&mut bytes);
                counts.entry(key.encode_values(std::slice::from_ref(&value))).or_insert((value, 0)).1 += count;
            }
            counts.into_values().rev().max_by_key(|(_, count)| *count).expect("there is a first").0
        }
        // Of equal counts, `max_by_key` takes the last.
        AggregateFunction::Mode { .. } => {
            let (mut most_frequent, _) = rows.rev().max_by_key(|(_, count)| *count).expect("there is a first");
            fields[0].take_value(&mut most_frequent)
        }
        AggregateFunction::Nth { skipped, .. } => argument(nth(rows, i64::from(*skipped)), fields),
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
        let (item, copies) = (order.split(value).1, count.max(0) as usize);
        if copies > 1 {
            // A join can make billions of copies of a row at no cost.
            before_allocating(item.len().saturating_mul(copies));
        }
        (0..copies).for_each(|_| array.extend_from_slice(item));
    }
    Value::Bytes(array)
}

pub fn joined<'a>(values: impl Iterator<Item = (&'a [u8], i64)> + Clone, fields: &[Field], separator: &str) -> Value {
    let columns = Codec::new(fields.iter().copied()).decode(values.clone().map(|(value, _)| value));
    let texts = arrow::array::AsArray::as_string::<i32>(&columns[fields.len() - 1]);
    let size = |(row, (_, count)): (usize, (&[u8], i64))| {
        (texts.value(row).len() + separator.len() + size_of::<&str>()).saturating_mul(count.max(0) as usize)
    };
    before_allocating(values.clone().enumerate().map(size).fold(0, usize::saturating_add));
    let repeated = values.clone().enumerate().flat_map(|(row, (_, count))| (0..count).map(move |_| texts.value(row)));
    Value::Text(repeated.collect::<Vec<_>>().join(separator))
}
