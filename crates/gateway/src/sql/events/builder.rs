//! Keeps the indexes in the store up to date: adds runs for new slices, merges small runs, and deletes those of no use.
//!
//! Every gateway lists and deletes. Only the one that has built an index's latest run goes on building, and another takes over
//! once work has waited for [`TAKEOVER_AFTER`]. If two build at once, the runs that overlap are deleted later.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::{Kind, ObjectKey, TableId, Timestamp, ViewId};
use freshet_scans::{StoredSlice, StoredTable, sort_run};
use freshet_uplink::{Listed, LogPosition, RetainedSlices};
use tokio::time::{Instant, sleep, timeout};

use super::runs::{Run, START, StoredIndex, Summary, stored_indexes};
use crate::sql::stored::types_of;
use crate::{Error, Gateway, Grant, Result};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The store is listed when an indexed table has gained so many rows, and at the latest after this time.
const ROWS_BETWEEN_ROUNDS: u64 = 8192;
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(30);
/// The same without any index. A killed gateway may have left rows in a run or a draft, which only a listing finds.
const IDLE_INTERVAL: Duration = Duration::from_secs(3600);
const TAKEOVER_AFTER: Duration = Duration::from_secs(20);
/// The newest slices get a run once they have this [weight](Listed::weight). Until then a query reads them in a millisecond.
const RUN_WEIGHT_MIN: u64 = 1 << 20;
/// A run is sorted in memory, which takes about five times its weight. So it also has at most this share of the memory for
/// statements.
const RUN_WEIGHT_MAX: u64 = 32 << 20;
const MEMORY_SHARE: u64 = 16;
/// A store that refuses a run, as one that is nearly full does, is tried again in a later round.
const WRITE_TIME_MAX: Duration = Duration::from_secs(60);

/// For each index with work that another gateway should do: its latest run, and since when that has been so.
type Waits = BTreeMap<ViewId, (ObjectKey, Instant)>;

/// One index, as of one round.
struct Upkeep<'a> {
    gateway: &'a Gateway,
    catalog: &'a Catalog,
    table: StoredTable,
    index: &'a StoredIndex,
    /// All of the table's slices.
    slices: RetainedSlices,
}

/// A stretch of the log that should get runs.
struct Gap {
    span: Range<LogPosition>,
    /// As [`Summary::preceded`].
    preceded: Option<Timestamp>,
}

