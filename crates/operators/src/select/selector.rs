//! Gathers a node's input into chunks, and hands each member its rows.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{ArrayRef, AsArray};
use freshet_plan::Expr;
use freshet_rows::Batch;

use super::chunk::Compiled;
use super::filters::{Filter, Filters, Matcher};
use super::{Chunk, Term, Terms};
use crate::{Emit, OverBudget};

/// A full chunk is worked off at once. A larger one would make fewer records of pre-aggregates, but miss the cache.
const CHUNK_ROWS_MAX: usize = 64 * 1024;

/// Far below the 2 GiB that a column can hold.
const CHUNK_BYTES_MAX: usize = 32 * 1024 * 1024;

/// Computing terms for a filter's rows alone costs about as much as for twice as many rows of the whole, and these.
const NARROWING_ROWS: usize = 64;

pub struct Selector {
    /// The input columns that anything reads.
    read: Vec<usize>,
    terms: Vec<Compiled>,
    filters: Filters,
    /// For each filter, its share in computing its members' terms for a whole chunk.
    shares: Vec<f32>,
    gathered: Vec<Batch>,
    rows: usize,
    bytes: usize,
}

/// One output of a node.
pub struct Wants<'a> {
    pub output: u32,
    pub filter: &'a [Expr],
    pub lenient: bool,
    /// What it will ask a chunk for.
    pub terms: Vec<Term>,
}

impl Selector {
    /// The members are in the order of their outputs. `tests` are what they will ask [`Matcher::passing`] for.
    pub fn new<'a>(members: &[Wants<'a>], tests: &[&'a Expr], mut terms: Terms) -> Self {
        let filters = Filters::new(members, tests, &mut terms);
        let member = |output: &u32| &members[members.partition_point(|member| member.output < *output)];
        let terms_of = |filter: &Filter| filter.members.iter().flat_map(|output| &member(output).terms).collect();
        let wanted: Vec<BTreeSet<&Term>> = filters.filters.iter().map(terms_of).collect();
        let mut sharers: BTreeMap<&Term, f32> = BTreeMap::new();
        wanted.iter().flatten().for_each(|term| *sharers.entry(term).or_default() += 1.0);
        let share =
            |terms: &BTreeSet<_>| terms.iter().map(|term| 1.0 / sharers[term]).sum::<f32>() / terms.len().max(1) as f32;
        let (read, terms) = terms.compile();
        Self {
            read,
            terms,
            filters,
            shares: wanted.iter().map(share).collect(),
            gathered: Vec::new(),
            rows: 0,
            bytes: 0,
        }
    }

    /// Returns whether the chunk is full.
    pub fn gather(&mut self, batch: &Batch) -> bool {
        let columns: Vec<ArrayRef> = self.read.iter().map(|column| batch.columns[*column].clone()).collect();
        self.rows += batch.len();
        // A star join has already gathered its rows, and each of its batches may have dictionaries of its own.
        let has_dictionary = columns.iter().any(|column| column.as_any_dictionary_opt().is_some());
        let batch = Batch::new(columns, batch.counts.clone());
        self.bytes += batch.bytes();
        self.gathered.push(batch);
        has_dictionary || self.rows >= CHUNK_ROWS_MAX || self.bytes >= CHUNK_BYTES_MAX
    }

    /// All that was gathered, if that is anything.
    pub fn take(&mut self) -> Option<Batch> {
        (self.rows, self.bytes) = (0, 0);
        let gathered = std::mem::take(&mut self.gathered);
        (!gathered.is_empty()).then(|| Batch::concat(gathered.iter()))
    }

    /// Of what [`Selector::take`] gave.
    pub fn chunk<'a>(&'a self, batch: &'a Batch) -> Chunk<'a> {
        Chunk::new(batch, &self.terms)
    }

    pub fn matcher<'a>(&'a self, chunk: &'a Chunk<'a>) -> Matcher<'a> {
        Matcher::new(&self.filters, chunk)
    }

    /// As [`Filters::prepare_classes`].
    pub fn prepare_classes(&self, chunk: &Chunk, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.filters.prepare_classes(chunk, out)
    }

    /// As [`Filters::classes`].
    pub fn classes(&self, chunk: &Chunk) -> Option<Vec<(Vec<u32>, usize)>> {
        self.filters.classes(chunk)
    }

    /// Visits the members of each filter that has any rows, with those rows of this chunk or of a narrowed one.
    pub fn select(
        &self,
        matcher: &Matcher,
        out: &mut dyn Emit,
        mut visit: impl FnMut(&[u32], Option<&Chunk>, &[u32], &mut dyn Emit) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        let (chunk, mut rows) = (matcher.chunk, Vec::new());
        for (filter, share) in self.filters.filters.iter().zip(&self.shares) {
            out.work(&filter.members)?;
            matcher.find(filter, &mut rows, out);
            if rows.is_empty() {
                continue;
            }
            if chunk.is_whole() && ((2 * rows.len() + NARROWING_ROWS) as f32) < share * chunk.len() as f32 {
                let narrowed = chunk.narrowed(&rows);
                rows.iter_mut().zip(0..).for_each(|(row, position)| *row = position);
                visit(&filter.members, Some(&narrowed), &rows, out)?;
            } else {
                visit(&filter.members, None, &rows, out)?;
            }
        }
        out.work(&[])
    }
}
