//! Finds the rows whose boxes meet a change's, in a join on a spatial predicate.
//!
//! Both sides are in the order of their [`BoxKey`]s, with which their rows begin. So a shape is stored once, and the index
//! is ordinary state. A pair is tested if and only if its boxes meet, whichever of its rows came first.

use std::cell::OnceCell;
use std::sync::Arc;

use freshet_geo::{BoxKey, BoxTree};
use freshet_protocol::Vnode;
use freshet_state::{Key, Rows};

use super::RIGHT;
use super::matcher::Matcher;
use super::shape::Shape;
use super::side::Span;
use crate::OverBudget;
use crate::boxes::{self, ROWS_PER_PROBE, box_of};
use crate::change::Change;

/// Each probe tests the boxes that have come since a tree was built. Beyond so many, a new tree is cheaper.
const ADDED_MAX: usize = 32;

/// An R-tree of the boxes on the broadcast side of a join without keys, which lasts from epoch to epoch.
///
/// It is no state: an operator is made anew whenever its tables go back. It may have boxes whose rows are gone.
#[derive(Default)]
pub struct KeptTree {
    /// With its keys in their order.
    tree: Option<(BoxTree, Vec<BoxKey>)>,
    added: Vec<BoxKey>,
    /// Those that have had to seek for lack of a tree. It is built once they have cost as much as it will.
    probes: usize,
    /// Of the tree's rows, until any changes.
    copy: Option<Arc<RowCopy>>,
    /// The memory that a copy may take.
    pub room: usize,
}

/// The rows of a tree's boxes, back to back. Finding them in the ordered state takes a dozen reads of memory that is seldom in
/// the cache.
pub struct RowCopy {
    bytes: Vec<u8>,
    /// Where each ends, and its count.
    rows: Vec<(usize, i64)>,
    /// For each box its first row, and then the number of rows.
    firsts: Vec<usize>,
    /// What [`Rows::size`] was. Rows that are forgotten are not noted as changes, but make that smaller.
    size: usize,
}

impl RowCopy {
    fn new(all: Rows) -> RowCopy {
        let (mut bytes, mut rows, mut firsts, mut last) =
            (Vec::with_capacity(all.size()), Vec::new(), Vec::new(), None);
        for (row, count) in all.iter() {
            firsts.extend((last.replace(box_of(row)) != Some(box_of(row))).then_some(rows.len()));
            bytes.extend_from_slice(row);
            rows.push((bytes.len(), count));
        }
        firsts.push(rows.len());
        RowCopy { bytes, rows, firsts, size: all.size() }
    }

    fn of_box(&self, position: usize) -> impl Iterator<Item = (&[u8], i64)> {
        let start = |row: usize| row.checked_sub(1).map_or(0, |before| self.rows[before].0);
        let rows = self.firsts[position]..self.firsts[position + 1];
        rows.map(move |row| (&self.bytes[start(row)..self.rows[row].0], self.rows[row].1))
    }
}

impl KeptTree {
    /// Every change of the broadcast side must be noted.
    pub fn note(&mut self, changes: &[Change]) {
        if self.tree.is_some() {
            (self.copy, self.probes) = (None, if self.copy.is_some() { 0 } else { self.probes });
            self.added.extend(changes.iter().map(|change| box_of(change.row)).take(ADDED_MAX + 1));
        }
        if self.added.len() > ADDED_MAX {
            *self = KeptTree { room: self.room, ..Self::default() };
        }
    }

    pub fn bytes(&self) -> usize {
        let of_copy = |it: &Arc<RowCopy>| it.bytes.len() + size_of_val(&it.rows[..]) + size_of_val(&it.firsts[..]);
        self.tree.as_ref().map_or(0, |(tree, keys)| tree.bytes() + size_of_val(&keys[..]))
            + self.copy.as_ref().map_or(0, of_copy)
    }

