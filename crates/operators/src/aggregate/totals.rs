//! One aggregate's groups.

use std::hash::BuildHasher;

use arrow::array::AsArray;
use foldhash::fast::FixedState;
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_ROWS_MAX, Batch, varint};
use freshet_state::{Key, Map, PREFETCH_KEYS, Update, compare};
use hashbrown::HashTable;

use super::bags::Bags;
use super::bounds::{self, Bound, Bounds};
use super::cutoff::Cutoff;
use super::finish;
use super::group::{Schema, Stored, Written, take_bytes};
use super::results::{Results, Unfinished};
use crate::{Context, Emit, Operator, Outbox, OverBudget, Record, recycled};

const GROUPS: u8 = 0;
const BOUNDS: u8 = 1;

pub struct Totals {
    schema: Schema,
    /// One for each output. Without any there is one output, which has all rows.
    cutoffs: Vec<Cutoff>,
    /// As [`freshet_plan::Cutoff::salts`].
    salts: usize,
    /// The calls that are finished only for rows near the top.
    put_off: Vec<usize>,
    /// Its output is, which takes an append-only input and no calls.
    append_only: bool,
}

impl Totals {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let cutoff = |(cutoff, output)| Cutoff::new(cutoff, output, totals.group.len());
        let cutoffs: Vec<_> = totals.cutoffs.iter().zip(0..).map(cutoff).collect();
        let can_wait = |call: &usize| {
            !finish::can_fail(&totals.calls[*call]) && cutoffs.iter().all(|cutoff| !cutoff.ranked_calls.contains(call))
        };
        Self {
            schema: Schema::new(totals),
            salts: totals.cutoffs.first().map_or(1, |cutoff| cutoff.salts.into()),
            put_off: (0..totals.calls.len()).filter(|call| !cutoffs.is_empty() && can_wait(call)).collect(),
            append_only: totals.append_only && totals.calls.is_empty() && cutoffs.is_empty(),
            cutoffs,
        }
    }

    fn emit(
        &self,
        changed: &mut Unfinished,
        bounds: Option<&mut Bounds>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        if changed.vnodes.is_empty() {
            return Ok(());
        }
        if let Some(bounds) = bounds {
            let results = Results::new(&self.schema, changed, &self.put_off, |call, error, count| {
                let readers = self.cutoffs.iter().zip(0..).filter(|(cutoff, _)| cutoff.calls.contains(&call));
                readers.for_each(|(_, output)| out.error(Some(output), error, count));
            });
            let starts: Vec<usize> = changed.vnodes.iter().map(|lane| bounds.open(*lane)).collect();
            self.cutoffs.iter().try_for_each(|cutoff| cutoff.admit(&results, &starts, bounds.all(), out))?;
        } else {
            let results = Results::new(&self.schema, changed, &[], |_, error, count| out.error(None, error, count));
            out.emit(0, results.into_batch())?;
        }
        changed.clear();
        Ok(())
    }

    /// A DISTINCT of rows that never leave need not count them.
    fn receive_keys(&self, mut seen: Map, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut fresh, mut keys) = (Unfinished::with_capacity(records.len().min(BATCH_ROWS_MAX)), Vec::new());
        for records in records.chunks(BATCH_ROWS_MAX) {
            for records in records.chunks(PREFETCH_KEYS) {
                keys.extend(records.iter().map(|record| Key::new(record.vnode, take_bytes(&mut &*record.bytes))));
                seen.prefetch(&keys);
                for key in keys.drain(..) {
                    seen.update(key, |old, _| {
                        if old.is_none() {
                            fresh.push(key.vnode(), key.bytes(), &[], 1);
                        }
                        Update::Put
                    });
                }
            }
            self.emit(&mut fresh, None, out)?;
        }
        Ok(())
    }

    /// Reads a lane, if any of its bounds has to move.
    fn revise(&self, lane: Vnode, bounds: &mut [Bound], groups: &Map, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if !self.cutoffs.iter().zip(&*bounds).any(|(cutoff, bound)| cutoff.has_outlived(bound)) {
            return Ok(());
        }
        let mut rows = Unfinished::default();
        groups.for_each(lane, |key, state| rows.push(lane, key, Stored::read(state).shown, 1));
        // Their errors were reported when they arose.
        let results = Results::new(&self.schema, &rows, &self.put_off, |_, _, _| {});
        self.cutoffs.iter().zip(bounds).try_for_each(|(cutoff, bound)| cutoff.revise(&results, bound, out))
    }
}

