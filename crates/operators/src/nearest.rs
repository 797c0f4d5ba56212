//! The join that finds each left row's nearest right rows, without looking at all pairs.
//!
//! Each left row has a *reach*: a box that is sure to meet its nearest right rows. The output is a spatial join of the
//! reaches with the right rows, so it has a few more pairs than were asked for, and the top-N after it measures those.
//! A reach is worked out from boxes alone, and is a function of the right rows, whatever the order in which they came.
//!
//! Invariant: what has been emitted is the join of the stored reaches with the stored right rows. A reach is worked out
//! again when a pair within it has changed, so the work can stop after any change.

use std::ops::Bound::{Excluded, Included, Unbounded};

use arrow::array::Array;
use freshet_geo::{BoxKey, BoxTree, Space};
use freshet_plan::{Expr, Function, SortKey, Type};
use freshet_rows::{BATCH_ROWS_MAX, Batch, vnode_of};
use freshet_scalar::shapes::box_key;
use freshet_state::{Index, Key, Map, Rows};

use crate::boxes::{self, box_of, with_box};
use crate::change::{self, Change, Pending};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Errors, Input, Operator, Outbox, OverBudget, Predicate, Record, counts};

/// The tags of records, the numbers of the inputs, and the slots of their indexes. A left row is stored after its reach,
/// and a left change with the count 0 asks for that to be worked out again.
const LEFT: u8 = 0;
const RIGHT: u8 = 1;
/// The slot of a map from each key and left row to its reach.
const REACHES: u8 = 0;

/// A first guess of a reach goes by at most so many rows on each side of a left row's own place in their order.
const NEIGHBOURS_MAX: u64 = 32;
/// A guess that finds too few rows grows by this factor, so many times. Then all rows are read.
const GROWTH: f64 = 4.0;
const GROWTHS_MAX: usize = 6;

pub struct Nearest {
    layouts: [Layout; 2],
    /// The keys that do not match if they are NULL.
    strict_keys: Vec<usize>,
    condition: Option<Predicate>,
    /// The same, but it never fails. It decides which rows count.
    counting: Option<Predicate>,
    space: Space,
    count: u64,
}

struct Stored<'a> {
    left: Index<'a>,
    right: Index<'a>,
    reaches: Map<'a>,
}

/// Pairs on their way out.
#[derive(Default)]
struct Pairs {
    sides: [Pending; 2],
}

impl Pairs {
    fn push(&mut self, key: Key, left: &[u8], right: &[u8], count: i64) {
        self.sides[0].push(key.bytes(), left, count);
        self.sides[1].push(key.bytes(), right, 1);
    }

    fn is_full(&self) -> bool {
        self.sides.iter().any(Pending::is_full)
    }

    fn take(&mut self, layouts: &[Layout; 2]) -> Batch {
        let [mut left, right] = [0, 1].map(|side| self.sides[side].take(&layouts[side]));
        left.columns.extend(right.columns);
        left
    }
}

/// A row without a shape is further than all others, so only a reach without an end has it.
fn sees(reach: BoxKey, row: &[u8]) -> bool {
    reach.meets(box_of(row)) || reach == BoxKey::everywhere()
}

