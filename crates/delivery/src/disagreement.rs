//! Stops a view whose replicas have given different changes or digests, since two can't say which of them is right.
//!
//! The gateway that finds the difference ends the view's ring at once. The leader then has every team stop the view, by which
//! all other gateways and all sinks learn of it.

use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::results::Failure;
use freshet_protocol::status::Status;
use freshet_protocol::{Epoch, TableId, TeamId, ViewId};

use crate::channel::Channel;
use crate::{Delivery, Shared};

const REPORT_INTERVAL: Duration = Duration::from_millis(200);

impl Delivery {
    /// The views and keyed tables whose replicas have disagreed here, and that the workers may still answer for.
    pub fn disagreements(&self) -> Vec<Failure> {
        self.0.channels.disagreements()
    }
}

/// This team has given other changes after an epoch than are in the ring.
pub(crate) fn failure(shared: &Shared, channel: &Channel, team: &TeamId, after: Epoch) -> Failure {
    let doubted = shared.uplink.public(after.next());
    let message = format!("its replicas disagree: from epoch {doubted} on, {team} has other changes than were served");
    tracing::error!(view = %channel.shape.name, "{message}");
    Failure::stopped(channel.id, Failure::REPLICAS_DISAGREE, &message)
}

/// This team's twins have different digests of a view at an epoch.
pub(crate) fn of_twins(shared: &Shared, view: ViewId, team: &TeamId, epoch: Epoch) -> Failure {
    let message = format!(
        "its replicas disagree: at epoch {}, the twins of {team} have different rows",
        shared.uplink.public(epoch)
    );
    tracing::error!(%view, "{message}");
    Failure::stopped(view, Failure::REPLICAS_DISAGREE, &message)
}

/// Tells the leader of each disagreement, until it has acted.
pub(crate) async fn report(shared: &Shared) {
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        for failure in shared.channels.disagreements() {
            let status = shared.uplink.cluster().status().cloned().unwrap_or_default();
            if is_stopped(&status, &shared.catalogs.held().catalog, failure.view) {
                shared.channels.forget_disagreement(failure.view);
            } else {
                shared.uplink.report_disagreement(failure);
            }
        }
    }
}

/// Whether no team computes it any more. It may also have been dropped.
fn is_stopped(status: &Status, catalog: &Catalog, view: ViewId) -> bool {
    let table = TableId(view.0);
    if catalog.tables.contains_key(&table) {
        return status.teams.iter().flat_map(|team| &team.table_stops).any(|it| it.table == table && it.is_stopped());
    }
    catalog.replicas(view).iter().all(|replica| {
        let team = status.teams.iter().find(|team| team.name == replica.team);
        team.is_some_and(|team| catalog.stopped_in(team).get(&view).is_some_and(|failure| !failure.is_elsewhere()))
    })
}
