//! The rows of a key that has too many for one run: a B-tree whose leaves are runs.
//!
//! A leaf is filed under a bound that is at most its first row and above all rows of the leaves before it. None is empty.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use smallvec::SmallVec;

use crate::run::Run;

/// About what a leaf costs beyond its rows: its bound, its place in the tree and its spare capacity.
const LEAF_OVERHEAD_BYTES: usize = 192;

#[derive(Default)]
pub(crate) struct Tree {
    /// Bounds are short, so a search finds them in the tree's own nodes.
    leaves: BTreeMap<SmallVec<[u8; 16]>, Vec<u8>>,
    size: usize,
}

impl Tree {
    pub fn new(run: Run) -> Self {
        let mut tree = Self::default();
        tree.leaves.insert(SmallVec::new(), run.0.to_vec());
        tree.size = run.0.len();
        tree
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn footprint(&self) -> usize {
        self.size + self.leaves.len() * LEAF_OVERHEAD_BYTES
    }

    /// Returns the row's new count.
    pub fn add(&mut self, row: &[u8], count: i64, scratch: &mut Vec<u8>) -> i64 {
        let Some((bound, leaf)) = self.leaves.range_mut::<[u8], _>((Unbounded, Included(row))).next_back() else {
            let first = self.leaves.pop_first().map(|(_, leaf)| leaf).unwrap_or_default();
            self.leaves.insert(SmallVec::new(), first);
            return self.add(row, count, scratch);
        };
        let count = Run(leaf).add(row, count, scratch);
        self.size = self.size + scratch.len() - leaf.len();
        let run = Run(scratch);
        if run.0.is_empty() {
            let bound = bound.clone();
            self.leaves.remove(&bound);
        } else if run.is_too_long() {
            // Rows often arrive in order. Cutting before a new last row then leaves full leaves behind.
            let last = Run(scratch).next_back().filter(|(last, _)| *last == row);
            let (middle, _) = last.or_else(|| Run(scratch).nth(run.count() / 2)).expect("a long run has two rows");
            let (low, high) = run.split(|row| row < middle);
            *leaf = low.0.to_vec();
            // Rows may be long, and the bound need only tell the two leaves apart.
            let (before, _) = { low }.next_back().expect("the middle row is not the first");
            let common = before.iter().zip(middle).take_while(|(a, b)| a == b).count();
            self.leaves.insert(middle[..=common].into(), high.0.to_vec());
        } else {
            leaf.clear();
            leaf.extend_from_slice(run.0);
        }
        count
    }

    /// The leaves that may have rows between these bounds.
    pub fn runs<'a>(
        &'a self,
        from: Bound<&[u8]>,
        to: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = Run<'a>> + Clone + use<'a> {
        let mut first: &[u8] = &[];
        if let Included(from) | Excluded(from) = from
            && let Some((bound, _)) = self.leaves.range::<[u8], _>((Unbounded, Included(from))).next_back()
        {
            first = bound;
        }
        let to = match to {
            Included(to) | Excluded(to) if to < first => Excluded(first),
            to => to,
        };
        self.leaves.range::<[u8], _>((Included(first), to)).map(|(_, leaf)| Run(leaf))
    }

    pub fn remove_below(&mut self, bound: &[u8]) {
        while let Some(mut leaf) = self.leaves.first_entry() {
            let gone = Run(leaf.get()).split(|row| row < bound).0.0.len();
            self.size -= gone;
            if gone < leaf.get().len() {
                leaf.get_mut().drain(..gone);
                break;
            }
            leaf.remove();
        }
    }
}
