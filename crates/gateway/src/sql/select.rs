//! A query that runs once, here, over what the workers hold, and what append-only tables retain, at one published epoch.
//!
//! Where a key or an index [finds](super::gather) the rows that matter, only those are read. Otherwise, one that only
//! filters and projects is a [`Scan`], and is streamed. Any other needs all that it reads from the workers first,
//! as far as memory allows, since they soon move on from the epoch. The store does not, so its rows are fed as they come.
//!
//! On each of these ways the reader's row filter comes before any expression of hers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::{Route, Version};
use freshet_live::{Evaluator, Query, Stall, common_lookup, is_light_plan, lookups_of_extremes, visible_through};
use freshet_plan::{Expr, Op, Plan, Type};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, PublicEpoch};
use freshet_rows::lookup::{Collected, Lookup, Sieve, Visible};
use freshet_rows::{Batch, Codec};
use freshet_scans::{StoredTable, condition_on};
use freshet_sql::{Select, at_time};
use freshet_uplink::Unread;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::buffer::Overlays;
use super::events::{StoredIndex, stored_indexes};
use super::fair::Permit;
use super::gather::Gathered;
use super::order::sort;
use super::ranges::RangeFilter;
use super::reader::Keeper;
use super::rows::announce_copies;
use super::scan::Scan;
use super::sieve::sieve;
use super::snapshot::Moment;
use super::visible::Room;
use super::{Rows, Running};
use crate::rest::reads_now;
use crate::{Error, Gateway, Kind, Result};

/// For a turn, for the epoch, and for each round of pages.
const WAIT_MAX: Duration = Duration::from_secs(60);

/// A light query is run on so many bytes of rows without a trip to another thread.
pub(super) const INLINE_BYTES_MAX: usize = 16 * 1024;

/// Under a policy, a query that needs more visible rows than this is run in one of the general ways.
const VISIBLE_LOOKUP_BYTES_MAX: usize = 1 << 20;

/// A relation that a query reads.
pub(super) struct Input {
    pub source: Source,
    pub types: Vec<Type>,
    pub keeper: Keeper,
    /// That of the transaction, under `REPEATABLE READ`.
    pub moment: Option<Arc<Moment>>,
    /// The rows that the reader may see.
    pub row_filter: Option<Expr>,
    pub visible: Visible,
    /// As [`crate::Grant::hides_error_values`].
    pub hides_error_values: bool,
    /// What all rows that matter have in common, if a key or an index finds them.
    pub lookup: Option<Lookup>,
    /// Lookups that together find all rows that matter, if the query only wants their least or greatest values.
    pub extremes: Option<Vec<Lookup>>,
    /// What a scan needs of it. The rows of a relation with a policy or with uncommitted writes come whole.
    pub sieve: Option<Sieve>,
    /// For an append-only table that has a sieve.
    pub ranges: Option<Arc<RangeFilter>>,
    /// For an append-only table: the query's whole condition on its rows, and its indexes in the store.
    pub condition: Option<Expr>,
    pub stored_indexes: Vec<StoredIndex>,
}

impl Input {
    /// `None` unless it is an append-only table.
    pub fn stored_table(&self) -> Option<StoredTable> {
        let (Source::Table(id), Keeper::Store { watermark_column }) = (self.source, self.keeper) else { return None };
        Some(StoredTable { id, types: self.types.clone(), watermark_column })
    }
}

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
    /// The first epoch that has at least this number, once it is sealed.
    pub(crate) async fn first_epoch_from(&self, public: PublicEpoch) -> Result<Epoch> {
        if public > PublicEpoch(0) {
            let reached = self.uplink.until(|cluster| cluster.has_reached(public).then_some(()));
            patiently(format!("epoch {public}"), reached).await?;
        }
        Ok(self.uplink.cluster().numbering.epoch(public).unwrap_or_else(Epoch::next))
    }

    /// One with all DDL up to this epoch, and with all that has been answered anywhere. In an older one a name might
    /// stand for something else without looking wrong.
    pub(super) async fn catalog_since(&self, min_epoch: Epoch) -> Result<Arc<Version>> {
        if min_epoch > Epoch(0) {
            let sealed = self.uplink.until(|cluster| cluster.at_or_after(min_epoch));
            patiently(format!("epoch {}", self.uplink.public(min_epoch)), sealed).await?;
        }
        Ok(self.delivery.catalogs().confirmed().await?)
    }
}

