//! A query that runs once, here, over what the workers hold at one published epoch.
//!
//! One that only filters and projects is a [`Scan`], and is streamed. Any other needs all its input first, as far as memory
//! allows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_dataflow::OneShot;
use freshet_delivery::{Route, Version};
use freshet_plan::{Op, Plan, Type};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_rows::{BATCH_ROWS_MAX, Changes, Codec};
use freshet_sql::Select;
use freshet_uplink::{Contents, Unread};
use tokio::time::timeout;

use super::order::sort;
use super::scan::Scan;
use super::{Rows, Running};
use crate::{Error, Gateway, Kind, Result};

/// For a turn, for the epoch, and for each round of pages.
const WAIT_MAX: Duration = Duration::from_secs(60);

pub(super) enum Stop {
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
    /// One with all DDL up to this epoch, and with all that has been answered anywhere. In an older one a name might
    /// stand for something else without looking wrong.
    pub(super) async fn catalog_since(&self, min_epoch: Epoch) -> Result<Arc<Version>> {
        if min_epoch > Epoch(0) {
            let sealed = self.uplink.until(|cluster| cluster.at_or_after(min_epoch));
            patiently(format!("epoch {min_epoch}"), sealed).await?;
        }
        Ok(self.delivery.catalogs().confirmed().await?)
    }
}

impl Running {
    pub(super) async fn select(&self, version: &Version, select: Select, min_epoch: Epoch) -> Result<Rows> {
        let gateway = self.gateway();
        let (sources, select) = (sources(&select.plan), Arc::new(select));
        let routes_in =
            |version: &Version| sources.iter().map(|(source, _)| Route::of(&version.catalog, *source)).collect();
        let mut routes: Vec<Route> = routes_in(version);
        let mut least = if sources.is_empty() { min_epoch } else { min_epoch.max(version.since) };
        loop {
            let readable = || patiently(format!("epoch {least}"), gateway.delivery.until_readable(&routes, least));
            readable().await?;
            let turn = patiently("a turn", gateway.sql.queries.clone().acquire_owned()).await?;
            let (turn, at) = (turn.expect("the semaphore is never closed"), readable().await?);
            let started = match Scan::of(self, &select, &routes, at.epoch) {
                Some(scan) => Rows::streamed(at.epoch, select.columns.clone(), scan, turn).await,
                None => self.run_whole(select.clone(), &sources, &routes, at).await,
            };
            match started {
                Ok(rows) => return Ok(rows),
                Err(Stop::Error(error)) => return Err(error),
                Err(Stop::TooOld) => least = at.epoch.next(),
            }
            let newest = gateway.delivery.catalogs().newest().await?;
            if sources.iter().any(|(source, _)| is_gone(*source, &newest)) {
                return Err(dropped());
            }
            routes = routes_in(&newest);
        }
    }

    async fn run_whole(
        &self,
        select: Arc<Select>,
        sources: &BTreeSet<(Source, Vec<Type>)>,
        routes: &[Route],
        at: Sealed,
    ) -> Result<Rows, Stop> {
        let (mut inputs, mut bytes, mut claim) = (Vec::new(), 0, self.gateway().memory.statements.claim());
        for ((source, types), route) in sources.iter().zip(routes) {
            let (mut contents, mut all) =
                (self.gateway().uplink.among(route.pools()).contents(*source, at.epoch), Vec::new());
            while let Some(pages) = next_pages(&mut contents).await? {
                bytes += pages.iter().map(Bytes::len).sum::<usize>();
                claim.resize_patiently(bytes).await.map_err(Error::from)?;
                all.extend(pages);
            }
            inputs.push((*source, Codec::rows(types), all));
        }
        let run = move || {
            let mut query = OneShot::new(&select.plan, at.time);
            for (source, codec, pages) in inputs {
                let mut changes = pages.iter().flat_map(|page| Changes::read(page)).peekable();
                while changes.peek().is_some() {
                    query.feed(source, codec.batch(changes.by_ref().take(BATCH_ROWS_MAX)));
                }
            }
            let mut batches = sort(query.finish()?, &select);
            batches.iter_mut().for_each(|batch| batch.columns.truncate(select.columns.len()));
            Ok(Rows::new(at.epoch, select.columns.clone(), batches))
        };
        Ok(self.compute(run).await?.claiming(claim))
    }
}

pub(super) async fn next_pages(contents: &mut Contents) -> Result<Option<Vec<Bytes>>, Stop> {
    patiently("the workers", contents.next()).await?.map_err(|unread| match unread {
        Unread::TooOld => Stop::TooOld,
        Unread::Failed(failure) if failure.code == "view_dropped" => dropped().into(),
        Unread::Failed(failure) => Stop::Error(failure.into()),
        Unread::InError(error) => Stop::Error(error.into()),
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

pub(super) fn source(plan: &Plan) -> Option<Source> {
    match plan.op {
        Op::Table(id) => Some(Source::Table(id)),
        Op::Late(id) => Some(Source::Late(id)),
        Op::View(id) => Some(Source::View(id)),
        _ => None,
    }
}

pub(super) fn sources(plan: &Plan) -> BTreeSet<(Source, Vec<Type>)> {
    let own = source(plan).map(|source| (source, plan.types.clone()));
    plan.inputs.iter().flat_map(sources).chain(own).collect()
}
