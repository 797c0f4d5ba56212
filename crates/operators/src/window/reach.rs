//! How much of a partition a change concerns: the rows whose values may differ, and around those the rows that it takes
//! to compute them.

use std::cmp::Ordering;
use std::iter::Peekable;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use freshet_limits::note_stored_rows;
use freshet_plan::Value;
use freshet_state::Rows;

use super::call::{Call, Edge};
use super::row::{Input, Row};
use crate::change::Change;
use crate::layout::Layout;

const BACK: usize = 0;
const AHEAD: usize = 1;

/// How far from a row are those that its values depend on, for all calls together.
#[derive(Default)]
pub struct Reach {
    /// Back and ahead: whether to the partition's end, and otherwise how many rows.
    pub unbounded: [bool; 2],
    rows: [i64; 2],
    /// Whether it also takes in the row's peers,
    pub peers: bool,
    /// and the rows up to these values.
    limits: Vec<Input>,
    /// The microseconds by which a limit may be out of order with those of other rows, as it is where a zone's clocks are
    /// changed. The rows that far beyond it count too, so that a search may end at the first row that is out of reach.
    fall: i64,
}

/// A distinct row, and its count before and after the changes.
pub struct Entry<'a> {
    pub row: Row<'a>,
    pub counts: [i64; 2],
}

/// Consecutive rows of a partition.
pub struct Stretch<'a> {
    pub entries: Vec<Entry<'a>>,
    /// Those whose values may change.
    pub affected: Range<usize>,
    /// How many of the changes are among them.
    pub changes: usize,
    /// The mark at which it starts, if the calls need one and it does not start the partition.
    pub mark: Option<&'a [u8]>,
    /// If it was cut short, the next row. That may be affected too, and is no peer of the last.
    pub rest: Option<&'a [u8]>,
}

impl Reach {
    /// `slides` says whether the limits of ranges fall by no more than `fall` as the row's own value rises.
    pub fn of(calls: &[Call], slides: bool, fall: i64) -> Self {
        let mut reach = Self { fall, ..Self::default() };
        for (direction, edge) in calls.iter().flat_map(|call| call.edges().into_iter().enumerate()) {
            match edge {
                Edge::Unbounded => reach.unbounded[direction] = true,
                Edge::Rows(rows) => reach.rows = [reach.rows[BACK].max(-rows), reach.rows[AHEAD].max(rows)],
                Edge::Peers => reach.peers = true,
                Edge::Range(_) if !slides => reach.unbounded = [true; 2],
                Edge::Range(limit) => {
                    reach.peers = true;
                    reach.limits.push(limit);
                }
            }
        }
        reach
    }

    /// Whether a row's values are settled by those before it and its peers.
    pub fn looks_only_back(&self) -> bool {
        !self.unbounded[AHEAD] && self.rows[AHEAD] == 0 && self.limits.is_empty()
    }

    /// Whether a row's values follow from its peers and a summary of all rows before those.
    pub fn can_be_cut(&self) -> bool {
        self.looks_only_back() && self.rows[BACK] == 0
    }

    /// Whether a row may depend on another that lies in this direction, with so many between them. It does not ask
    /// whether the reach is unbounded.
    fn covers(&self, direction: usize, row: &Row, other: &Row, between: i64) -> bool {
        let is_within = |limit: &[u8]| if direction == AHEAD { other.order <= limit } else { other.order >= limit };
        let is_near = |limit: &Input| match (row.value(*limit), limit.field.take_value(&mut { other.order })) {
            (Value::Int(limit), Value::Int(other)) => limit.abs_diff(other) <= self.fall as u64,
            _ => false,
        };
        between < self.rows[direction]
            || (self.peers && row.order == other.order)
            || self.limits.iter().any(|limit| is_within(row.input(*limit)) || self.fall > 0 && is_near(limit))
    }

