//! Plans the live views again as the cluster learns about its tables.
//!
//! Views are usually made on empty tables, when nothing is known of their sizes or of what is edited. So gateways ask the
//! workers for their samples now and then. If the views would be planned differently by those, a gateway stores them in the
//! catalog, and the new operators are backfilled beside the old ones. No answer changes, and no subscriber notices.
//!
//! A backfill reads all history. So there is one only when the history, or the number of edits, has grown by a fixed factor
//! since the last. All of them together then cost about as much as the last one. And it waits until the workers have time
//! to spare.
//!
//! Only one backfill runs at a time, and nobody waits for a replan. So a statement that needs one cancels the replan, which
//! begins again afterwards. A replan that the workers have no room for is cancelled too, since it would never end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Catalog, Fingerprint, Replan, Statistics};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::samples::TableSample;
use freshet_protocol::status::{ClusterState, WorkerState};
use freshet_protocol::{CatalogVersion, TableId};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use super::define::Planner;
use crate::{Gateway, Result};

/// Between two requests for samples, at least. Each gateway adds a random time of up to as much, so that they seldom all
/// work out the same plan.
const SAMPLING_PAUSE: Duration = Duration::from_secs(1);
/// The pause grows by this much for each worker, since each has to answer.
const PAUSE_FOR_EACH_WORKER: Duration = Duration::from_millis(20);
/// With fewer rows than this in all tables, any plan will do.
const ROWS_MIN: u64 = 64 * 1024;
/// By what factor the rows, or the edits of small tables, must have grown since the views were last planned.
const GROWTH_MIN: u64 = 4;
/// No worker may be busier than this, since the old operators and the new ones run side by side during the backfill.
const BUSY_MAX: f32 = 0.4;
/// In so many rounds in a row the cluster must have had room for a backfill. One quiet moment says little.
const QUIET_ROUNDS_MIN: u32 = 3;
/// A replan is cancelled once its backfill has waited this long for room. The coordinator stops views after twice that.
const STALL_MAX: Duration = Duration::from_secs(5);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Why a replan is cancelled.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hindrance {
    /// A statement has to wait for it.
    Statement,
    /// A worker's memory or disk is full.
    Memory,
}

/// The last statistics by which this gateway found nothing to change.
#[derive(Default)]
struct Examined {
    version: CatalogVersion,
    statistics: Statistics,
    /// Of the plans by the catalog's own statistics.
    plans: Option<Fingerprint>,
}

impl Gateway {
    /// Runs for as long as the gateway does.
    pub(crate) async fn replan_views(self) {
        let (mut examined, mut quiet_rounds) = (Examined::default(), 0);
        loop {
            let workers = self.uplink.cluster().status().map_or(0, |status| status.workers.len());
            let pause = SAMPLING_PAUSE + PAUSE_FOR_EACH_WORKER * workers as u32;
            sleep(pause + pause.mul_f64((self.uplink.store().nonce() % 1000) as f64 / 1000.0)).await;
            if let Err(error) = self.replan_if_due(&mut examined, &mut quiet_rounds).await {
                tracing::warn!(?error, "the views could not be planned again");
            }
        }
    }

