//! `ntile`, at a cost that follows the rows whose tile changes.
//!
//! A partition's rows are kept in order, with a bookmark at the first row of each tile. A change moves a bookmark by at most
//! one row. So only the changed rows, and those that a bookmark passes, are looked at.
//!
//! In a large pool, rows that are ordered by a number and have no partitions are spread in [`ranges`]. A *part* is a partition or a range.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::Int32Array;
use freshet_limits::{interruption_point, note_stored_rows};
use freshet_plan::{Expr, Placement};
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Batch, varint, vnode_of};
use freshet_state::{Index, Key, Map, Rows, Tables, compare};

use super::ranges::{self, Standing, Standings};
use crate::aggregate::seek;
use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, horizon_of};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Watermarks, counts};

/// The slot of the map with the sizes of all ranges. The bookmarks are in slot 0.
const SIZES: u8 = 1;

pub struct Tiles {
    layout: Layout,
    partition: Vec<Expr>,
    tiles: i64,
    in_ranges: bool,
}

/// Where the tiles of one part begin.
#[derive(Default)]
struct Bookmarks {
    /// How many rows the part has.
    len: i64,
    standing: Standing,
    /// That of its first row.
    first_tile: i64,
    /// One for each tile after the first, as far as there are rows for them.
    starts: Vec<Bookmark>,
}

#[derive(Clone, Default)]
struct Bookmark {
    row: Vec<u8>,
    /// How many rows are less than this one. If it has several copies, the tile may begin with a later one of them.
    before: i64,
}

/// Where a tile begins, as one part sees it.
enum Edge<'a> {
    /// With its first row, or earlier.
    Before,
    At(&'a Bookmark),
    After,
}

/// Rows on their way out, and the tile of each.
#[derive(Default)]
struct Output {
    rows: Pending,
    tiles: Vec<i32>,
}

impl Tiles {
    pub fn new(window: &freshet_plan::Window, tiles: u32, input: &Input) -> Self {
        Self {
            partition: window.partition.clone(),
            layout: Layout::of_window(&input.types, window, &[]),
            tiles: tiles.into(),
            in_ranges: false,
        }
    }

    /// How many of `total` rows come before the tile with this number, from 0. The earlier tiles take the odd rows.
    fn start(&self, tile: i64, total: i64) -> i64 {
        tile * (total / self.tiles) + tile.min(total % self.tiles)
    }

    /// The tiles of the first and the last of `len` rows that stand so. A row beyond the total is in the last tile.
    fn spanned(&self, Standing { offset, total }: Standing, len: i64) -> [i64; 2] {
        let (size, odd) = (total / self.tiles, total % self.tiles);
        [offset, offset.saturating_add(len.max(1) - 1)].map(|position| match position.min(total - 1).max(0) {
            position if size == 0 || position < self.start(odd, total) => position / size.saturating_add(1),
            position => (position - odd) / size,
        })
    }

    /// How many of a part's rows come before a tile.
    fn start_in(&self, tile: i64, standing: Standing) -> i64 {
        self.start(tile, standing.total) - standing.offset
    }

    /// Lists each tile that has copies of a row, with `sign` times their number.
    fn spread(&self, bookmarks: &Bookmarks, (row, count): (&[u8], i64), sign: i64, copies: &mut Vec<(i64, i64)>) {
        if count == 0 {
            return;
        }
        let passed = bookmarks.starts.partition_point(|start| compare(&start.row, row).is_lt());
        let (mut tile, mut assigned) = (bookmarks.first_tile + passed as i64, 0);
        for next in bookmarks.starts[passed..].iter().take_while(|next| next.row == row) {
            let before_next = self.start_in(tile + 1, bookmarks.standing) - next.before;
            copies.push((tile, sign * (before_next - assigned)));
            (tile, assigned) = (tile + 1, before_next);
        }
        copies.push((tile, sign * (count - assigned)));
    }

