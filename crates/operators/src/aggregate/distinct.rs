//! DISTINCT: the rows whose counts are not zero. They arrive and are kept in [`super::blocks`].

use std::sync::Arc;

use arrow::array::{BinaryBuilder, BooleanArray};
use foldhash::fast::FixedState;
use freshet_plan::Value;
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, varint};
use freshet_state::{Tables, Update};
use indexmap::IndexMap;

use super::blocks::{BLOCK_ROWS, BlockChanges, offsets, split};
use super::messages::PartialRecords;
use super::totals::ByKey;
use crate::{
    Context, Division, Emit, Forget, Horizon, Operator, Outbox, OverBudget, Record, Slots, Watermarks, counts,
};

pub struct Distinct {
    key: Codec,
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
            append_only: totals.append_only,
            counted: totals.only_counted.then(counted),
        }
    }
}

impl Forget for Distinct {
    fn slots(&self) -> Slots {
        Slots { maps: &[0], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        let mut horizon: Horizon = (0..self.key.fields().len()).map(|column| watermarks.column(0, column)).collect();
        // A block is closed only once all of its rows are. Those of the first days of 1970 and before are laid out otherwise.
        let last = horizon.last_mut().expect("a DISTINCT has a column");
        *last = last.filter(|time| *time > u8::MAX.into()).map(|time| time - time % BLOCK_ROWS as i64);
        horizon
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, &self.key, horizon);
    }
}

impl Operator for Distinct {
    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }

    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        self.push_records(input, PartialRecords::of(batch), outbox);
    }

    fn push_records(&mut self, _input: usize, records: PartialRecords, outbox: &mut Outbox) {
        records.send(|_| None, outbox);
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let ByKey { keys, latest, earlier } = &ByKey::new(records);
        let (mut blocks, mut changes, mut block) = (context.tables.map(0), BlockChanges::default(), Block::default());
        let (mut rows, mut sizes) = (ChangedRows::default(), ChangedSizes::default());
        for (keys, latest) in keys.chunks(blocks.prefetch_keys()).zip(latest.chunks(blocks.prefetch_keys())) {
            blocks.prefetch(keys);
            for (&key, &latest) in keys.iter().zip(latest) {
                let positions = std::iter::successors(Some(latest), |at| earlier[*at as usize]);
                positions.for_each(|at| changes.read(records[at as usize].bytes));
                let (mut before, mut after) = (0, 0);
                blocks.update(key, |old, new| {
                    block.read(old.unwrap_or_default());
                    before = block.present();
                    changes.drain(|offset, count| {
                        block.set(offset, if self.append_only { 1 } else { counts::add(block.get(offset), count) });
                    });
                    after = block.present();
                    if self.append_only && after == before {
                        return Update::Keep;
                    }
                    block.write(new);
                    if after == 0 { Update::Remove } else { Update::Put }
                });
                match &self.counted {
                    _ if before == after => {}
                    Some((group, null)) => sizes.push(group.split(key.bytes()), null, before, after),
                    None => rows.push(key.bytes(), before, after),
                }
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

/// The counts of a block's rows, bit-sliced: the first word has the lowest bit of each, and so on. Counts are mostly
/// small, so a block takes a few words.
///
/// It is stored as those words. A block with one row is stored as its offset and count, in a length that is no multiple of 8.
#[derive(Default)]
struct Block(Vec<u64>);

impl Block {
    #[inline]
    fn read(&mut self, bytes: &[u8]) {
        self.0.clear();
        match bytes.as_chunks() {
            (words, []) => self.0.extend(words.iter().map(|word| u64::from_le_bytes(*word))),
            _ => self.set(bytes[0], varint::take_signed(&mut &bytes[1..]).expect("a count was stored")),
        }
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        let present = self.present();
        if present.is_power_of_two() {
            let offset = present.trailing_zeros() as u8;
            out.push(offset);
            varint::put_signed(out, self.get(offset));
            if out.len() == size_of::<u64>() {
                out.push(0);
            }
        } else {
            let used = self.0.iter().rposition(|word| *word != 0).map_or(0, |last| last + 1);
            self.0[..used].iter().for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
        }
    }

    /// A bit for each row whose count is not zero.
    #[inline]
    fn present(&self) -> u64 {
        self.0.iter().fold(0, |present, word| present | word)
    }

    #[inline]
    fn get(&self, offset: u8) -> i64 {
        self.0.iter().rev().fold(0, |count, word| count << 1 | word >> offset & 1) as i64
    }

    #[inline]
    fn set(&mut self, offset: u8, count: i64) {
        let mut bits = count as u64;
        for word in &mut self.0 {
            *word = *word & !(1 << offset) | (bits & 1) << offset;
            bits >>= 1;
        }
        while bits != 0 {
            self.0.push((bits & 1) << offset);
            bits >>= 1;
        }
    }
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
        let gain = |rows: u64| i64::from((after & rows).count_ones()) - i64::from((before & rows).count_ones());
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
