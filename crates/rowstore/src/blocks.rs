//! Rows that are only appended, in blocks of [packed](crate::packed) pages. Each page is one entry of a map.

use freshet_plan::Type;
use freshet_protocol::{Timestamp, Vnode};
use freshet_rows::{BATCH_BYTES_MAX, varint};
use freshet_state::{Key, Map};

use crate::packed::{PackedPage, Packer};
use crate::pages::{fetch, page_numbers};
use crate::scan::PackedRows;
use crate::{FieldBuffer, RowId, Rows, Sortable, StoredRow};

/// An id is the number of a page, and then so many bits for the row's place in it.
const ROW_BITS: u32 = u8::BITS;
/// A page ends once its rows take this much in the row codec, since it is read from disk as a whole.
const PAGE_BYTES_MAX: usize = 16 * 1024;
/// The number of a page is that of its block, and then so many bits for its place in that.
const PAGE_BITS: u32 = 6;
pub(crate) const BLOCK_ID_BITS: u32 = PAGE_BITS + ROW_BITS;
pub const BLOCK_ROWS_MAX: usize = 8192;

/// Rows that are appended together, and may be removed together, in the form in which they are stored.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub number: u64,
    pages: &'a [u8],
}

/// How many of the first rows it takes to reach either limit.
fn reaching(rows: &[StoredRow], len_max: usize, bytes_max: usize) -> usize {
    let starts = rows.iter().scan(0, |end, row| Some(std::mem::replace(end, *end + row.bytes.len())));
    starts.take(len_max).take_while(|start| *start < bytes_max).count()
}

fn with_ids<'a>(pages: impl Iterator<Item = (u64, &'a [u8])>) -> (Vec<RowId>, Rows<'a>) {
    let (mut ids, mut rows) = (Vec::new(), PackedRows::default());
    for (number, page) in pages.map(|(number, page)| (number, PackedPage(page))) {
        ids.extend((number << ROW_BITS..).take(page.len()).map(RowId));
        rows.push(page, (0..page.len()).map(|place| place as u8));
    }
    (ids, Rows::Packed(rows))
}

/// The rows in the row codec, with NULL in the columns that are not kept.
fn unpack<'a>(
    rows: &Rows,
    types: &[Type],
    is_kept: impl Fn(usize) -> bool,
    plain: &'a mut Vec<u8>,
) -> Vec<StoredRow<'a>> {
    let mut buffer = FieldBuffer::default();
    let (fields, mut ends) = (rows.fields(types, is_kept, &mut buffer), vec![0]);
    for row in 0..rows.len() {
        fields.iter().for_each(|fields| plain.extend_from_slice(fields.get(row).unwrap_or(&&[0xff][..])));
        ends.push(plain.len());
    }
    ends.windows(2)
        .zip(rows.counts())
        .map(|(ends, count)| StoredRow { bytes: &plain[ends[0]..ends[1]], count })
        .collect()
}

impl<'a> Block<'a> {
    /// How many of the first rows fit into a block, whichever order they are put in.
    pub fn fitting(rows: &[StoredRow]) -> usize {
        // Each page but the last has the most rows or the most bytes, and so weighs at least as much as the second.
        let (mut weight, mut bytes) = (0, 0);
        let fits = |row: &&StoredRow| {
            weight += PAGE_BYTES_MAX.min((PAGE_BYTES_MAX >> ROW_BITS) + row.bytes.len());
            bytes += row.bytes.len();
            weight <= PAGE_BYTES_MAX << PAGE_BITS && bytes < BATCH_BYTES_MAX
        };
        rows.iter().take(BLOCK_ROWS_MAX).take_while(fits).count().max(rows.len().min(1))
    }

    /// Writes as many of the first rows as fit into a block, and returns how many those are.
    pub fn write(number: u64, time: Timestamp, types: &[Type], rows: &[StoredRow], out: &mut Vec<u8>) -> usize {
        varint::put(out, number);
        let (mut ends, rows) = (vec![0], &rows[..reaching(rows, BLOCK_ROWS_MAX, BATCH_BYTES_MAX)]);
        while let Some(&end) = ends.last().filter(|end| **end < rows.len() && ends.len() <= 1 << PAGE_BITS) {
            ends.push(end + reaching(&rows[end..], 1 << ROW_BITS, PAGE_BYTES_MAX));
        }
        let len = ends[ends.len() - 1];
        let (packer, mut page) = (Packer::new(types, &rows[..len]), Vec::new());
        for bounds in ends.windows(2) {
            page.clear();
            packer.write(bounds[0]..bounds[1], time, &mut page);
            varint::put_bytes(out, &page);
        }
        len
    }

    /// The block that [`Block::write`] has written.
    pub fn read(mut bytes: &'a [u8]) -> Self {
        Self { number: varint::take(&mut bytes).expect("a block has a number"), pages: bytes }
    }

    fn pages(mut self) -> impl Iterator<Item = (u64, &'a [u8])> {
        (self.number << PAGE_BITS..).zip(std::iter::from_fn(move || varint::take_bytes(&mut self.pages)))
    }