    /// The bookmarks after these changes, which `rows` already have. Without a `standing` they are a whole partition.
    fn moved(&self, old: &Bookmarks, rows: Rows, changes: &[Change], standing: Option<Standing>) -> Bookmarks {
        let len = changes.iter().fold(old.len, |len, change| counts::add(len, change.count));
        let standing = standing.unwrap_or(Standing { offset: 0, total: len });
        let [first_tile, last_tile] = self.spanned(standing, len);
        let (mut starts, mut gained, mut changes) = (Vec::<Bookmark>::new(), 0, changes.iter().peekable());
        for tile in first_tile + 1..=last_tile {
            let position = self.start_in(tile, standing);
            let near = if let Edge::At(start) = old.edge(tile) {
                while let Some(change) = changes.next_if(|change| *change.row < start.row[..]) {
                    gained += change.count;
                }
                Bookmark { row: start.row.clone(), before: start.before + gained }
            } else if len - position < position - starts.last().map_or(0, |start| start.before) {
                let (row, count) = rows.iter().next_back().expect("a tile begins among them");
                Bookmark { row: row.to_vec(), before: len - count }
            } else {
                starts.last().cloned().unwrap_or_default()
            };
            // Many bookmarks may each pass the same rows, so those do not count as read.
            interruption_point();
            starts.push(near.seek(rows, position));
        }
        Bookmarks { len, standing, first_tile, starts }
    }

    /// `changes` are those of one part, netted and in order. Returns the new bookmarks.
    fn apply(
        &self,
        (index, key): (&mut Index, Key),
        old: &Bookmarks,
        (changes, standing): (&[Change], Option<Standing>),
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<Bookmarks, OverBudget> {
        // Each row that may be affected, with its new count and its change.
        let mut affected = Vec::with_capacity(changes.len());
        for change in changes {
            interruption_point();
            affected.push((change.row, counts::add_to(index, key, change.row, change.count), change.count));
        }
        let rows = index.rows(key);
        let new = self.moved(old, rows, changes, standing);

        let (mut unread, mut tile) = (Some(Unbounded), old.first_tile.min(new.first_tile));
        while let Some(rest) = unread.filter(|_| old.len > 0 && tile < old.last_tile().max(new.last_tile())) {
            tile += 1;
            let (from, to) = match [old.edge(tile), new.edge(tile)] {
                [Edge::At(old), Edge::At(new)] => (Some((&old.row).min(&new.row)), Some((&old.row).max(&new.row))),
                [Edge::At(start), Edge::After] | [Edge::After, Edge::At(start)] => (Some(&start.row), None),
                [Edge::At(start), Edge::Before] | [Edge::Before, Edge::At(start)] => (None, Some(&start.row)),
                _ => (None, None),
            };
            let from = match (from, rest) {
                (Some(from), Excluded(read)) if read >= &from[..] => rest,
                (from, _) => from.map_or(rest, |from| Included(&from[..])),
            };
            for (row, count) in rows.range(from, to.map_or(Unbounded, |to| Included(&to[..]))) {
                note_stored_rows(1);
                affected.push((row, count, 0));
            }
            unread = to.map(|to| Excluded(&to[..]));
        }
        // They are two runs in order, which a stable sort merges. Of a row that is in both, the changed one stays.
        affected.sort_by(|a, b| compare(a.0, b.0));
        affected.dedup_by(|next, kept| compare(next.0, kept.0).is_eq());
        let mut copies = Vec::new();
        for (row, count, change) in affected {
            self.spread(old, (row, count - change), -1, &mut copies);
            self.spread(&new, (row, count), 1, &mut copies);
            copies.sort_unstable();
            for of_tile in copies.chunk_by(|a, b| a.0 == b.0) {
                let count = of_tile.iter().map(|(_, count)| count).sum();
                if count != 0 {
                    output.rows.push(key.bytes(), row, count);
                    output.tiles.push(of_tile[0].0 as i32 + 1);
                }
            }
            copies.clear();
            if output.rows.is_full() {
                self.emit(output, out)?;
            }
        }
        Ok(new)
    }

    /// The ranges here in which some row may be in another tile than its bookmarks say.
    fn shifted_ranges(&self, stored: &Map, standings: &Standings) -> Vec<(Vnode, Vec<u8>)> {
        let mut shifted = Vec::new();
        for vnode in stored.vnodes() {
            stored.for_each(vnode, |range, bytes| {
                let old = Bookmarks::read(bytes, true);
                if !old.starts.is_empty() || self.spanned(standings.of(range), old.len) != [old.first_tile; 2] {
                    shifted.push((vnode, range.to_vec()));
                }
            });
        }
        shifted
    }

    fn emit(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Batch { mut columns, counts } = output.rows.take(&self.layout);
        columns.push(Arc::new(Int32Array::from(std::mem::take(&mut output.tiles))));
        out.emit(0, Batch::new(columns, counts))
    }
}

impl Bookmark {
    /// The bookmark of the row that has so many before it, found by walking from this one. Its own row may be gone.
    fn seek(&self, rows: Rows, position: i64) -> Bookmark {
        let (row, before) = seek(rows, (&self.row, self.before), position).expect("the part has so many rows");
        Bookmark { row: row.to_vec(), before }
    }
}

impl Bookmarks {
    fn last_tile(&self) -> i64 {
        self.first_tile + self.starts.len() as i64
    }

