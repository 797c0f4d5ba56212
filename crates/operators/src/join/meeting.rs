//! Where the two sides' rows meet: each change probes the other side's rows, then is stored among its own.
//!
//! The right side goes first, so that a new fact meets its dimension as it is at the end of the epoch and is never
//! emitted only to be retracted.
//!
//! A row that can be in the output alone needs to know whether it has a match. Without a condition that is whether the
//! other side has its key. With one, matches are counted for each row, since they may expire before it does.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use foldhash::fast::FixedState;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{BATCH_ROWS_MAX, Batch};
use freshet_state::{Index, Key, Rows};
use hashbrown::HashMap;

use super::crossing::Move;
use super::cursor::{Broadcast, Cursor, Leftovers};
use super::kept::{FEW_ROWS, Kept, add_to_bag, add_up, append_to_index};
use super::matcher::{Matcher, Probed, Unmet, Visits};
use super::place::Place;
use super::shape::Shape;
use super::side::Span;
use super::stab::PROBES_MIN;
use super::tag::{Inbox, Tag};
use super::{LEFT, RIGHT};
use crate::change::{Change, Pending};
use crate::{Context, Emit, OverBudget, Watermarks, counts};

/// Up to this size it is cheaper to test all of a key's rows than to compute the range that may match.
const SCAN_BYTES_MAX: usize = 128;
/// The same for rows that would first have to be put in order.
const SCAN_ROWS_MAX: usize = 12;
/// Up to so many rows, it does not pay to put a key in order for one or two changes.
const LONE_ROWS_MAX: usize = 1024;

/// Up to so many broadcast changes meet all vnodes in one go, and leave a cursor for each that they do not get to.
const FEW_CHANGES: usize = 8;

