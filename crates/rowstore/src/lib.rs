//! Stores a relation's rows once, with their types, for all operators that read them, and finds them by several keys.
//!
//! A [`RowStore`] is a log of changes on one thread. A removed row is appended again with a negative count. So:
//!
//! - The relation as of any step is a prefix of the log. An operator reads a key before and after a step from one copy.
//! - Undo truncates the log, and needs no journal.
//! - A checkpoint saves only what was appended, and never rewrites a row.
//! - Each row has the epoch in which it arrived. What a view covers is a filter on that, so views of any age share a store.
//!
//! Rows belong to vnodes, and only rows are saved or moved. A [`RowId`], a [`Slot`] and the indexes belong to this thread, and
//! must never be stored or sent. Every method that reads or writes values takes many rows at once.

mod index;

use std::ops::Range;

use arrow::array::{Array, ArrayRef, new_empty_array};
use freshet_plan::Type;
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{Batch, data_type};

use index::Index;
pub use index::Slot;

/// A row's position in its store. It holds until the row is undone, or [`RowStore::retain`] is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId(pub u32);

/// One of a store's keys, by the order in which they were given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId(pub usize);

/// Rows as they enter and leave a store. All three fields are equally long.
#[derive(Clone, Debug)]
pub struct Changes {
    pub batch: Batch,
    pub vnodes: Vec<Vnode>,
    /// A removal has the arrival of the row that it removes, so that a view covers both or neither.
    pub arrivals: Vec<Epoch>,
}

/// The rows of one append.
struct Chunk {
    step: Step,
    first: u32,
    changes: Changes,
}

pub struct RowStore {
    types: Vec<Type>,
    /// In the order of their steps. None is empty.
    chunks: Vec<Chunk>,
    indexes: Vec<Index>,
}

impl RowStore {
    /// `keys` has the columns of each key by which rows are to be found.
    pub fn new(types: Vec<Type>, keys: Vec<Vec<usize>>) -> RowStore {
        let indexes = keys.into_iter().map(|columns| Index::new(&types, columns)).collect();
        RowStore { types, chunks: Vec::new(), indexes }
    }

    /// Adds a step's changes, or rows that were loaded. Steps must come in order.
    pub fn append(&mut self, step: Step, changes: Changes) -> Range<RowId> {
        let (first, len) = (self.end_at(step), changes.batch.len());
        assert!(self.chunks.last().is_none_or(|last| last.step <= step), "{step:?} is over");
        assert!(changes.vnodes.len() == len && changes.arrivals.len() == len, "each row has a vnode and an arrival");
        let end = u32::try_from(first.0 as usize + len).expect("a thread holds fewer than 2^32 rows of a relation");
        if len > 0 {
            for index in &mut self.indexes {
                index.append(&changes.batch);
            }
            self.chunks.push(Chunk { step, first: first.0, changes });
        }
        first..RowId(end)
    }

    /// The rows before this one are the relation as of that step.
    pub fn end_at(&self, step: Step) -> RowId {
        let last = self.chunks[..self.chunks.partition_point(|chunk| chunk.step <= step)].last();
        RowId(last.map_or(0, |chunk| chunk.first + chunk.changes.batch.len() as u32))
    }

    /// The slot of each of these values of a key. One that is new gets a slot, although no row has it yet.
    pub fn slots(&mut self, key: KeyId, values: &[ArrayRef], len: usize) -> Vec<Slot> {
        self.indexes[key.0].slots(values, len)
    }

    /// The rows with this value of a key, the newest first. Stop at [`RowStore::end_at`] to get only a step's changes, or
    /// skip up to there to get the rows before it.
    pub fn rows_of(&self, key: KeyId, slot: Slot) -> impl Iterator<Item = RowId> {
        self.indexes[key.0].rows_of(slot)
    }

    /// These columns of these rows, in the order given.
    pub fn read(&self, rows: &[RowId], columns: &[usize]) -> Changes {
        let locate = |row: &RowId| {
            let chunk = self.chunks.partition_point(|chunk| chunk.first <= row.0) - 1;
            (chunk, (row.0 - self.chunks[chunk].first) as usize)
        };
        let places: Vec<(usize, usize)> = rows.iter().map(locate).collect();
        let gather = |&column: &usize| {
            if places.is_empty() {
                return new_empty_array(&data_type(self.types[column]));
            }
            let arrays: Vec<&dyn Array> = self.chunks.iter().map(|it| &*it.changes.batch.columns[column]).collect();
            arrow::compute::interleave(&arrays, &places).expect("a column has one type")
        };
        let each = || places.iter().map(|&(chunk, row)| (&self.chunks[chunk].changes, row));
        let counts: Vec<i64> = each().map(|(changes, row)| changes.batch.counts[row]).collect();
        Changes {
            batch: Batch::new(columns.iter().map(gather).collect(), counts),
            vnodes: each().map(|(changes, row)| changes.vnodes[row]).collect(),
            arrivals: each().map(|(changes, row)| changes.arrivals[row]).collect(),
        }
    }

    /// What some vnodes have got in the steps after `after`, or from the beginning, and up to `upto`. It is what a
    /// checkpoint saves and what a move sends, and a vnode's rows keep their order in it.
    pub fn changes(&self, after: Option<Step>, upto: Step, wanted: impl Fn(Vnode) -> bool) -> Changes {
        let chunks = self.chunks.iter().filter(|chunk| Some(chunk.step) > after && chunk.step <= upto);
        let rows = chunks.flat_map(|chunk| (chunk.first..).zip(&chunk.changes.vnodes));
        let rows: Vec<RowId> = rows.filter(|(_, vnode)| wanted(**vnode)).map(|(row, _)| RowId(row)).collect();
        self.read(&rows, &Vec::from_iter(0..self.types.len()))
    }

    /// Takes back all steps after this one.
    pub fn undo(&mut self, step: Step) {
        let end = self.end_at(step);
        self.chunks.retain(|chunk| chunk.step <= step);
        for index in &mut self.indexes {
            index.truncate(end);
        }
    }

    /// Goes back to a checkpoint, and keeps only some vnodes. Rows get new ids, but slots stay.
    pub fn retain(&mut self, checkpoint: Step, kept: impl Fn(Vnode) -> bool) {
        let changes = self.changes(None, checkpoint, kept);
        self.chunks.clear();
        for index in &mut self.indexes {
            index.truncate(RowId(0));
        }
        self.append(checkpoint, changes);
    }
}
