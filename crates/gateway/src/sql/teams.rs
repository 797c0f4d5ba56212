//! Splits and merges teams, as a [`freshet_sharing::Organizer`] proposes. Each is a move, which `pools` then ends.

use std::time::Duration;

use freshet_plan::{Catalog, TeamPhase};
use freshet_protocol::TeamId;
use freshet_sharing::Organizer;
use tokio::time::{sleep, timeout};

use super::Planner;
use crate::{Gateway, Result};

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A request that adds so many views waits for their teams, for at most this long.
const MANY_VIEWS: usize = 100;
const SPLIT_WAIT_MAX: Duration = Duration::from_secs(15);

impl Gateway {
    /// A request that makes many views is most likely followed by their load, which one team might not keep up with. So it
    /// returns only once the teams that it calls for are at work. `before` is the catalog that it began from.
    pub(super) async fn wait_for_teams(&self, before: &Catalog) {
        let (organizer, held) = (Organizer::new(self.teams_from_workers), self.delivery.catalogs().held());
        if held.catalog.views.len() < before.views.len() + MANY_VIEWS {
            return;
        }
        let is_splitting = || {
            let (organizer, status) = (organizer.clone(), self.uplink.cluster().status().cloned());
            async move {
                let Some(status) = status.filter(|status| organizer.is_needed(status)) else { return Ok(false) };
                let (version, now) = (self.delivery.catalogs().newest().await?, self.uplink.now());
                self.sql.replanning.run(move || Ok(organizer.is_splitting(now, &version.catalog, &status))).await
            }
        };
        let wait = async {
            while is_splitting().await.unwrap_or(false) {
                sleep(REVIEW_INTERVAL).await;
            }
        };
        timeout(SPLIT_WAIT_MAX, wait).await.ok();
    }

    /// It never returns.
    pub(crate) async fn organize_teams(self) {
        let mut organizer = Organizer::new(self.teams_from_workers);
        loop {
            sleep(REVIEW_INTERVAL).await;
            if let Err(error) = self.regroup_if_due(&mut organizer).await {
                tracing::debug!(?error, "the teams could not be changed");
            }
        }
    }

    async fn regroup_if_due(&self, organizer: &mut Organizer) -> Result<()> {
        let status = {
            let cluster = self.uplink.cluster();
            cluster.status().filter(|_| cluster.has_leader()).cloned()
        };
        let Some(status) = status.filter(|status| organizer.is_needed(status)) else { return Ok(()) };
        let (version, now, mut reviewer) =
            (self.delivery.catalogs().newest().await?, self.uplink.now(), organizer.clone());
        let review = move || Ok((reviewer.review(now, &version.catalog, &status), reviewer));
        let regrouping;
        (regrouping, *organizer) = self.sql.replanning.run(review).await?;
        let Some(regrouping) = regrouping else { return Ok(()) };
        tracing::info!("{regrouping}");
        self.change_catalog(Planner::Replan, move |catalog: &mut Catalog| Ok(regrouping.apply(catalog))).await.map(drop)
    }
}

/// Why a team exists, for an operator.
pub(crate) fn reason_for(team: &TeamId, catalog: &Catalog) -> String {
    let Some(split_off) = catalog.pools.teams.by_id.get(team).filter(|_| !team.is_fork()) else {
        return match (team.is_first(), catalog.pools.teams.of_pool(team.pool()).find(|(id, _)| !id.is_fork())) {
            (true, None) => "all views of its pool".into(),
            (true, Some(_)) => "the views that have no other team".into(),
            (false, _) if catalog.sinks.forks().any(|fork| fork == team) => {
                "it has changes that a sink has yet to send".into()
            }
            (false, _) => "it has no views any more, and is being closed".into(),
        };
    };
    let table = split_off.facts.and_then(|table| catalog.tables.get(&table));
    let table = table.map_or("a dropped table".into(), |it| format!("\"{}\"", it.name));
    match split_off.phase {
        TeamPhase::Starting { .. } => format!("the views over {table}, which it is taking over"),
        TeamPhase::Running => format!("the views over {table}"),
        TeamPhase::Merging => format!("the views over {table}, which it is giving back"),
    }
}
