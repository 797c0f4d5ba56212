//! Plans the live views again as the cluster learns about its tables.
//!
//! Views are usually made on empty tables, when nothing is known of their sizes or of what is edited. So gateways ask the
//! workers for their samples now and then. If the views would be planned differently by those, a gateway stores them in the
//! catalog, and the new operators are backfilled beside the old ones. No answer changes, and no subscriber notices.
//!
//! A backfill reads all history, and the old operators run beside the new ones until it ends. What a new plan saves is
//! replays: the stored rows that joins go over again when a dimension row is edited. So there is a replan only once the
//! replays since the last one have cost about as much as a backfill would. A cluster whose dimensions are seldom edited
//! never pays for one.
//!
//! A team runs only one backfill at a time, and nobody waits for a replan. So a statement that needs one cancels the replan, which
//! begins again afterwards. A replan that the workers have no room for is cancelled too, since it would never end.
//! So is one whose new operators the cluster has stopped, as it would a view that takes too much time or memory.

use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Catalog, Fingerprint, Replan, Statistics};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::samples::Samples;
use freshet_protocol::status::{ClusterState, WorkerState};
use freshet_protocol::{CatalogVersion, ViewId};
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
/// Backfilling a row costs about as much as replaying it this many times.
const REPLAYS_PER_BACKFILL: u64 = 16;
/// A cluster in which a worker is busier than this is slowed by a backfill.
const BUSY_MAX: f32 = 0.5;
/// So is one whose epochs take longer than this, however idle its workers are. They wait for each other, and the backfill's
/// operators would add to every wait.
const EPOCH_MS_MAX: u32 = 300;
/// Such a cluster waits for this many times more replays. It must replan in the end, since replays grow with the history.
const BUSY_PATIENCE: u64 = 4;
/// In so many rounds in a row the workers must have had time to spare. One quiet moment says little.
const QUIET_ROUNDS_MIN: u32 = 3;
/// A replan is cancelled once its backfill has waited this long for room. The coordinator stops views after four times that.
const STALL_MAX: Duration = Duration::from_secs(5);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Why a replan is cancelled.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hindrance {
    /// A statement has to wait for it.
    Statement,
    /// A worker's memory or disk is full, or the cluster has stopped the new operators.
    Cost,
}

/// The last statistics by which this gateway found nothing to change.
#[derive(Default)]
struct Examined {
    version: CatalogVersion,
    statistics: Statistics,
    /// Of the plans by the catalog's own statistics.
    plans: Option<Fingerprint>,
}

/// What this gateway has seen of the workers' load.
#[derive(Default)]
struct Load {
    /// The statistics that the views are planned by.
    planned_by: Statistics,
    /// The rows that were replayed under those plans.
    replayed_rows: u64,
    /// The sum of the workers' counters in the last round. It falls when a worker restarts or leaves.
    counted_rows: Option<u64>,
    /// In how many rounds in a row the cluster was within [`BUSY_MAX`] and [`EPOCH_MS_MAX`].
    quiet_rounds: u32,
}

impl Load {
    fn observe(&mut self, planned_by: &Statistics, counted_rows: u64, is_quiet: bool) {
        if *planned_by != self.planned_by {
            self.planned_by = planned_by.clone();
            self.replayed_rows = 0;
        }
        // Before its first round, a gateway can't tell which plans the replays were of.
        let before = self.counted_rows.replace(counted_rows).unwrap_or(counted_rows);
        self.replayed_rows += counted_rows.saturating_sub(before);
        self.quiet_rounds = if is_quiet { self.quiet_rounds.saturating_add(1) } else { 0 };
    }

    /// Whether the replays have cost enough to justify a backfill of so many rows.
    fn justifies_backfill(&self, rows: u64) -> bool {
        let patience = if self.quiet_rounds >= QUIET_ROUNDS_MIN { 1 } else { BUSY_PATIENCE };
        self.replayed_rows >= rows.saturating_mul(REPLAYS_PER_BACKFILL * patience)
    }
}

impl Gateway {
    /// Runs for as long as the gateway does. Even one that `begins` no replans cancels them, since a `DROP` may begin one.
    pub(crate) async fn replan_views(self, begins: bool) {
        let (mut examined, mut load) = (Examined::default(), Load::default());
        loop {
            let workers = self.uplink.cluster().status().map_or(0, |status| status.workers.len());
            let pause = SAMPLING_PAUSE + PAUSE_FOR_EACH_WORKER * workers as u32;
            sleep(pause + pause.mul_f64((self.uplink.store().nonce() % 1000) as f64 / 1000.0)).await;
            if let Err(error) = self.replan_if_due(begins, &mut examined, &mut load).await {
                tracing::warn!(?error, "the views could not be planned again");
            }
        }
    }