impl Operator for Totals {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let records = batch.columns[0].as_binary::<i32>();
        let origin = self.cutoffs.first().map(|_| outbox.own_vnode(&[]));
        for record in (0..batch.len()).map(|row| records.value(row)) {
            let key = take_bytes(&mut &*record);
            let home = outbox.own_vnode(key);
            outbox.send(origin.map_or(home, |origin| bounds::lane(key, home, origin, self.salts)), &[record]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.append_only {
            return self.receive_keys(context.tables.map(GROUPS), records, out);
        }
        let (keys, latest, earlier) = by_key(records);
        let (mut groups, mut bags) = (context.tables.map(GROUPS), Bags::new(context.tables, self.schema.append_only));
        let mut bounds = self.cutoffs.first().map(|_| Bounds::new(context.tables.map(BOUNDS), self.cutoffs.len()));
        let mut changed = Unfinished::with_capacity((2 * keys.len()).min(BATCH_ROWS_MAX + 2 * PREFETCH_KEYS));
        let (mut new, mut spare) = (Written::default(), Vec::<&[u8]>::new());
        for (keys, latest) in keys.chunks(PREFETCH_KEYS).zip(latest.chunks(PREFETCH_KEYS)) {
            groups.prefetch(keys);
            for (&key, &latest) in keys.iter().zip(latest) {
                groups.update(key, |old, state| {
                    let mut parts = recycled(std::mem::take(&mut spare));
                    let positions = std::iter::successors(Some(latest), |at| earlier[*at as usize]);
                    parts.extend(positions.map(|at| records[at as usize].bytes));
                    let old = old.map(Stored::read);
                    let has_rows = self.schema.merge(key, old, &mut parts, &mut bags, &mut new);
                    spare = recycled(parts);

                    let (before, after) = (old.map(|old| old.shown), has_rows.then_some(&new.shown[..]));
                    if before.zip(after).is_none_or(|(before, after)| compare(before, after).is_ne()) {
                        before.inspect(|shown| changed.push(key.vnode(), key.bytes(), shown, -1));
                        after.inspect(|shown| changed.push(key.vnode(), key.bytes(), shown, 1));
                    }
                    varint::put_bytes(state, &new.hidden);
                    state.extend_from_slice(&new.shown);
                    if has_rows { Update::Put } else { Update::Remove }
                });
            }
            if changed.vnodes.len() >= BATCH_ROWS_MAX {
                self.emit(&mut changed, bounds.as_mut(), out)?;
            }
        }
        self.emit(&mut changed, bounds.as_mut(), out)?;
        bounds.map_or(Ok(()), |bounds| bounds.close(|lane, bounds| self.revise(lane, bounds, &groups, out)))
    }

    fn is_append_only(&self) -> bool {
        self.append_only
    }
}

/// Takes the keys off the records. Returns the distinct ones, the last record of each, and for each record the one
/// before it with the same key.
fn by_key<'a>(records: &mut [Record<'a>]) -> (Vec<Key<'a>>, Vec<u32>, Vec<Option<u32>>) {
    let mut known = HashTable::<u32>::with_capacity(records.len());
    let (mut keys, mut latest) = (Vec::with_capacity(records.len()), Vec::with_capacity(records.len()));
    let hash = |key: Key| FixedState::default().hash_one(key);
    let earlier = records.iter_mut().zip(0..).map(|(record, at)| {
        let key = Key::new(record.vnode, take_bytes(&mut record.bytes));
        if let Some(group) = known.find(hash(key), |group| keys[*group as usize] == key) {
            return Some(std::mem::replace(&mut latest[*group as usize], at));
        }
        known.insert_unique(hash(key), keys.len() as u32, |group| hash(keys[*group as usize]));
        keys.push(key);
        latest.push(at);
        None
    });
    let earlier = earlier.collect();
    (keys, latest, earlier)
}