fn within<'a>(reach: BoxKey, rows: Rows<'a>) -> Box<dyn Iterator<Item = (&'a [u8], i64)> + 'a> {
    match reach == BoxKey::everywhere() {
        true => Box::new(rows.iter().inspect(|_| freshet_limits::interruption_point())),
        false => Box::new(boxes::meeting(reach, rows, (Vec::new(), None))),
    }
}

struct NoErrors;

impl Errors for NoErrors {
    fn error(&mut self, _: Option<u32>, _: &freshet_scalar::Error, _: i64) {}
}

impl Nearest {
    pub fn new(plan: &freshet_plan::Nearest, inputs: &[Input]) -> Self {
        let layout = |side: usize| {
            let key = Vec::from_iter(plan.keys.iter().map(|key| [&key.left, &key.right][side].clone()));
            let order =
                SortKey { expr: box_key(plan.shapes[side].clone(), None), descending: false, nulls_first: true };
            Layout::new(&inputs[side].types, &key, &[order])
        };
        let or_null = |condition: &Expr| Expr::call(Function::OrNull, vec![condition.clone()], Type::Bool);
        Self {
            layouts: [0, 1].map(layout),
            strict_keys: (0..plan.keys.len()).filter(|key| !plan.keys[*key].nulls_equal).collect(),
            condition: plan.condition.as_ref().map(Predicate::new),
            counting: plan.condition.as_ref().map(|condition| Predicate::new(&or_null(condition))),
            space: if matches!(plan.shapes[0].ty, Type::Geography { .. }) { Space::Earth } else { Space::Plane },
            count: plan.count,
        }
    }

    /// Emits the pairs that pass the condition, and tells which those are.
    fn emit(&self, pairs: &mut Pairs, out: &mut dyn Emit) -> Result<Vec<bool>, OverBudget> {
        let (mut batch, mut passed) = (pairs.take(&self.layouts), Vec::new());
        passed.resize(batch.len(), true);
        if let Some(condition) = &self.condition {
            let truth = condition.test(&batch, None, out);
            (passed, batch) = (truth.iter().map(|it| it == Some(true)).collect(), batch.filter(&truth));
        }
        out.work(&[])?;
        batch.chunks().try_for_each(|batch| out.emit(0, batch)).map(|()| passed)
    }

    /// Joins and stores one key's changes of the right side. Adds to `stale` the left rows whose reaches they may change.
    fn change_right(
        &self,
        stored: &mut Stored,
        changes: &[Change],
        stale: &mut Vec<Vec<u8>>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (key, mut pairs, mut paired) = (changes[0].key, Pairs::default(), Vec::new());
        let left = stored.left.rows(key);
        let all = boxes::all_if_worthwhile(left, changes.len());
        let (tree, mut found) = (BoxTree::new(all.iter().flatten().map(|(row, _)| box_of(row))), Vec::new());
        let mut flush = |pairs: &mut Pairs, paired: &mut Vec<&[u8]>, out: &mut dyn Emit| {
            let mut passed = self.emit(pairs, out)?.into_iter();
            paired.retain(|_| passed.next() == Some(true));
            paired.sort_unstable();
            paired.dedup();
            stale.extend(paired.drain(..).map(<[u8]>::to_vec));
            Ok(())
        };
        let mut done = 0;
        while let Some(change) = changes.get(done).filter(|_| out.has_fuel()) {
            let own = Some(box_of(change.row)).filter(|own| *own != BoxKey::NOWHERE).unwrap_or_else(BoxKey::remote);
            let near: &mut dyn Iterator<Item = (&[u8], i64)> = match &all {
                Some(all) => {
                    tree.find(own, &mut found);
                    &mut found.drain(..).map(|at| all[at])
                }
                None => &mut boxes::meeting(own, left, (Vec::new(), None)),
            };
            for (reached, count) in near.filter(|(reached, _)| sees(box_of(reached), change.row)) {
                let row = &reached[boxes::BYTES..];
                pairs.push(key, row, change.row, counts::multiply(count, change.count));
                paired.push(row);
                if pairs.is_full() {
                    flush(&mut pairs, &mut paired, out)?;
                }
            }
            done += 1;
        }
        flush(&mut pairs, &mut paired, out)?;
        changes[..done].iter().for_each(|change| stored.right.append(key, change.row, change.count));
        changes[done..].iter().for_each(|change| change.defer(RIGHT, out));
        Ok(())
    }

    /// The least distance that is sure to be enough for as many of these rows as are wanted, if there are so many.
    fn enough(&self, left: &Change, rows: impl Iterator<Item = (impl AsRef<[u8]>, i64)>) -> Option<f64> {
        let (own, mut rows, mut nearest) = (box_of(left.row), rows.peekable(), Vec::new());
        while rows.peek().is_some() {
            let (start, mut pairs) = (nearest.len(), Pairs::default());
            for (row, count) in rows.by_ref().take(BATCH_ROWS_MAX).filter(|(_, count)| *count > 0) {
                let Some(distance) = self.space.farthest(own, box_of(row.as_ref())) else { continue };
                nearest.push((distance, count as u64));
                if self.counting.is_some() {
                    pairs.push(left.key, left.row, row.as_ref(), 1);
                    if pairs.is_full() {
                        break;
                    }
                }
            }
            if let Some(counting) = &self.counting {
                let truth = counting.test(&pairs.take(&self.layouts), None, &mut NoErrors);
                let mut passes = std::iter::repeat_n(true, start).chain(truth.iter().map(|it| it == Some(true)));
                nearest.retain(|_| passes.next() == Some(true));
            }
            nearest.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
            nearest.truncate(self.count.try_into().unwrap_or(usize::MAX));
        }
        let mut wanted = self.count;
        nearest.into_iter().find_map(|(distance, count)| {
            wanted = wanted.saturating_sub(count);
            (wanted == 0).then_some(distance)
        })
    }

    /// The guesses only decide how long the search takes. It always ends with [`Nearest::enough`] of all rows.
    fn reach(&self, left: &Change, right: Rows) -> BoxKey {
        let (own, place) = (box_of(left.row), &left.row[..boxes::BYTES]);
        if self.space.farthest(own, own).is_none() {
            return BoxKey::everywhere();
        }
        let beside = self.count.min(NEIGHBOURS_MAX) as usize;
        let before = right.range(Unbounded, Excluded(place)).rev().take(beside);
        let neighbours = before.chain(right.range(Included(place), Unbounded).take(beside));
        let mut guesses = Vec::from_iter(neighbours.filter_map(|(row, _)| self.space.farthest(own, box_of(row))));
        guesses.sort_unstable_by(f64::total_cmp);
        let mut guess = guesses.get(beside - 1).or(guesses.last()).copied();
        for growths in 0.. {
            let searched = guess.map_or_else(BoxKey::everywhere, |guess| self.space.around(own, guess));
            guess = match (self.enough(left, within(searched, right)), guess) {
                (Some(found), _) if guess.is_none_or(|guess| found <= guess) => return self.space.around(own, found),
                (Some(found), _) => Some(found),
                (None, Some(guess)) => (growths < GROWTHS_MAX).then_some(guess * GROWTH),
                (None, None) => break,
            };
        }
        BoxKey::everywhere()
    }

    /// Gives a left row its new count and its reach, and emits what those change.
    fn change_left(
        &self,
        stored: &mut Stored,
        left: &Change,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (key, name) = (left.key, [left.key.bytes(), left.row].concat());
        let (name, right) = (Key::new(key.vnode(), &name), stored.right.rows(key));
        let old_reach = stored.reaches.get(name).map_or(BoxKey::NOWHERE, box_of);
        let old_count = stored.left.rows(key).count(&with_box(old_reach, left.row));
        let count = counts::add(old_count, left.count);
        let reach = if count == 0 { BoxKey::NOWHERE } else { self.reach(left, right) };
        if (reach, count) == (old_reach, old_count) {
            return Ok(());
        }
        for (own, other, copies) in [(old_reach, reach, old_count.wrapping_neg()), (reach, old_reach, count)] {
            if copies == 0 {
                continue;
            }
            for (row, of_right) in within(own, right).filter(|(row, _)| count != old_count || !sees(other, row)) {
                pairs.push(key, left.row, row, counts::multiply(copies, of_right));
                if pairs.is_full() {
                    self.emit(pairs, out)?;
                }
            }
            stored.left.append(key, &with_box(own, left.row), copies);
        }
        match count {
            0 => stored.reaches.remove(name),
            _ => stored.reaches.put(name, &with_box(reach, &[])),
        }
        Ok(())
    }
}

impl Operator for Nearest {
    fn push(&mut self, side: usize, batch: &Batch, outbox: &mut Outbox) {
        let encoded = self.layouts[side].encode(batch, outbox);
        for (at, (key, row, count)) in encoded.iter().enumerate() {
            if !self.strict_keys.iter().any(|key| encoded.key_columns[*key].is_null(at)) {
                change::send(outbox, vnode_of(key), side as u8, key, row, count);
            }
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let tagged = |tag| records.iter().filter(move |record| Change::tag(record) == tag).map(Change::read);
        let [left, right] = [LEFT, RIGHT].map(|slot| context.tables.index(slot));
        let (mut stored, mut stale) = (Stored { left, right, reaches: context.tables.map(REACHES) }, Vec::new());
        for changes in Change::by_key(&mut tagged(RIGHT).collect()) {
            let mut rows = Vec::new();
            self.change_right(&mut stored, changes, &mut rows, out)?;
            stale.extend(rows.into_iter().map(|row| (changes[0].key, row)));
        }

        let stale = stale.iter().map(|(key, row)| Change { key: *key, row, count: 0 });
        let (mut changes, mut pairs) = (Vec::from_iter(tagged(LEFT).chain(stale)), Pairs::default());
        changes.sort_unstable_by_key(|change| (change.key, change.row));
        for same in changes.chunk_by(|a, b| (a.key, a.row) == (b.key, b.row)) {
            let change = Change { count: same.iter().map(|it| it.count).fold(0, counts::add), ..same[0] };
            if out.has_fuel() {
                self.change_left(&mut stored, &change, &mut pairs, out)?;
            } else {
                change.defer(LEFT, out);
            }
        }
        self.emit(&mut pairs, out).map(drop)
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn waits_for_all_input(&self) -> bool {
        true
    }
}
