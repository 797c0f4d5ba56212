//! The as-of join. Each side is stored once, by key and in the order of its times.
//!
//! A left row finds its match by one probe. A change of the right side *corrects* only the left rows between its own time and
//! the next one of the right side. So a left row is kept only while such a change can still come, and a right row only until a
//! later one has taken its place for all left rows to come.

use std::ops::Bound::{Excluded, Included, Unbounded};

use arrow::array::{Array, UInt32Array};
use freshet_plan::{Comparison, Expr, SortKey};
use freshet_protocol::Vnode;
use freshet_rows::{Batch, varint, vnode_of};
use freshet_state::{Index, Key, Rows, Tables};

use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, keys_of, remove_rows};
use crate::layout::{Layout, above};
use crate::{
    Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Wake, Watermarks, counts, watermark_of,
};

/// The tags of records. The first two are also the numbers of the inputs, and the slots of their indexes.
const LEFT: u8 = 0;
const RIGHT: u8 = 1;
/// A left row with a NULL in its key or its time.
const UNMATCHABLE: u8 = 2;
/// A [`Correction`] that was deferred.
const CORRECTION: u8 = 3;

pub struct AsOf {
    layouts: [Layout; 2],
    times: [Expr; 2],
    /// The keys that do not match if they are NULL.
    strict_keys: Vec<usize>,
    looks_back: bool,
    /// Whether a left row counts as coming after a right row with the same time.
    is_equal_after: bool,
}

/// The left rows in `from..to` had the match `old`, and have `new` now. No bytes stand for no match, and for no end.
struct Correction {
    from: Vec<u8>,
    to: Vec<u8>,
    old: Vec<u8>,
    new: Vec<u8>,
}

impl Correction {
    fn read(mut bytes: &[u8]) -> Self {
        let [from, to, old, new] = [(); 4].map(|()| varint::take_bytes(&mut bytes).expect("it is whole").to_vec());
        Self { from, to, old, new }
    }

    fn defer_from(&self, key: Key, from: &[u8], out: &mut dyn Emit) {
        let mut row = Vec::new();
        [from, &self.to, &self.old, &self.new].into_iter().for_each(|part| varint::put_bytes(&mut row, part));
        Change { key, row: &row, count: 1 }.defer(CORRECTION, out);
    }
}

/// Rows on their way out.
#[derive(Default)]
struct Output {
    sides: [Pending; 2],
    /// For each left row, the position of its match among the right ones.
    matches: Vec<Option<u32>>,
    matched: u32,
}

impl AsOf {
    pub fn new(plan: &freshet_plan::AsOf, inputs: &[Input]) -> Self {
        let layout = |side: usize| {
            let key = Vec::from_iter(plan.keys.iter().map(|key| [&key.left, &key.right][side].clone()));
            let time = SortKey { expr: plan.times[side].clone(), descending: false, nulls_first: false };
            let ties = plan.ties.iter().filter(|_| side == usize::from(RIGHT)).cloned();
            Layout::new(&inputs[side].types, &key, &Vec::from_iter([time].into_iter().chain(ties)))
        };
        Self {
            layouts: [0, 1].map(layout),
            times: plan.times.clone(),
            strict_keys: (0..plan.keys.len()).filter(|key| !plan.keys[*key].nulls_equal).collect(),
            looks_back: plan.looks_back(),
            is_equal_after: matches!(plan.comparison, Comparison::GtEq | Comparison::Lt),
        }
    }