    async fn replan_if_due(&self, examined: &mut Examined, quiet_rounds: &mut u32) -> Result<()> {
        let version = self.delivery.catalogs().newest().await?;
        let catalog = &version.catalog;
        if let Some(build) = catalog.newest_build().filter(|build| catalog.is_replan(*build))
            && self.stalls(build).await
        {
            return self.cancel_replan(build, Hindrance::Memory).await;
        }
        *quiet_rounds = if self.can_afford_backfill(catalog) { quiet_rounds.saturating_add(1) } else { 0 };
        if *quiet_rounds < QUIET_ROUNDS_MIN || catalog.views.values().all(|view| view.materialized.is_none()) {
            return Ok(());
        }
        // The rows of a table that was dropped or truncated are no history that a backfill would read.
        let mut known = catalog.statistics.clone();
        known.0.retain(|table, _| catalog.tables.contains_key(table));
        if examined.version != catalog.version {
            *examined = Examined { version: catalog.version, statistics: known.clone(), plans: None };
        }
        let mut learned = known.clone();
        learned.learn(&self.observe_tables().await);
        if learned.all_rows() < ROWS_MIN
            || !learned.has_outgrown(&known, GROWTH_MIN)
            || !learned.has_outgrown(&examined.statistics, 2)
            || matches!(&catalog.replan, Some(Replan::DidNotFit(tried)) if !learned.has_outgrown(tried, GROWTH_MIN))
        {
            return Ok(());
        }

        let (base, statistics, known) = (Arc::clone(&version), learned.clone(), examined.plans);
        let compare = move || {
            let informed = Catalog { statistics, ..base.catalog.clone() };
            Ok([known.unwrap_or_else(|| freshet_sharing::plans(&base.catalog)), freshet_sharing::plans(&informed)])
        };
        let [old_plans, new_plans] = self.sql.replanning.run(compare).await?;
        if old_plans == new_plans {
            *examined = Examined { version: catalog.version, statistics: learned, plans: Some(old_plans) };
            return Ok(());
        }
        tracing::info!(rows = learned.all_rows(), "planning the views again by new statistics");
        let base = catalog.version;
        let learn = move |catalog: &mut Catalog| {
            // If another change has come first, this gateway looks again in its next round.
            if catalog.version != base.next() {
                return Ok(false);
            }
            catalog.begin_replan(learned.clone());
            Ok(true)
        };
        self.change_catalog(Planner::Replan, learn).await.map(drop)
    }

    /// Ends the backfill of the replan with this version, if it is still running. The views keep their old plans.
    pub(super) fn cancel_replan(&self, version: CatalogVersion, hindrance: Hindrance) -> BoxFuture<'_, Result<()>> {
        let gateway = self.clone();
        let restore = move |catalog: &mut Catalog| {
            let is_running = gateway.uplink.cluster().newest().is_some_and(|sealed| sealed.ready < version);
            let statistics = catalog.statistics.clone();
            if !is_running || !catalog.cancel_replan(version) {
                return Ok(false);
            }
            tracing::info!(%version, ?hindrance, "cancelling a replan");
            if let Hindrance::Memory = hindrance {
                catalog.replan = Some(Replan::DidNotFit(statistics));
            }
            Ok(true)
        };
        // It is boxed because `change_catalog` calls it.
        Box::pin(async move { self.change_catalog(Planner::Own, restore).await.map(drop) })
    }

    /// Whether the build with this version feeds nothing for [`STALL_MAX`], because a worker has no room.
    async fn stalls(&self, version: CatalogVersion) -> bool {
        let stalled_at = || {
            let build = self.uplink.cluster().status()?.build.clone()?;
            (build.version == version && build.waits_for_room).then_some(build.progress)
        };
        let (progress, since) = (stalled_at(), Instant::now());
        while progress.is_some() && stalled_at() == progress {
            if since.elapsed() >= STALL_MAX {
                return true;
            }
            sleep(STALL_CHECK_INTERVAL).await;
        }
        false
    }

    /// Only one backfill runs at a time, and it must not add to any trouble. A cluster that can barely keep up with one
    /// plan can't run two and read its history as well.
    fn can_afford_backfill(&self, catalog: &Catalog) -> bool {
        let cluster = self.uplink.cluster();
        let is_building =
            cluster.newest().is_none_or(|sealed| catalog.newest_build().is_some_and(|build| build > sealed.ready));
        let has_room = cluster.status().is_some_and(|status| {
            status.state == ClusterState::Healthy
                && status.problems.is_empty()
                && status.workers.iter().all(|worker| worker.busy <= BUSY_MAX)
                && status.workers.iter().all(|worker| worker.has_spare_room || worker.state == WorkerState::Down)
        });
        has_room && !is_building
    }

    async fn observe_tables(&self) -> Statistics {
        let mut merged: BTreeMap<TableId, TableSample> = BTreeMap::new();
        let epoch = self.uplink.until(|cluster| cluster.newest()).await.epoch;
        for answer in self.uplink.ask(Question::Samples { epoch }).await.answers {
            let Reply::Samples(samples) = answer.reply else { continue };
            for (table, sample) in &samples {
                merged.entry(*table).or_default().merge(sample);
            }
        }
        Statistics::of(&merged)
    }
}
