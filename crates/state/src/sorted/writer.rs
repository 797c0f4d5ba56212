//! Builds a sorted run from items in order. It holds one partition in memory at a time.

use std::sync::atomic::AtomicU64;

use freshet_protocol::Extent;
use freshet_protocol::runs::{RunError, RunWriter};

use super::SortedRun;
use super::block::{self, BLOCK_BYTES, Entry};
use super::fences::{FencesBuilder, separator};
use super::jobs::LiveTables;
use super::partition::{PARTITION_BLOCKS, Partition, block_seed, filter_hash, index_seed, write_filter};
use super::scan::Item;
use crate::order::compare;
use crate::record::{write_bytes, write_unsigned};
use crate::run::Run;
use crate::table::{Kind, TableName};

/// Enough of a row to hold the time by which it expires.
const GREATEST_ROW_BYTES: usize = 16;

pub struct Writer<'a> {
    out: &'a mut dyn RunWriter,
    live: &'a LiveTables,
    id: u64,
    /// The table of the latest item.
    table: Option<TableTotals>,
    /// The key of the latest item.
    key: Vec<u8>,
    /// That key's rows that are in no block yet, and where in them the last one starts.
    rows: Vec<u8>,
    last_row_at: usize,
    /// If those rows continue the key from the previous block, this separates them from the earlier ones.
    continues_at: Vec<u8>,
    /// The table and key of the latest entry.
    previous: (Option<TableName>, Vec<u8>),
    block: Vec<u8>,
    blocks: u32,
    partition: OpenPartition,
    partitions: Vec<Partition>,
    partition_fences: FencesBuilder,
    extents: Vec<Extent>,
    summaries: Vec<u8>,
    bytes: u64,
}

struct TableTotals {
    name: TableName,
    bytes: u64,
    /// Only if its rows expire.
    greatest_row: Option<Vec<u8>>,
}

