//! Gathers a node's input into chunks, and hands each member its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::UInt32Type;
use freshet_plan::Expr;
use freshet_rows::{Batch, column_bytes};
use smallvec::SmallVec;

use super::filters::{Filter, Filters, Matcher};
use super::terms::CompiledTerms;
use super::{Chunk, Term, Terms};
use crate::sizes::Size;
use crate::{Emit, OverBudget};

/// So many rows are worked off at once. More would make fewer records of pre-aggregates, but miss the cache.
const CHUNK_ROWS_MAX: Size = Size::new(64 * 1024);

/// Far below the 2 GiB that a column can hold.
const CHUNK_BYTES_MAX: usize = 32 * 1024 * 1024;

/// Computing terms for a filter's rows alone costs about as much as for twice as many rows of the whole, and these.
const NARROWING_ROWS: usize = 64;

pub struct Selector {
    /// The input columns that the terms read, of which there are `width`, and then the members' [concerns](crate::Input::concerns).
    read: Vec<usize>,
    width: usize,
    /// For each output, its position among those concerns, if the input has them.
    concerns: Option<Vec<usize>>,
    terms: CompiledTerms,
    filters: Filters,
    /// For each filter, its share in computing its members' terms for a whole chunk.
    shares: Vec<f32>,
    gathered: Vec<Batch>,
    /// The gathered batches have no dictionaries and no concerns, so they can be made one chunk.
    is_plain: bool,
    rows: usize,
    bytes: usize,
}

/// The rows that some members take of one chunk.
pub struct Part<'a> {
    pub chunk: &'a Chunk<'a>,
    /// The index of the chunk's filters. A chunk that was narrowed to one filter's rows has none.
    pub matcher: Option<&'a Matcher<'a>>,
    /// If they are all of the chunk's rows, they are in order.
    pub rows: &'a [u32],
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
        let width = read.len();
        let concerns = concerns.map(|first| {
            let mut positions = vec![0; members.last().map_or(0, |last| last.output as usize + 1)];
            for output in members.iter().map(|member| member.output as usize) {
                positions[output] = read.len() - width;
                read.push(first + output);
            }
            positions
        });
        Self {
            read,
            width,
            concerns,
            terms,
            filters,
            shares: wanted.iter().map(share).collect(),
            gathered: Vec::new(),
            is_plain: true,
            rows: 0,
            bytes: 0,
        }
    }

    /// Returns whether enough has been gathered.
    pub fn gather(&mut self, batch: &Batch) -> bool {
        let is_concerned = |column: &usize| !batch.columns[*column].data_type().is_null();
        if self.concerns.is_some() && !self.read[self.width..].iter().any(is_concerned) {
            return false;
        }
        let columns: Vec<ArrayRef> = self.read.iter().map(|column| batch.columns[*column].clone()).collect();
        for column in &columns[..self.width] {
            let dictionary = column.as_dictionary_opt::<UInt32Type>();
            self.is_plain &= dictionary.is_none();
            self.bytes += column_bytes(dictionary.map_or(column, |dictionary| dictionary.values()), batch.len());
        }
        self.is_plain &= self.concerns.is_none();
        self.rows += batch.len();
        self.gathered.push(Batch::new(columns, batch.counts.clone()));
        self.rows >= CHUNK_ROWS_MAX.get() || self.bytes >= CHUNK_BYTES_MAX
    }

    /// Whether what has been gathered will be one chunk.
    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    /// All that was gathered, as a batch for each chunk. [`Selector::release`] is due when those have been worked off.
    pub fn take(&mut self) -> Vec<Batch> {
        (self.rows, self.bytes) = (0, 0);
        let (gathered, is_plain) = (std::mem::take(&mut self.gathered), std::mem::replace(&mut self.is_plain, true));
        if is_plain && gathered.len() > 1 { vec![Batch::concat(gathered.iter())] } else { gathered }
    }

    /// Frees the dictionaries that are of no use to later chunks.
    pub fn release(&mut self) {
        self.terms.release();
    }

    /// Of what [`Selector::take`] gave. The two sides of a kernel's replay share the terms that its edits leave as they are.
    pub fn chunks<'a>(&'a self, batches: &'a [Batch]) -> Vec<Chunk<'a>> {
        let mut chunks: Vec<Chunk> = Vec::with_capacity(batches.len());
        for (at, batch) in batches.iter().enumerate() {
            let mut chunk = Chunk::new(batch, &self.read[..self.width], &self.terms);
            if let Some(before) = at.checked_sub(1).filter(|before| batches[*before].len() == batch.len()) {
                let pairs = batches[before].columns.iter().zip(&batch.columns[..self.width]);
                chunk.share(&chunks[before], pairs.map(|(old, new)| Arc::ptr_eq(old, new)).collect());
            }
            chunks.push(chunk);
        }
        chunks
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
        chunk.concerns.get(self.concerns.as_ref()?[output as usize])
    }

    /// Visits the members of each filter that has any rows, with those rows of each chunk that has some.
    pub fn select(
        &self,
        chunks: &[Chunk],
        out: &mut dyn Emit,
        mut visit: impl FnMut(&[u32], &[Part], &mut dyn Emit) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        let matchers: Vec<Matcher> = chunks.iter().map(|chunk| Matcher::new(&self.filters, chunk)).collect();
        let (mut rows, mut found) = (vec![Vec::new(); chunks.len()], Vec::new());
        let have_same_rows = |a: &u32, b: &u32| {
            let mut concerns = chunks.iter().filter_map(|chunk| self.concern(chunk, *a).zip(self.concern(chunk, *b)));
            concerns.all(|(a, b)| Arc::ptr_eq(a, b))
        };
        for (filter, share) in self.filters.filters.iter().zip(&self.shares) {
            for members in filter.members.chunk_by(have_same_rows) {
                out.work(members)?;
                found.clear();
                for (chunk, matcher) in chunks.iter().zip(&matchers) {
                    let concerned = match self.concern(chunk, members[0]).map(|rows| rows.as_boolean_opt()) {
                        Some(None) => continue,
                        concerned => concerned.flatten().map(|rows| rows.values()),
                    };
                    let rows = &mut rows[found.len()];
                    matcher.find(filter, (members, concerned), rows, out);
                    if rows.is_empty() {
                        continue;
                    }
                    let is_sparse = ((2 * rows.len() + NARROWING_ROWS) as f32) < share * chunk.len() as f32;
                    let narrowed = (chunk.is_whole() && is_sparse).then(|| Box::new(chunk.narrowed(rows)));
                    if narrowed.is_some() {
                        rows.iter_mut().zip(0..).for_each(|(row, position)| *row = position);
                    }
                    found.push((matcher, narrowed));
                }
                if !found.is_empty() {
                    let parts = found.iter().zip(&rows).map(|((matcher, narrowed), rows)| match narrowed {
                        Some(chunk) => Part { chunk, matcher: None, rows },
                        None => Part { chunk: matcher.chunk, matcher: Some(matcher), rows },
                    });
                    visit(members, &parts.collect::<SmallVec<[_; 8]>>(), out)?;
                }
            }
        }
        out.work(&[])
    }
}