    pub fn row_count(self) -> usize {
        self.pages().map(|(_, page)| PackedPage(page).len()).sum()
    }

    pub fn rows(self) -> (Vec<RowId>, Rows<'a>) {
        with_ids(self.pages())
    }
}

/// A map that holds blocks.
pub struct Blocks<'a>(pub Map<'a>);

impl Blocks<'_> {
    /// The vnode must have no block of this number.
    pub fn append(&mut self, vnode: Vnode, block: Block) {
        block.pages().for_each(|(number, page)| self.0.put(Key::new(vnode, Sortable::new(number).bytes()), page));
    }

    fn pages(&self, vnode: Vnode, block: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let page = move |number: u64| Some((number, self.0.get(Key::new(vnode, Sortable::new(number).bytes()))?));
        (block << PAGE_BITS..(block + 1) << PAGE_BITS).map_while(page)
    }

    /// The numbers of a vnode's blocks, in order.
    pub fn all(&self, vnode: Vnode) -> Vec<u64> {
        let mut blocks = Vec::from_iter(page_numbers(&self.0, vnode).into_iter().map(|page| page >> PAGE_BITS));
        blocks.dedup();
        blocks
    }

    /// There are none if the block is not here.
    pub fn rows(&self, vnode: Vnode, block: u64) -> (Vec<RowId>, Rows<'_>) {
        with_ids(self.pages(vnode, block))
    }

    /// As [`Blocks::rows`], for one block after another.
    pub fn rows_of_all(&self, vnode: Vnode, blocks: &[u64]) -> (Vec<RowId>, Rows<'_>) {
        with_ids(blocks.iter().flat_map(|block| self.pages(vnode, *block)))
    }

    /// The time that a block was written with, if it is here.
    pub fn time(&self, vnode: Vnode, block: u64) -> Option<Timestamp> {
        self.pages(vnode, block).next().map(|(_, page)| PackedPage(page).time())
    }

    pub fn remove(&mut self, vnode: Vnode, block: u64) {
        for number in Vec::from_iter(self.pages(vnode, block).map(|(number, _)| number)) {
            self.0.remove(Key::new(vnode, Sortable::new(number).bytes()));
        }
    }

    /// Removes some rows of a block. The others get new ids. `stays` has an element for each row, and at least one is true.
    pub fn retain(&mut self, vnode: Vnode, block: u64, types: &[Type], stays: &[bool]) {
        let ((_, old), time) = (self.rows(vnode, block), self.time(vnode, block).expect("the block is here"));
        let (mut plain, mut bytes) = (Vec::new(), Vec::new());
        let rows = unpack(&old, types, |_| true, &mut plain).into_iter().zip(stays);
        let rows = Vec::from_iter(rows.filter_map(|(row, stays)| stays.then_some(row)));
        assert_eq!(Block::write(block, time, types, &rows, &mut bytes), rows.len(), "fewer rows fit into a block");
        self.remove(vnode, block);
        self.append(vnode, Block::read(&bytes));
    }

    /// Makes all but some columns of a block NULL. Its rows keep their ids. Returns how many they are, and their former size.
    pub fn erase(
        &mut self,
        vnode: Vnode,
        block: u64,
        types: &[Type],
        is_kept: impl Fn(usize) -> bool,
    ) -> (usize, usize) {
        let (mut erased, mut len, mut bytes) = (Vec::new(), 0, 0);
        for (number, page) in self.pages(vnode, block) {
            let ((_, old), mut plain) = (with_ids([(number, page)].into_iter()), Vec::new());
            let (rows, mut new) = (unpack(&old, types, &is_kept, &mut plain), Vec::new());
            Packer::new(types, &rows).write(0..rows.len(), PackedPage(page).time(), &mut new);
            erased.push((number, new));
            (len, bytes) = (len + old.len(), bytes + page.len());
        }
        // A map gives memory back when entries are removed, and not when they shrink.
        self.remove(vnode, block);
        erased.iter().for_each(|(number, page)| self.0.put(Key::new(vnode, Sortable::new(*number).bytes()), page));
        (len, bytes)
    }

    /// The rows with these ids, and the size of their pages. It is quickest if they ascend.
    pub fn read(&self, ids: &[(Vnode, RowId)]) -> (Rows<'_>, usize) {
        let page_of = |(vnode, id): &(Vnode, RowId)| (*vnode, id.0 >> ROW_BITS);
        let by_page = Vec::from_iter(ids.chunk_by(|a, b| page_of(a) == page_of(b)));
        let (mut rows, mut bytes) = (PackedRows::default(), 0);
        for (ids, page) in by_page.iter().zip(fetch(&self.0, by_page.iter().map(|ids| page_of(&ids[0])))) {
            bytes += page.len();
            rows.push(PackedPage(page), ids.iter().map(|(_, id)| id.0 as u8));
        }
        (Rows::Packed(rows), bytes)
    }
}
