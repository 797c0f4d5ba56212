//! Where the two sides' rows meet: each change probes the other side's rows, then is stored among its own.
//!
//! The right side goes first, so that a new fact meets its dimension as it is at the end of the epoch and is never
//! emitted only to be retracted.
//!
//! A row that can be in the output alone needs to know whether it has a match. Without a condition that is whether the
//! other side has its key. With one, matches are counted for each row, since they may expire before it does.

use freshet_protocol::Vnode;
use freshet_rows::{BATCH_ROWS_MAX, Batch};
use freshet_state::{Index, Key, PREFETCH_KEYS, Rows, Tables};

use super::crossing::Move;
use super::kept::{Kept, add_to_bag, append_to_index};
use super::matcher::{Matcher, Visits};
use super::place::Place;
use super::shape::Shape;
use super::stab::PROBES_MIN;
use super::{LEFT, RIGHT};
use crate::change::{Change, Pending};
use crate::{Emit, OverBudget, Watermarks, counts};

/// Up to this size it is cheaper to test all of a key's rows than to compute the range that may match.
const SCAN_BYTES_MAX: usize = 128;

pub struct Meeting<'a> {
    shape: &'a Shape,
    place: Place,
    rows: [Kept<'a>; 2],
    matches: [Index<'a>; 2],
    /// For each side's changes.
    visits: [Visits; 2],
}

impl<'a> Meeting<'a> {
    pub fn open(shape: &'a Shape, place: Place, tables: Tables<'a>) -> Self {
        let rows = [LEFT, RIGHT].map(|side| place.rows(shape, side, tables));
        Self {
            shape,
            place,
            rows,
            matches: [LEFT, RIGHT].map(|side| place.matches(side, tables)),
            visits: Default::default(),
        }
    }

    /// Says that the changes to come are as [`super::matcher::is_square`] describes.
    pub fn expect_square(&mut self) {
        self.visits[LEFT].is_square = true;
    }

    pub fn apply(&mut self, side: usize, changes: Vec<Change>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if changes.is_empty() {
            return Ok(());
        }
        let (shape, mut copies) = (self.shape, Vec::new());
        let mut changes = match self.rows[side] {
            Kept::Ordered(_) => Change::sorted_if_large(changes, &mut copies),
            Kept::Unordered(_) => changes,
        };
        let retracts = !shape.sides[side].append_only && changes.iter().any(|change| change.count < 0);
        if retracts {
            // An update of columns that the join does not read cancels here, instead of redoing all its pairs.
            Change::net(&mut changes);
        }
        let lanes = self.place.lanes(side, &self.rows[1 - side]);
        if let Some(mover) = shape.mover.as_ref().filter(|_| side == RIGHT) {
            let moves;
            (moves, changes) = mover.part(&shape.sides, &changes);
            self.apply_moves(&moves, lanes.as_deref(), out)?;
        }
        if shape.sides[side].order.is_some() && self.place != Place::Home {
            // Each lane has one large tree, whose end stays in cache while its changes are stored together.
            changes.sort_by_key(|change| change.key.vnode());
        }
        if retracts && shape.sides[1 - side].alone.is_some() {
            // So that a key whose row is replaced is never without one.
            changes.sort_by_key(|change| change.count < 0);
        }
        if let Some(step) = out.step().filter(|step| !step.is_last_chance) {
            self.visits[side].expect(&changes, step.other_rows);
        }
        for changes in changes.chunks(BATCH_ROWS_MAX) {
            let matched = self.probe(side, changes, lanes.as_deref(), out)?;
            self.emit_alone(side, changes, &matched, out)?;
            let flips = self.store(side, changes, &matched);
            self.flip_keys(1 - side, &flips, lanes.as_deref(), out)?;
        }
        Ok(())
    }

    /// Returns how many rows each change matches.
    fn probe(
        &mut self,
        side: usize,
        changes: &[Change],
        lanes: Option<&[Vnode]>,
        out: &mut dyn Emit,
    ) -> Result<Vec<i64>, OverBudget> {
        let (shape, other) = (self.shape, 1 - side);
        if !shape.yields_pairs && shape.condition.is_none() && side == RIGHT {
            return Ok(vec![0; changes.len()]);
        }
        self.rows[other].prepare(changes.iter().flat_map(|change| probes(change.key, lanes)));
        let mut matcher = Matcher::new(shape, side, changes, &mut self.matches[other], &mut self.visits[side], out);
        let Kept::Ordered(index) = &self.rows[other] else {
            for (at, change) in changes.iter().enumerate() {
                probes(change.key, lanes)
                    .try_for_each(|key| matcher.offer(at, key, self.rows[other].rows(key).into_iter()))?;
            }
            return matcher.finish();
        };
        let (mut positions, mut keys, mut large) = (Vec::new(), Vec::new(), Vec::new());
        for (at, change) in changes.iter().enumerate() {
            keys.extend(probes(change.key, lanes));
            positions.resize(keys.len(), at);
            if keys.len() < index.prefetch_keys() && at + 1 < changes.len() {
                continue;
            }
            index.prefetch(&keys);
            for (at, key) in positions.drain(..).zip(keys.drain(..)) {
                let rows = index.rows(key);
                if rows.size() > SCAN_BYTES_MAX && shape.sides[other].is_bounded() {
                    large.push((at, key, rows));
                } else if !rows.is_empty() {
                    matcher.offer(at, key, rows.iter())?;
                }
            }
        }
        offer_ranges(shape, side, changes, large, &mut matcher)?;
        matcher.finish()
    }

    fn apply_moves(&mut self, moves: &[Move], lanes: Option<&[Vnode]>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Kept::Ordered(left) = &self.rows[LEFT] else { unreachable!("a bound moves through ordered rows") };
        let changes: Vec<_> = moves.iter().flat_map(|update| update.changes).collect();
        let mut matcher =
            Matcher::new(self.shape, RIGHT, &changes, &mut self.matches[LEFT], &mut self.visits[RIGHT], out);
        for (at, change) in changes.iter().enumerate() {
            for (from, to) in moves[at / 2].spans.iter().map(|span| span.bounds()) {
                for key in probes(change.key, lanes) {
                    matcher.offer(at, key, left.rows(key).range(from, to))?;
                }
            }
        }
        let matched = matcher.finish()?;
        self.store(RIGHT, &changes, &matched);
        Ok(())
    }

    fn emit_alone(
        &self,
        side: usize,
        changes: &[Change],
        matched: &[i64],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let Some(alone) = self.shape.sides[side].alone else { return Ok(()) };
        let shown = changes.iter().zip(matched).filter(|(_, matched)| alone.copies(**matched != 0) != 0);
        let (entries, counts): (Vec<_>, Vec<_>) =
            shown.map(|(change, _)| ((change.key.bytes(), change.row), change.count)).unzip();
        self.shape.emit_alone(side, Batch::new(self.shape.sides[side].layout.decode(entries), counts), out)
    }

    /// Returns the keys that got their first row (true) or lost their last, if that decides the other side's matches.
    fn store<'k>(&mut self, side: usize, changes: &[Change<'k>], matched: &[i64]) -> Vec<(Key<'k>, bool)> {
        let sides = &self.shape.sides;
        let counts_matches = self.shape.counts_matches && sides[side].alone.is_some();
        let watches_keys = self.shape.condition.is_none() && sides[1 - side].alone.is_some();
        let (mut keys, mut flips) = (Vec::new(), Vec::new());
        let index = match &mut self.rows[side] {
            Kept::Ordered(index) => index,
            Kept::Unordered(bag) => {
                for changes in changes.chunks(PREFETCH_KEYS) {
                    keys.clear();
                    keys.extend(changes.iter().map(|change| change.key));
                    bag.prefetch(&keys);
                    changes.iter().for_each(|change| add_to_bag(bag, change));
                }
                return flips;
            }
        };
        for (changes, matched) in changes.chunks(index.prefetch_keys()).zip(matched.chunks(index.prefetch_keys())) {
            keys.clear();
            keys.extend(changes.iter().map(|change| change.key));
            if !watches_keys && !counts_matches {
                index.prefetch_for_append(&keys);
                changes.iter().for_each(|change| append_to_index(index, change));
                continue;
            }
            index.prefetch(&keys);
            for (&Change { key, row, count }, &matched) in changes.iter().zip(matched) {
                let was_empty = watches_keys && index.rows(key).is_empty();
                let now = counts::add_to(index, key, row, count);
                if watches_keys && was_empty != index.rows(key).is_empty() {
                    flips.push((key, was_empty));
                }
                let appeared = i64::from(now != 0) - i64::from(now != count);
                if counts_matches && appeared != 0 && matched != 0 {
                    counts::add_to(&mut self.matches[side], key, row, appeared * matched);
                }
            }
        }
        flips
    }

    /// Emits what follows from all of a side's rows under some keys becoming matched (true) or unmatched.
    fn flip_keys(
        &mut self,
        side: usize,
        flips: &[(Key, bool)],
        lanes: Option<&[Vnode]>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let Some(alone) = self.shape.sides[side].alone.filter(|_| !flips.is_empty()) else { return Ok(()) };
        self.rows[side].prepare(flips.iter().flat_map(|(key, _)| probes(*key, lanes)));
        let (layout, mut pending) = (&self.shape.sides[side].layout, Pending::default());
        for (key, matched) in flips {
            let copies = alone.copies(*matched) - alone.copies(!matched);
            for (row, count) in probes(*key, lanes).flat_map(|key| self.rows[side].rows(key)) {
                pending.push(key.bytes(), row, copies * count);
                if pending.is_full() {
                    self.shape.emit_alone(side, pending.take(layout), out)?;
                }
            }
        }
        self.shape.emit_alone(side, pending.take(layout), out)
    }

    /// Lets go of the rows that no change of the other side can match any more. Until they are gone they are harmless,
    /// since the condition is false for them or no probe reaches them.
    pub fn expire(&mut self, watermarks: &Watermarks) {
        for side in [LEFT, RIGHT] {
            if let Some(horizon) = self.shape.horizon(side, watermarks)
                && let Kept::Ordered(rows) = &mut self.rows[side]
            {
                let bound = self.shape.sides[side].layout.order().encode_values(&[freshet_plan::Value::Int(horizon)]);
                rows.expire_below(&bound);
                self.matches[side].expire_below(&bound);
            }
        }
    }
}

