//! DISTINCT: the rows whose counts are not zero. They arrive in [`super::blocks`], which a [`Store`] keeps.

mod block;
mod paging;
mod store;

use std::sync::Arc;

use arrow::array::{BinaryBuilder, BooleanArray};
use foldhash::fast::FixedState;
use freshet_plan::{Placement, Value};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, Spread, key_entropy};
use freshet_state::Tables;
use indexmap::IndexMap;
use paging::Paging;
use store::{Changed, Edit, MAPS, Store};

use super::blocks::{BLOCK_ROWS, LastValue, offsets, split};
use super::group::take_bytes;
use super::messages::PartialRecords;
use crate::forget::closed_keys;
use crate::{Context, Division, Emit, Forget, Horizon, Operator, Outbox, OverBudget, Record, Slots, Watermarks};

pub struct Distinct {
    key: Codec,
    paging: Paging,
    /// Rows that never leave need not be counted.
    append_only: bool,
    /// If the last column is [only counted](freshet_plan::Totals::only_counted): the codec of the other columns, and the
    /// last column's encoding of NULL.
    counted: Option<(Codec, Vec<u8>)>,
}

impl Distinct {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let (group, last) = totals.group.split_at(totals.group.len() - 1);
        let counted = || (Codec::keys(group), Codec::keys(last).encode_values(&[Value::Null]));
        Self {
            key: Codec::keys(&totals.group),
            paging: Paging::None,
            append_only: totals.append_only,
            counted: totals.only_counted.then(counted),
        }
    }
}

impl Forget for Distinct {
    fn slots(&self) -> Slots {
        Slots { maps: &MAPS[..=self.paging.levels().into()], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        let mut horizon: Horizon = (0..self.key.fields().len()).map(|column| watermarks.column(0, column)).collect();
        // A block is closed only once all of its rows are. Those of the first days of 1970 and before are laid out otherwise.
        let last = horizon.last_mut().expect("a DISTINCT has a column");
        *last = last.filter(|time| *time > u8::MAX.into()).map(|time| time - time % BLOCK_ROWS as i64);
        horizon
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        let (last, group) = self.key.fields().split_last().expect("a DISTINCT has a column");
        let group = Codec::new(group.iter().copied());
        let value = |block: &[u8]| {
            let value = group.split(block).1;
            LastValue::new(value.len(), if value.len() > 1 { key_entropy(&[*last], value) } else { 0 })
        };
        if let Some(is_closed) = closed_keys(&self.key, horizon) {
            Store::new(tables, self.paging, self.append_only).remove(vnode, is_closed, value);
        }
    }
}

impl Operator for Distinct {
    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }

    fn place(&mut self, placement: Placement) {
        self.paging = Paging::new(&self.key, placement);
    }

    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        self.push_records(input, PartialRecords::of(batch), outbox);
    }

    fn push_records(&mut self, _input: usize, records: PartialRecords, outbox: &mut Outbox) {
        let spread = Spread::new(outbox.placement());
        for (entropy, block, record) in records.iter() {
            let (value, without_value) = take_last_value(record);
            let vnode = if self.paging.has_page(value) {
                // A page's blocks differ in their entropy.
                spread.vnode(self.paging.shared(block, value), u8::MAX, None)
            } else {
                spread.vnode(block, entropy, None)
            };
            let last = if self.paging == Paging::None { value.marked() } else { value.0 };
            outbox.send_short(vnode, [without_value, &[last], &[]]);
        }
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let edits = records.iter().map(|&Record { vnode, mut bytes, .. }| {
            let block = take_bytes(&mut bytes);
            let (value, changes) = match take_last_value(bytes) {
                (value, _) if self.paging == Paging::None && value.0 != value.marked() => (LastValue::default(), bytes),
                taken => taken,
            };
            Edit { vnode, block, value, changes }
        });
        let (mut rows, mut sizes) = (ChangedRows::default(), ChangedSizes::default());
        let mut store = Store::new(context.tables, self.paging, self.append_only);
        let changed = store.edit(edits);
        if store.has_negative_count {
            out.has_lost_unknown_row();
        }
        sizes.groups.reserve(if self.counted.is_some() { changed.len().min(BATCH_ROWS_MAX) / 2 } else { 0 });
        for Changed { block, value, before, after } in changed {
            match &self.counted {
                Some((_, null)) if value.len() > 0 => {
                    sizes.push(block.split_at(block.len() - value.len()), null, before, after)
                }
                Some((group, null)) => sizes.push(group.split(block), null, before, after),
                None => rows.push(block, before, after),
            }
            if rows.counts.len() >= BATCH_ROWS_MAX || rows.bytes.len() >= BATCH_BYTES_MAX {
                rows.emit(&self.key, out)?;
            }
            if sizes.is_full() {
                sizes.emit(out)?;
            }
        }
        match &self.counted {
            Some(_) => sizes.emit(out),
            None => rows.emit(&self.key, out),
        }
    }

    fn is_append_only(&self) -> bool {
        self.append_only
    }
}