impl Running {
    /// Waits for a turn among the queries that read from the workers. A query may keep it for as long as it computes, so
    /// no token gets them all.
    pub(super) async fn take_turn(&self) -> Result<(Option<OwnedSemaphorePermit>, Permit)> {
        let (turns, share) = (&self.gateway().sql.queries, &self.shares().turns);
        patiently("a turn", async { (self.grant().wait_for_turn().await, turns.take(share).await) }).await
    }

    /// Reads the `pinned` epoch if there is one and the workers still keep it, and otherwise one from `min_epoch` on.
    pub(super) async fn select(
        &self,
        version: &Arc<Version>,
        (select, overlays): (Select, Overlays),
        min_epoch: Epoch,
        pinned: Option<Sealed>,
        moment: Option<&Arc<Moment>>,
    ) -> Result<Rows> {
        let read = Vec::from_iter(sources(&select.plan).into_iter().map(|(source, _)| source));
        let subqueries = self.grant().policy_subqueries(&version.catalog, read.iter().copied());
        let query = (select, overlays);
        let rows = match subqueries.is_empty() {
            true => self.select_as_is(version, query, min_epoch, pinned, moment).await?,
            false => Box::pin(self.select_as_member((version, &subqueries), query, min_epoch, pinned, moment)).await?,
        };
        self.grant().share_filter_uses(&self.gateway().uplink, &version.catalog, &read, rows.epoch);
        Ok(rows)
    }

    /// As [`Running::select`], with what the grant already knows of its policies' subqueries.
    pub(super) async fn select_as_is(
        &self,
        version: &Arc<Version>,
        (select, overlays): (Select, Overlays),
        min_epoch: Epoch,
        pinned: Option<Sealed>,
        moment: Option<&Arc<Moment>>,
    ) -> Result<Rows> {
        let read: Vec<Source> = stored_sources(&select.plan, version).into_iter().map(|(source, _)| source).collect();
        tokio::select! {
            biased;
            rows = self.first_rows(version, (select, overlays), min_epoch, pinned, moment) => rows,
            error = self.gateway().until_stopped(&version.catalog, &read) => Err(error),
        }
    }

    async fn first_rows(
        &self,
        version: &Arc<Version>,
        (select, overlays): (Select, Overlays),
        min_epoch: Epoch,
        mut pinned: Option<Sealed>,
        moment: Option<&Arc<Moment>>,
    ) -> Result<Rows> {
        let gateway = self.gateway();
        let (sources, select) = (stored_sources(&select.plan, version), Arc::new(select));
        let mut inputs = self.inputs(version, &select.plan, &sources, moment);
        let query = if overlays.is_empty() { self.prepare_lookup(version, &select, &inputs).await? } else { None };
        let mut reading = gateway.reading(version, (&[&select.plan], self.grant()), min_epoch).await?;
        reading.needs_time |= moment.is_some();
        loop {
            let routes = &reading.routes;
            let readable = || async {
                let at = reading.epoch(pinned.as_ref()).await?;
                reading.check_binding(&at, self).await?;
                let time = self.now().get().copied().unwrap_or(at.time);
                Ok::<_, Error>(Sealed { time: moment.map_or(time, |moment| moment.now(time)), ..at })
            };
            let mut at = readable().await?;
            let by_lookup = match &query {
                Some(query) => self.run_by_lookup(version, &select, query, (&inputs[0], &routes[0]), at.clone()).await,
                None => Ok(None),
            };
            let started = match by_lookup.transpose() {
                Some(started) => started,
                None => {
                    let _turn = self.take_turn().await?;
                    at = readable().await?;
                    let mut select = select.clone();
                    // A condition on `now()` can then skip slices and runs, and go to the workers.
                    if inputs.iter().any(|input| input.keeper != Keeper::Workers) && reads_now(&select.plan) {
                        let (timeless, now) = (select, at.time);
                        let timed = move || Ok(Select { plan: at_time(&timeless.plan, now), ..(*timeless).clone() });
                        select = self.compute(timed).await?.into();
                        inputs = self.inputs(version, &select.plan, &sources, moment);
                    }
                    inputs = self.with_sieves(version, inputs, &select, &overlays).await?;
                    self.run_in_general(version, (select, overlays.clone()), &inputs, routes, at.clone()).await
                }
            };
            match started {
                Ok(rows) => return Ok(rows),
                Err(Stop::Error(error)) => return Err(error),
                Err(Stop::TooOld) => (reading.least, pinned) = (reading.least.max(at.epoch.next()), None),
            }
            let newest = gateway.delivery.catalogs().newest().await?;
            if sources.iter().any(|(source, _)| is_gone(*source, &newest)) {
                return Err(dropped());
            }
            reading.route_by(&newest.catalog);
        }
    }

