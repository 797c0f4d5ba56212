//! Reads sorted runs in order and adds them up, a partition of each at a time and past the cache.

use std::cmp::Ordering;
use std::ops::Range;

use freshet_protocol::Extent;
use freshet_protocol::runs::{RunError, RunReader};

use super::SortedRun;
use super::block::{self, Entry};
use super::partition::{PARTITION_BLOCKS, block_seed};
use crate::order::compare;
use crate::record::Reader;
use crate::run::Run;
use crate::table::{Kind, TableName};

/// One row of an index with its count. For a map, `row` is the key's value, and a count of zero is a tombstone.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    pub table: TableName,
    pub key: &'a [u8],
    pub row: &'a [u8],
    pub count: i64,
}

impl Item<'_> {
    /// The order of a run. Two values of one key in a map are equal.
    #[inline]
    pub fn order(&self, other: &Item) -> Ordering {
        let by_key = self.table.cmp(&other.table).then_with(|| compare(self.key, other.key));
        if self.table.kind() == Kind::Map { by_key } else { by_key.then_with(|| compare(self.row, other.row)) }
    }

    /// Adds an older item of the same place.
    #[inline]
    pub fn absorb(&mut self, older: &Item) {
        if self.table.kind() != Kind::Map {
            self.count = self.count.wrapping_add(older.count);
        }
    }
}

/// Neighbouring blocks of one partition.
pub struct Stretch {
    pub extent: Extent,
    pub first_block: u32,
}

impl Stretch {
    /// All blocks of a partition.
    pub fn of_partition(run: &SortedRun, partition: usize) -> Self {
        let extent = run.extent_of(partition, 0..run.partitions[partition].blocks_len);
        Self { extent, first_block: partition as u32 * PARTITION_BLOCKS }
    }
}

/// A cursor over some stretches of one run.
pub struct Scan<'a> {
    run: &'a SortedRun,
    unread: std::vec::IntoIter<Stretch>,
    /// The contents of the present stretch. The ranges below are in it.
    contents: Vec<u8>,
    next_entry: usize,
    table: TableName,
    key: Range<usize>,
    row: Range<usize>,
    count: i64,
    later_rows: Range<usize>,
}

impl<'a> Scan<'a> {
    pub fn new(run: &'a SortedRun, stretches: Vec<Stretch>) -> Self {
        Self {
            run,
            unread: stretches.into_iter(),
            contents: Vec::new(),
            next_entry: 0,
            table: TableName::default(),
            key: 0..0,
            row: 0..0,
            count: 0,
            later_rows: 0..0,
        }
    }

    pub fn of_all(run: &'a SortedRun) -> Self {
        Self::new(run, (0..run.partitions.len()).map(|partition| Stretch::of_partition(run, partition)).collect())
    }

    #[inline]
    fn item(&self) -> Item<'_> {
        let (key, row) = (&self.contents[self.key.clone()], &self.contents[self.row.clone()]);
        Item { table: self.table, key, row, count: self.count }
    }

    /// Moves to the next item, and says whether there is one.
    #[inline]
    fn advance(&mut self, reader: &dyn RunReader) -> Result<bool, RunError> {
        while self.later_rows.is_empty() && self.next_entry == self.contents.len() {
            let Some(stretch) = self.unread.next() else { return Ok(false) };
            self.read(reader, stretch)?;
        }
        self.parse().map(|()| true).ok_or_else(|| self.run.senseless())
    }

    fn read(&mut self, reader: &dyn RunReader, stretch: Stretch) -> Result<(), RunError> {
        self.next_entry = 0;
        reader.read(&[stretch.extent], &mut |_, mut stored| {
            self.contents.clear();
            let is_whole = stored.len() == stretch.extent.len as usize;
            let mut number = stretch.first_block;
            while block::open(&mut stored, block_seed(self.run.id, number), &mut self.contents).is_some() {
                if stored.is_empty() {
                    return is_whole;
                }
                number += 1;
            }
            false
        })
    }

    #[inline]
    fn parse(&mut self) -> Option<()> {
        let range_of = |part: &[u8]| {
            let start = part.as_ptr().addr() - self.contents.as_ptr().addr();
            start..start + part.len()
        };
        if self.later_rows.is_empty() {
            let mut input = Reader(&self.contents[self.next_entry..]);
            let entry = Entry::read(&mut input, self.table)?;
            self.next_entry = self.contents.len() - input.0.len();
            self.table = entry.table;
            self.key = range_of(entry.key);
            if entry.table.kind() == Kind::Map {
                self.row = entry.value.map_or(0..0, range_of);
                self.count = entry.value.is_some().into();
                return Some(());
            }
            self.later_rows = range_of(entry.value?);
        }
        let mut rows = Run(&self.contents[self.later_rows.clone()]);
        let (row, count) = rows.next()?;
        self.row = range_of(row);
        self.count = count;
        self.later_rows.start = self.later_rows.end - rows.0.len();
        Some(())
    }
}

/// Visits what the scans add up to, in order. They are given newest first. Tombstones and counts of zero are visited.
/// It stops when `visit` returns false.
pub fn merge(
    reader: &dyn RunReader,
    mut scans: Vec<Scan>,
    mut visit: impl FnMut(Item) -> Result<bool, RunError>,
) -> Result<(), RunError> {
    // The scans that are at the least item. At first all have to move.
    let mut least: Vec<usize> = (0..scans.len()).collect();
    loop {
        while let Some(number) = least.pop() {
            if !scans[number].advance(reader)? {
                scans.remove(number);
            }
        }
        let Some(mut item) = scans.first().map(Scan::item) else { return Ok(()) };
        least.push(0);
        for (number, scan) in scans.iter().enumerate().skip(1) {
            let other = scan.item();
            match other.order(&item) {
                Ordering::Greater => continue,
                Ordering::Equal => item.absorb(&other),
                Ordering::Less => {
                    item = other;
                    least.clear();
                }
            }
            least.push(number);
        }
        if !visit(item)? {
            return Ok(());
        }
    }
}