#[inline]
fn take_last_value(record: &[u8]) -> (LastValue, &[u8]) {
    let (last, rest) = record.split_last().expect("a whole record");
    (LastValue(*last), rest)
}

/// The rows that have appeared or disappeared.
#[derive(Default)]
struct ChangedRows {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    counts: Vec<i64>,
}

impl ChangedRows {
    #[inline]
    fn push(&mut self, block: &[u8], before: u64, after: u64) {
        let (stem, last, _) = split(block);
        for offset in offsets(before ^ after) {
            self.bytes.extend_from_slice(stem);
            self.bytes.push(last | offset);
            self.ends.push(self.bytes.len());
            self.counts.push(if after >> offset & 1 == 1 { 1 } else { -1 });
        }
    }

    fn emit(&mut self, codec: &Codec, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Self { bytes, ends, counts } = std::mem::take(self);
        if counts.is_empty() {
            return Ok(());
        }
        let starts = [0].into_iter().chain(ends.iter().copied());
        out.emit(0, Batch::new(codec.decode(starts.zip(&ends).map(|(start, end)| &bytes[start..*end])), counts))
    }
}

/// For some groups, how many distinct values they have gained, and whether they have gained or lost a NULL.
#[derive(Default)]
struct ChangedSizes<'a> {
    groups: IndexMap<&'a [u8], [i64; 2], FixedState>,
    bytes: usize,
}

impl<'a> ChangedSizes<'a> {
    /// `values` is the part of the block's key that belongs to the last column.
    #[inline]
    fn push(&mut self, (group, values): (&'a [u8], &[u8]), null: &[u8], before: u64, after: u64) {
        let ((stem, last, _), (null_stem, null_last, null_offset)) = (split(values), split(null));
        let null = u64::from(last == null_last && stem == null_stem) << null_offset;
        // Mostly one bit has changed, and not every processor has an instruction that counts them.
        let gain = |rows: u64| offsets((before ^ after) & rows).map(|at| 2 * (after >> at & 1) as i64 - 1).sum::<i64>();
        let [values, nulls] = self.groups.entry(group).or_insert_with(|| {
            self.bytes += group.len();
            [0, 0]
        });
        *values += gain(!null);
        *nulls += gain(null);
    }

    fn is_full(&self) -> bool {
        2 * self.groups.len() >= BATCH_ROWS_MAX || 2 * self.bytes >= BATCH_BYTES_MAX
    }

    /// As [`crate::Input::is_only_counted`] says.
    fn emit(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Self { groups, bytes } = std::mem::take(self);
        if groups.is_empty() {
            return Ok(());
        }
        let mut keys = BinaryBuilder::with_capacity(groups.len(), bytes);
        let (mut are_values, mut counts) = (Vec::with_capacity(groups.len()), Vec::with_capacity(groups.len()));
        for (group, [values, nulls]) in groups {
            for (is_value, count) in [(true, values), (false, nulls)] {
                if count != 0 {
                    keys.append_value(group);
                    are_values.push(is_value);
                    counts.push(count);
                }
            }
        }
        out.emit(0, Batch::new(vec![Arc::new(keys.finish()), Arc::new(BooleanArray::from(are_values))], counts))
    }
}
