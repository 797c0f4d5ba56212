//! Sorts items that point at more bytes than may fit in memory.
//!
//! An ordinary sort would miss a page of the swap file at nearly every comparison, and so would whoever reads the items
//! afterwards. This one sorts *runs* that fit, and copies the bytes of each in its order. Merging the runs, and reading the
//! result, then goes through each copy from its start to its end.

use std::cmp::Ordering;

use freshet_limits::{before_allocating, interruption_point};

/// About how many bytes the items of a run take, with what they point at.
const RUN_BYTES: usize = 8 << 20;
/// Up to so many bytes are sorted where they are.
pub const DIRECT_BYTES_MAX: usize = 2 * RUN_BYTES;

/// Something that points at `N` strings of bytes.
pub trait Item<'a, const N: usize>: Copy {
    fn parts(&self) -> [&'a [u8]; N];

    /// The same, but pointing at these copies of its parts.
    fn moved(&self, parts: [&'a [u8]; N]) -> Self;

    fn size(&self) -> usize {
        size_of::<Self>() + self.parts().iter().map(|part| part.len()).sum::<usize>()
    }
}

impl<'a> Item<'a, 1> for (&'a [u8], i64) {
    fn parts(&self) -> [&'a [u8]; 1] {
        [self.0]
    }

    fn moved(&self, [value]: [&'a [u8]; 1]) -> Self {
        (value, self.1)
    }
}

/// The items point into `copies` afterwards.
pub fn sort_in_runs<'a, const N: usize, T: Item<'a, N>>(
    items: &mut [T],
    copies: &'a mut Vec<u8>,
    order: impl Fn(&T, &T) -> Ordering + Copy,
) {
    let bytes = items.iter().map(T::size).sum::<usize>() - size_of_val(items);
    before_allocating(bytes);
    *copies = Vec::with_capacity(bytes);
    let mut rest = &mut *items;
    while !rest.is_empty() {
        let mut size = 0;
        let fitting = rest.iter().take_while(|item| {
            let has_room = size < RUN_BYTES;
            size += item.size();
            has_room
        });
        let len = fitting.count();
        let run = rest.split_off_mut(..len).expect("no more than there are");
        run.sort_unstable_by(order);
        run.iter().flat_map(T::parts).for_each(|part| copies.extend_from_slice(part));
        interruption_point();
    }
    let mut copies = &copies[..];
    for item in &mut *items {
        *item = item.moved(item.parts().map(|part| copies.split_off(..part.len()).expect("it has been copied")));
    }
    // A stable sort finds the runs, and merges them.
    items.sort_by(|a, b| {
        interruption_point();
        order(a, b)
    });
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use freshet_rows::key_hash;

    use super::*;

    const PAGE_BYTES: usize = 8 << 10;

    /// Counts the misses of a memory that has room for two runs. It evicts the page that came first.
    #[derive(Default)]
    struct Memory {
        pages: indexmap::IndexSet<usize>,
        misses: usize,
    }

    impl Memory {
        fn touch(&mut self, bytes: &[u8]) {
            let (page, room) = (bytes.as_ptr() as usize / PAGE_BYTES, DIRECT_BYTES_MAX / PAGE_BYTES);
            if self.pages.insert(page) {
                if self.pages.len() > room {
                    self.pages.swap_remove_index(self.misses % room);
                }
                self.misses += 1;
            }
        }
    }

    #[test]
    fn large_sort_passes_memory_never_since_it_reads_each_page_a_few_times() {
        let (len, width) = (200_000_u64, 256);
        let value = |number: u64| key_hash(&(number % 150_000).to_le_bytes()).to_be_bytes().repeat(width / 8);
        let bytes: Vec<u8> = (0..len).flat_map(value).collect();
        let mut items: Vec<(&[u8], i64)> = bytes.chunks(width).zip(0..).collect();
        let (mut expected, mut copies, memory) = (items.clone(), Vec::new(), RefCell::new(Memory::default()));
        expected.sort_unstable();

        sort_in_runs(&mut items, &mut copies, |a, b| {
            [a, b].iter().for_each(|item| memory.borrow_mut().touch(item.0));
            a.cmp(b)
        });
        items.iter().for_each(|item| memory.borrow_mut().touch(item.0));
        assert!(items == expected);
        let misses_per_page = memory.into_inner().misses / (bytes.len() / PAGE_BYTES);
        assert!(misses_per_page <= 6, "{misses_per_page}");
    }
}
