//! A query that only filters and projects one view or table. Each page is run by itself, and the next ones are asked
//! for only when it has been taken, so a slow client slows the reading and its rows are never held whole.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray};
use bytes::Bytes;
use freshet_delivery::Route;
use freshet_limits::Claim;
use freshet_live::RowFilter;
use freshet_plan::{Expr, Op};
use freshet_protocol::Epoch;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec};
use freshet_scalar::Program;
use freshet_sql::Select;
use freshet_uplink::Contents;

use super::Running;
use super::select::{Input, Stop, next_pages, source};
use crate::{Error, Result};

/// Small pages are run together up to this size, since each run is a trip to another thread.
const RUN_BYTES: usize = 128 * 1024;

pub(super) struct Scan {
    running: Running,
    contents: Contents,
    pages: Vec<Bytes>,
    pages_memory: Claim,
    pipeline: Arc<Pipeline>,
}

struct Pipeline {
    codec: Codec,
    /// Compiled with the first page, since that computes constants, which must be supervised.
    steps: OnceLock<Vec<Step>>,
    select: Arc<Select>,
    row_filter: Option<Expr>,
}

enum Step {
    Hide(RowFilter),
    Filter(Program),
    Project(Vec<Program>),
}

impl Scan {
    /// `None` if the query is of another kind. `routes` are those of what it reads.
    pub fn of(
        running: &Running,
        select: &Arc<Select>,
        inputs: &[Input],
        routes: &[Route],
        epoch: Epoch,
    ) -> Option<Scan> {
        let mut plan = select.order.is_empty().then_some(&select.plan)?;
        while let Op::Filter(_) | Op::Project(_) = plan.op {
            plan = &plan.inputs[0];
        }
        let (select, row_filter) = (select.clone(), inputs.first()?.row_filter.clone());
        let pipeline = Pipeline { select, row_filter, codec: Codec::rows(&plan.types), steps: OnceLock::new() }.into();
        Some(Scan {
            running: running.clone(),
            pages_memory: running.gateway().memory.statements.claim(),
            contents: running.gateway().uplink.among(routes.first()?.pools()).contents(source(plan)?, epoch),
            pages: Vec::new(),
            pipeline,
        })
    }

    /// An empty claim on the budget that its rows belong to.
    pub fn claim(&self) -> Claim {
        self.running.gateway().memory.statements.claim()
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Batch>>, Stop> {
        while self.pages.is_empty() {
            let Some(pages) = next_pages(&mut self.contents).await? else { return Ok(None) };
            self.pages = pages;
            let bytes = self.pages.iter().map(Bytes::len).sum::<usize>().saturating_sub(RUN_BYTES);
            self.pages_memory.resize_patiently(bytes).await.map_err(Error::from)?;
        }
        let (pipeline, mut pages, mut bytes) = (self.pipeline.clone(), Vec::new(), 0);
        while let Some(page) = self.pages.pop_if(|_| bytes < RUN_BYTES) {
            bytes += page.len();
            pages.push(page);
        }
        Ok(Some(self.running.compute(move || pipeline.run(&pages)).await?))
    }
}

impl Pipeline {
    fn compile(&self) -> Vec<Step> {
        let (mut plan, mut steps) = (&self.select.plan, Vec::new());
        loop {
            match &plan.op {
                Op::Filter(condition) => steps.push(Step::Filter(Program::compile(condition))),
                Op::Project(exprs) => steps.push(Step::Project(exprs.iter().map(Program::compile).collect())),
                _ => break,
            }
            plan = &plan.inputs[0];
        }
        steps.extend(self.row_filter.iter().map(|predicate| Step::Hide(RowFilter::new(predicate))));
        steps.reverse();
        steps
    }

    fn run(&self, pages: &[Bytes]) -> Result<Vec<Batch>> {
        let (mut changes, mut batches) = (pages.iter().flat_map(|page| Changes::read(page)).peekable(), Vec::new());
        while changes.peek().is_some() {
            let batch = self.codec.batch(changes.by_ref().take(BATCH_ROWS_MAX));
            batches.push(
                self.steps.get_or_init(|| self.compile()).iter().try_fold(batch, |batch, step| step.apply(batch))?,
            );
        }
        Ok(batches)
    }
}

impl Step {
    fn apply(&self, batch: Batch) -> Result<Batch> {
        let evaluate = |program: &Program| -> Result<ArrayRef> {
            let (values, failures) = program.evaluate(&batch.columns, batch.len());
            failures.into_iter().next().map_or(Ok(values), |failure| Err(failure.error.into()))
        };
        Ok(match self {
            Step::Hide(filter) => filter.apply(&batch),
            Step::Filter(condition) => batch.filter(evaluate(condition)?.as_boolean()),
            Step::Project(programs) => Batch::new(programs.iter().map(evaluate).collect::<Result<_>>()?, batch.counts),
        })
    }
}