    /// The encoded time of a row of either side.
    fn time<'a>(&self, row: &'a [u8]) -> &'a [u8] {
        self.layouts[0].order().split(row).0
    }

    /// The least bytes at this time, or else after it.
    fn edge(time: &[u8], is_at: bool) -> Vec<u8> {
        if is_at { time.to_vec() } else { above(time).expect("NULL comes after every time") }
    }

    /// The match of the left rows that come after the right rows below `edge`, and before the others.
    fn nearest<'a>(&self, right: Rows<'a>, edge: &[u8]) -> &'a [u8] {
        let first_from = |from: &[u8]| right.range(Included(from), Unbounded).next().map(|(row, _)| row);
        let found = match self.looks_back {
            true => {
                right.range(Unbounded, Excluded(edge)).next_back().and_then(|(last, _)| first_from(self.time(last)))
            }
            false => first_from(edge),
        };
        found.unwrap_or_default()
    }

    /// Stores one key's changes of the right side, which are netted and in order. Returns what they mean for its left rows.
    fn change_right(&self, [left, right]: &mut [Index; 2], changes: &[Change]) -> Vec<Correction> {
        let key = changes[0].key;
        let mut times = Vec::from_iter(changes.iter().map(|change| self.time(change.row)));
        times.dedup();
        match left.rows(key).iter().next_back() {
            None => times.clear(),
            // Mostly the right side is ahead of all left rows.
            Some((last, _)) if self.looks_back && last < times[0] => times.clear(),
            Some(_) => {}
        }
        let nearest_to = |rows: Rows, time| self.nearest(rows, &Self::edge(time, !self.looks_back)).to_vec();
        let correction = |(at, &time): (usize, &&[u8])| {
            // It reaches to the next time that is stored or changed, so that no two corrections overlap.
            let (stored, time_of) = (right.rows(key), |(row, _)| self.time(row));
            let ends = if self.looks_back {
                let next = stored.range(Included(&Self::edge(time, false)), Unbounded).next().map(time_of);
                [Some(time), next.into_iter().chain(times.get(at + 1).copied()).min()]
            } else {
                let previous = stored.range(Unbounded, Excluded(time)).next_back().map(time_of);
                [previous.max(times[..at].last().copied()), Some(time)]
            };
            let [from, to] = ends.map(|end| end.map(|time| Self::edge(time, self.is_equal_after)).unwrap_or_default());
            Correction { from, to, old: nearest_to(stored, times[at]), new: Vec::new() }
        };
        let mut corrections = Vec::from_iter(times.iter().enumerate().map(correction));
        changes.iter().for_each(|change| _ = counts::add_to(right, key, change.row, change.count));
        corrections.iter_mut().zip(&times).for_each(|(it, time)| it.new = nearest_to(right.rows(key), time));
        corrections.retain(|correction| correction.old != correction.new);
        corrections
    }

    /// Emits a correction for as long as there is fuel, and defers the rest.
    fn correct(
        &self,
        left: &Index,
        key: Key,
        it: &Correction,
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let to = if it.to.is_empty() { Unbounded } else { Excluded(&it.to[..]) };
        for (row, count) in left.rows(key).range(Included(&it.from), to) {
            if !out.has_fuel() {
                it.defer_from(key, row, out);
                break;
            }
            output.push(key, row, &it.old, -count);
            output.push(key, row, &it.new, count);
            self.emit_if_full(output, out)?;
        }
        Ok(())
    }

    fn emit_if_full(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if output.sides[0].fills(out.fuel()) || output.sides[1].is_full() { self.emit(output, out) } else { Ok(()) }
    }

    fn emit(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let [mut left, right] = [0, 1].map(|side| output.sides[side].take(&self.layouts[side]));
        let matches = UInt32Array::from(std::mem::take(&mut output.matches));
        output.matched = 0;
        let padded = right.columns.iter().map(|it| arrow::compute::take(it, &matches, None).expect("all are in range"));
        left.columns.extend(padded);
        left.chunks().try_for_each(|batch| out.emit(0, batch))
    }
}

impl Output {
    fn push(&mut self, key: Key, left: &[u8], right: &[u8], count: i64) {
        self.sides[0].push(key.bytes(), left, count);
        self.matches.push((!right.is_empty()).then_some(self.matched));
        if !right.is_empty() {
            self.sides[1].push(key.bytes(), right, 1);
            self.matched += 1;
        }
    }
}

