//! Reads the rows of a large key block by block, so that a range of them costs by its length and not by the key's.

use std::ops::{Bound, Range};

use freshet_protocol::Vnode;

use super::{Disk, StoredKey};
use crate::key::Key;
use crate::run::Run;
use crate::sorted::SortedRun;
use crate::sorted::block::{self, Entry};
use crate::sorted::fences::Position;
use crate::sorted::partition::block_seed;
use crate::table::{Kind, TableName};

/// A cursor reads twice as many blocks at each miss, up to this many.
const READAHEAD_BLOCKS_MAX: u32 = 32;

/// A large key's rows in some blocks of one run. Each block's are one leaf.
#[derive(Clone)]
pub(crate) struct Leaves<'a> {
    key: StoredKey<'a>,
    run: &'a SortedRun,
    blocks: Range<u32>,
    readahead: u32,
}

impl<'a> StoredKey<'a> {
    /// For each run that may have rows of this key, the leaves that may hold those between the bounds.
    pub fn leaves<'b>(self, from: Bound<&'b [u8]>, to: Bound<&'b [u8]>) -> impl Iterator<Item = Leaves<'a>>
    where
        'a: 'b,
    {
        let (disk, record) = (self.disk, self.disk.record(self.position));
        let position = move |row| Position { table: record.table, key: record.key, row };
        let (from, to) = (position(Some(row_of(from).unwrap_or_default())), position(row_of(to)));
        // A bag's rows are always read to their end.
        let readahead = if record.table.kind() == Kind::Bag { READAHEAD_BLOCKS_MAX } else { 1 };
        disk.trim_indexes();
        let runs = disk.runs(record.vnode).iter().filter(move |run| disk.passes_filter(run, from.table, from.key));
        runs.filter_map(move |run| {
            let blocks = disk.locate(run, from)?..disk.locate(run, to)? + 1;
            Some(Leaves { key: self, run, blocks, readahead })
        })
    }
}

fn row_of(bound: Bound<&[u8]>) -> Option<&[u8]> {
    match bound {
        Bound::Included(row) | Bound::Excluded(row) => Some(row),
        Bound::Unbounded => None,
    }
}

impl<'a> Leaves<'a> {
    /// If the block is not cached, it is read together with the others of `nearby`.
    fn leaf(&mut self, block: u32, nearby: Range<u32>) -> Run<'a> {
        let disk = self.key.disk;
        let contents = disk.cached_block(self.run, block).unwrap_or_else(|| {
            self.readahead = (2 * self.readahead).min(READAHEAD_BLOCKS_MAX);
            disk.read_blocks(self.run, nearby, block)
        });
        let record = disk.record(self.key.position);
        Run(Entry::find(contents, record.table, record.key).and_then(|entry| entry.value).unwrap_or_default())
    }
}

impl<'a> Iterator for Leaves<'a> {
    type Item = Run<'a>;

    fn next(&mut self) -> Option<Run<'a>> {
        let block = self.blocks.next()?;
        Some(self.leaf(block, block..self.blocks.end.min(block + self.readahead)))
    }
}

impl DoubleEndedIterator for Leaves<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        let block = self.blocks.next_back()?;
        Some(self.leaf(block, self.blocks.start.max((block + 1).saturating_sub(self.readahead))..block + 1))
    }
}

/// Blocks are cached as records of a table that does not exist. A run never changes, so they are never stale.
fn block_name(run: &SortedRun, block: u32) -> [u8; 16] {
    (u128::from(run.id) << 32 | u128::from(block)).to_le_bytes()
}

impl Disk {
    fn cached_block(&self, run: &SortedRun, block: u32) -> Option<&[u8]> {
        let name = block_name(run, block);
        let position = self.records.borrow_mut().find(TableName::NONE, Key::new(Vnode(0), &name), 0)?;
        Some(self.record(position).value)
    }

    /// Caches some blocks, and returns the contents of the `wanted` one among them.
    fn read_blocks(&self, run: &SortedRun, blocks: Range<u32>, wanted: u32) -> &[u8] {
        let blocks: Vec<u32> =
            blocks.filter(|&block| block == wanted || self.cached_block(run, block).is_none()).collect();
        let extents: Vec<_> = blocks.iter().map(|&block| self.extent_of(run, block..block + 1)).collect();
        let (mut contents, mut wanted_at) = (Vec::new(), 0);
        self.read(&extents, |number, mut stored| {
            contents.clear();
            block::open(&mut stored, block_seed(run.id, blocks[number]), &mut contents)?;
            let name = block_name(run, blocks[number]);
            let position = self.records.borrow_mut().put(TableName::NONE, Key::new(Vnode(0), &name), [&contents, &[]]);
            if blocks[number] == wanted {
                wanted_at = position;
            }
            Some(())
        });
        self.record(wanted_at).value
    }
}
