//! Rows that are filed by a hash, so that they can be found again and removed. Each page of them is one entry of a map.
//!
//! A page is a header with the length and the count of each row, and then the rows.

use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, varint};
use freshet_state::{Key, Map, Update};

use crate::{BLOCK_ROWS_MAX, RowId, Sortable};

/// An id is the number of a page, and then so many bits for the row's place in it.
const ROW_BITS: u32 = 5;
const PAGE_ROWS_MAX: usize = 1 << ROW_BITS;

/// So many copies of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredRow<'a> {
    pub bytes: &'a [u8],
    pub count: i64,
}

/// What a change has done to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Came,
    Stayed,
    Went,
}

/// The rows of one page.
#[derive(Default)]
struct Page<'a> {
    header: &'a [u8],
    rows: &'a [u8],
}

impl<'a> Page<'a> {
    #[inline]
    fn read(mut bytes: &'a [u8]) -> Self {
        Self { header: varint::take_bytes(&mut bytes).expect("a page has a header"), rows: bytes }
    }

    fn write(rows: &[StoredRow], out: &mut Vec<u8>) {
        let start = out.len();
        out.push(0);
        for row in rows {
            varint::put(out, (row.bytes.len() as u64) << 1 | u64::from(row.count != 1));
            if row.count != 1 {
                varint::put_signed(out, row.count);
            }
        }
        varint::close_bytes(out, start);
        rows.iter().for_each(|row| out.extend_from_slice(row.bytes));
    }

    fn with_ids(self, page: u64) -> impl Iterator<Item = (RowId, StoredRow<'a>)> {
        (page << ROW_BITS..).map(RowId).zip(self).filter(|(_, row)| row.count != 0)
    }
}

impl<'a> Iterator for Page<'a> {
    type Item = StoredRow<'a>;

    #[inline]
    fn nth(&mut self, skipped: usize) -> Option<StoredRow<'a>> {
        // Most rows are short and are there once, and then each has one byte of the header.
        let heads = self.header.get(..skipped)?;
        let (bits, sum) = heads.iter().fold((0, 0), |(bits, sum), head| (bits | head, sum + usize::from(*head)));
        if bits & 0x81 == 0 {
            (self.header, self.rows) = (&self.header[skipped..], &self.rows[sum / 2..]);
        } else {
            (0..skipped).for_each(|_| _ = self.next());
        }
        self.next()
    }

    #[inline]
    fn next(&mut self) -> Option<StoredRow<'a>> {
        let head = varint::take(&mut self.header)?;
        let count = if head & 1 == 0 { 1 } else { varint::take_signed(&mut self.header)? };
        Some(StoredRow { bytes: self.rows.split_off(..(head >> 1) as usize)?, count })
    }
}

/// The numbers of a vnode's pages, in order.
pub(crate) fn page_numbers(map: &Map, vnode: Vnode) -> Vec<u64> {
    let mut numbers = Vec::new();
    map.for_each(vnode, |mut key, _| numbers.push(Sortable::take(&mut key)));
    numbers.sort_unstable();
    numbers
}

pub(crate) fn fetch<'a>(map: &'a Map, pages: impl Iterator<Item = (Vnode, u64)>) -> Vec<&'a [u8]> {
    let names: Vec<_> = pages.map(|(vnode, number)| (vnode, Sortable::new(number))).collect();
    let keys: Vec<Key> = names.iter().map(|(vnode, name)| Key::new(*vnode, name.bytes())).collect();
    let keys = keys.chunks(map.prefetch_keys()).inspect(|keys| map.prefetch(keys)).flatten();
    let pages = keys.map(|key| map.get(*key).expect("an id names a stored row"));
    // The probe has read a page's first cache line, and its header may reach into the next two.
    pages
        .inspect(|page| [64, 128].into_iter().for_each(|at| freshet_state::prefetch(page.as_ptr().wrapping_add(at))))
        .collect()
}

/// A map that holds pages.
pub struct Pages<'a>(pub Map<'a>);

