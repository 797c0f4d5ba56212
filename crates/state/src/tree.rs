//! The rows of a key that has too many for one run: a B-tree whose leaves are runs.
//!
//! A leaf is filed under a bound that is at most its first row and above all rows of the leaves before it. None is empty.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use crate::memory::block_size;
use crate::order::{Sorted, SortedBuf, compare};
use crate::run::{RUN_BYTES_MAX, Run};

/// About what a leaf costs beyond its allocation: its bound, and its place in the tree.
const LEAF_OVERHEAD_BYTES: usize = 80;
/// Rows that begin alike have long bounds, each of which is a small allocation that can't go to the swap file. So a leaf is
/// not split before it is this many times as long as its bound, of which at most [`RUN_BYTES_MAX`] count.
const LEAF_BYTES_PER_BOUND_BYTE: usize = 32;

#[derive(Default)]
pub(crate) struct Tree {
    leaves: BTreeMap<SortedBuf, Vec<u8>>,
    size: usize,
    /// Of all leaves.
    capacity: usize,
}

/// Gives a leaf room for so many bytes, and for about one more row.
fn resize(leaf: &mut Vec<u8>, bytes: usize) {
    let capacity = block_size(bytes + bytes / 8);
    leaf.shrink_to(capacity);
    leaf.reserve_exact(capacity - leaf.len());
}

fn leaf_of(run: Run, bytes: usize) -> Vec<u8> {
    let mut leaf = Vec::new();
    resize(&mut leaf, bytes.max(run.0.len()));
    leaf.extend_from_slice(run.0);
    leaf
}

impl Tree {
    pub fn new(run: Run) -> Self {
        let leaf = leaf_of(run, 0);
        Self { capacity: leaf.capacity(), leaves: [(SortedBuf::default(), leaf)].into(), size: run.0.len() }
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn footprint(&self) -> usize {
        self.capacity + self.leaves.len() * LEAF_OVERHEAD_BYTES
    }

    /// Returns the row's new count.
    pub fn add(&mut self, row: &[u8], count: i64, scratch: &mut Vec<u8>) -> i64 {
        let upto = (Unbounded, Included(Sorted::new(row)));
        let Some((bound, leaf)) = self.leaves.range_mut::<Sorted, _>(upto).next_back() else {
            let first = self.leaves.pop_first().map(|(_, leaf)| leaf).unwrap_or_default();
            self.leaves.insert(SortedBuf::default(), first);
            return self.add(row, count, scratch);
        };
        let (place, old) = Run(leaf).locate(row);
        let (count, is_last) = (count.wrapping_add(old), place.end == leaf.len());
        scratch.clear();
        Run::write(scratch, row, count);
        self.size = self.size + scratch.len() - place.len();
        self.capacity -= leaf.capacity();
        let len = leaf.len();
        let needed = len.max(len + scratch.len() - place.len());
        if needed > leaf.capacity() {
            resize(leaf, needed);
        }
        leaf.resize(needed, 0);
        leaf.copy_within(place.end..len, place.start + scratch.len());
        leaf[place.start..][..scratch.len()].copy_from_slice(scratch);
        leaf.truncate(len + scratch.len() - place.len());

        let mut high = None;
        if Run(leaf).is_too_long() && leaf.len() > LEAF_BYTES_PER_BOUND_BYTE * bound.0.len().min(RUN_BYTES_MAX) {
            // Rows often arrive in order. Cutting before a new last row then leaves full leaves behind.
            high = Some(if is_last { split(leaf, place.start, RUN_BYTES_MAX) } else { split(leaf, leaf.len() / 2, 0) });
            leaf.shrink_to(block_size(if is_last { leaf.len() } else { leaf.len() + leaf.len() / 8 }));
        } else if 3 * leaf.len() < leaf.capacity() && leaf.len() < len {
            resize(leaf, leaf.len());
        }
        self.capacity += leaf.capacity() + high.as_ref().map_or(0, |(_, high)| high.capacity());
        if leaf.is_empty() {
            let bound = bound.clone();
            self.capacity -= self.leaves.remove(&bound).map_or(0, |leaf| leaf.capacity());
        }
        self.leaves.extend(high);
        count
    }

    /// The leaves that may have rows between these bounds.
    pub fn runs<'a>(
        &'a self,
        from: Bound<&[u8]>,
        to: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = Run<'a>> + Clone + use<'a> {
        self.leaves(from, to).map(|(_, leaf)| Run(leaf))
    }

    /// As [`Tree::runs`], in a type that has a name.
    pub fn leaves(&self, from: Bound<&[u8]>, to: Bound<&[u8]>) -> btree_map::Range<'_, SortedBuf, Vec<u8>> {
        let mut first = Sorted::new(&[]);
        if let Included(from) | Excluded(from) = from.map(Sorted::new)
            && let Some((bound, _)) = self.leaves.range::<Sorted, _>((Unbounded, Included(from))).next_back()
        {
            first = Sorted::new(&bound.0);
        }
        let to = match to.map(Sorted::new) {
            Included(to) | Excluded(to) if to < first => Excluded(first),
            to => to,
        };
        self.leaves.range::<Sorted, _>((Included(first), to))
    }

    pub fn remove_below(&mut self, bound: &[u8]) {
        while let Some(mut leaf) = self.leaves.first_entry() {
            let gone = Run(leaf.get()).split(|row| compare(row, bound).is_lt()).0.0.len();
            self.size -= gone;
            if gone < leaf.get().len() {
                leaf.get_mut().drain(..gone);
                break;
            }
            self.capacity -= leaf.remove().capacity();
        }
    }
}

/// Cuts a leaf of several rows near an offset, and returns the later part with its bound. That gets room for at least so many bytes.
fn split(leaf: &mut Vec<u8>, near: usize, bytes: usize) -> (SortedBuf, Vec<u8>) {
    let mut high = Run(leaf);
    let (before, first) = loop {
        let (before, mut ahead) = (high.next(), high);
        let first = ahead.next();
        if leaf.len() - high.0.len() >= near || ahead.0.is_empty() {
            break before.zip(first).map(|(before, first)| (before.0, first.0)).expect("the leaf has two rows");
        }
    };
    // Rows may be long, and the bound need only tell the two leaves apart.
    let common = before.iter().zip(first).take_while(|(a, b)| a == b).count();
    let (bound, high) = (SortedBuf(first[..=common].into()), leaf_of(high, bytes));
    leaf.truncate(leaf.len() - high.len());
    (bound, high)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_sort_passes_memory_never_since_long_bounds_are_few() {
        let row = |number: u32| [&[b'x'; 150][..], &number.to_be_bytes()].concat();
        for step in [1, 3571] {
            let (mut tree, mut scratch) = (Tree::default(), Vec::new());
            (0..10_000).for_each(|number| _ = tree.add(&row(number * step % 10_000), 1, &mut scratch));
            let rows = tree.runs(Unbounded, Unbounded).flatten().map(|(row, _)| row.to_vec());
            assert!(rows.eq((0..10_000).map(row)));
            let bound_bytes: usize = tree.leaves.keys().map(|bound| bound.0.len()).sum();
            assert_eq!(tree.capacity, tree.leaves.values().map(Vec::capacity).sum::<usize>());
            assert!(bound_bytes < tree.size() / 12, "{bound_bytes} of {}", tree.size());
        }
    }
}