    async fn run_in_general(
        &self,
        version: &Version,
        (select, overlays): (Arc<Select>, Overlays),
        inputs: &[Input],
        routes: &[Route],
        at: Sealed,
    ) -> Result<Rows, Stop> {
        let mut gathered = Gathered::new(self, version, (&select.plan, &overlays), (inputs, routes), at.clone());
        if !gathered.look_up().await?
            && let Some(scan) = Scan::of(self, (&select, &overlays), inputs, routes, at.epoch).await?
        {
            return Rows::streamed(at.epoch, select.columns.clone(), scan).await;
        }
        let read = gathered.read_rest().await?;
        self.run_whole((select, overlays), read, inputs, routes, at).await
    }

    fn inputs(
        &self,
        version: &Version,
        plan: &Plan,
        sources: &BTreeSet<(Source, Vec<Type>)>,
        moment: Option<&Arc<Moment>>,
    ) -> Vec<Input> {
        let input = |(source, types): &(Source, Vec<Type>)| {
            let row_filter = self.grant().row_filter(&version.catalog, *source);
            let visible = visible_through(row_filter.as_ref());
            let lookup =
                Some(common_lookup(plan, *source, &visible)).filter(|it| version.can_look_up(*source, it, &visible));
            // The workers know nothing of the columns that a transaction has added.
            let width = version.catalog.describe((*source).into()).1.len();
            let lookup = lookup.map(|mut lookup| {
                lookup.conditions.retain(|condition| condition.last_column() < width);
                lookup
            });
            let keeper = match source {
                Source::Table(id)
                    if let table = &version.catalog.tables[id]
                        && table.key.is_none() =>
                {
                    Keeper::Store { watermark_column: table.watermark.map(|watermark| watermark.column) }
                }
                _ => Keeper::Workers,
            };
            let (condition, stored_indexes) = match (source, keeper) {
                (Source::Table(id), Keeper::Store { .. }) => {
                    (condition_on(plan, *id), stored_indexes(&version.catalog, *id))
                }
                _ => (None, Vec::new()),
            };
            let hides_error_values = self.grant().hides_error_values(&version.catalog, *source);
            Input {
                source: *source,
                types: types.clone(),
                keeper,
                moment: moment.cloned(),
                row_filter,
                visible,
                hides_error_values,
                lookup,
                extremes: None,
                sieve: None,
                ranges: None,
                condition,
                stored_indexes,
            }
        };
        sources.iter().map(input).collect()
    }

    async fn with_sieves(
        &self,
        version: &Arc<Version>,
        mut inputs: Vec<Input>,
        select: &Arc<Select>,
        overlays: &Overlays,
    ) -> Result<Vec<Input>> {
        let is_sieved = |it: &Input| {
            let is_once = inputs.iter().filter(|other| other.source == it.source).count() == 1;
            let is_plain = it.row_filter.is_none() && !overlays.contains_key(&it.source);
            it.sieve.is_none() && is_plain && is_once
        };
        let sieved = Vec::from_iter((0..inputs.len()).filter(|at| is_sieved(&inputs[*at])));
        let (is_light, select) = (sieved.is_empty() || is_light_plan(&select.plan), select.clone());
        let (version, is_only) = (version.clone(), sources(&select.plan).len() == 1);
        let ranges = self.gateway().sql.ranges.clone();
        let add = move || {
            for at in sieved {
                let source = inputs[at].source;
                let sieve = sieve(&select.plan, &inputs[at]);
                if let (Source::Table(table), Keeper::Store { .. }) = (source, inputs[at].keeper) {
                    inputs[at].ranges = Some(RangeFilter::new(ranges.clone(), table, &sieve.lookup).into());
                }
                inputs[at].sieve = Some(sieve);
                if is_only && version.has_ordered_index(source) {
                    let is_in_order = |it: &Lookup| version.can_look_up_in_order(source, it, &Visible::default());
                    let extremes = lookups_of_extremes(&select.plan, source, version.catalog.describe(source.into()).1);
                    inputs[at].extremes = extremes.filter(|lookups| lookups.iter().all(is_in_order));
                }
            }
            Ok(inputs)
        };
        if is_light { add() } else { self.compute(add).await }
    }

