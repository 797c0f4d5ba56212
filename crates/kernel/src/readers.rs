//! A kernel's readers: the members of the nodes that read its output.
//!
//! After its own columns, each batch of a kernel has one for each reader, which tells the rows that concern it. A reader that
//! can't tell the two versions of an edited row apart is spared that row's facts.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use freshet_plan::{Expr, Graph, NodeId, Stream, Task};
use freshet_rowstore::unread;

/// One output of a node that reads a kernel.
pub struct Member<'a> {
    pub stream: Stream,
    pub filter: &'a [Expr],
    terms: Vec<&'a Expr>,
}

impl<'a> Member<'a> {
    pub fn exprs(&self) -> impl Iterator<Item = &'a Expr> {
        self.filter.iter().chain(self.terms.iter().copied())
    }
}

/// Each kernel's readers, in the order of their numbers.
pub fn by_kernel(graph: &Graph) -> BTreeMap<NodeId, Vec<Member<'_>>> {
    let kernels = graph.nodes.iter().filter(|(_, node)| matches!(node.task, Task::Kernel(_)));
    let mut by_kernel: BTreeMap<_, _> = kernels.map(|(id, _)| (*id, Vec::new())).collect();
    for (&id, node) in &graph.nodes {
        let Some(input) = node.inputs.iter().find(|input| by_kernel.contains_key(&input.node)) else { continue };
        let parts: Vec<(&[Expr], Vec<&Expr>)> = match &node.task {
            Task::Select(all) => all.iter().map(|it| (&it.filter[..], it.columns.iter().collect())).collect(),
            Task::Partials(all) => all.iter().map(|it| (&it.filter[..], it.aggregate.exprs().collect())).collect(),
            other => unreachable!("a {} can't read a kernel", other.kind()),
        };
        let member = |((filter, terms), output)| Member { stream: Stream { node: id, output }, filter, terms };
        by_kernel.entry(input.node).or_default().extend(parts.into_iter().zip(0..).map(member));
    }
    by_kernel
}

/// A set of readers, with a bit for each. All sets of one kernel are equally long.
#[derive(Clone, PartialEq, Eq)]
pub struct Readers(pub Vec<u64>);

impl Readers {
    /// The empty set, among so many readers.
    pub fn none(readers: usize) -> Self {
        Self(vec![0; readers.div_ceil(64).max(1)])
    }

    /// The empty set, among as many readers as this one.
    pub fn cleared(&self) -> Self {
        Self(vec![0; self.0.len()])
    }

    pub fn is_empty(&self) -> bool {
        !self.overlaps(self)
    }

    pub fn insert(&mut self, reader: usize) {
        self.0[reader / 64] |= 1 << (reader % 64);
    }

    /// The size of its union with another.
    pub fn len_with(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).map(|(own, other)| (own | other).count_ones() as usize).sum()
    }

    pub fn is_within(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own & !other == 0)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own & other != 0)
    }

    #[inline]
    pub fn add_to(&self, set: &mut [u64]) {
        set.iter_mut().zip(&self.0).for_each(|(word, own)| *word |= own);
    }

    #[inline]
    pub fn remove_from(&self, set: &mut [u64]) {
        set.iter_mut().zip(&self.0).for_each(|(word, own)| *word &= !own);
    }
}

/// A list of sets of readers.
pub struct ReaderSets {
    words: usize,
    bits: Vec<u64>,
}

impl ReaderSets {
    /// So many copies of one set.
    pub fn repeat(set: &Readers, len: usize) -> Self {
        Self { words: set.0.len(), bits: set.0.repeat(len) }
    }

    pub fn len(&self) -> usize {
        self.bits.len() / self.words
    }

    pub fn push(&mut self, set: &Readers) {
        self.bits.extend(&set.0);
    }

    #[inline]
    pub fn get(&self, at: usize) -> &[u64] {
        &self.bits[at * self.words..][..self.words]
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> &mut [u64] {
        &mut self.bits[at * self.words..][..self.words]
    }

    /// The first two sets, the next two, and so on.
    pub fn pairs(&self) -> impl Iterator<Item = [&[u64]; 2]> {
        self.bits.chunks_exact(2 * self.words).map(|pair| pair.split_at(self.words).into())
    }

    pub fn has_any(&self, at: usize) -> bool {
        self.get(at).iter().any(|word| *word != 0)
    }

    /// The readers that are in any of these sets.
    pub fn union(&self, sets: impl Iterator<Item = usize>) -> Readers {
        let mut all = vec![0; self.words];
        sets.for_each(|set| all.iter_mut().zip(self.get(set)).for_each(|(all, word)| *all |= word));
        Readers(all)
    }

    /// The positions of the sets that occur among these.
    pub fn used(&self, of_row: &[u32]) -> Vec<usize> {
        let mut is_used = vec![false; self.len()];
        of_row.iter().for_each(|set| is_used[*set as usize] = true);
        (0..self.len()).filter(|set| is_used[*set]).collect()
    }

    /// For each of so many readers, a column that tells its rows. `of_row` has the set of each row, and `used` all those.
    pub fn columns(&self, of_row: &[u32], used: &[usize], readers: usize) -> Vec<ArrayRef> {
        let (len, concerned) = (of_row.len(), self.union(used.iter().copied()));
        let column = |bits| Arc::new(BooleanArray::new(bits, None)) as ArrayRef;
        let (mut columns, all_rows) = (vec![unread(len); readers], column(BooleanBuffer::new_set(len)));
        for (word, &some) in concerned.0.iter().enumerate() {
            let always = used.iter().fold(some, |always, set| always & self.get(*set)[word]);
            let block = |sets: &[u32]| {
                let mut block = [0; 64];
                block.iter_mut().zip(sets).for_each(|(row, set)| *row = self.bits[*set as usize * self.words + word]);
                transposed(block)
            };
            let blocks: Vec<[u64; 64]> = of_row.chunks(64).take_while(|_| some != always).map(block).collect();
            let mut rest = some;
            while rest != 0 {
                // Readers that are in the same sets share one column.
                let bit = rest.trailing_zeros() as usize;
                let agreeing = |set: u64| if set >> bit & 1 == 1 { set } else { !set };
                let mut alike = used.iter().fold(rest, |alike, set| alike & agreeing(self.get(*set)[word]));
                rest &= !alike;
                let rows = if always >> bit & 1 == 1 {
                    all_rows.clone()
                } else {
                    column(BooleanBuffer::new(Vec::from_iter(blocks.iter().map(|block| block[bit])).into(), 0, len))
                };
                while alike != 0 {
                    columns[64 * word + alike.trailing_zeros() as usize] = rows.clone();
                    alike &= alike - 1;
                }
            }
        }
        columns
    }
}

/// Mirrors a square of bits in its diagonal, by swapping ever smaller quarters.
#[inline]
fn transposed(mut rows: [u64; 64]) -> [u64; 64] {
    #[inline(always)]
    fn swap<const WIDTH: usize>(rows: &mut [u64; 64]) {
        let low_halves = u64::MAX / ((1 << WIDTH) + 1);
        for rows in rows.chunks_exact_mut(2 * WIDTH) {
            let (upper, lower) = rows.split_at_mut(WIDTH);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let differing = (*upper >> WIDTH ^ *lower) & low_halves;
                *upper ^= differing << WIDTH;
                *lower ^= differing;
            }
        }
    }
    swap::<32>(&mut rows);
    swap::<16>(&mut rows);
    swap::<8>(&mut rows);
    swap::<4>(&mut rows);
    swap::<2>(&mut rows);
    swap::<1>(&mut rows);
    rows
}
