//! A query that runs once, here, over what the workers hold at one published epoch.
//!
//! One that only filters and projects is streamed: each page of input is run by itself and sent before the next is
//! asked for, so a slow client slows the reading. Any other needs all its input first, up to a bound.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_dataflow::OneShot;
use freshet_delivery::Version;
use freshet_plan::{Column, Op, Plan, Type, Value};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec};
use freshet_sql::Select;
use freshet_uplink::{Contents, Unread};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::INPUTS_BYTES_MAX;
use super::order::sort;
use crate::{Error, Gateway, Kind, Result};

/// A streamed query reads this much before it gives its first row. Up to there it can still start over at a later
/// epoch, and an error comes in place of the rows and not after some.
const LOOKAHEAD_BYTES: usize = 1024 * 1024;
/// For a turn, for the epoch, and for each round of pages.
const WAIT_MAX: Duration = Duration::from_secs(60);

/// A query's result, as it comes.
pub struct Rows {
    pub epoch: Epoch,
    pub columns: Vec<Column>,
    ready: VecDeque<Batch>,
    rest: Option<Scan>,
}

/// What is left of a streamed query.
struct Scan {
    reading: Reading,
    source: (Source, Vec<Type>),
    contents: Contents,
    pages: Vec<Bytes>,
    _turn: OwnedSemaphorePermit,
}

#[derive(Clone)]
struct Reading {
    gateway: Gateway,
    select: Arc<Select>,
    at: Sealed,
}

enum Stop {
    /// The workers have moved on from the epoch.
    TooOld,
    Error(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Error(error)
    }
}

impl Gateway {
    pub(super) async fn select(&self, version: &Version, select: Select, min_epoch: Epoch) -> Result<Rows> {
        let (sources, select) = (sources(&select.plan), Arc::new(select));
        let created = |(source, _): &(Source, _)| {
            if let Source::View(id) = source { version.catalog.views.get(id) } else { None }
        };
        let built = sources.iter().filter_map(created).map(|view| view.created).max().unwrap_or_default();
        let mut least = if sources.is_empty() { min_epoch } else { min_epoch.max(version.since) };
        loop {
            let visible = self.delivery.until_visible(|visible| visible.epoch >= least && visible.ready >= built);
            patiently(format!("epoch {least}"), visible).await?;
            let turn = patiently("a turn", self.sql.queries.clone().acquire_owned())
                .await?
                .expect("the semaphore is never closed");
            let reading = Reading { gateway: self.clone(), select: select.clone(), at: self.delivery.visible() };
            let started = match sources.first() {
                Some(source) if select.order.is_empty() && is_streamable(&select.plan) => {
                    reading.stream(source, turn).await
                }
                _ => reading.whole(&sources).await,
            };
            match started {
                Ok(rows) => return Ok(rows),
                Err(Stop::Error(error)) => return Err(error),
                Err(Stop::TooOld) => least = reading.at.epoch.next(),
            }
            let newest = self.delivery.catalogs().newest().await?;
            if sources.iter().any(|(source, _)| is_gone(*source, &newest)) {
                return Err(dropped());
            }
        }
    }
}

impl Reading {
    async fn whole(&self, sources: &BTreeSet<(Source, Vec<Type>)>) -> Result<Rows, Stop> {
        let (mut inputs, mut bytes, mut claim) = (Vec::new(), 0, self.gateway.sql.inputs.claim());
        for source in sources {
            let mut contents = self.gateway.uplink.contents(source.0, self.at.epoch);
            while let Some(pages) = next_pages(&mut contents).await? {
                bytes += pages.iter().map(Bytes::len).sum::<usize>();
                inputs.extend(pages.into_iter().map(|page| (source.clone(), page)));
                if bytes > INPUTS_BYTES_MAX {
                    let error = Error::new(
                        Kind::Invalid,
                        "program_limit_exceeded",
                        "the query reads too many rows to run once",
                    );
                    return Err(error.hint("Make it a materialized view, which all workers compute.").into());
                }
                claim.grow_to(bytes)?;
            }
        }
        Ok(self.rows(self.run(inputs).await?))
    }

    async fn stream(&self, source: &(Source, Vec<Type>), turn: OwnedSemaphorePermit) -> Result<Rows, Stop> {
        let contents = self.gateway.uplink.contents(source.0, self.at.epoch);
        let mut scan = Scan { reading: self.clone(), source: source.clone(), contents, pages: Vec::new(), _turn: turn };
        let (mut rows, mut bytes) = (self.rows(Vec::new()), 0);
        while bytes < LOOKAHEAD_BYTES {
            let Some(batches) = scan.next().await? else { return Ok(rows) };
            bytes += batches.iter().map(|batch| batch.len() * 8 * (1 + batch.columns.len())).sum::<usize>();
            rows.ready.extend(batches);
        }
        Ok(Rows { rest: Some(scan), ..rows })
    }

