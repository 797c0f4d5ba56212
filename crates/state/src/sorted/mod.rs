//! Sorted runs: the immutable form of a vnode's state outside memory.
//!
//! A run holds any number of tables, sorted by table, key and row. For a map it holds values and tombstones, and the
//! newest run that has a key decides. For an index or a bag it holds signed counts, and the runs add up.
//!
//! It has three levels, so that only about a 1,000th of it must be in memory:
//! - [`block`]s of about 2 KiB are what is read, checksummed and compressed.
//! - A [`partition`] is up to 32 blocks and their index, which has a Bloom filter of their keys. Indexes are cached.
//! - The [`SortedRun`] says where each partition is. It is always in memory, and is saved in the vnode's sections.

pub mod block;
pub mod fences;
pub mod jobs;
pub mod partition;
pub mod scan;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
use freshet_protocol::Extent;
use freshet_protocol::runs::RunError;
use serde::{Deserialize, Serialize};

use crate::record::{Reader, tag, write_bytes};
use crate::table::TableName;
use fences::Fences;
use partition::{PARTITION_BLOCKS, Partition};

/// Describes one run.
#[derive(Serialize, Deserialize)]
pub(crate) struct SortedRun {
    /// Random. Every checksum in the run depends on it, so the bytes of another run never pass for this one's.
    pub id: u64,
    /// The run's bytes, in one extent for each object that holds some.
    pub extents: Box<[Extent]>,
    pub partitions: Box<[Partition]>,
    /// The [`Fences`] of the partitions.
    fences: Box<[u8]>,
    /// The encoded [`TableSummary`] of each table that it holds, in order.
    summaries: Box<[u8]>,
    pub blocks: u32,
    /// The size of its records, before compression.
    pub bytes: u64,
    /// About how many bytes, here and in older runs, would go if it were merged with all of those.
    pub garbage_bytes: u64,
}

/// What a run holds of one table.
pub(crate) struct TableSummary<'a> {
    pub table: TableName,
    pub bytes: u64,
    /// The first bytes of the greatest row, if the table's rows expire. Otherwise it is empty.
    pub greatest_row: &'a [u8],
}

impl SortedRun {
    /// The tables that it holds, in order.
    pub fn tables(&self) -> impl Iterator<Item = TableSummary<'_>> {
        let mut input = Reader(&self.summaries);
        std::iter::from_fn(move || {
            let table = TableName::from_bits(input.unsigned()?)?;
            Some(TableSummary { table, bytes: input.unsigned()?, greatest_row: input.bytes()? })
        })
    }

    pub fn fences(&self) -> Fences<'_> {
        Fences(&self.fences)
    }

    /// The memory that this description takes.
    pub fn footprint(&self) -> usize {
        let arrays = size_of_val(&*self.extents) + size_of_val(&*self.partitions);
        size_of::<Self>() + arrays + self.fences.len() + self.summaries.len()
    }

    /// The error for bytes of this run that pass their checksum and make no sense.
    pub fn senseless(&self) -> RunError {
        RunError(format!("the sorted run in {} makes no sense", self.extents[0].object))
    }

    fn is_consistent(&self) -> bool {
        let lies_within = |partition: &Partition| {
            self.extents.get(partition.extent as usize).is_some_and(|extent| {
                extent.offset.checked_add(extent.len.into()).is_some() && partition.end() <= u64::from(extent.len)
            })
        };
        self.blocks > 0
            && self.partitions.len() == self.blocks.div_ceil(PARTITION_BLOCKS) as usize
            && self.partitions.len() == self.fences().len()
            && self.partitions.iter().all(lies_within)
    }
}

/// A change to a vnode's list of runs, as sections record it.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunEdit {
    /// The ids of the neighbouring runs that were merged, oldest first. With none, `run` becomes the newest.
    pub replaces: Vec<u64>,
    pub run: Option<Arc<SortedRun>>,
}

impl RunEdit {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(tag::RUN);
        write_bytes(out, &postcard::to_stdvec(self).expect("a run's description is plain data"));
    }

    pub fn to_section(&self) -> Bytes {
        let mut section = Vec::new();
        self.write(&mut section);
        section.into()
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        input.byte().filter(|byte| *byte == tag::RUN)?;
        let edit: Self = postcard::from_bytes(input.bytes()?).ok()?;
        edit.run.as_ref().is_none_or(|run| run.is_consistent()).then_some(edit)
    }
}