    async fn replan_if_due(&self, begins: bool, examined: &mut Examined, load: &mut Load) -> Result<()> {
        let version = self.delivery.catalogs().newest().await?;
        let catalog = &version.catalog;
        if let Some(Replan::Begun { version: build, .. }) = catalog.replan
            && (self.is_replan_stopped(build) || self.stalls(build).await)
        {
            return self.cancel_replan(build, Hindrance::Cost).await;
        }
        if !begins || catalog.views.values().all(|view| view.materialized.is_none()) {
            return Ok(());
        }
        let samples = self.collect_samples(catalog).await;
        let status = self.uplink.cluster().status().cloned();
        let is_quiet = status.is_some_and(|status| {
            status.timings.compute_ms <= EPOCH_MS_MAX && status.workers.iter().all(|worker| worker.busy <= BUSY_MAX)
        });
        load.observe(&catalog.statistics, samples.replayed_rows, is_quiet);
        if !self.can_begin_backfill() {
            return Ok(());
        }
        // The rows of a table that was dropped or truncated are no history that a backfill would read.
        let mut known = catalog.statistics.clone();
        known.0.retain(|table, _| catalog.tables.contains_key(table));
        if examined.version != catalog.version {
            *examined = Examined { version: catalog.version, statistics: known.clone(), plans: None };
        }
        let mut learned = known.clone();
        let observed = Statistics::of(&samples.tables);
        learned.learn(&observed);
        if learned.all_rows() < ROWS_MIN
            || !load.justifies_backfill(learned.all_rows().max(observed.all_rows()))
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
            let is_running = gateway.uplink.cluster().newest().is_some_and(|sealed| !sealed.has_built(version));
            let statistics = catalog.statistics.clone();
            if !is_running || !catalog.cancel_replan(version) {
                return Ok(false);
            }
            tracing::info!(%version, ?hindrance, "cancelling a replan");
            if let Hindrance::Cost = hindrance {
                catalog.replan = Some(Replan::DidNotFit(statistics));
            }
            Ok(true)
        };
        // It is boxed because `change_catalog` calls it.
        Box::pin(async move { self.change_catalog(Planner::Own, restore).await.map(drop) })
    }

    /// Whether a team has stopped the replan with this version while it was still running.
    fn is_replan_stopped(&self, version: CatalogVersion) -> bool {
        self.uplink.cluster().status().is_some_and(|status| {
            let mut stops = status.teams.iter().flat_map(|team| &team.view_stops);
            status.build.as_ref().is_some_and(|build| build.version == version)
                && stops.any(|stop| stop.view == ViewId::of_replan(version))
        })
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

    /// A replan takes a backfill in every team. It needs room for its state, and must not add to a recovery or a rebalance.
    fn can_begin_backfill(&self) -> bool {
        let cluster = self.uplink.cluster();
        let is_building = cluster.newest().is_none_or(|sealed| !sealed.building.is_empty());
        let has_room = cluster.status().is_some_and(|status| {
            matches!(status.state, ClusterState::Healthy | ClusterState::Overloaded)
                && status.workers.iter().all(|worker| worker.has_spare_room || worker.state == WorkerState::Down)
        });
        has_room && !is_building
    }

    /// Several teams may read one table, so its samples are taken from only one of them.
    async fn collect_samples(&self, catalog: &Catalog) -> Samples {
        let mut merged = Samples::default();
        let epoch = self.uplink.until(|cluster| cluster.newest()).await.epoch;
        for team in catalog.plans.by_team.keys().filter(|team| team.is_in_default_pool()) {
            let uplink = self.uplink.among([team.clone()]);
            let answers = tokio::select! {
                asked = uplink.ask(Question::Samples { epoch }) => asked.answers,
                none = uplink.until(|cluster| cluster.computed_epoch(team).is_none().then(Vec::new)) => none,
            };
            for answer in answers {
                if let Reply::Samples(mut samples) = answer.reply {
                    samples.tables.retain(|table, _| catalog.team_counting(*table) == *team);
                    merged.merge(&samples);
                }
            }
        }
        merged
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::TableStatistics;
    use freshet_protocol::TableId;

    use super::*;

    #[test]
    fn replays_justify_a_backfill_sooner_in_a_quiet_cluster_and_only_once() {
        let (mut load, first) = (Load::default(), Statistics::default());
        // The counter falls once, when a worker restarts.
        for counted_rows in [5000, 6000, 200, 800] {
            load.observe(&first, counted_rows, true);
        }
        assert!(load.justifies_backfill(100) && !load.justifies_backfill(101));
        load.observe(&first, 800, false);
        assert!(load.justifies_backfill(25) && !load.justifies_backfill(26));
        load.observe(&Statistics([(TableId(1), TableStatistics::default())].into()), 800, true);
        assert!(!load.justifies_backfill(1));
    }
}
