//! One aggregate's groups.

use std::hash::BuildHasher;

use arrow::array::AsArray;
use foldhash::fast::FixedState;
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_ROWS_MAX, Batch, varint};
use freshet_scalar::Error;
use freshet_state::{Key, Map, PREFETCH_KEYS, Update, compare};
use hashbrown::HashTable;

use super::bags::Bags;
use super::cutoff::{Cutoff, Lane, Lanes};
use super::group::{Schema, Stored, Unfinished, Written, take_bytes};
use crate::{Context, Emit, Errors, Operator, Outbox, OverBudget, Record, recycled};

const GROUPS: u8 = 0;
const LANES: u8 = 1;

pub struct Totals {
    schema: Schema,
    cutoff: Option<Cutoff>,
    /// Its output is, which takes an append-only input and no calls.
    append_only: bool,
}

impl Totals {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let cutoff = totals.cutoff.as_ref().map(Cutoff::new);
        let append_only = totals.append_only && totals.calls.is_empty() && cutoff.is_none();
        Self { schema: Schema::new(totals), cutoff, append_only }
    }

    fn emit(&self, changed: &mut Unfinished, lanes: Option<&mut Lanes>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if changed.vnodes.is_empty() {
            return Ok(());
        }
        let mut batch = self.schema.batch(changed, out);
        if let Some((cutoff, lanes)) = self.cutoff.as_ref().zip(lanes) {
            let keys = cutoff.sort_keys(&batch, out);
            let is_shown = |row: &usize| lanes.get(changed.vnodes[*row]).admit(keys.get(*row), batch.counts[*row]);
            batch = batch.take((0..batch.len()).filter(is_shown).map(|row| row as u32).collect());
        }
        changed.clear();
        out.emit(0, batch)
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

    /// Gives a lane a new bound, and emits the rows between that and the old one.
    fn move_bound(
        &self,
        cutoff: &Cutoff,
        vnode: Vnode,
        lane: &mut Lane,
        groups: &Map,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut rows = Unfinished::default();
        groups.scan(vnode).for_each(|(key, state)| rows.push(vnode, key, Stored::read(state).shown, 1));
        let batch = self.schema.batch(&rows, &mut Reported);
        let keys = cutoff.sort_keys(&batch, &mut Reported);
        let old = std::mem::replace(lane, cutoff.bounded(&keys));
        let counts: Vec<i64> = keys.iter().map(|key| i64::from(lane.shows(key)) - i64::from(old.shows(key))).collect();
        let crossing = (0..).zip(&counts).filter(|(_, count)| **count != 0).map(|(row, _)| row).collect();
        Batch::new(batch.columns, counts).take(crossing).chunks().try_for_each(|batch| out.emit(0, batch))
    }
}

/// For rows whose errors were reported when they arose.
struct Reported;

impl Errors for Reported {
    fn error(&mut self, _output: Option<u32>, _error: &Error, _count: i64) {}
}

impl Operator for Totals {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let records = batch.columns[0].as_binary::<i32>();
        let origin = self.cutoff.as_ref().map(|_| outbox.own_vnode(&[]));
        for record in (0..batch.len()).map(|row| records.value(row)) {
            let vnode = outbox.own_vnode(take_bytes(&mut &*record));
            outbox.send(origin.map_or(vnode, |origin| Cutoff::lane(vnode, origin)), &[record]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.append_only {
            return self.receive_keys(context.tables.map(GROUPS), records, out);
        }
        let (keys, latest, earlier) = by_key(records);
        let (mut groups, mut bags) = (context.tables.map(GROUPS), Bags::new(context.tables, self.schema.append_only));
        let mut lanes = self.cutoff.as_ref().map(|_| Lanes::new(context.tables.map(LANES)));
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
                self.emit(&mut changed, lanes.as_mut(), out)?;
            }
        }
        self.emit(&mut changed, lanes.as_mut(), out)?;
        let Some((cutoff, lanes)) = self.cutoff.as_ref().zip(lanes) else { return Ok(()) };
        lanes.close(|vnode, lane| {
            if cutoff.needs_new_bound(lane) { self.move_bound(cutoff, vnode, lane, &groups, out) } else { Ok(()) }
        })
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
