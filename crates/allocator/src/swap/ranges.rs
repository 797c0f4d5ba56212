//! Hands out ranges of the arena's addresses, by best fit.
//!
//! It allocates only the nodes of B-trees. They are too small to be swapped, so it never re-enters itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The free ranges as start and length, and again as length and start. No two touch.
pub struct Ranges {
    by_start: BTreeMap<usize, usize>,
    by_length: BTreeSet<(usize, usize)>,
}

impl Ranges {
    /// Nothing is free.
    pub const fn new() -> Self {
        Self { by_start: BTreeMap::new(), by_length: BTreeSet::new() }
    }

    /// Returns the start of a range of this length.
    pub fn allocate(&mut self, bytes: usize) -> Option<usize> {
        let &(_, start) = self.by_length.range((bytes, 0)..).next()?;
        self.allocate_at(start, bytes).then_some(start)
    }

    /// Takes so many bytes from the front of the free range that begins at `start`, if there is one that has them.
    pub fn allocate_at(&mut self, start: usize, bytes: usize) -> bool {
        let Some(&length) = self.by_start.get(&start).filter(|length| **length >= bytes) else { return false };
        self.remove(start, length);
        if length > bytes {
            self.insert(start + bytes, length - bytes);
        }
        true
    }

    /// Takes back a range that was handed out, or the end of one.
    pub fn free(&mut self, Range { mut start, mut end }: Range<usize>) {
        if let Some(&length) = self.by_start.get(&end) {
            self.remove(end, length);
            end += length;
        }
        if let Some((&earlier, &length)) = self.by_start.range(..start).next_back()
            && earlier + length == start
        {
            self.remove(earlier, length);
            start = earlier;
        }
        self.insert(start, end - start);
    }

    pub fn is_free(&self, range: Range<usize>) -> bool {
        self.by_start.range(..=range.start).next_back().is_some_and(|(start, length)| start + length >= range.end)
    }

    fn insert(&mut self, start: usize, length: usize) {
        self.by_start.insert(start, length);
        self.by_length.insert((length, start));
    }

    fn remove(&mut self, start: usize, length: usize) {
        self.by_start.remove(&start);
        self.by_length.remove(&(length, start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_never_overlap_and_all_come_back() {
        let (mut ranges, mut held, mut random) = (Ranges::new(), Vec::<Range<usize>>::new(), 1_usize);
        ranges.free(0..1 << 17);
        for _ in 0..5000 {
            random = random.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
            let bytes = (1 + (random >> 60)) << ((random >> 32) % 11);
            match ranges.allocate(bytes) {
                Some(start) => {
                    assert!(held.iter().all(|other| other.end <= start || start + bytes <= other.start));
                    held.push(start..start + bytes);
                }
                None => ranges.free(held.swap_remove((random >> 16) % held.len())),
            }
            assert!(held.iter().all(|range| !ranges.is_free(range.end - 1..range.end)));
        }
        held.into_iter().for_each(|range| ranges.free(range));
        assert_eq!(ranges.by_start, [(0, 1 << 17)].into());
    }
}