    fn edge(&self, tile: i64) -> Edge<'_> {
        let position = usize::try_from(tile - self.first_tile - 1);
        position.map_or(Edge::Before, |position| self.starts.get(position).map_or(Edge::After, Edge::At))
    }

    /// Only those of a range have their standing and their first tile stored.
    fn read(mut bytes: &[u8], is_range: bool) -> Self {
        let mut number = || varint::take_signed(&mut bytes).expect("bookmarks start with the number of rows");
        let len = number();
        let [offset, total, first_tile] = if is_range { [(); 3].map(|()| number()) } else { [0, len, 0] };
        let next = || {
            Some(Bookmark { before: varint::take_signed(&mut bytes)?, row: varint::take_bytes(&mut bytes)?.to_vec() })
        };
        Self { len, standing: Standing { offset, total }, first_tile, starts: std::iter::from_fn(next).collect() }
    }

    fn to_bytes(&self, is_range: bool) -> Vec<u8> {
        let mut bytes = Vec::new();
        let numbers = [self.len, self.standing.offset, self.standing.total, self.first_tile];
        numbers[..if is_range { numbers.len() } else { 1 }].iter().for_each(|it| varint::put_signed(&mut bytes, *it));
        for start in &self.starts {
            varint::put_signed(&mut bytes, start.before);
            varint::put_bytes(&mut bytes, &start.row);
        }
        bytes
    }
}

impl Forget for Tiles {
    fn slots(&self) -> Slots {
        Slots { maps: &[0], indexes: &[0], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        horizon_of(&self.partition, watermarks)
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, self.layout.key(), horizon);
    }
}

impl Operator for Tiles {
    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }

    fn place(&mut self, placement: Placement) {
        self.in_ranges = usize::from(placement.vnodes_min) != VNODES;
    }

    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let rows = self.layout.encode(batch, outbox);
        if self.in_ranges {
            return ranges::send(self.layout.order().fields()[0], &rows, outbox);
        }
        rows.iter().for_each(|(key, row, count)| change::send(outbox, vnode_of(key), 0, key, row, count));
    }

    fn division(&self) -> Division {
        Division::ByTurn
    }

    fn turn(&self, record: &Record) -> u8 {
        Change::turn(record)
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut index, mut stored) = (context.tables.index(0), context.tables.map(0));
        let mut output = Output::default();
        let mut changes = records.iter().map(Change::read).collect();
        let standings = self.in_ranges.then(|| Standings::update(&mut context.tables.map(SIZES), &mut changes));
        let mut change_part = |index: &mut Index, stored: &mut Map, key: Key, changes: &[Change]| {
            let old = stored.get(key).map(|bytes| Bookmarks::read(bytes, self.in_ranges)).unwrap_or_default();
            let standing = standings.as_ref().map(|standings| standings.of(key.bytes()));
            match self.apply((index, key), &old, (changes, standing), &mut output, out)? {
                Bookmarks { len: 0, .. } => stored.remove(key),
                new => stored.put(key, &new.to_bytes(self.in_ranges)),
            }
            Ok(())
        };
        for parts in Change::by_key(&mut changes).chunks(index.prefetch_keys()) {
            let keys: Vec<Key> = parts.iter().map(|changes| changes[0].key).collect();
            index.prefetch(&keys);
            stored.prefetch(&keys);
            for (key, changes) in keys.into_iter().zip(parts) {
                change_part(&mut index, &mut stored, key, changes)?;
            }
        }
        if let Some(standings) = standings.as_ref().filter(|standings| standings.have_moved) {
            for (vnode, range) in self.shifted_ranges(&stored, standings) {
                change_part(&mut index, &mut stored, Key::new(vnode, &range), &[])?;
            }
        }
        self.emit(&mut output, out)
    }
}