#[derive(Default)]
struct OpenPartition {
    sealed: Vec<u8>,
    ends: Vec<[u8; 4]>,
    fences: FencesBuilder,
    hashes: Vec<u64>,
}

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut dyn RunWriter, live: &'a LiveTables) -> Self {
        Self {
            id: out.nonce(),
            out,
            live,
            table: None,
            key: Vec::new(),
            rows: Vec::new(),
            last_row_at: 0,
            continues_at: Vec::new(),
            previous: (None, Vec::new()),
            block: Vec::new(),
            blocks: 0,
            partition: OpenPartition::default(),
            partitions: Vec::new(),
            partition_fences: FencesBuilder::default(),
            extents: Vec::new(),
            summaries: Vec::new(),
            bytes: 0,
        }
    }

    /// Items must ascend strictly. One of an index with a count of zero is left out.
    pub fn push(&mut self, item: Item) -> Result<(), RunError> {
        let is_map = item.table.kind() == Kind::Map;
        if !is_map && item.count == 0 {
            return Ok(());
        }
        if self.table.as_ref().is_none_or(|table| table.name != item.table) {
            self.end_table()?;
            let greatest_row = self.live.bound(item.table).map(|_| Vec::new());
            self.table = Some(TableTotals { name: item.table, bytes: 0, greatest_row });
        }
        if is_map {
            return self.write_entry(item.key, (item.count != 0).then_some(item.row));
        }
        if self.rows.is_empty() || compare(&self.key, item.key).is_ne() {
            self.end_rows()?;
            item.key.clone_into(&mut self.key);
        } else if self.rows.len() >= BLOCK_BYTES {
            let continues_at = separator(self.last_row(), item.row).to_vec();
            self.end_rows()?;
            self.continues_at = continues_at;
        }
        self.last_row_at = self.rows.len();
        Run::write(&mut self.rows, item.row, item.count);
        Ok(())
    }

    fn last_row(&self) -> &[u8] {
        Run(&self.rows[self.last_row_at..]).next().expect("a row was gathered").0
    }

    fn end_rows(&mut self) -> Result<(), RunError> {
        if self.rows.is_empty() {
            return Ok(());
        }
        let (key, mut rows) = (std::mem::take(&mut self.key), std::mem::take(&mut self.rows));
        if let Some(TableTotals { greatest_row: Some(greatest), .. }) = &mut self.table
            && let Some((last, _)) = Run(&rows[self.last_row_at..]).next()
            && compare(last, greatest).is_gt()
        {
            last[..last.len().min(GREATEST_ROW_BYTES)].clone_into(greatest);
        }
        self.write_entry(&key, Some(&rows))?;
        rows.clear();
        self.continues_at.clear();
        (self.key, self.rows) = (key, rows);
        Ok(())
    }

    fn end_table(&mut self) -> Result<(), RunError> {
        self.end_rows()?;
        if let Some(table) = self.table.take() {
            write_unsigned(&mut self.summaries, table.name.bits());
            write_unsigned(&mut self.summaries, table.bytes);
            write_bytes(&mut self.summaries, &table.greatest_row.unwrap_or_default());
            self.bytes += table.bytes;
        }
        Ok(())
    }

    fn write_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), RunError> {
        let size = key.len() + value.map_or(0, <[u8]>::len) + 2;
        if self.block.len() + size > BLOCK_BYTES {
            self.end_block()?;
        }
        let totals = self.table.as_mut().expect("an entry has a table");
        totals.bytes += size as u64;
        let table = totals.name;
        if self.block.is_empty() {
            self.write_fence(table, key);
        }
        Entry { table, key, value }.write(self.previous.0.filter(|_| !self.block.is_empty()), &mut self.block);
        self.partition.hashes.push(filter_hash(table, key));
        self.previous.0 = Some(table);
        key.clone_into(&mut self.previous.1);
        Ok(())
    }

    fn write_fence(&mut self, table: TableName, key: &[u8]) {
        let key = if self.previous.0 != Some(table) {
            &[]
        } else if self.continues_at.is_empty() {
            separator(&self.previous.1, key)
        } else {
            key
        };
        self.partition.fences.push(table, key, &self.continues_at);
        if self.blocks.is_multiple_of(PARTITION_BLOCKS) {
            self.partition_fences.push(table, key, &self.continues_at);
        }
    }

    fn end_block(&mut self) -> Result<(), RunError> {
        if self.block.is_empty() {
            return Ok(());
        }
        block::seal(&self.block, block_seed(self.id, self.blocks), &mut self.partition.sealed);
        let end = u32::try_from(self.partition.sealed.len()).expect("a partition is under 4 GiB");
        self.partition.ends.push(end.to_le_bytes());
        self.block.clear();
        self.blocks += 1;
        if self.blocks.is_multiple_of(PARTITION_BLOCKS) { self.end_partition() } else { Ok(()) }
    }

    fn end_partition(&mut self) -> Result<(), RunError> {
        let OpenPartition { sealed, ends, fences, hashes } = &mut self.partition;
        if ends.is_empty() {
            return Ok(());
        }
        let (blocks_len, mut index) = (sealed.len() as u32, Vec::new());
        let filter_words = write_filter(hashes, &mut index);
        index.extend_from_slice(ends.as_flattened());
        fences.finish(&mut index);
        block::seal(&index, index_seed(self.id, self.partitions.len()), sealed);

        let placed = self.out.append(sealed)?;
        match self.extents.last_mut() {
            Some(last) if last.object == placed.object && last.offset + u64::from(last.len) == placed.offset => {
                last.len += placed.len;
            }
            _ => self.extents.push(placed),
        }
        let extent = self.extents.len() - 1;
        self.partitions.push(Partition {
            extent: extent as u32,
            offset: self.extents[extent].len - placed.len,
            blocks_len,
            index_len: placed.len - blocks_len,
            filter_words,
            cached_at: AtomicU64::new(0),
        });
        sealed.clear();
        ends.clear();
        hashes.clear();
        Ok(())
    }

    /// `None` if there was nothing to write. The caller estimates the garbage.
    pub fn finish(mut self) -> Result<Option<SortedRun>, RunError> {
        self.end_table()?;
        self.end_block()?;
        self.end_partition()?;
        let mut fences = Vec::new();
        self.partition_fences.finish(&mut fences);
        Ok((self.blocks > 0).then(|| SortedRun {
            id: self.id,
            extents: self.extents.into(),
            partitions: self.partitions.into(),
            fences: fences.into(),
            summaries: self.summaries.into(),
            blocks: self.blocks,
            bytes: self.bytes,
            garbage_bytes: 0,
        }))
    }
}
