//! Filters one input for many views at once.
//!
//! A [`Selector`] gathers batches into a [`Chunk`], in which each distinct expression is evaluated at most once, and
//! finds the rows of each filter through an index of the constants that the filters compare with. So a view costs in
//! proportion to the rows that it takes. [`Select`] projects those rows, and the aggregates group them.

mod chunk;
mod classes;
mod conditions;
mod dictionary;
mod filters;
mod selector;

use arrow::array::UInt32Array;
use arrow::compute::take;
pub(crate) use chunk::{Chunk, Column, Memo, Term, Terms};
pub(crate) use classes::sort_by_bucket;
pub(crate) use dictionary::Dictionary;
use freshet_plan::Selection;
use freshet_rows::{BATCH_ROWS_MAX, Batch};
pub(crate) use selector::Selector;

use crate::{Emit, OverBudget, Transform, Watermarks, watermark_of};

/// With fewer members than this, what is saved on each of them is not worth leaving the cache for.
const GATHERING_MEMBERS_MIN: usize = 16;

pub struct Select {
    selector: Selector,
    members: Vec<Selection>,
    columns: Vec<Vec<Term>>,
}

impl Select {
    pub fn new(members: &[Selection]) -> Self {
        let mut terms = Terms::default();
        let columns =
            members.iter().map(|member| member.columns.iter().map(|expr| terms.add(expr)).collect()).collect();
        let selector = Selector::new(members.iter().map(|member| (&member.filter[..], member.lenient)), terms);
        Self { selector, members: members.to_vec(), columns }
    }
}

impl Transform for Select {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let is_full = self.selector.gather(batch);
        if is_full || self.members.len() < GATHERING_MEMBERS_MIN { self.flush(out) } else { Ok(()) }
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Some(selected) = self.selector.select(out) else { return Ok(()) };
        let chunk = &selected.chunk;
        selected.for_each(out, |member, rows, out| {
            let columns = self.columns[member as usize].iter().map(|term| chunk.column(*term));
            columns.clone().for_each(|column| column.report_failures(rows, chunk.counts(), member, out));
            let batch = if rows.len() == chunk.len() {
                Batch::new(columns.map(|column| column.array.clone()).collect(), chunk.counts().clone())
            } else {
                let counts: Vec<i64> = rows.iter().map(|row| chunk.counts()[*row as usize]).collect();
                let rows = UInt32Array::from(rows.to_vec());
                let taken = columns.map(|column| take(&column.array, &rows, None).expect("fewer rows than it had"));
                Batch::new(taken.collect(), counts)
            };
            if batch.len() <= BATCH_ROWS_MAX {
                out.emit(member, batch)
            } else {
                batch.chunks().try_for_each(|part| out.emit(member, part))
            }
        })
    }

    fn watermark(&self, output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        watermark_of(&self.members[output as usize].columns[column], 0, inputs)
    }
}