    /// For a query that filters, projects and pages what one lookup finds. The workers then apply its limit too.
    async fn prepare_lookup(
        &self,
        version: &Arc<Version>,
        select: &Arc<Select>,
        inputs: &[Input],
    ) -> Result<Option<Arc<Query>>> {
        let [Input { source, row_filter, lookup, .. }] = inputs else { return Ok(None) };
        if lookup.is_none() && !version.has_ordered_index(*source) {
            return Ok(None);
        }
        let is_light = is_light_plan(&select.plan);
        let (in_version, select, source, row_filter) = (version.clone(), select.clone(), *source, row_filter.clone());
        let prepare = move || {
            Ok(Query::new(&select.plan, source, in_version.catalog.describe(source.into()).1, row_filter.as_ref()))
        };
        let query = if is_light { prepare() } else { self.compute(prepare).await }?;
        let is_found = lookup.is_some() || version.can_look_up(source, &query.lookup, &query.visible);
        Ok((query.is_simple() && is_found).then(|| query.into()))
    }

    /// `None` if the query must be run in one of the general ways after all.
    async fn run_by_lookup(
        &self,
        version: &Version,
        select: &Arc<Select>,
        query: &Arc<Query>,
        (input, route): (&Input, &Route),
        at: Sealed,
    ) -> Result<Option<Rows>, Stop> {
        // The query has put the reader's conditions behind the policy, but only rows that pass them count towards its limit.
        let conditions = input.lookup.iter().flat_map(|it| it.conditions.clone()).collect();
        let lookup = if query.finds_hidden_rows() {
            Lookup { conditions, ..query.lookup.clone() }
        } else {
            query.lookup.clone()
        };
        let found = if input.row_filter.is_some() {
            let room = Room::UpTo(VISIBLE_LOOKUP_BYTES_MAX);
            self.visible_rows(version, (input, route), &lookup, at.clone(), room).await?
        } else {
            self.look_up(version, input.source, (&lookup, &input.visible), at.clone()).await?
        };
        let Some(found) = found else { return Ok(None) };
        let is_quick = query.is_light && found.rows.as_bytes().len() <= INLINE_BYTES_MAX;
        let (select, query) = (select.clone(), query.clone());
        let run = move || {
            let mut evaluator = match Evaluator::new(query, found, at.time) {
                Ok(evaluator) => evaluator,
                Err(Stall::WindowTooShort) => return Ok(None),
                Err(Stall::Failed(error)) => return Err(error.into()),
            };
            if let Some(error) = evaluator.error() {
                return Err(freshet_scalar::Code::named(&error.code)
                    .expect("an evaluation error")
                    .error(error.message)
                    .into());
            }
            let batches = evaluator.result().batches(&Codec::rows(&select.plan.types)).collect();
            Ok(Some(sorted_rows(&select, batches, at.epoch)))
        };
        let rows = if is_quick { run() } else { self.compute(run).await }?;
        Ok(rows.map(|rows| rows.claiming(self.claim())))
    }

    pub(super) async fn look_up(
        &self,
        version: &Version,
        source: Source,
        wanted: (&Lookup, &Visible),
        at: Sealed,
    ) -> Result<Option<Collected>, Stop> {
        let found = patiently("the workers", self.gateway().delivery.look_up(version, source, wanted, at)).await?;
        found.transpose().map_err(|unread| Stop::of(unread, self.grant().hides_error_values(&version.catalog, source)))
    }
}

pub(super) fn sorted_rows(select: &Select, batches: Vec<Batch>, epoch: Epoch) -> Rows {
    let mut batches = sort(batches, select);
    for batch in &mut batches {
        batch.columns.truncate(select.columns.len());
    }
    announce_copies(&batches);
    Rows::new(epoch, select.columns.clone(), batches)
}

impl Stop {
    /// Why rows could not be read, as the reader may be told it.
    pub fn of(unread: Unread, hides_error_values: bool) -> Stop {
        match unread {
            Unread::TooOld => Stop::TooOld,
            Unread::Failed(failure) if failure.code == "view_dropped" => dropped().into(),
            Unread::Failed(failure) => Stop::Error(failure.into()),
            Unread::InError(error) if hides_error_values => Stop::Error(error.without_value().into()),
            Unread::InError(error) => Stop::Error(error.into()),
        }
    }
}

pub(crate) async fn patiently<T>(what: impl std::fmt::Display, wait: impl Future<Output = T>) -> Result<T> {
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

/// Those of [`sources`] that the workers have. A transaction may have made the others.
pub(super) fn stored_sources(plan: &Plan, version: &Version) -> BTreeSet<(Source, Vec<Type>)> {
    sources(plan).into_iter().filter(|(source, _)| !is_gone(*source, version)).collect()
}

pub(crate) fn sources(plan: &Plan) -> BTreeSet<(Source, Vec<Type>)> {
    let own = source(plan).map(|source| (source, plan.types.clone()));
    plan.inputs.iter().flat_map(sources).chain(own).collect()
}
