//! How long DDL waits for a fork, whose view may never finish its epoch.
//!
//! - A request that is in effect already, such as a plain `CREATE`, is answered once the fork [is behind](is_behind).
//!   The new view's readers wait instead.
//! - Any other request is refused once the fork [is stuck](stuck_fork), and none of it is then applied. A pending replacement
//!   or move is given up by whichever gateway sees that first, so the requests that wait for it have the same limit.

use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::status::{Status, TeamStatus};
use freshet_protocol::{TeamId, ViewId};
use freshet_sharing::{has_caught_up, views_served_by};
use tokio::time::{Instant, sleep};

use super::{RETRY_PAUSE, quoted_names};
use crate::{Error, Gateway, Kind, Result};

/// The code of a refusal for a stuck fork.
pub(crate) const FORK_IS_STUCK: &str = "pool_too_far_behind";
const BEHIND_AFTER: Duration = Duration::from_secs(1);
const STUCK_AFTER: Duration = freshet_protocol::fork::WAIT_MAX;

/// The team's status, if it is a fork with more than this lag.
fn lagging_fork<'a>(status: &'a Status, team: &TeamId, lag: Duration) -> Option<&'a TeamStatus> {
    status.teams.iter().find(|it| it.name == *team && team.is_fork() && Duration::from_millis(it.lag_ms) > lag)
}

pub(crate) fn is_behind(status: &Status, team: &TeamId) -> bool {
    lagging_fork(status, team, BEHIND_AFTER).is_some()
}

/// If the team is a fork that no request waits for any more: the reason, which names its views, oldest first.
pub(crate) fn stuck_fork(status: &Status, catalog: &Catalog, team: &TeamId) -> Option<String> {
    lagging_fork(status, team, STUCK_AFTER)?;
    let views = views_served_by(catalog, team);
    let names = quoted_names(&Vec::from_iter(views.into_iter().map(|view| catalog.name_after_swap(view))));
    Some(format!("the fork {team} is over {} s behind with {names}", STUCK_AFTER.as_secs()))
}

/// Refuses a request, none of which has been applied.
pub(crate) fn refusal_for_fork(reason: &str) -> Error {
    let error = Error::new(Kind::Invalid, FORK_IS_STUCK, format!("the request was given up, because {reason}"));
    Error { sqlstate: "55000", ..error }.hint(
        "Nothing has changed. Drop or replace that view, or remove what makes it costly and RESUME it, \
         or wait until it has caught up.",
    )
}

impl Gateway {
    /// Runs a wait for this team, unless the team is a fork and gets stuck first.
    pub(crate) async fn unless_stuck<T>(&self, team: &TeamId, wait: impl Future<Output = T>) -> Result<T> {
        let catalogs = self.delivery.catalogs();
        let stuck = self.uplink.until(|cluster| stuck_fork(cluster.status()?, &catalogs.held().catalog, team));
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            reason = stuck => Err(refusal_for_fork(&reason)),
        }
    }

    /// Waits while the view is behind in a fork of this pool. A team that took it before then would only fork it off again.
    ///
    /// A view that is costly in every epoch neither catches up nor gets stuck, so the limit also counts from `since`.
    pub(crate) async fn until_fork_has_caught_up(&self, view: ViewId, pool: &str, since: Instant) -> Result<()> {
        loop {
            let catalog = &self.delivery.catalogs().newest().await?.catalog;
            let mut teams = catalog.serving_replicas(view).into_iter().map(|replica| replica.team);
            let Some(team) = teams.find(|team| team.is_fork() && team.pool() == pool) else { return Ok(()) };
            let status = self.uplink.cluster().status().cloned().unwrap_or_default();
            let fork = status.teams.iter().find(|it| it.name == team);
            if fork.is_some_and(|fork| has_caught_up(fork) || catalog.stopped_in(fork).contains_key(&view)) {
                return Ok(());
            } else if let Some(reason) = stuck_fork(&status, catalog, &team) {
                return Err(refusal_for_fork(&reason));
            } else if since.elapsed() > STUCK_AFTER {
                let (name, seconds) = (catalog.name_after_swap(view), STUCK_AFTER.as_secs());
                return Err(refusal_for_fork(&format!("\"{name}\" has not caught up in its fork for {seconds} s")));
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
