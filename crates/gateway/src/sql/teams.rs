//! Splits and merges teams, as a [`freshet_sharing::Organizer`] proposes. Each is a move, which `pools` then ends.

use std::time::Duration;

use freshet_plan::{Catalog, TeamPhase};
use freshet_protocol::TeamId;
use freshet_sharing::Organizer;
use tokio::time::sleep;

use super::Planner;
use crate::{Gateway, Result};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

impl Gateway {
    /// It never returns. A pool has teams from so many workers on.
    pub(crate) async fn organize_teams(self, from_workers: usize) {
        let mut organizer = Organizer::new(from_workers);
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
    let Some(split_off) = catalog.pools.teams.by_id.get(team) else {
        return match (team.is_first(), catalog.pools.teams.of_pool(team.pool()).next()) {
            (true, None) => "all views of its pool".into(),
            (true, Some(_)) => "the views that have no other team".into(),
            (false, _) => "it has no views any more, and is being closed".into(),
        };
    };
    let table = catalog.tables.get(&split_off.facts).map_or("a dropped table".into(), |it| format!("\"{}\"", it.name));
    match split_off.phase {
        TeamPhase::Starting { .. } => format!("the views over {table}, which it is taking over"),
        TeamPhase::Running => format!("the views over {table}"),
        TeamPhase::Merging => format!("the views over {table}, which it is giving back"),
    }
}
