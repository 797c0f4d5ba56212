//! Filters one input for many views at once.
//!
//! A [`Selector`] gathers batches into [`Chunk`]s. In each, it evaluates every distinct expression at most once, and
//! finds the rows of each filter through an index of the constants that the filters compare with. So a view costs in
//! proportion to the rows that it takes. [`Select`] projects those rows, and the aggregates group them.

mod chunk;
mod classes;
mod column;
mod conditions;
mod dictionary;
mod filters;
mod gather;
mod selector;
mod terms;

use arrow::array::{AsArray, UInt32Array};
pub(crate) use chunk::Chunk;
pub(crate) use classes::sort_by_bucket;
pub(crate) use column::{Column, Evaluated, Memo, ordinals};
pub(crate) use dictionary::{Coding, Dictionary, OFFSET_BITS, short_word};
use freshet_plan::{Expr, Selection};
use freshet_rows::{BATCH_ROWS_MAX, Batch};
pub(crate) use gather::{bounds, gather, keep_marked};
pub(crate) use selector::{Part, Selector, Wants};
pub(crate) use terms::{Term, Terms};

use crate::{Emit, OverBudget, Transform};

/// With fewer members than this, what is saved on each of them is not worth leaving the cache for.
const GATHERING_MEMBERS_MIN: usize = 16;

pub struct Select {
    selector: Selector,
    members: Vec<Selection>,
    columns: Vec<Vec<Term>>,
    /// If the only member has no filter and just picks input columns, their positions. Most small selects do no more.
    rearranged: Option<Vec<usize>>,
}

impl Select {
    pub fn new<'a>(members: &'a [Selection], concerns: Option<usize>) -> Self {
        let mut terms = Terms::default();
        let wants = |(member, output): (&'a Selection, u32)| {
            let terms = member.columns.iter().map(|expr| terms.add(expr)).collect();
            Wants { output, filter: &member.filter, lenient: member.lenient, terms }
        };
        let wants: Vec<Wants> = members.iter().zip(0..).map(wants).collect();
        let selector = Selector::new(&wants, &[], terms, concerns);
        let rearranged = match members {
            [only] if only.filter.is_empty() && concerns.is_none() => {
                only.columns.iter().map(Expr::as_column).collect()
            }
            _ => None,
        };
        Self {
            selector,
            rearranged,
            members: members.to_vec(),
            columns: wants.into_iter().map(|wants| wants.terms).collect(),
        }
    }
}

fn project(terms: &[Term], chunk: &Chunk, rows: &[u32], output: u32, out: &mut dyn Emit) -> Result<(), OverBudget> {
    out.work(&[output])?;
    let columns = terms.iter().map(|term| chunk.column(*term));
    terms.iter().for_each(|term| chunk.report_failures(*term, rows, output, out));
    let batch = if rows.len() == chunk.len() {
        Batch::new(columns.map(|column| column.array().clone()).collect(), chunk.counts().clone())
    } else {
        let (mut counts, taken) = (Vec::new(), UInt32Array::from(rows.to_vec()));
        gather(chunk.counts(), None, rows, &mut counts);
        Batch::new(columns.map(|column| column.take(&taken)).collect(), counts)
    };
    if batch.len() <= BATCH_ROWS_MAX {
        return out.emit(output, batch);
    }
    batch.chunks().try_for_each(|part| out.emit(output, part))
}

impl Transform for Select {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let is_plain = || batch.columns.iter().all(|column| column.as_any_dictionary_opt().is_none());
        if let Some(positions) = self.rearranged.as_ref().filter(|_| batch.len() <= BATCH_ROWS_MAX && is_plain()) {
            let columns = positions.iter().map(|position| batch.columns[*position].clone()).collect();
            return out.emit(0, Batch::new(columns, batch.counts.clone()));
        }
        let is_full = self.selector.gather(batch) || !self.selector.is_plain();
        if is_full || self.members.len() < GATHERING_MEMBERS_MIN { self.flush(out) } else { Ok(()) }
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let batches = self.selector.take();
        if batches.is_empty() {
            return Ok(());
        }
        let chunks = self.selector.chunks(&batches);
        self.selector.select(&chunks, out, |members, parts, out| {
            for (&member, part) in members.iter().flat_map(|member| parts.iter().map(move |part| (member, part))) {
                project(&self.columns[member as usize], part.chunk, part.rows, member, out)?;
            }
            Ok(())
        })
    }
}
