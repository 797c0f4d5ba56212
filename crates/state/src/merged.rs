//! The rows of a key that is partly in memory and partly in sorted runs: the sum of several ordered sequences.

use std::collections::btree_map;
use std::ops::Bound::{self, Unbounded};

use smallvec::SmallVec;

use crate::disk::{Leaves, Stored, StoredKey};
use crate::order::{SortedBuf, compare};
use crate::run::Run;
use crate::tree::Tree;

type Row<'a> = (&'a [u8], i64);

/// Rows in order from either end. Those whose counts cancel are skipped.
#[derive(Clone)]
pub(crate) struct Merged<'a> {
    sources: SmallVec<[Source<'a>; 2]>,
}

/// One ordered sequence. In order, it consists of `first`, `front`, `middle`, `back` and `last`.
#[derive(Clone)]
struct Source<'a> {
    first: Option<Row<'a>>,
    front: Run<'a>,
    middle: Middle<'a>,
    back: Run<'a>,
    last: Option<Row<'a>>,
}

/// Whole leaves.
#[derive(Clone)]
enum Middle<'a> {
    Tree(btree_map::Range<'a, SortedBuf, Vec<u8>>),
    Disk(Leaves<'a>),
}

impl<'a> Middle<'a> {
    fn take(&mut self, from_back: bool) -> Option<Run<'a>> {
        match (self, from_back) {
            (Middle::Tree(leaves), false) => leaves.next().map(|(_, leaf)| Run(leaf)),
            (Middle::Tree(leaves), true) => leaves.next_back().map(|(_, leaf)| Run(leaf)),
            (Middle::Disk(leaves), false) => leaves.next(),
            (Middle::Disk(leaves), true) => leaves.next_back(),
        }
    }
}

impl<'a> Source<'a> {
    fn of_run(front: Run<'a>) -> Self {
        Self { first: None, front, middle: Middle::Tree(btree_map::Range::default()), back: Run(&[]), last: None }
    }

    /// Only the first and the last leaf can have rows outside the bounds.
    fn of_leaves(mut middle: Middle<'a>, from: Bound<&[u8]>, to: Bound<&[u8]>) -> Self {
        let [front, back] = [(from, false), (to, true)].map(|(bound, from_back)| match bound {
            Unbounded => Run(&[]),
            _ => middle.take(from_back).unwrap_or_default().within(from, to),
        });
        Self { first: None, front, middle, back, last: None }
    }

    /// The row at one end, which is left in place.
    #[inline]
    fn peek(&mut self, from_back: bool) -> Option<Row<'a>> {
        let (end, near, far, other_end) = if from_back {
            (&mut self.last, &mut self.back, &mut self.front, &mut self.first)
        } else {
            (&mut self.first, &mut self.front, &mut self.back, &mut self.last)
        };
        if end.is_none() {
            while near.0.is_empty()
                && let Some(leaf) = self.middle.take(from_back)
            {
                *near = leaf;
            }
            let rows = if near.0.is_empty() { far } else { near };
            *end = if from_back { rows.next_back() } else { rows.next() }.or_else(|| other_end.take());
        }
        *end
    }
}

impl<'a> Merged<'a> {
    /// The rows between two bounds, of a key that has `run` or `tree` in memory.
    pub fn new(
        run: Run<'a>,
        tree: Option<&'a Tree>,
        stored: StoredKey<'a>,
        from: Bound<&[u8]>,
        to: Bound<&[u8]>,
    ) -> Self {
        let mut sources = SmallVec::new();
        sources.push(match tree {
            Some(tree) => Source::of_leaves(Middle::Tree(tree.leaves(from, to)), from, to),
            None => Source::of_run(run.within(from, to)),
        });
        match stored.get() {
            Stored::Absent => {}
            Stored::Small(rows) => sources.push(Source::of_run(Run(rows).within(from, to))),
            Stored::Large(_) => {
                sources.extend(stored.leaves(from, to).map(|leaves| Source::of_leaves(Middle::Disk(leaves), from, to)));
            }
        }
        Self { sources }
    }

    /// Takes the row at one end.
    pub fn take(&mut self, from_back: bool) -> Option<Row<'a>> {
        loop {
            let rows = self.sources.iter_mut().filter_map(|source| source.peek(from_back)).map(|(row, _)| row);
            let row = if from_back { rows.max_by(|a, b| compare(a, b)) } else { rows.min_by(|a, b| compare(a, b)) }?;
            let mut sum = 0i64;
            for source in &mut self.sources {
                let end = if from_back { &mut source.last } else { &mut source.first };
                if let Some((_, count)) = end.take_if(|(other, _)| compare(other, row).is_eq()) {
                    sum = sum.wrapping_add(count);
                }
            }
            if sum != 0 {
                return Some((row, sum));
            }
        }
    }
}