impl Operator for AsOf {
    fn push(&mut self, side: usize, batch: &Batch, outbox: &mut Outbox) {
        let (encoded, time) = (self.layouts[side].encode(batch, outbox), self.layouts[side].order().fields()[0]);
        for (at, (key, row, count)) in encoded.iter().enumerate() {
            if !time.is_null(row) && !self.strict_keys.iter().any(|key| encoded.key_columns[*key].is_null(at)) {
                change::send(outbox, vnode_of(key), side as u8, key, row, count);
            } else if side == usize::from(LEFT) {
                change::send(outbox, vnode_of(row), UNMATCHABLE, key, row, count);
            }
        }
    }

    /// Once the fuel has run out, all that follows is deferred. So no left row changes while a correction is unfinished.
    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let tagged = |tag| records.iter().filter(move |record| Change::tag(record) == tag).map(Change::read);
        let (mut indexes, output) = ([LEFT, RIGHT].map(|slot| context.tables.index(slot)), &mut Output::default());
        let keys_at_once = indexes.iter().map(Index::prefetch_keys).max().expect("there are two");
        for change in tagged(CORRECTION) {
            self.correct(&indexes[0], change.key, &Correction::read(change.row), output, out)?;
        }
        for of_keys in Change::by_key(&mut tagged(RIGHT).collect()).chunks(keys_at_once) {
            let keys = Vec::from_iter(of_keys.iter().map(|changes| changes[0].key));
            indexes.iter().for_each(|index| index.prefetch(&keys));
            for changes in of_keys {
                for correction in self.change_right(&mut indexes, changes) {
                    self.correct(&indexes[0], changes[0].key, &correction, output, out)?;
                }
            }
        }

        let settled = watermark_of(&self.times[1], 1, context.watermarks).filter(|_| self.looks_back);
        let (settled, [left, right]) =
            (settled.map(|it| self.layouts[0].encode_time(it)).unwrap_or_default(), &mut indexes);
        for of_keys in Change::by_key(&mut tagged(LEFT).collect()).chunks(keys_at_once) {
            if out.has_fuel() {
                right.prefetch(&Vec::from_iter(of_keys.iter().map(|changes| changes[0].key)));
            }
            for &change @ Change { key, row, count } in of_keys.iter().copied().flatten() {
                if !out.has_fuel() {
                    change.defer(LEFT, out);
                    continue;
                }
                let found = self.nearest(right.rows(key), &Self::edge(self.time(row), !self.is_equal_after));
                output.push(key, row, found, count);
                if row >= &settled[..] {
                    left.append(key, row, count);
                }
                self.emit_if_full(output, out)?;
            }
        }
        for Change { key, row, count } in tagged(UNMATCHABLE) {
            output.push(key, row, &[], count);
            if output.sides[0].is_full() {
                self.emit(output, out)?;
            }
        }
        self.emit(output, out)
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn waits_for_all_input(&self) -> bool {
        true
    }

    fn wake(&self) -> Wake {
        Wake::OnWatermark
    }

    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }
}

impl Forget for AsOf {
    fn slots(&self) -> Slots {
        Slots { indexes: &[LEFT, RIGHT], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        let [left, right] = [0, 1].map(|side| watermark_of(&self.times[side], side, watermarks));
        vec![left.min(right), right]
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        let [of_both, of_right] = [0, 1].map(|at| horizon[at].map(|time| self.layouts[0].encode_time(time)));
        let [mut left, mut right] = [LEFT, RIGHT].map(|slot| tables.index(slot));
        if let Some(settled) = of_right.filter(|_| self.looks_back) {
            keys_of(&left, vnode)
                .iter()
                .for_each(|(key, _)| remove_rows(&mut left, Key::new(vnode, key), Some(&settled)));
        }
        let Some(passed) = of_both else { return };
        for key in keys_of(&right, vnode).iter().map(|(key, _)| Key::new(vnode, key)) {
            // No change of either side reaches back beyond the last time that both have passed.
            let Some((last, _)) = right.rows(key).range(Unbounded, Excluded(&passed)).next_back() else { continue };
            let last = self.time(last).to_vec();
            remove_rows(&mut right, key, Some(&last));
            if !self.looks_back {
                remove_rows(&mut left, key, Some(&last));
            }
        }
    }
}
