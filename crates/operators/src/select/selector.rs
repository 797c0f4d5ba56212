//! Gathers a node's input into chunks, and hands each member its rows.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::concat;
use freshet_plan::Expr;
use freshet_rows::Batch;
use freshet_scalar::Program;

use super::filters::{Filters, Matcher};
use super::{Chunk, Terms};
use crate::{Emit, OverBudget};

/// A full chunk is worked off at once. A larger one would make fewer records of pre-aggregates, but miss the cache.
const CHUNK_ROWS_MAX: usize = 64 * 1024;

/// Of texts and byteas, far below the 2 GiB that a column can hold.
const CHUNK_BYTES_MAX: usize = 32 * 1024 * 1024;

/// So few filters may leave most rows unwanted, and then the other expressions should not be evaluated for those.
const NARROWING_FILTERS_MAX: usize = 8;

pub struct Selector {
    /// The input columns that anything reads.
    read: Vec<usize>,
    programs: Vec<Program>,
    filters: Filters,
    gathered: Vec<Batch>,
    rows: usize,
    bytes: usize,
}

impl Selector {
    /// Each filter comes with whether it is lenient. `terms` are what the members will ask a chunk for.
    pub fn new<'a>(filters: impl Iterator<Item = (&'a [Expr], bool)>, mut terms: Terms) -> Self {
        let filters = Filters::new(filters, &mut terms);
        let (read, programs) = terms.compile();
        Self { read, programs, filters, gathered: Vec::new(), rows: 0, bytes: 0 }
    }

    /// Returns whether the chunk is full.
    pub fn gather(&mut self, batch: &Batch) -> bool {
        let columns: Vec<ArrayRef> = self.read.iter().map(|column| batch.columns[*column].clone()).collect();
        self.rows += batch.len();
        self.bytes += columns.iter().filter_map(|column| variable_bytes(column)).sum::<usize>();
        self.gathered.push(Batch::new(columns, batch.counts.clone()));
        self.rows >= CHUNK_ROWS_MAX || self.bytes >= CHUNK_BYTES_MAX
    }

    /// Takes all that was gathered, if that is anything.
    pub fn select(&mut self, out: &mut dyn Emit) -> Option<Selected<'_>> {
        (self.rows, self.bytes) = (0, 0);
        let batch = joined(std::mem::take(&mut self.gathered)).filter(|batch| !batch.is_empty())?;
        let (filters, mut chunk) = (&self.filters, Chunk::new(batch, &self.programs));
        if filters.are_trivial() || filters.filters.len() > NARROWING_FILTERS_MAX {
            return Some(Selected { chunk, filters, found: None });
        }
        let matcher = Matcher::new(filters, &chunk);
        let mut found = vec![Vec::new(); filters.filters.len()];
        filters.filters.iter().zip(&mut found).for_each(|(filter, rows)| matcher.find(filter, rows, out));
        if found.iter().map(Vec::len).sum::<usize>() < chunk.len() / 2 {
            chunk = chunk.take(found.concat());
            found.iter_mut().flatten().zip(0..).for_each(|(row, position)| *row = position);
        }
        Some(Selected { chunk, filters, found: Some(found) })
    }
}

pub struct Selected<'a> {
    pub chunk: Chunk<'a>,
    filters: &'a Filters,
    /// The rows of each filter, if they had to be found beforehand.
    found: Option<Vec<Vec<u32>>>,
}

impl Selected<'_> {
    /// Visits the members that have any rows.
    pub fn for_each(
        &self,
        out: &mut dyn Emit,
        mut visit: impl FnMut(u32, &[u32], &mut dyn Emit) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        let matcher = Matcher::new(self.filters, &self.chunk);
        let mut scratch = Vec::new();
        for (index, filter) in self.filters.filters.iter().enumerate() {
            let rows = if let Some(found) = &self.found {
                &found[index]
            } else {
                matcher.find(filter, &mut scratch, out);
                &scratch
            };
            if !rows.is_empty() {
                filter.members.iter().try_for_each(|member| visit(*member, rows, out))?;
            }
        }
        Ok(())
    }
}

fn joined(mut batches: Vec<Batch>) -> Option<Batch> {
    if batches.len() <= 1 {
        return batches.pop();
    }
    let column = |index: usize| {
        let parts: Vec<&dyn Array> = batches.iter().map(|batch| &*batch.columns[index]).collect();
        concat(&parts).expect("columns of one type, under 2 GiB")
    };
    let counts = batches.iter().map(|batch| &batch.counts[..]).collect::<Vec<_>>().concat();
    Some(Batch::new((0..batches[0].columns.len()).map(column).collect(), counts))
}

fn variable_bytes(column: &dyn Array) -> Option<usize> {
    let of_text = column.as_string_opt::<i32>().map(|texts| texts.value_offsets());
    let offsets = of_text.or_else(|| Some(column.as_binary_opt::<i32>()?.value_offsets()))?;
    Some((offsets.last()? - offsets.first()?) as usize)
}
