//! Gathers a node's input into chunks, and hands each member its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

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
    /// For each output, the position in `read` of its [concerns](crate::Input::concerns), if the input has them.
    concerns: Option<Vec<usize>>,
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
    pub fn new<'a>(members: &[Wants<'a>], tests: &[&'a Expr], mut terms: Terms, concerns: Option<usize>) -> Self {
        let filters = Filters::new(members, tests, &mut terms);
        let member = |output: &u32| &members[members.partition_point(|member| member.output < *output)];
        let terms_of = |filter: &Filter| filter.members.iter().flat_map(|output| &member(output).terms).collect();
        let wanted: Vec<BTreeSet<&Term>> = filters.filters.iter().map(terms_of).collect();
        let mut sharers: BTreeMap<&Term, f32> = BTreeMap::new();
        wanted.iter().flatten().for_each(|term| *sharers.entry(term).or_default() += 1.0);
        let share =
            |terms: &BTreeSet<_>| terms.iter().map(|term| 1.0 / sharers[term]).sum::<f32>() / terms.len().max(1) as f32;
        let (mut read, terms) = terms.compile();
        let concerns = concerns.map(|first| {
            let mut positions = vec![0; members.last().map_or(0, |last| last.output as usize + 1)];
            for output in members.iter().map(|member| member.output as usize) {
                positions[output] = read.len();
                read.push(first + output);
            }
            positions
        });
        Self {
            read,
            concerns,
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
        if self.concerns.is_some() {
            self.gathered.push(Batch::new(columns, batch.counts.clone()));
            return true;
        }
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

    /// Whether every row of the chunk concerns every member.
    pub fn concerns_all(&self, chunk: &Chunk) -> bool {
        let outputs = self.filters.filters.iter().flat_map(|filter| &filter.members);
        let mut concerns = outputs.filter_map(|output| self.concern(chunk, *output));
        concerns.all(|concern| concern.as_boolean_opt().is_some_and(|rows| rows.false_count() == 0))
    }

    fn concern<'a>(&self, chunk: &Chunk<'a>, output: u32) -> Option<&'a ArrayRef> {
        Some(&chunk.inputs[self.concerns.as_ref().filter(|_| chunk.is_whole())?[output as usize]])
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
            let address = |output: &u32| self.concern(chunk, *output).map(|rows| Arc::as_ptr(rows).addr());
            for members in filter.members.chunk_by(|a, b| address(a) == address(b)) {
                let concerned = match self.concern(chunk, members[0]).map(|rows| rows.as_boolean_opt()) {
                    Some(None) => continue,
                    concerned => concerned.flatten().map(|rows| rows.values()),
                };
                out.work(members)?;
                matcher.find(filter, (members, concerned), &mut rows, out);
                if rows.is_empty() {
                    continue;
                }
                if chunk.is_whole() && ((2 * rows.len() + NARROWING_ROWS) as f32) < share * chunk.len() as f32 {
                    let narrowed = chunk.narrowed(&rows);
                    rows.iter_mut().zip(0..).for_each(|(row, position)| *row = position);
                    visit(members, Some(&narrowed), &rows, out)?;
                } else {
                    visit(members, None, &rows, out)?;
                }
            }
        }
        out.work(&[])
    }
}