impl Pages<'_> {
    /// The numbers of all of a vnode's pages, in parts of a like size.
    pub fn all(&self, vnode: Vnode) -> Vec<Vec<u64>> {
        let numbers = page_numbers(&self.0, vnode);
        let page_bytes = self.0.size(vnode) as usize / numbers.len().max(1);
        numbers.chunks((BATCH_BYTES_MAX / page_bytes.max(1)).clamp(1, BLOCK_ROWS_MAX)).map(<[u64]>::to_vec).collect()
    }

    /// All rows of these pages.
    pub fn rows(&self, vnode: Vnode, pages: &[u64]) -> Vec<(RowId, StoredRow<'_>)> {
        let fetched = fetch(&self.0, pages.iter().map(|number| (vnode, *number)));
        pages.iter().zip(fetched).flat_map(|(number, page)| Page::read(page).with_ids(*number)).collect()
    }

    /// The rows with these ids, and the size of their pages. It is quickest if they ascend.
    pub fn read(&self, ids: &[(Vnode, RowId)]) -> (Vec<StoredRow<'_>>, usize) {
        let page_of = |(vnode, id): &(Vnode, RowId)| (*vnode, id.0 >> ROW_BITS);
        let by_page = || ids.chunk_by(|a, b| page_of(a) == page_of(b) && a.1.0 < b.1.0);
        let (mut rows, mut bytes) = (Vec::with_capacity(ids.len()), 0);
        for (ids, page) in by_page().zip(fetch(&self.0, by_page().map(|ids| page_of(&ids[0])))) {
            bytes += page.len();
            let (mut page, mut next) = (Page::read(page), 0);
            for (_, id) in ids {
                let place = id.0 as usize % PAGE_ROWS_MAX;
                let row = page.nth(place - next).expect("an id names a stored row");
                freshet_state::prefetch(row.bytes.as_ptr());
                rows.push(row);
                next = place + 1;
            }
        }
        (rows, bytes)
    }

    /// Announces calls of [`Pages::add`] with these hashes.
    pub fn prefetch(&self, hashes: impl Iterator<Item = (Vnode, u32)>) {
        let names: Vec<_> = hashes.map(|(vnode, hash)| (vnode, Sortable::new(u64::from(hash >> ROW_BITS)))).collect();
        self.0.prefetch(&Vec::from_iter(names.iter().map(|(vnode, name)| Key::new(*vnode, name.bytes()))));
    }

    /// Adds copies of a row, or removes them. A row must always come with the same hash. If it takes the place of another
    /// with that hash, it gets that one's id. The result is `None` if the row's count does not fit.
    pub fn add(&mut self, vnode: Vnode, hash: u32, change: StoredRow) -> Option<(RowId, Presence)> {
        // A full page keeps its vacant places, and so tells a search to go on in the next one.
        let (mut number, mut vacancy) = (u64::from(hash >> ROW_BITS), None);
        let (id, old_count) = 'search: loop {
            let page = self.0.get(Key::new(vnode, Sortable::new(number).bytes())).map(Page::read);
            let mut id = number << ROW_BITS;
            for row in page.unwrap_or_default() {
                if row.count == 0 {
                    vacancy.get_or_insert(id);
                } else if row.bytes == change.bytes {
                    break 'search (id, row.count);
                }
                id += 1;
            }
            if id >> ROW_BITS == number {
                break (vacancy.unwrap_or(id), 0);
            }
            number += 1;
        };
        let count = old_count.checked_add(change.count)?;
        self.set(vnode, RowId(id), StoredRow { bytes: if count == 0 { &[] } else { change.bytes }, count });
        let presence = match (old_count != 0, count != 0) {
            (false, true) => Presence::Came,
            (true, false) => Presence::Went,
            _ => Presence::Stayed,
        };
        Some((RowId(id), presence))
    }

    /// Removes all copies of a stored row.
    pub fn remove(&mut self, vnode: Vnode, id: RowId) {
        self.set(vnode, id, StoredRow { bytes: &[], count: 0 });
    }

    fn set(&mut self, vnode: Vnode, RowId(id): RowId, row: StoredRow) {
        let place = id as usize % PAGE_ROWS_MAX;
        self.0.update(Key::new(vnode, Sortable::new(id >> ROW_BITS).bytes()), |page, out| {
            let mut rows: Vec<StoredRow> = page.map(Page::read).unwrap_or_default().collect();
            rows.resize(rows.len().max(place + 1), row);
            rows[place] = row;
            while rows.len() < PAGE_ROWS_MAX && rows.pop_if(|row| row.count == 0).is_some() {}
            Page::write(&rows, out);
            if rows.is_empty() { Update::Remove } else { Update::Put }
        });
    }
}
