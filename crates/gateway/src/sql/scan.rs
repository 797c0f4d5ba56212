//! A query that only filters and projects one view or table. Each page is run by itself, and the next ones are asked
//! for only when it has been taken, so a slow client slows the reading and its rows are never held whole.
//!
//! Over an append-only table it may also have a `LIMIT` without an order, and then reads no further than it must. Over
//! anything else such a query is run whole, so that it picks the same rows as a view would.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray};
use freshet_delivery::{Given, Route};
use freshet_limits::Claim;
use freshet_live::{EncodedRowFilter, RowFilter, common_lookup};
use freshet_plan::{Counting, Expr, Op, TopN};
use freshet_protocol::Epoch;
use freshet_rows::{Batch, Changes};
use freshet_scalar::Program;
use freshet_sql::Select;
use tokio::task::spawn_blocking;

use super::Running;
use super::buffer::{Overlay, Overlays};
use super::reader::{Decoder, Keeper, Page, Reader, size_of_pages};
use super::rows::announce_copies;
use super::select::{Input, Stop, source};
use crate::{Error, Result};

/// Small pages are run together up to this size, since each run is a trip to another thread.
const RUN_BYTES: usize = 128 * 1024;

pub(super) struct Scan {
    running: Running,
    reader: Reader,
    /// What the first read from the workers has given, until that is interrupted.
    given: Option<Given>,
    pages: Vec<Page>,
    pages_memory: Claim,
    /// For the workers' pages, before they count towards any limit. The size of the hidden rows would show otherwise.
    page_filter: Option<Arc<EncodedRowFilter>>,
    pipeline: Arc<Pipeline>,
    /// Whether the transaction's own rows are yet to come, after the stored ones.
    has_own_rows: bool,
}

struct Pipeline {
    decoder: Decoder,
    /// Compiled with the first page, since that computes constants, which must be supervised.
    steps: OnceLock<Vec<Step>>,
    select: Arc<Select>,
    row_filter: Option<Expr>,
    overlay: Option<Arc<Overlay>>,
}

enum Step {
    Hide(RowFilter),
    Filter(Program),
    Project(Vec<Program>),
    /// Lets through the rows at these positions. Each has a count of one.
    Limit {
        wanted: Range<u64>,
        seen: AtomicU64,
    },
}

impl Scan {
    /// `None` if the query is of another kind. `routes` are those of what it reads.
    pub async fn of(
        running: &Running,
        (select, overlays): (&Arc<Select>, &Overlays),
        inputs: &[Input],
        routes: &[Route],
        epoch: Epoch,
    ) -> Result<Option<Scan>, Stop> {
        let ([input], [route], []) = (inputs, routes, &select.order[..]) else { return Ok(None) };
        let is_step = |op: &Op| match op {
            Op::Filter(_) | Op::Project(_) => true,
            Op::TopN(TopN { partition, order, counting: Counting::Rows, .. }) => {
                partition.is_empty() && order.is_empty() && input.keeper != Keeper::Workers
            }
            _ => false,
        };
        let mut plan = &select.plan;
        while is_step(&plan.op) {
            plan = &plan.inputs[0];
        }
        if source(plan).is_none() {
            return Ok(None);
        }
        let (select, mut row_filter) = (select.clone(), input.row_filter.clone());
        let (overlay, is_paged) = (overlays.get(&input.source).cloned(), input.keeper == Keeper::Workers);
        let of_pages = row_filter.clone().filter(|_| is_paged);
        // A transaction's own rows are on no page.
        row_filter.take_if(|_| is_paged && overlay.is_none());
        let mut reader = Reader::open(running.gateway(), input, route, epoch).await?;
        if let Reader::Store(events) = &mut reader {
            events.narrow(input, &common_lookup(&select.plan, input.source, &input.visible));
        }
        Ok(Some(Scan {
            page_filter: of_pages.map(|predicate| EncodedRowFilter::new(&input.types, &predicate).into()),
            running: running.clone(),
            pages_memory: running.claim(),
            reader,
            given: is_paged.then(|| Given::nothing(input.source, epoch, input.sieve.clone())),
            pages: Vec::new(),
            has_own_rows: overlay.is_some(),
            pipeline: Pipeline { select, row_filter, overlay, decoder: Decoder::new(input), steps: OnceLock::new() }
                .into(),
        }))
    }

    pub fn running(&self) -> &Running {
        &self.running
    }