/// Offers each of these changes the rows that its bounds allow, among the many that the other side has under its key.
fn offer_ranges<'a>(
    shape: &Shape,
    side: usize,
    changes: &[Change],
    mut probes: Vec<(usize, Key<'a>, Rows<'a>)>,
    matcher: &mut Matcher<'a, '_>,
) -> Result<(), OverBudget> {
    if probes.is_empty() {
        return Ok(());
    }
    let other = &shape.sides[1 - side];
    let place = |(_, key, _): &(usize, Key<'a>, Rows)| (key.vnode(), key.bytes());
    if other.stab.is_some() {
        probes.sort_by_key(place);
    }
    let columns = shape.sides[side].layout.decode(probes.iter().map(|(at, key, _)| (key.bytes(), changes[*at].row)));
    let spans = other.spans(&columns, probes.len());
    let stab = other.stab.as_ref().map(|stab| (stab, stab.points(&columns, probes.len())));
    let mut done = 0;
    for of_key in probes.chunk_by(|a, b| stab.is_some() && place(a) == place(b)) {
        let ((_, key, rows), numbers) = (of_key[0], done..done + of_key.len());
        done = numbers.end;
        if let Some((stab, points)) = stab.as_ref().filter(|_| of_key.len() >= PROBES_MIN) {
            let from = spans[numbers.clone()].iter().map(|span| &span.from).min().expect("there are probes");
            let intervals = stab.intervals(other, key, rows, from);
            for n in numbers {
                matcher.offer(probes[n].0, key, intervals.around(&spans[n], points.get(n)).iter().copied())?;
            }
        } else {
            for n in numbers {
                let (from, to) = spans[n].bounds();
                matcher.offer(probes[n].0, key, rows.range(from, to))?;
            }
        }
    }
    Ok(())
}

/// Where the other side keeps this key: in the given vnodes, or else in the same one.
#[inline]
fn probes<'k>(key: Key<'k>, lanes: Option<&[Vnode]>) -> impl Iterator<Item = Key<'k>> {
    (0..lanes.map_or(1, <[_]>::len)).map(move |lane| lanes.map_or(key, |lanes| key.at(lanes[lane])))
}