pub struct Meeting<'a> {
    shape: &'a Shape,
    context: &'a Context<'a>,
    rows: [Kept<'a>; 2],
    matches: [Index<'a>; 2],
    /// For each side's changes.
    visits: &'a mut [Visits; 2],
    /// Of the side whose changes are being applied.
    leftovers: Leftovers,
}

impl<'a> Meeting<'a> {
    pub fn open(shape: &'a Shape, place: Place, context: &'a Context<'a>, visits: &'a mut [Visits; 2]) -> Self {
        Self {
            shape,
            context,
            rows: [LEFT, RIGHT].map(|side| place.rows(shape, side, context.tables)),
            matches: [LEFT, RIGHT].map(|side| place.matches(side, context.tables)),
            visits,
            leftovers: Leftovers { place, side: RIGHT, vnodes: BTreeSet::new() },
        }
    }

    /// Works on this place's records, as far as the fuel goes.
    pub fn receive(&mut self, inbox: &mut Inbox, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let place = self.leftovers.place;
        for side in place.sides() {
            let (mut changes, busy) =
                (inbox.take(Tag::Change(place), side), std::mem::take(&mut self.leftovers.vnodes));
            self.leftovers.side = side;
            if !busy.is_empty() {
                for change in changes.extract_if(.., |change| busy.contains(&change.key.vnode())) {
                    self.leftovers.defer(Tag::Change, change, out);
                }
            }
            self.flip(1 - side, &inbox.take(Tag::Flip(place), side), out)?;
            self.resume(side, inbox.take(Tag::Cursor(place), side), out)?;
            self.resume_broadcast(side, &inbox.take(Tag::Broadcast(place), side), out)?;
            self.apply(side, changes, out)?;
        }
        Ok(())
    }

    fn apply(&mut self, side: usize, mut changes: Vec<Change>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if changes.is_empty() {
            return Ok(());
        }
        let (shape, place) = (self.shape, self.leftovers.place);
        let retracts = !shape.sides[side].append_only && changes.iter().any(|change| change.count < 0);
        if retracts {
            // An update of columns that the join does not read cancels here, instead of redoing all its pairs.
            Change::net(&mut changes);
        }
        let all_lanes = place.broadcasts(side).then(|| self.rows[1 - side].vnodes());
        let lanes = all_lanes.as_deref().or(place.lanes(side));
        if let Some(mover) = shape.mover.as_ref().filter(|_| side == RIGHT) {
            let moves;
            (moves, changes) = mover.part(&shape.sides, &changes);
            self.apply_moves(&moves, lanes, out)?;
        }
        if shape.sides[side].order.is_some() && place != Place::Home {
            // Each lane has one large tree, whose end stays in cache while its changes are stored together.
            changes.sort_by_key(|change| change.key.vnode());
        }
        if !shape.sides[side].append_only && shape.sides[1 - side].alone.is_some() {
            // Each key's changes come together, insertions first, so that a key whose row is replaced is never without one.
            if !changes.is_sorted_by_key(|change| change.key.vnode()) {
                changes.sort_unstable_by_key(|change| change.key.vnode());
            }
            for changes in changes.chunk_by_mut(|a, b| a.key.vnode() == b.key.vnode()) {
                changes.sort_unstable_by_key(|change| (change.key, change.count < 0));
            }
        }
        if let Some(all_lanes) = &all_lanes {
            if shape.is_spatial && side == RIGHT {
                shape.tree.borrow_mut().note(&changes);
            }
            if changes.len() > FEW_CHANGES {
                Broadcast::keep(place, self.context.epoch, &mut changes, self.context.tables);
            }
            self.broadcast(side, &changes, 0, all_lanes, out)?;
            // No broadcast row is ever in the output alone, so nobody asks what it has matched.
            return self.settle(side, &changes, &vec![0; changes.len()], lanes, out);
        }
        for changes in changes.chunks(BATCH_ROWS_MAX) {
            if out.has_fuel() {
                let probed = self.probe(side, changes, lanes, out)?;
                self.conclude(side, changes, probed, false, out)?;
            } else {
                changes.iter().for_each(|change| self.leftovers.defer(Tag::Change, *change, out));
            }
        }
        Ok(())
    }

    /// Has broadcast changes meet the rows in some vnodes, from the change at `start` on.
    fn broadcast(
        &mut self,
        side: usize,
        changes: &[Change],
        start: usize,
        lanes: &[Vnode],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let lanes_at_once = FEW_CHANGES * VNODES / changes.len().clamp(1, BATCH_ROWS_MAX);
        for lanes in lanes.chunks(lanes_at_once) {
            for (chunk, position) in changes[start..].chunks(BATCH_ROWS_MAX).zip((start..).step_by(BATCH_ROWS_MAX)) {
                if changes.len() > FEW_CHANGES && !out.has_fuel() {
                    for &lane in lanes {
                        let rest = Change { key: Key::new(lane, &[]), row: &[], count: position as i64 };
                        self.leftovers.defer(Tag::Broadcast, rest, out);
                    }
                    break;
                }
                let probed = self.probe(side, chunk, Some(lanes), out)?;
                self.defer_unmet(side, chunk, &probed, out);
            }
        }
        Ok(())
    }

    fn resume_broadcast(&mut self, side: usize, rests: &[Change], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if rests.is_empty() {
            return Ok(());
        }
        let kept = Broadcast::load(self.leftovers.place, self.context.tables);
        let changes = kept.changes();
        rests.chunk_by(|a, b| a.count == b.count).try_for_each(|rests| {
            let lanes: Vec<_> = rests.iter().map(|rest| rest.key.vnode()).collect();
            self.broadcast(side, &changes, rests[0].count as usize, &lanes, out)
        })
    }

    /// Goes on from the cursors of earlier steps.
    fn resume(&mut self, side: usize, records: Vec<Change>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (other, lanes) = (1 - side, self.leftovers.place.lanes(side));
        let cursors: Vec<_> = records.into_iter().map(Cursor::read).collect();
        for cursors in cursors.chunks(BATCH_ROWS_MAX) {
            if !out.has_fuel() {
                cursors.iter().for_each(|cursor| self.leftovers.defer_cursor(cursor, out));
                continue;
            }
            let changes: Vec<_> = cursors.iter().map(|cursor| cursor.change).collect();
            let keys: Vec<_> = changes.iter().flat_map(|change| probes(change.key, lanes)).collect();
            keys.iter().for_each(|key| self.rows[other].file(*key));
            self.rows[other].prefetch(&keys);
            let mut matcher =
                Matcher::new(self.shape, side, &changes, &mut self.matches[other], &mut self.visits[side], out);
            for (at, (cursor, key)) in cursors.iter().zip(keys).enumerate() {
                if cursor.is_begun {
                    matcher.resume(key);
                }
                matcher.offer_span(at, key, self.rows[other].filed_rows(key), &cursor.rest)?;
            }
            let mut probed = matcher.finish()?;
            for (matched, cursor) in probed.matched.iter_mut().zip(cursors) {
                *matched = counts::add(*matched, cursor.matched);
            }
            for unmet in &mut probed.unmet {
                unmet.is_begun |= cursors[unmet.change].is_begun;
            }
            self.conclude(side, &changes, probed, true, out)?;
        }
        Ok(())
    }

    fn defer_unmet(&mut self, side: usize, changes: &[Change], probed: &Probed, out: &mut dyn Emit) {
        for &Unmet { change: at, vnode, ref rest, is_begun } in &probed.unmet {
            let mut change = changes[at];
            if self.leftovers.place.broadcasts(side) {
                change.key = change.key.at(vnode);
            }
            let cursor = Cursor { change, rest: rest.clone(), is_begun, matched: probed.matched[at] };
            self.leftovers.defer_cursor(&cursor, out);
        }
    }

    /// Acts on a probe. A change is stored after its first probe, unless it can be in the output alone. It is then stored after
    /// its last, since that takes knowing all its matches.
    fn conclude(
        &mut self,
        side: usize,
        changes: &[Change],
        probed: Probed,
        is_resumed: bool,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        self.defer_unmet(side, changes, &probed, out);
        let (needs_matches, lanes) = (self.shape.sides[side].alone.is_some(), self.leftovers.place.lanes(side));
        if needs_matches && !probed.unmet.is_empty() {
            let unfinished: BTreeSet<_> = probed.unmet.iter().map(|unmet| unmet.change).collect();
            let finished = (0..changes.len()).filter(|at| !unfinished.contains(at));
            let (changes, matched): (Vec<_>, Vec<_>) = finished.map(|at| (changes[at], probed.matched[at])).unzip();
            self.settle(side, &changes, &matched, lanes, out)
        } else if needs_matches || !is_resumed {
            self.settle(side, changes, &probed.matched, lanes, out)
        } else {
            Ok(())
        }
    }

    /// Stores changes, and emits what follows for rows without a partner.
    fn settle(
        &mut self,
        side: usize,
        changes: &[Change],
        matched: &[i64],
        lanes: Option<&[Vnode]>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        self.emit_alone(side, changes, matched, out)?;
        let flipped_keys = self.store(side, changes, matched);
        let Some(alone) = self.shape.sides[1 - side].alone else { return Ok(()) };
        let mut flips = Vec::new();
        for (key, matched) in flipped_keys {
            let count = alone.copies(matched) - alone.copies(!matched);
            flips.extend(probes(key, lanes).map(|key| Change { key, row: &[], count }));
        }
        self.flip(1 - side, &flips, out)
    }

    fn probe(
        &mut self,
        side: usize,
        changes: &[Change],
        lanes: Option<&[Vnode]>,
        out: &mut dyn Emit,
    ) -> Result<Probed, OverBudget> {
        let (shape, other) = (self.shape, 1 - side);
        if !shape.yields_pairs && shape.condition.is_none() && side == RIGHT {
            return Ok(Probed { matched: vec![0; changes.len()], unmet: Vec::new() });
        }
        let mut probed = Probed { matched: vec![0; changes.len()], unmet: Vec::new() };
        let mut rest = Vec::with_capacity(changes.len());
        match lanes {
            None => rest.extend(changes.iter().map(|change| change.key).enumerate()),
            Some(_) => {
                rest.extend((0..).zip(changes).flat_map(|(at, it)| probes(it.key, lanes).map(move |key| (at, key))))
            }
        }
        if let Kept::Unordered(_) = self.rows[other] {
            let is_bounded = shape.is_spatial || shape.sides[other].is_bounded();
            probed =
                self.probe_unordered(side, changes, &mut rest, if is_bounded { SCAN_ROWS_MAX } else { FEW_ROWS }, out)?;
            if !is_bounded && !rest.is_empty() && out.fuel().rows > LONE_ROWS_MAX as u64 {
                let mut lone = take_lone(&mut rest);
                probed.add(self.probe_unordered(side, changes, &mut lone, LONE_ROWS_MAX, out)?);
                rest.extend(lone);
            }
        }
        if !rest.is_empty() {
            probed.add(self.probe_in_order(side, changes, &rest, out)?);
        }
        Ok(probed)
    }

    /// Each of the `probes` is a change's position, and a key for it to look up. Those that find more than `rows_max` rows stay in the list.
    fn probe_unordered<'k>(
        &mut self,
        side: usize,
        changes: &[Change<'k>],
        probes: &mut Vec<(usize, Key<'k>)>,
        rows_max: usize,
        out: &mut dyn Emit,
    ) -> Result<Probed, OverBudget> {
        let (shape, other) = (self.shape, 1 - side);
        self.rows[other].prepare(probes.iter().map(|(_, key)| *key));
        let (kept, mut keys, mut rows) = (&self.rows[other], Vec::new(), Vec::new());
        let mut matcher = Matcher::new(shape, side, changes, &mut self.matches[other], &mut self.visits[side], out);
        for chunk in std::mem::take(probes).chunks(kept.prefetch_keys()) {
            keys.clear();
            keys.extend(chunk.iter().map(|(_, key)| *key));
            keys.dedup();
            kept.prefetch(&keys);
            let (mut previous, mut are_few) = (None, false);
            for &(at, key) in chunk {
                if previous.replace(key) != Some(key) {
                    are_few = kept.few_rows(key, rows_max, &mut rows);
                    if are_few && shape.counts_matches && shape.sides[other].alone.is_some() {
                        // All copies of a row have one count of matches.
                        add_up(&mut rows);
                    }
                }
                if !are_few {
                    // Without fuel, the key is filed in a later step. But a cursor must know its range.
                    if shape.sides[other].is_bounded() || matcher.admits(at, key, Span::ALL) {
                        probes.push((at, key));
                    }
                } else if !rows.is_empty() && matcher.admits(at, key, Span::ALL) {
                    matcher.offer(at, key, rows.iter().copied(), None)?;
                }
            }
        }
        matcher.finish()
    }

    fn probe_in_order<'k>(
        &mut self,
        side: usize,
        changes: &[Change<'k>],
        probes: &[(usize, Key<'k>)],
        out: &mut dyn Emit,
    ) -> Result<Probed, OverBudget> {
        let (shape, other) = (self.shape, 1 - side);
        probes.iter().for_each(|(_, key)| self.rows[other].file(*key));
        let (kept, mut keys, mut large, held) = (&self.rows[other], Vec::new(), Vec::new(), Default::default());
        let mut matcher = Matcher::new(shape, side, changes, &mut self.matches[other], &mut self.visits[side], out);
        for probes in probes.chunks(kept.prefetch_keys()) {
            keys.clear();
            keys.extend(probes.iter().map(|(_, key)| *key));
            kept.prefetch(&keys);
            for &(at, key) in probes {
                let rows = kept.filed_rows(key);
                if rows.size() > SCAN_BYTES_MAX && (shape.is_spatial || shape.sides[other].is_bounded()) {
                    large.push((at, key, rows));
                } else {
                    matcher.offer_span(at, key, rows, Span::ALL)?;
                }
            }
        }
        if shape.is_spatial {
            super::spatial::offer_near((shape, side), changes, large, &held, &mut matcher)?;
        } else {
            offer_ranges(shape, side, changes, large, &mut matcher)?;
        }
        matcher.finish()
    }

    fn apply_moves(&mut self, moves: &[Move], lanes: Option<&[Vnode]>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        for update in moves.iter().filter(|update| !update.spans.is_empty()) {
            probes(update.changes[0].key, lanes).for_each(|key| self.rows[LEFT].file(key));
        }
        let left = &self.rows[LEFT];
        let changes: Vec<_> = moves.iter().flat_map(|update| update.changes).collect();
        let mut matcher =
            Matcher::new(self.shape, RIGHT, &changes, &mut self.matches[LEFT], &mut self.visits[RIGHT], out);
        for (at, change) in changes.iter().enumerate() {
            for span in &moves[at / 2].spans {
                probes(change.key, lanes)
                    .try_for_each(|key| matcher.offer_span(at, key, left.filed_rows(key), span))?;
            }
        }
        let probed = matcher.finish()?;
        self.defer_unmet(RIGHT, &changes, &probed, out);
        self.store(RIGHT, &changes, &probed.matched);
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
            Kept::Unordered(_) if watches_keys => return self.store_watched(side, changes),
            Kept::Unordered(bag) => {
                add_to_bag(bag, changes);
                if counts_matches {
                    self.note_first_matches(side, changes, matched);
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

    /// Records how many rows each appended change has matched, unless an earlier copy of its row has.
    fn note_first_matches(&mut self, side: usize, changes: &[Change], matched: &[i64]) {
        let matches = &mut self.matches[side];
        let with_matches: Vec<_> = changes.iter().zip(matched).filter(|(_, matched)| **matched != 0).collect();
        for chunk in with_matches.chunks(matches.prefetch_keys()) {
            matches.prefetch(&Vec::from_iter(chunk.iter().map(|(change, _)| change.key)));
            for (change, matched) in chunk {
                if matches.rows(change.key).count(change.row) == 0 {
                    matches.append(change.key, change.row, **matched);
                }
            }
        }
    }

    /// As [`Meeting::store`], for a bag. It looks at each touched key before and after.
    fn store_watched<'k>(&mut self, side: usize, changes: &[Change<'k>]) -> Vec<(Key<'k>, bool)> {
        if self.shape.sides[side].append_only {
            return self.append_watched(side, changes);
        }
        // A key that both gains and loses a row has some throughout.
        let of_keys = changes.chunk_by(|a, b| a.key == b.key).map(|changes| (changes[0], changes[changes.len() - 1]));
        let (mut gaining, mut losing) = (Vec::new(), Vec::new());
        for (first, last) in of_keys {
            match (first.count > 0, last.count > 0) {
                (true, true) => gaining.push(first.key),
                (false, false) => losing.push(first.key),
                _ => {}
            }
        }
        let kept = &mut self.rows[side];
        let had_rows = kept.has_rows(&gaining);
        let Kept::Unordered(bag) = kept else { unreachable!("it is a bag") };
        add_to_bag(bag, changes);
        let have_rows = kept.has_rows(&losing);
        let touched = gaining.into_iter().map(|key| (key, true)).chain(losing.into_iter().map(|key| (key, false)));
        touched
            .zip(had_rows.into_iter().chain(have_rows))
            .filter(|(_, has_rows)| !has_rows)
            .map(|(flip, _)| flip)
            .collect()
    }

    /// The same for an append-only side, whose changes are in no order.
    fn append_watched<'k>(&mut self, side: usize, changes: &[Change<'k>]) -> Vec<(Key<'k>, bool)> {
        let mut keys: Vec<_> = changes.iter().map(|change| change.key).collect();
        keys.dedup();
        let before = self.rows[side].has_rows(&keys);
        let Kept::Unordered(bag) = &mut self.rows[side] else { unreachable!("it is a bag") };
        let mut before = before.into_iter();
        keys.retain(|_| before.next() == Some(false));
        let mut firsts: Vec<_> = keys.into_iter().map(|key| Change { key, row: &[], count: 1 }).collect();
        Change::net(&mut firsts);
        // For `EXISTS`, only a key's first row makes any difference.
        add_to_bag(bag, if self.shape.yields_pairs { changes } else { &firsts });
        firsts.into_iter().map(|first| (first.key, true)).collect()
    }

    /// Emits a side's rows alone, since their keys have gained their first partner or lost their last. Each of the `flips` is
    /// as [`Tag::Flip`] describes.
    fn flip(&mut self, side: usize, flips: &[Change], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if flips.is_empty() {
            return Ok(());
        }
        let (kept, mut fuel) = (&mut self.rows[side], out.fuel());
        let keys: Vec<_> = flips.iter().filter(|_| !fuel.is_empty()).map(|flip| flip.key).collect();
        let has_rows = kept.has_rows(&keys);
        let flips: Vec<_> =
            (0..flips.len()).filter(|at| has_rows.get(*at) != Some(&false)).map(|at| &flips[at]).collect();
        for flip in flips.iter().filter(|_| !fuel.is_empty()) {
            if !flip.row.is_empty() || !kept.few_rows(flip.key, FEW_ROWS, &mut Vec::new()) {
                kept.file(flip.key);
            }
        }
        let mut unordered = Vec::new();
        let (layout, mut pending) = (&self.shape.sides[side].layout, Pending::default());
        for flip in flips {
            if fuel.is_empty() {
                self.leftovers.defer(Tag::Flip, *flip, out);
                continue;
            }
            let is_few = flip.row.is_empty() && kept.few_rows(flip.key, FEW_ROWS, &mut unordered);
            let ordered = (!is_few).then(|| kept.filed_rows(flip.key));
            let rest = ordered.into_iter().flat_map(|rows| rows.range(Included(flip.row), Unbounded));
            for (row, count) in rest.chain(unordered.drain(..).filter(|_| is_few)) {
                if fuel.is_empty() && ordered.is_some() {
                    self.leftovers.defer(Tag::Flip, Change { row, ..*flip }, out);
                    break;
                }
                pending.push(flip.key.bytes(), row, flip.count * count);
                if pending.is_full() || !fuel.is_empty() && pending.fills(fuel) {
                    self.shape.emit_alone(side, pending.take(layout), out)?;
                    fuel = out.fuel();
                }
            }
        }
        self.shape.emit_alone(side, pending.take(layout), out)
    }

    /// Lets go of the rows that no change of the other side can match any more. Until they are gone they are harmless,
    /// since the condition is false for them or no probe reaches them.
    pub fn expire(&mut self, watermarks: &Watermarks) {
        for side in [LEFT, RIGHT] {
            if let Some(horizon) = self.shape.horizon(side, watermarks) {
                let bound = self.shape.sides[side].layout.order().encode_values(&[freshet_plan::Value::Int(horizon)]);
                match &mut self.rows[side] {
                    Kept::Ordered(index) => index.expire_below(&bound),
                    Kept::Unordered(bag) => bag.expire_below(&bound),
                }
                self.matches[side].expire_below(&bound);
            }
        }
    }
}

/// Takes out the probes whose keys have no more than the two that an edit makes.
fn take_lone<'k>(probes: &mut Vec<(usize, Key<'k>)>) -> Vec<(usize, Key<'k>)> {
    let mut counts = HashMap::<Key, usize, FixedState>::default();
    probes.iter().for_each(|(_, key)| *counts.entry(*key).or_default() += 1);
    probes.extract_if(.., |(_, key)| counts[key] <= 2).collect()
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
                let around = intervals.around(&spans[n], points.get(n));
                let Some(((first, _), (last, _))) = around.first().zip(around.last()) else { continue };
                let span = Span { from: first.to_vec(), before: Some([last, &[0][..]].concat()) };
                if matcher.admits(probes[n].0, key, &span) {
                    matcher.offer(probes[n].0, key, around.iter().copied(), Some(&span))?;
                }
            }
        } else {
            for n in numbers {
                matcher.offer_span(probes[n].0, key, rows, &spans[n])?;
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