impl Gateway {
    /// It never ends.
    pub(crate) async fn tend_stored_indexes(self) {
        let (mut seen, mut began, mut waits, mut complaint) = (None, Instant::now(), Waits::new(), String::new());
        loop {
            sleep(CHECK_INTERVAL).await;
            let Ok(version) = self.delivery.catalogs().newest().await else { continue };
            let catalog = &version.catalog;
            let is_stored = |view: &&freshet_plan::View| view.index.is_some() && view.materialized.is_none();
            let indexed = Vec::from_iter(catalog.views.values().filter(is_stored).map(|index| index.reads[0]));
            let tables = Vec::from_iter(
                catalog.tables.keys().filter(|id| indexed.contains(&freshet_plan::Relation::Table(**id))),
            );
            let status = self.uplink.cluster().status().cloned().unwrap_or_default();
            let rows = status.table_rows.iter().filter(|(table, _)| tables.contains(&table));
            let now = (catalog.version, Vec::from_iter(rows.map(|(_, rows)| rows / ROWS_BETWEEN_ROUNDS)));
            let is_due = seen.as_ref() != Some(&now) || began.elapsed() >= ROUND_INTERVAL_MAX;
            let has_nothing = seen.is_some() && tables.is_empty() && self.sql.runs.all().is_empty();
            if !self.sql.runs.take_staleness() && (has_nothing && began.elapsed() < IDLE_INTERVAL || !is_due) {
                continue;
            }
            (seen, began) = (Some(now), Instant::now());
            self.sql.runs.list(self.uplink.store()).await;
            let is_dropped = |run: &Arc<Run>| {
                run.summary.version <= catalog.version && !catalog.views.contains_key(&run.summary.index)
            };
            let dropped = self.sql.runs.all().into_iter().filter(is_dropped).map(|run| run.key());
            self.sql.runs.delete(self.uplink.store(), dropped.collect()).await;
            waits.retain(|index, _| catalog.views.contains_key(index));
            for (table, index) in
                tables.iter().flat_map(|id| stored_indexes(catalog, **id).into_iter().map(|it| (**id, it)))
            {
                match self.tend_index(catalog, table, &index, &mut waits).await {
                    Ok(true) => seen = None,
                    Err(error) if error.message != complaint => {
                        tracing::warn!("the index \"{}\" is not kept up: {error}", catalog.views[&index.id].name);
                        complaint = error.message;
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns whether it has more to do.
    async fn tend_index(&self, catalog: &Catalog, id: TableId, index: &StoredIndex, waits: &mut Waits) -> Result<bool> {
        let Some(epoch) = self.uplink.cluster().sealed_epoch() else { return Ok(false) };
        let Some(slices) = self.uplink.retained(id, epoch).await? else { return Ok(false) };
        let (known, table) = (&self.sql.runs, &catalog.tables[&id]);
        let mut chain = known.chain(index.id);
        chain.retain(|run| Some(run.summary.newest) > slices.expired());
        let kept = std::collections::BTreeSet::from_iter(chain.iter().map(|run| run.key()));
        let useless = known.all().into_iter().filter(|run| run.summary.index == index.id && !kept.contains(&run.key()));
        known.delete(self.uplink.store(), useless.map(|run| run.key()).collect()).await;

        let table = StoredTable { id, types: types_of(table), watermark_column: table.watermark.map(|it| it.column) };
        let upkeep = Upkeep { gateway: self, catalog, table, index, slices };
        let gaps = upkeep.gaps(&chain).await?;
        if gaps.is_empty() || self.uplink.store().is_nearly_full() {
            waits.remove(&index.id);
            return Ok(false);
        }
        if let Some(latest) = chain.iter().max_by_key(|run| run.key()).filter(|run| run.summary.builder != self.name) {
            let wait = waits.remove(&index.id).filter(|(run, _)| *run == latest.key());
            let (_, since) = waits.entry(index.id).or_insert(wait.unwrap_or((latest.key(), Instant::now())));
            if since.elapsed() < TAKEOVER_AFTER {
                return Ok(false);
            }
        }
        // A long backlog is worked off in rounds, so that other indexes get their turns, and rivals are noticed.
        let until = Instant::now() + TAKEOVER_AFTER / 4;
        for gap in gaps {
            if !upkeep.fill(gap, until).await? {
                break;
            }
        }
        Ok(true)
    }
}

impl Upkeep<'_> {
    fn weight_max(&self) -> u64 {
        RUN_WEIGHT_MAX.min(self.gateway.memory.statements.capacity() as u64 / MEMORY_SHARE)
    }

    fn slices_in(&self, span: &Range<LogPosition>) -> RetainedSlices {
        let mut slices = self.slices.clone();
        slices.leave_out(vec![START..span.start, span.end..self.slices.unread().end]);
        slices
    }

    async fn next_part(&self, slices: &mut RetainedSlices) -> Result<Option<RetainedSlices>> {
        slices.split_off(&|_| false, self.weight_max()).await.map_err(Error::unavailable)
    }

    /// The newest first. That one also takes in the small runs before it, once they add up to a large one.
    async fn gaps(&self, chain: &[Arc<Run>]) -> Result<Vec<Gap>> {
        let after = |count: usize, end: LogPosition| {
            let last = count.checked_sub(1).map(|at| &chain[at].summary);
            Gap { span: last.map_or(START, |it| it.span.end)..end, preceded: last.map(|it| it.newest) }
        };
        let (mut gaps, end, large) = (Vec::new(), self.slices.unread().end, self.weight_max() / 2);
        let newest = after(chain.len(), end);
        let first =
            if newest.span.is_empty() { None } else { self.next_part(&mut self.slices_in(&newest.span)).await? };
        // A part that is cut short is followed by more, however light it is.
        let weight = first
            .map_or(0, |it| if it.unread().start > newest.span.start { self.weight_max() } else { weight_of(&it) });
        let mut kept = chain.len();
        if weight >= RUN_WEIGHT_MIN {
            let small = chain.iter().rev().take_while(|run| run.summary.weight < large);
            let (count, total) = small.fold((0, weight), |(count, total), run| (count + 1, total + run.summary.weight));
            if (large..=self.weight_max()).contains(&total) {
                kept -= count;
            }
            gaps.push(after(kept, end));
        }
        for (at, run) in chain[..kept].iter().enumerate().rev() {
            let gap = after(at, run.summary.span.start);
            gaps.extend((!gap.span.is_empty() && run.summary.preceded > self.slices.expired()).then_some(gap));
        }
        Ok(gaps)
    }

    /// Builds runs from the newest slices on. Returns false if the time ran out.
    async fn fill(&self, gap: Gap, until: Instant) -> Result<bool> {
        let mut slices = self.slices_in(&gap.span);
        let mut next = self.next_part(&mut slices).await?;
        while let Some(part) = next {
            next = self.next_part(&mut slices).await?;
            let span = part.unread().start..part.unread().end.min(gap.span.end);
            self.build(part, span, next.as_ref().map(newest_of).or(gap.preceded)).await?;
            if Instant::now() > until {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn build(
        &self,
        mut part: RetainedSlices,
        span: Range<LogPosition>,
        preceded: Option<Timestamp>,
    ) -> Result<()> {
        let (gateway, store) = (self.gateway, self.gateway.uplink.store());
        let summary = Summary {
            index: self.index.id,
            version: self.catalog.version,
            builder: gateway.name.clone(),
            span,
            expired: part.expired(),
            newest: newest_of(&part),
            preceded,
            weight: weight_of(&part),
            ranges: Vec::new(),
            directory_bytes: 0,
        };
        let running = gateway.start_statement(&Grant::default())?;
        let (mut memory, mut slices) = (running.claim(), Vec::new());
        memory.resize_patiently(summary.weight as usize).await?;
        while let Some(read) = part.next(&|_| false).await.map_err(Error::unavailable)? {
            let stored =
                |(bytes, it): (_, Listed)| StoredSlice { bytes, watermark: it.input.watermark, arrived: it.time };
            slices.extend(read.into_iter().map(stored));
        }
        if slices.is_empty() {
            return Ok(());
        }
        let (table, columns, object) =
            (self.table.clone(), self.index.columns.clone(), store.object(Kind::Index, part.upto()));
        let sort =
            move || Ok(Run::assemble(object, summary, sort_run(&table, &columns, slices).map_err(Error::internal)?));
        let (run, object) = running.compute(sort).await?;
        timeout(WRITE_TIME_MAX, store.put(object))
            .await
            .map_err(|_| Error::unavailable("the store does not take its runs"))?;
        gateway.sql.runs.add(run);
        Ok(())
    }
}

fn weight_of(part: &RetainedSlices) -> u64 {
    part.listed().iter().map(Listed::weight).sum()
}

fn newest_of(part: &RetainedSlices) -> Timestamp {
    part.listed().last().expect("a part has a slice").time
}
