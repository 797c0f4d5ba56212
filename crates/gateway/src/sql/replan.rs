//! Plans the live views again as the cluster learns about its tables.
//!
//! Views are usually made on empty tables, when nothing is known of their sizes or of what is edited. So gateways ask the
//! workers for their samples now and then. If the views would be planned differently by those, a gateway stores them in the
//! catalog, and the new operators are backfilled beside the old ones. No answer changes, and no subscriber notices.
//!
//! A backfill reads all history. So there is one only when the history, or the number of edits, has grown by a fixed factor
//! since the last. All of them together then cost about as much as the last one. And it waits until the workers have time
//! to spare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Catalog, Fingerprint, Statistics};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::samples::TableSample;
use freshet_protocol::status::ClusterState;
use freshet_protocol::{CatalogVersion, TableId};
use tokio::time::sleep;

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
        *quiet_rounds = if self.can_afford_backfill(catalog) { quiet_rounds.saturating_add(1) } else { 0 };
        if *quiet_rounds < QUIET_ROUNDS_MIN || catalog.views.values().all(|view| view.materialized.is_none()) {
            return Ok(());
        }
        if examined.version != catalog.version {
            *examined = Examined { version: catalog.version, statistics: catalog.statistics.clone(), plans: None };
        }
        let mut learned = catalog.statistics.clone();
        learned.learn(&self.observe_tables().await);
        if learned.all_rows() < ROWS_MIN
            || !learned.has_outgrown(&catalog.statistics, GROWTH_MIN)
            || !learned.has_outgrown(&examined.statistics, 2)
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
            Ok(catalog.version == base.next() && catalog.statistics.learn(&learned))
        };
        self.change_catalog(Planner::Replan, learn).await.map(drop)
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
