//! One aggregate's groups.
//!
//! A group's row is a function of its state alone, so the row to retract is computed again instead of being kept.

use arrow::array::AsArray;
use freshet_plan::TotalsCall;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, key_hash, varint, vnode_of_hash};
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
    salt: u64,
    append_only: bool,
}

impl Totals {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let calls =
            totals.calls.iter().map(|call| (call.clone(), Accumulation::of(call, totals.append_only))).collect();
        Self { key: Codec::keys(&totals.group), calls, salt: totals.salt, append_only: totals.append_only }
    }

    /// Writes the sum of a group's state and its records, and returns whether the group has any rows.
    fn merge(&self, key: Key, mut old: Option<&[u8]>, parts: &mut [&[u8]], bags: &mut Bags, new: &mut Vec<u8>) -> bool {
        let sum = |old: &mut Option<&[u8]>, parts: &mut [&[u8]], new: &mut Vec<u8>| {
            let mut sum = old.as_mut().map_or(Exact::ZERO, Exact::read);
            parts.iter_mut().for_each(|part| sum.add(&Exact::read(part)));
            sum.write(new);
            !sum.is_zero()
        };
        let has_rows = sum(&mut old, parts, new);
        for (index, (call, accumulation)) in self.calls.iter().enumerate() {
            match accumulation {
                Accumulation::Sums(lanes) => lanes.iter().for_each(|_| _ = sum(&mut old, parts, new)),
                Accumulation::Least(_) => {
                    let kept = old.as_mut().map(take_bytes).filter(|value| !value.is_empty());
                    let offered = parts.iter_mut().map(take_bytes).filter(|value| !value.is_empty()).min();
                    varint::put_bytes(new, kept.into_iter().chain(offered).min().unwrap_or_default());
                }
                Accumulation::Bag(fields) => {
                    let kept = old.as_mut().map(take_bytes).unwrap_or_default();
                    bags.update(key, index, (call, fields), kept, parts.iter_mut().map(take_bytes), new);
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
            outbox.send(vnode_of_hash(key_hash(take_bytes(&mut &*record)) ^ self.salt), &[record]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (keys, latest, earlier) = by_key(records);
        let (mut groups, mut bags) = (context.tables.map(GROUPS), Bags::new(context.tables));
        let (mut changed, mut parts) = (Changed::default(), Vec::new());
        for (keys, latest) in keys.chunks(PREFETCH_KEYS).zip(latest.chunks(PREFETCH_KEYS)) {
            groups.prefetch(keys);
            for (&key, &latest) in keys.iter().zip(latest) {
                parts.clear();
                parts.extend(
                    std::iter::successors(Some(latest), |at| earlier[*at as usize])
                        .map(|at| records[at as usize].bytes),
                );
                groups.update(key, |old, new| {
                    let has_rows = self.merge(key, old, &mut parts, &mut bags, new);
                    let (before, after) = (old.map(calls_of), has_rows.then(|| calls_of(new)));
                    if before != after {
                        before.inspect(|calls| changed.push(key, calls, -1));
                        after.inspect(|calls| changed.push(key, calls, 1));
                    }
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

/// A state without its number of rows, which by itself changes nothing that is seen.
fn calls_of(mut state: &[u8]) -> &[u8] {
    Exact::read(&mut state);
    state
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
