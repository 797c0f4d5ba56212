//! One aggregate's groups.
//!
//! A group's row is a function of its state alone, so the row to retract is computed again instead of being kept.

use arrow::array::AsArray;
use freshet_plan::TotalsCall;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, varint};
use freshet_state::{Key, PREFETCH_KEYS, Update};
use hashbrown::HashMap;

use super::bags::Bags;
use super::exact::Exact;
use super::{Accumulation, finish};
use crate::{Context, Emit, Operator, Outbox, OverBudget, Record};

const GROUPS: u8 = 0;

pub struct Totals {
    key: Codec,
    calls: Vec<(TotalsCall, Accumulation)>,
    append_only: bool,
}

impl Totals {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let calls =
            totals.calls.iter().map(|call| (call.clone(), Accumulation::of(call, totals.append_only))).collect();
        Self { key: Codec::keys(&totals.group), calls, append_only: totals.append_only }
    }

    /// Makes `new` the sum of a group's state and its records, and returns whether the group has any rows.
    fn merge<'a>(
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

    fn emit(&self, changed: &mut Changed, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let starts = [0].into_iter().chain(changed.ends.iter().copied());
        let mut rows: Vec<&[u8]> = starts.zip(&changed.ends).map(|(start, end)| &changed.bytes[start..*end]).collect();
        let mut columns = self.key.take_columns(&mut rows);
        for (call, accumulation) in &self.calls {
            let failed = |row: usize, error| out.error(None, &error, changed.counts[row]);
            columns.push(finish::column(call, accumulation, &mut rows, failed));
        }
        changed.bytes.clear();
        changed.ends.clear();
        out.emit(0, Batch::new(columns, std::mem::take(&mut changed.counts)))
    }
}

impl Operator for Totals {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let records = batch.columns[0].as_binary::<i32>();
        for record in (0..batch.len()).map(|row| records.value(row)) {
            outbox.send(outbox.own_vnode(take_bytes(&mut &*record)), &[record]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (keys, latest, earlier) = by_key(records);
        let (mut groups, mut bags) = (context.tables.map(GROUPS), Bags::new(context.tables));
        let (mut changed, mut new, mut spare) = (Changed::default(), Written::default(), Vec::new());
        for (keys, latest) in keys.chunks(PREFETCH_KEYS).zip(latest.chunks(PREFETCH_KEYS)) {
            groups.prefetch(keys);
            for (&key, &latest) in keys.iter().zip(latest) {
                groups.update(key, |old, state| {
                    let mut parts = recycled(std::mem::take(&mut spare));
                    let positions = std::iter::successors(Some(latest), |at| earlier[*at as usize]);
                    parts.extend(positions.map(|at| records[at as usize].bytes));
                    let old = old.map(Stored::read);
                    let has_rows = self.merge(key, old, &mut parts, &mut bags, &mut new);
                    spare = recycled(parts);

                    let (before, after) = (old.map(|old| old.shown), has_rows.then_some(&new.shown[..]));
                    if before != after {
                        before.inspect(|shown| changed.push(key, shown, -1));
                        after.inspect(|shown| changed.push(key, shown, 1));
                    }
                    varint::put_bytes(state, &new.hidden);
                    state.extend_from_slice(&new.shown);
                    if has_rows { Update::Put } else { Update::Remove }
                });
            }
            if changed.counts.len() >= BATCH_ROWS_MAX {
                self.emit(&mut changed, out)?;
            }
        }
        if changed.counts.is_empty() { Ok(()) } else { self.emit(&mut changed, out) }
    }

    fn is_append_only(&self) -> bool {
        self.append_only && self.calls.is_empty()
    }
}

/// Takes the keys off the records. Returns the distinct ones, the last record of each, and for each record the one
/// before it with the same key.
fn by_key<'a>(records: &mut [Record<'a>]) -> (Vec<Key<'a>>, Vec<u32>, Vec<Option<u32>>) {
    let mut known = HashMap::with_capacity(records.len());
    let (mut keys, mut latest) = (Vec::new(), Vec::new());
    let earlier = records.iter_mut().zip(0..).map(|(record, at)| {
        let key = take_bytes(&mut record.bytes);
        let group = *known.entry(key).or_insert(keys.len());
        if group < keys.len() {
            return Some(std::mem::replace(&mut latest[group], at));
        }
        keys.push(Key::new(record.vnode, key));
        latest.push(at);
        None
    });
    let earlier = earlier.collect();
    (keys, latest, earlier)
}

pub(super) fn take_bytes<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    varint::take_bytes(bytes).expect("a whole record")
}

/// The same allocation, for slices that live elsewhere.
#[expect(clippy::unnecessary_filter_map, reason = "it changes the lifetime")]
fn recycled<'a>(slices: Vec<&[u8]>) -> Vec<&'a [u8]> {
    slices.into_iter().filter_map(|_| None).collect()
}

/// A group's state.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    /// What may change while its row does not: the number of its rows, and the heads of heaps.
    pub hidden: &'a [u8],
    /// For each call, what its result is made from.
    pub shown: &'a [u8],
}

impl<'a> Stored<'a> {
    fn read(mut bytes: &'a [u8]) -> Self {
        Self { hidden: take_bytes(&mut bytes), shown: bytes }
    }
}

/// The same, while it is written.
#[derive(Default)]
pub(super) struct Written {
    pub hidden: Vec<u8>,
    pub shown: Vec<u8>,
}

/// Rows to emit, each as its key and the state of its calls.
#[derive(Default)]
struct Changed {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    counts: Vec<i64>,
}

impl Changed {
    fn push(&mut self, key: Key, calls: &[u8], count: i64) {
        self.bytes.extend_from_slice(key.bytes());
        self.bytes.extend_from_slice(calls);
        self.ends.push(self.bytes.len());
        self.counts.push(count);
    }
}
