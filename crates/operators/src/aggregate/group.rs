//! One group's state: how records add to it, and what row it stands for.
//!
//! The row is a function of the state alone, so a row to retract is computed again instead of being kept.

use freshet_plan::TotalsCall;
use freshet_protocol::Vnode;
use freshet_rows::{Batch, Codec, varint};
use freshet_state::Key;

use super::bags::Bags;
use super::exact::Exact;
use super::{Accumulation, finish};
use crate::Errors;

pub struct Schema {
    key: Codec,
    pub append_only: bool,
    pub calls: Vec<(TotalsCall, Accumulation)>,
}

impl Schema {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let calls = totals.calls.iter().map(|call| (call.clone(), Accumulation::of(call, totals.append_only)));
        Self { key: Codec::keys(&totals.group), append_only: totals.append_only, calls: calls.collect() }
    }

    /// Makes `new` the sum of a group's state and its records, and returns whether the group has any rows.
    pub fn merge<'a>(
        &self,
        key: Key,
        mut old: Option<Stored<'a>>,
        parts: &mut [&'a [u8]],
        bags: &mut Bags,
        new: &mut Written,
    ) -> bool {
        let sum = |old: Option<&mut &[u8]>, parts: &mut [&[u8]], new: &mut Vec<u8>| {
            let mut sum = old.map_or(Exact::ZERO, Exact::read);
            parts.iter_mut().for_each(|part| sum.add(&Exact::read(part)));
            sum.write(new);
            !sum.is_zero()
        };
        new.hidden.clear();
        new.shown.clear();
        let has_rows = sum(old.as_mut().map(|old| &mut old.hidden), parts, &mut new.hidden);
        for (index, (call, accumulation)) in self.calls.iter().enumerate() {
            match accumulation {
                Accumulation::Sums(lanes) => {
                    lanes.iter().for_each(|_| _ = sum(old.as_mut().map(|old| &mut old.shown), parts, &mut new.shown));
                }
                Accumulation::Least(_) => {
                    let values = parts.iter_mut().chain(old.as_mut().map(|old| &mut old.shown)).map(take_bytes);
                    varint::put_bytes(
                        &mut new.shown,
                        values.filter(|value| !value.is_empty()).min().unwrap_or_default(),
                    );
                }
                Accumulation::Bag(fields) => {
                    bags.update((key, index), (call, fields), parts.iter_mut().map(take_bytes), &mut old, new);
                }
            }
        }
        has_rows
    }

    pub fn batch(&self, rows: &Unfinished, errors: &mut dyn Errors) -> Batch {
        let starts = [0].into_iter().chain(rows.ends.iter().copied());
        let mut states: Vec<&[u8]> = starts.zip(&rows.ends).map(|(start, end)| &rows.bytes[start..*end]).collect();
        let mut columns = self.key.take_columns(&mut states);
        for (call, accumulation) in &self.calls {
            let failed = |row: usize, error| errors.error(None, &error, rows.counts[row]);
            columns.push(finish::column(call, accumulation, &mut states, failed));
        }
        Batch::new(columns, rows.counts.clone())
    }
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    varint::take_bytes(bytes).expect("a whole record")
}

/// A group's state.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    /// What may change while its row does not: the number of its rows, and a note for each bag.
    pub hidden: &'a [u8],
    /// For each call, what its result is made from.
    pub shown: &'a [u8],
}

impl<'a> Stored<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Self {
        Self { hidden: take_bytes(&mut bytes), shown: bytes }
    }
}

/// The same, while it is written.
#[derive(Default)]
pub struct Written {
    pub hidden: Vec<u8>,
    pub shown: Vec<u8>,
}

/// Rows, each as its key and what is shown of its state.
#[derive(Default)]
pub struct Unfinished {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    counts: Vec<i64>,
    pub vnodes: Vec<Vnode>,
}

impl Unfinished {
    pub fn with_capacity(rows: usize) -> Self {
        let (ends, counts, vnodes) = (Vec::with_capacity(rows), Vec::with_capacity(rows), Vec::with_capacity(rows));
        Self { bytes: Vec::with_capacity(32 * rows), ends, counts, vnodes }
    }

    #[inline]
    pub fn push(&mut self, vnode: Vnode, key: &[u8], shown: &[u8], count: i64) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(shown);
        self.ends.push(self.bytes.len());
        self.counts.push(count);
        self.vnodes.push(vnode);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
        self.counts.clear();
        self.vnodes.clear();
    }
}