    /// The stretch around the first of the changes, which takes in as many of the next as are near.
    ///
    /// With a `cursor`, it goes on from a stretch that was cut short. That is a mark for the rows as they were.
    /// It is itself cut short after about `rows_max` stored rows, which only one that [can be cut](Reach::can_be_cut) may be.
    pub fn stretch<'a>(
        &self,
        layout: &'a Layout,
        rows: Rows<'a>,
        marks: Rows<'a>,
        changes: &[Change<'a>],
        cursor: Option<&'a [u8]>,
        rows_max: u64,
    ) -> Stretch<'a> {
        let from = cursor.map_or_else(|| changes[0].row, |cursor| layout.split(cursor).0);
        let mut stretch = match cursor {
            Some(_) => Stretch { entries: Vec::new(), affected: 0..0, changes: 0, mark: cursor, rest: None },
            None => self.before(layout, rows, marks, from),
        };
        self.extend(&mut stretch, layout, rows, changes, from, rows_max);
        stretch
    }

    /// The part of a stretch that lies before a changed row.
    pub fn before<'a>(&self, layout: &'a Layout, rows: Rows<'a>, marks: Rows<'a>, changed: &'a [u8]) -> Stretch<'a> {
        let entry = |(bytes, count)| Entry { row: Row::new(layout, bytes), counts: [count; 2] };
        let first = Row::new(layout, changed);
        let mut earlier = rows.range(Unbounded, Excluded(first.bytes)).rev().map(entry).peekable();
        let mut entries = Vec::new();
        take_while(&mut earlier, &mut entries, |row, between| {
            self.unbounded[AHEAD] || self.covers(AHEAD, row, &first, between)
        });
        let (affected, edge) = (entries.len(), entries.last().map_or(first, |entry| entry.row));
        take_while(&mut earlier, &mut entries, |row, between| self.covers(BACK, &edge, row, between));
        let mut mark = None;
        if self.unbounded[BACK] {
            let start = entries.last().map_or(first, |entry| entry.row);
            mark = marks.range(Unbounded, Excluded(start.bytes)).next_back().map(|(mark, _)| mark);
            let from = mark.map(|mark| layout.split(mark).0).unwrap_or_default();
            take_while(&mut earlier, &mut entries, |row, _| row.bytes >= from);
        }
        entries.reverse();
        let start = entries.len() - affected;
        Stretch { affected: start..entries.len(), entries, changes: 0, mark, rest: None }
    }

    /// Adds the rows from one on, which is the first change unless all later rows are affected anyway.
    fn extend<'a>(
        &self,
        stretch: &mut Stretch<'a>,
        layout: &'a Layout,
        rows: Rows<'a>,
        changes: &[Change<'a>],
        from: &'a [u8],
        mut rows_max: u64,
    ) {
        let mut later = rows.range(Included(from), Unbounded).peekable();
        // The last change and the last affected row, each with the number of rows after it.
        let mut changed = (Row::new(layout, from), 0);
        let mut affected = changed;
        loop {
            let change = changes.get(stretch.changes);
            let order = match (later.peek(), change) {
                (None, None) => return,
                (Some((row, _)), Some(change)) => change.row.cmp(row),
                (None, Some(_)) => Ordering::Less,
                (Some(_), None) => Ordering::Greater,
            };
            let (old, change) = (later.next_if(|_| order.is_ge()), change.filter(|_| order.is_le()));
            let row =
                Row::new(layout, change.map(|change| change.row).or(old.map(|(row, _)| row)).expect("one is next"));
            if rows_max == 0 && !(self.peers && row.order == affected.0.order) {
                stretch.rest = Some(row.bytes);
                return;
            }
            if old.is_some() {
                rows_max = rows_max.saturating_sub(1);
                note_stored_rows(1);
            }
            let count = old.map_or(0, |(_, count)| count);
            if change.is_some() {
                (changed, affected) = ((row, 0), (row, 0));
                stretch.changes += 1;
                stretch.affected.end = stretch.entries.len() + 1;
            } else if self.unbounded[BACK] || self.covers(BACK, &row, &changed.0, changed.1) {
                (changed.1, affected) = (changed.1 + count, (row, 0));
                stretch.affected.end = stretch.entries.len() + 1;
            } else if self.unbounded[AHEAD] || self.covers(AHEAD, &affected.0, &row, affected.1) {
                (changed.1, affected.1) = (changed.1 + count, affected.1 + count);
            } else {
                return;
            }
            stretch.entries.push(Entry {
                row,
                counts: [count, crate::counts::add(count, change.map_or(0, |change| change.count))],
            });
        }
    }
}

/// `wanted` is also told how many rows it has taken.
fn take_while<'a>(
    from: &mut Peekable<impl Iterator<Item = Entry<'a>>>,
    into: &mut Vec<Entry<'a>>,
    wanted: impl Fn(&Row, i64) -> bool,
) {
    let mut taken = 0;
    while let Some(entry) = from.next_if(|entry| wanted(&entry.row, taken)) {
        note_stored_rows(1);
        taken += entry.counts[0];
        into.push(entry);
    }
}

impl<'a> Stretch<'a> {
    /// About how many more copies there are than entries.
    pub fn repeats(&self) -> u64 {
        let repeats = |entry: &Entry| (entry.counts[0] as u64).max(entry.counts[1] as u64).saturating_sub(1);
        self.entries.iter().map(repeats).fold(0, u64::saturating_add)
    }

    /// Its rows before (0) or after (1) the changes, one for each copy, and which of those are affected.
    pub fn rows(&self, when: usize) -> (Vec<Row<'a>>, Range<usize>) {
        let copies = |entry: &Entry<'a>| std::iter::repeat_n(entry.row, entry.counts[when] as usize);
        let before = |end: usize| self.entries[..end].iter().map(|entry| entry.counts[when] as usize).sum();
        (self.entries.iter().flat_map(copies).collect(), before(self.affected.start)..before(self.affected.end))
    }
}