    /// An empty claim on the budget that its rows belong to.
    pub fn claim(&self) -> Claim {
        self.running.claim()
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Batch>>, Stop> {
        if self.pipeline.steps.get().is_some_and(|steps| steps.iter().any(Step::is_satisfied)) {
            return Ok(None);
        }
        while self.pages.is_empty() {
            let Some(pages) = self.reader.next().await? else { return self.own_rows().await };
            if let Some(given) = &mut self.given {
                pages.iter().for_each(|page| given.add(&page.bytes));
            }
            self.pages = match self.page_filter.clone() {
                Some(filter) => spawn_blocking(move || visible(&filter, &pages)).await.map_err(Error::internal)?,
                None => pages,
            };
            let bytes = size_of_pages(&self.pages).saturating_sub(RUN_BYTES);
            self.pages_memory.resize_patiently(bytes).await.map_err(Error::from)?;
            self.reader.note_claimed();
        }
        let (pipeline, mut pages, mut bytes) = (self.pipeline.clone(), Vec::new(), 0);
        while let Some(page) = self.pages.pop_if(|_| bytes < RUN_BYTES) {
            bytes += page.bytes.len();
            pages.push(page);
        }
        Ok(Some(self.running.compute(move || pipeline.run(&pages)).await?))
    }

    /// After [`Stop::TooOld`], has the rest of the rows found from a later epoch. Returns whether that can be tried.
    pub fn go_on(&mut self) -> bool {
        let (Reader::Workers { contents, .. }, Some(given)) = (&self.reader, self.given.take()) else { return false };
        let rest = self.running.gateway().delivery.continue_read(contents, given);
        rest.map(|rest| self.reader = Reader::Continued(rest)).is_some()
    }

    async fn own_rows(&mut self) -> Result<Option<Vec<Batch>>, Stop> {
        self.reader = Reader::Finished;
        if !std::mem::take(&mut self.has_own_rows) {
            return Ok(None);
        }
        let pipeline = self.pipeline.clone();
        let run = move || {
            let mut batches = Vec::new();
            pipeline.overlay.iter().flat_map(|it| it.rows()).try_for_each(|rows| pipeline.push(rows, &mut batches))?;
            announce_copies(&batches);
            Ok(batches)
        };
        Ok(Some(self.running.compute(run).await?))
    }
}

/// The pages without their hidden rows. Those that have no others are left out.
fn visible(filter: &EncodedRowFilter, pages: &[Page]) -> Vec<Page> {
    let of_page = |page: &Page| {
        let mut kept = Changes::default();
        filter.pass(
            |offer| Changes::read(&page.bytes).for_each(|(row, count)| offer(row, count)),
            |row, count| kept.push(row, count),
        );
        (!kept.is_empty()).then(|| kept.into_bytes().into())
    };
    pages.iter().filter_map(of_page).collect()
}

impl Pipeline {
    fn compile(&self) -> Vec<Step> {
        let (mut plan, mut steps) = (&self.select.plan, Vec::new());
        loop {
            match &plan.op {
                Op::Filter(condition) => steps.push(Step::Filter(Program::compile(condition))),
                Op::Project(exprs) => steps.push(Step::Project(exprs.iter().map(Program::compile).collect())),
                Op::TopN(TopN { offset, limit, .. }) => {
                    let wanted = *offset..offset.saturating_add(limit.unwrap_or(u64::MAX));
                    steps.push(Step::Limit { wanted, seen: AtomicU64::new(0) });
                }
                _ => break,
            }
            plan = &plan.inputs[0];
        }
        steps.extend(self.row_filter.iter().map(|predicate| Step::Hide(RowFilter::new(predicate))));
        steps.reverse();
        steps
    }

    fn push(&self, batch: Batch, batches: &mut Vec<Batch>) -> Result<()> {
        let steps = self.steps.get_or_init(|| self.compile());
        if !steps.iter().any(Step::is_satisfied) {
            batches.push(steps.iter().try_fold(batch, |batch, step| step.apply(batch))?);
        }
        Ok(())
    }

    fn run(&self, pages: &[Page]) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        self.decoder.decode(pages, |batch| {
            self.push(self.overlay.iter().fold(batch, |batch, overlay| overlay.remaining(batch)), &mut batches)
        })?;
        announce_copies(&batches);
        Ok(batches)
    }
}

impl Step {
    fn is_satisfied(&self) -> bool {
        matches!(self, Step::Limit { wanted, seen } if seen.load(Relaxed) >= wanted.end)
    }

    fn apply(&self, batch: Batch) -> Result<Batch> {
        let evaluate = |program: &Program| -> Result<ArrayRef> {
            let (values, failures) = program.evaluate(&batch.columns, batch.len());
            failures.into_iter().next().map_or(Ok(values), |failure| Err(failure.error.into()))
        };
        Ok(match self {
            Step::Hide(filter) => filter.apply(&batch),
            Step::Filter(condition) => batch.filter(evaluate(condition)?.as_boolean()),
            Step::Project(programs) => Batch::new(programs.iter().map(evaluate).collect::<Result<_>>()?, batch.counts),
            Step::Limit { wanted, seen } => {
                let first = seen.fetch_add(batch.len() as u64, Relaxed);
                batch.take((0..batch.len() as u32).filter(|row| wanted.contains(&(first + u64::from(*row)))).collect())
            }
        })
    }
}