    /// Whether it has a tree for so many more probes.
    fn prepare(&mut self, rows: Rows, probes: usize) -> bool {
        self.probes = self.probes.saturating_add(probes);
        self.copy.take_if(|copy| copy.size != rows.size() || copy.size > self.room);
        // A copy is made once the probes since the last have cost more than it will.
        let (count, fits) = (boxes::estimated_count(rows), rows.size() <= self.room);
        let wants_copy = self.copy.is_none() && fits && self.probes >= count;
        if wants_copy || self.tree.is_none() && self.probes >= count / ROWS_PER_PROBE {
            let mut keys = Vec::from_iter(rows.iter().map(|(row, _)| box_of(row)));
            keys.dedup();
            let (tree, copy) =
                (Some((BoxTree::new(keys.iter().copied()), keys)), wants_copy.then(|| RowCopy::new(rows).into()));
            *self = KeptTree { tree, copy, room: self.room, ..Self::default() };
        }
        self.tree.is_some()
    }

    /// Gives `found` the boxes that meet this one, in order. `positions` is room to work in.
    fn find(&self, wanted: BoxKey, positions: &mut Vec<usize>, found: &mut Vec<BoxKey>) {
        let (tree, keys) = self.tree.as_ref().expect("it was prepared");
        tree.find(wanted, positions);
        found.extend(positions.drain(..).map(|at| keys[at]));
        if !self.added.is_empty() {
            found.extend(self.added.iter().filter(|added| wanted.meets(**added)));
            found.sort_unstable();
            found.dedup();
        }
    }
}

#[inline]
pub fn boxes_meet(row: &[u8], other: &[u8]) -> bool {
    box_of(row).meets(box_of(other))
}

/// The rows of a span whose boxes meet that of `row`, in order.
pub fn meeting<'a>(row: &[u8], rows: Rows<'a>, span: &Span) -> impl Iterator<Item = (&'a [u8], i64)> + use<'a> {
    boxes::meeting(box_of(row), rows, (span.from.clone(), span.before.clone()))
}

/// Offers each of these changes the rows whose boxes meet its own. Many probes under one key share a tree.
///
/// `held` keeps the copy of the rows for as long as the matcher needs it.
pub fn offer_near<'a>(
    (shape, side): (&Shape, usize),
    changes: &[Change],
    mut probes: Vec<(usize, Key<'a>, Rows<'a>)>,
    held: &'a OnceCell<Arc<RowCopy>>,
    matcher: &mut Matcher<'a, '_>,
) -> Result<(), OverBudget> {
    let place = |(_, key, _): &(usize, Key<'a>, Rows)| (key.vnode(), key.bytes());
    // A row's old and new places mostly find the same rows, which are then still in the cache.
    probes.sort_by_cached_key(|probe| (place(probe), box_of(changes[probe.0].row)));
    let (mut kept, mut positions, mut keys, mut found) = (shape.tree.borrow_mut(), Vec::new(), Vec::new(), Vec::new());
    for of_key in probes.chunk_by(|a, b| place(a) == place(b)) {
        let (_, key, rows) = of_key[0];
        let is_broadcast = side != RIGHT && key.vnode() == Vnode::SHARED && key.bytes().is_empty();
        let is_kept = is_broadcast && matcher.has_fuel() && kept.prepare(rows, of_key.len());
        let all = if is_kept || !matcher.has_fuel() { None } else { boxes::all_if_worthwhile(rows, of_key.len()) };
        if !is_kept && all.is_none() {
            of_key.iter().try_for_each(|(at, ..)| matcher.offer_span(*at, key, rows, Span::ALL))?;
            continue;
        }
        let tree = BoxTree::new(all.iter().flatten().map(|(row, _)| box_of(row)));
        let copy = kept.copy.as_ref().filter(|_| is_kept).map(|copy| held.get_or_init(|| copy.clone()));
        for &(at, ..) in of_key {
            if !matcher.admits(at, key, Span::ALL) {
                continue;
            } else if let Some(all) = &all {
                tree.find(box_of(changes[at].row), &mut positions);
                found.extend(positions.drain(..).map(|position| all[position]));
            } else if let Some(((tree, _), copy)) = kept.tree.as_ref().zip(copy) {
                tree.find(box_of(changes[at].row), &mut positions);
                found.extend(positions.drain(..).flat_map(|position| copy.of_box(position)));
            } else {
                kept.find(box_of(changes[at].row), &mut positions, &mut keys);
                keys.drain(..).for_each(|key| boxes::find_equal(key, rows, &mut found));
            }
            if !found.is_empty() {
                matcher.offer(at, key, found.drain(..), Some(Span::ALL))?;
            }
        }
    }
    Ok(())
}
