//! `ntile`, at a cost that follows the rows whose tile changes.
//!
//! A partition's rows are kept in order, with a bookmark at the first row of each tile. A change moves a bookmark by at most
//! one row. So only the changed rows, and those that a bookmark passes, are looked at.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::Int32Array;
use freshet_limits::{interruption_point, note_stored_rows};
use freshet_plan::Expr;
use freshet_protocol::Vnode;
use freshet_rows::{Batch, varint, vnode_of};
use freshet_state::{Index, Key, Rows, Tables, compare};

use crate::aggregate::seek;
use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, horizon_of};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Watermarks, counts};

pub struct Tiles {
    layout: Layout,
    partition: Vec<Expr>,
    tiles: i64,
}

/// Where the tiles of one partition begin.
#[derive(Default)]
struct Bookmarks {
    /// How many rows the partition has.
    len: i64,
    /// One for each tile after the first, as far as there are rows for them.
    starts: Vec<Bookmark>,
}

#[derive(Clone, Default)]
struct Bookmark {
    row: Vec<u8>,
    /// How many rows are less than this one. If it has several copies, the tile may begin with a later one of them.
    before: i64,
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
        }
    }

    /// How many of `len` rows come before the tile with this number, from 0. The earlier tiles take the odd rows.
    fn start(&self, tile: usize, len: i64) -> i64 {
        let tile = tile as i64;
        tile * (len / self.tiles) + tile.min(len % self.tiles)
    }

    /// Lists each tile that has copies of a row, with `sign` times their number.
    fn spread(&self, bookmarks: &Bookmarks, (row, count): (&[u8], i64), sign: i64, copies: &mut Vec<(usize, i64)>) {
        if count == 0 {
            return;
        }
        let (mut tile, mut assigned) = (bookmarks.starts.partition_point(|start| compare(&start.row, row).is_lt()), 0);
        while let Some(next) = bookmarks.starts.get(tile).filter(|next| next.row == row) {
            let before_next = self.start(tile + 1, bookmarks.len) - next.before;
            copies.push((tile, sign * (before_next - assigned)));
            (tile, assigned) = (tile + 1, before_next);
        }
        copies.push((tile, sign * (count - assigned)));
    }

    /// The bookmarks after these changes, which `rows` already have.
    fn moved(&self, old: &Bookmarks, rows: Rows, changes: &[Change]) -> Bookmarks {
        let len = changes.iter().fold(old.len, |len, change| counts::add(len, change.count));
        let (mut starts, mut gained, mut changes) = (Vec::<Bookmark>::new(), 0, changes.iter().peekable());
        for tile in 1..self.tiles.min(len) as usize {
            let near = match old.starts.get(tile - 1) {
                Some(start) => {
                    while let Some(change) = changes.next_if(|change| *change.row < start.row[..]) {
                        gained += change.count;
                    }
                    Bookmark { row: start.row.clone(), before: start.before + gained }
                }
                None => starts.last().cloned().unwrap_or_default(),
            };
            // Many bookmarks may each pass the same rows, so those do not count as read.
            interruption_point();
            starts.push(near.seek(rows, self.start(tile, len)));
        }
        Bookmarks { len, starts }
    }

    /// `changes` are those of one partition, netted and in order. Returns the new bookmarks.
    fn apply(
        &self,
        index: &mut Index,
        old: &Bookmarks,
        changes: &[Change],
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<Bookmarks, OverBudget> {
        let key = changes[0].key;
        // Each row that may be affected, with its new count and its change.
        let mut affected = Vec::with_capacity(changes.len());
        for change in changes {
            affected.push((change.row, counts::add_to(index, key, change.row, change.count), change.count));
        }
        let rows = index.rows(key);
        let new = self.moved(old, rows, changes);

        let mut passed_upto: Option<&[u8]> = None;
        for at in 0..old.starts.len().max(new.starts.len()) {
            let (from, to) = match (old.starts.get(at), new.starts.get(at)) {
                (Some(old), Some(new)) => ((&old.row[..]).min(&new.row), Included((&old.row[..]).max(&new.row))),
                (one, other) => (&one.or(other).expect("one has so many tiles").row[..], Unbounded),
            };
            let from = passed_upto.filter(|passed| *passed >= from).map_or(Included(from), Excluded);
            for (row, count) in rows.range(from, to) {
                note_stored_rows(1);
                affected.push((row, count, 0));
                passed_upto = Some(row);
            }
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

    fn emit(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Batch { mut columns, counts } = output.rows.take(&self.layout);
        columns.push(Arc::new(Int32Array::from(std::mem::take(&mut output.tiles))));
        out.emit(0, Batch::new(columns, counts))
    }
}

impl Bookmark {
    /// The bookmark of the row that has so many before it, found by walking from this one. Its own row may be gone.
    fn seek(&self, rows: Rows, position: i64) -> Bookmark {
        let (row, before) = seek(rows, (&self.row, self.before), position).expect("the partition has so many rows");
        Bookmark { row: row.to_vec(), before }
    }
}

impl Bookmarks {
    fn read(mut bytes: &[u8]) -> Self {
        let len = varint::take_signed(&mut bytes).expect("bookmarks start with the number of rows");
        let next = || {
            Some(Bookmark { before: varint::take_signed(&mut bytes)?, row: varint::take_bytes(&mut bytes)?.to_vec() })
        };
        Self { len, starts: std::iter::from_fn(next).collect() }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        varint::put_signed(&mut bytes, self.len);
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

    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        for (key, row, count) in self.layout.encode(batch, outbox).iter() {
            change::send(outbox, vnode_of(key), 0, key, row, count);
        }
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
        for partitions in Change::by_key(&mut changes).chunks(index.prefetch_keys()) {
            let keys: Vec<Key> = partitions.iter().map(|changes| changes[0].key).collect();
            index.prefetch(&keys);
            stored.prefetch(&keys);
            for (key, changes) in keys.into_iter().zip(partitions) {
                let old = stored.get(key).map(Bookmarks::read).unwrap_or_default();
                match self.apply(&mut index, &old, changes, &mut output, out)? {
                    Bookmarks { len: 0, .. } => stored.remove(key),
                    new => stored.put(key, &new.to_bytes()),
                }
            }
        }
        self.emit(&mut output, out)
    }
}