    async fn run(&self, inputs: Vec<((Source, Vec<Type>), Bytes)>) -> Result<Vec<Batch>> {
        let (select, now) = (self.select.clone(), self.at.time);
        let run = move || {
            let mut query = OneShot::new(&select.plan, now);
            for ((source, types), page) in inputs {
                let (codec, mut changes) = (Codec::rows(&types), Changes::read(&page).peekable());
                while changes.peek().is_some() {
                    query.feed(source, codec.batch(changes.by_ref().take(BATCH_ROWS_MAX)));
                }
            }
            let mut batches = sort(query.finish()?, &select);
            batches.iter_mut().for_each(|batch| batch.columns.truncate(select.columns.len()));
            Ok(batches)
        };
        self.gateway.sql.cores.run(run).await
    }

    fn rows(&self, batches: Vec<Batch>) -> Rows {
        Rows { epoch: self.at.epoch, columns: self.select.columns.clone(), ready: batches.into(), rest: None }
    }
}

impl Scan {
    /// The result of the next page, or of several if they are small.
    async fn next(&mut self) -> Result<Option<Vec<Batch>>, Stop> {
        while self.pages.is_empty() {
            let Some(pages) = next_pages(&mut self.contents).await? else { return Ok(None) };
            self.pages = pages;
        }
        let (mut inputs, mut bytes) = (Vec::new(), 0);
        while let Some(page) = self.pages.pop_if(|_| bytes < LOOKAHEAD_BYTES / 4) {
            bytes += page.len();
            inputs.push((self.source.clone(), page));
        }
        Ok(Some(self.reading.run(inputs).await?))
    }
}

impl Rows {
    /// One column of text, a row for each line.
    pub(super) fn of_text(epoch: Epoch, name: &str, text: &str) -> Rows {
        let lines: Vec<_> = text.lines().map(|line| (vec![Value::Text(line.into())], 1)).collect();
        let columns = vec![Column { name: name.into(), ty: Type::Text }];
        Rows { epoch, columns, ready: [Batch::from_values(&[Type::Text], &lines)].into(), rest: None }
    }

    /// The next few rows, each with a count of one, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        while self.ready.is_empty()
            && let Some(scan) = &mut self.rest
        {
            match scan.next().await {
                Ok(Some(batches)) => self.ready = batches.into(),
                Ok(None) => self.rest = None,
                Err(Stop::Error(error)) => return Err(error),
                Err(Stop::TooOld) => return Err(Error::unavailable("the rows moved, or were read too slowly")),
            }
        }
        Ok(self.ready.pop_front().map(|batch| self.spell_out(batch)))
    }

    /// Repeats rows by their counts, and puts back what does not fit into one batch.
    fn spell_out(&mut self, batch: Batch) -> Batch {
        if batch.len() <= BATCH_ROWS_MAX && batch.counts.iter().all(|count| *count == 1) {
            return batch;
        }
        let copies = batch.counts.iter().zip(0..).flat_map(|(count, row)| std::iter::repeat_n(row, *count as usize));
        let taken: Vec<u32> = copies.take(BATCH_ROWS_MAX).collect();
        if let Some(&last) = taken.last().filter(|_| taken.len() == BATCH_ROWS_MAX) {
            let (start, mut counts) = (last as usize, batch.counts[last as usize..].to_vec());
            counts[0] -= taken.iter().rev().take_while(|row| **row == last).count() as i64;
            let columns = batch.columns.iter().map(|column| column.slice(start, counts.len())).collect();
            self.ready.push_front(Batch::new(columns, counts));
        }
        let len = taken.len();
        Batch::inserts(batch.take(taken).columns, len)
    }
}

async fn next_pages(contents: &mut Contents) -> Result<Option<Vec<Bytes>>, Stop> {
    patiently("the workers", contents.next()).await?.map_err(|unread| match unread {
        Unread::TooOld => Stop::TooOld,
        Unread::Failed(failure) if failure.code == "view_dropped" => dropped().into(),
        Unread::Failed(failure) => Stop::Error(failure.into()),
    })
}

async fn patiently<T>(what: impl std::fmt::Display, wait: impl Future<Output = T>) -> Result<T> {
    let waited = |_| Error::unavailable(format!("waited {} s for {what}", WAIT_MAX.as_secs()));
    timeout(WAIT_MAX, wait).await.map_err(waited)
}

fn dropped() -> Error {
    Error::new(Kind::NotFound, "undefined_table", "something that the query reads has been dropped")
}

fn is_gone(source: Source, version: &Version) -> bool {
    match source {
        Source::View(id) => !version.catalog.views.contains_key(&id),
        Source::Table(id) | Source::Late(id) => !version.catalog.tables.contains_key(&id),
    }
}

fn source(plan: &Plan) -> Option<Source> {
    match plan.op {
        Op::Table(id) => Some(Source::Table(id)),
        Op::Late(id) => Some(Source::Late(id)),
        Op::View(id) => Some(Source::View(id)),
        _ => None,
    }
}

fn sources(plan: &Plan) -> BTreeSet<(Source, Vec<Type>)> {
    let own = source(plan).map(|source| (source, plan.types.clone()));
    plan.inputs.iter().flat_map(sources).chain(own).collect()
}

fn is_streamable(plan: &Plan) -> bool {
    source(plan).is_some() || matches!(plan.op, Op::Filter(_) | Op::Project(_)) && is_streamable(&plan.inputs[0])
}
