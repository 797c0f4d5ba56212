//! The second step of a staged request: once its views are built, it swaps them in. If it can't, it gives the request up.
//!
//! The gateway that took the request does this. If it has died, or its client has left, any other does so a little later.
//! They can't both succeed, since each change of the catalog names the version that it was made from. The reply comes
//! from the outcome that the catalog has recorded, so a request that is refused is no longer pending.
//!
//! A transaction's writes must be applied with its swap, and only its own gateway has them. If that is gone, the others give
//! the request up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_plan::{Catalog, GivenUp, Outcome, PendingSwap, Relation, assigned_pools};
use freshet_protocol::{CatalogVersion, Epoch, TeamId, ViewId};
use tokio::time::{Instant, sleep, timeout};

use super::commit::Commit;
use super::forks::is_stranded;
use super::forks::waits::{FORK_IS_STUCK, refusal_for_fork, stuck_fork};
use super::{Planner, Running};
use crate::{Error, Gateway, Grant, Kind, Result};

/// How often a gateway looks for a pending swap, and how long it leaves a ready one to the gateway that staged it.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(1);
/// During the backfill, how often a gateway checks that the request can still succeed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// How a staged request has ended.
pub(super) enum Ending {
    /// It is in effect at this epoch.
    Applied(Epoch),
    Refused(Error),
    /// It only needs a new plan. The error is for a caller who makes none.
    Stranded(Error),
}

impl Gateway {
    /// Ends the request that was staged in this version. An error leaves the outcome unknown.
    pub(super) async fn finish_swap(
        &self,
        running: &Running,
        request: CatalogVersion,
        mut commit: Option<&mut Commit>,
    ) -> Result<Ending> {
        let mut due_since = None;
        let ended = loop {
            self.until_swap_is_due(request).await?;
            let since = *due_since.get_or_insert_with(Instant::now);
            self.swap_or_give_up(running, request, since, commit.as_deref_mut()).await?;
            let newest = self.delivery.catalogs().newest().await?;
            if pending_since(&newest.catalog, request).is_none() {
                break newest;
            }
        };
        let refusal = |reason| {
            Error::new(Kind::Invalid, "replacement_failed", format!("the request was given up, because {reason}"))
                .hint("Nothing has changed, and the old views go on.")
        };
        match ended.catalog.outcome(request) {
            Outcome::Applied | Outcome::GivenUp(GivenUp::Move(_) | GivenUp::StuckMove(_)) => {
                Ok(Ending::Applied(ended.since))
            }
            Outcome::GivenUp(GivenUp::Request(reason)) => Ok(Ending::Refused(refusal(reason))),
            Outcome::GivenUp(GivenUp::StuckRequest(reason)) => Ok(Ending::Refused(refusal_for_fork(reason))),
            Outcome::GivenUp(GivenUp::StrandedRequest(reason)) => Ok(Ending::Stranded(refusal(reason))),
            Outcome::Forgotten => Err(Error::unavailable("the outcome of the request is no longer on record")),
        }
    }

    async fn swap_or_give_up(
        &self,
        running: &Running,
        request: CatalogVersion,
        due_since: Instant,
        commit: Option<&mut Commit>,
    ) -> Result<Epoch> {
        let for_sinks = Arc::new(Mutex::new(Vec::new()));
        let (gateway, lacking) = (self.clone(), for_sinks.clone());
        let swap = move |catalog: &mut Catalog| {
            let Some(pending) = pending_since(catalog, request) else { return Ok(false) };
            match gateway.reason_to_give_up(catalog, pending) {
                Some(reason) => freshet_sql::abandon_swap(catalog, request, reason),
                None if gateway.is_built(catalog, pending) => {
                    let (sinks, mut lacking) = (catalog.sinks.clone(), lacking.lock().unwrap());
                    freshet_sql::swap_request(catalog, request)?;
                    // The view of a sink that the request creates may have been forked off by now.
                    *lacking = gateway.views_that_sinks_lack(&sinks, catalog)?;
                    return Ok(lacking.is_empty());
                }
                None => return Ok(false),
            }
            Ok(true)
        };
        let reason = match self.change_with_writes(Planner::Statement { running, builds: false }, swap, commit).await {
            Err(error) if !matches!(error.kind, Kind::Unavailable | Kind::Overloaded) => {
                GivenUp::Request(error.message)
            }
            outcome => {
                let views = std::mem::take(&mut *for_sinks.lock().unwrap());
                if views.is_empty() {
                    return outcome;
                }
                match self.fetch_views_for_sinks(running, views, due_since).await {
                    Err(error) if error.code == FORK_IS_STUCK => GivenUp::StuckRequest(error.message),
                    fetched => return fetched.and(outcome),
                }
            }
        };
        self.give_up(request, reason).await
    }

    async fn give_up(&self, request: CatalogVersion, reason: GivenUp) -> Result<Epoch> {
        let abandon = move |catalog: &mut Catalog| {
            let is_pending = pending_since(catalog, request).is_some();
            if is_pending {
                freshet_sql::abandon_swap(catalog, request, reason.clone());
            }
            Ok(is_pending)
        };
        self.change_catalog(Planner::Own, abandon).await
    }

    /// Waits until the request's views are built, or it must be given up, or it has ended.
    async fn until_swap_is_due(&self, request: CatalogVersion) -> Result<()> {
        self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version >= request)).await;
        loop {
            let catalog = &self.delivery.catalogs().newest().await?.catalog;
            let Some(pending) = pending_since(catalog, request) else { return Ok(()) };
            if self.is_due(catalog, pending) {
                return Ok(());
            }
            let built = async {
                for team in teams_of(catalog, pending) {
                    self.delivery.until_visible_in(&team, |visible| visible.ready_in(&team) >= request).await;
                }
            };
            timeout(CHECK_INTERVAL, built).await.ok();
        }
    }

    fn is_due(&self, catalog: &Catalog, pending: &PendingSwap) -> bool {
        self.is_built(catalog, pending) || self.reason_to_give_up(catalog, pending).is_some()
    }

    fn is_built(&self, catalog: &Catalog, pending: &PendingSwap) -> bool {
        teams_of(catalog, pending).iter().all(|team| self.has_built(team, pending.version))
    }

    fn reason_to_give_up(&self, catalog: &Catalog, pending: &PendingSwap) -> Option<GivenUp> {
        self.stop_that_fails(catalog, pending).or_else(|| {
            let status = self.uplink.cluster().status().cloned()?;
            let mut awaited =
                teams_of(catalog, pending).into_iter().filter(|team| !self.has_built(team, pending.version));
            awaited.find_map(|team| stuck_fork(&status, catalog, &team)).map(GivenUp::StuckRequest)
        })
    }

    /// The reason to give the request up, if it would put a stopped view in the place of one that runs.
    fn stop_that_fails(&self, catalog: &Catalog, pending: &PendingSwap) -> Option<GivenUp> {
        let status = self.uplink.cluster().status().cloned()?;
        status.teams.iter().find_map(|team| {
            let is_own_stop = |view| team.view_stops.iter().any(|stop| stop.view == view);
            let was_stopped =
                |view| pending.stopped_before.get(&view).is_some_and(|pools| pools.contains(&team.name.pool().into()));
            let fails = |&view: &ViewId| match pending.moves.get(&placed_with(catalog, view)) {
                Some(staged) => assigned_pools(&staged.to).contains(team.name.pool()),
                None => catalog.is_staged(Relation::View(view)) && (is_own_stop(view) || !was_stopped(view)),
            };
            let (view, failure) = catalog.stopped_in(team).into_iter().find(|(view, _)| fails(view))?;
            let (name, pool) = (catalog.name_after_swap(view), team.name.pool());
            let reason = format!("the pool \"{pool}\" has stopped \"{name}\", or something that it reads");
            let needs_new_plan = is_stranded(&failure) && is_own_stop(view);
            Some(if needs_new_plan { GivenUp::StrandedRequest(reason) } else { GivenUp::Request(reason) })
        })
    }

    /// Finishes the swaps that other gateways have left pending. It never ends.
    pub(crate) async fn watch_swaps(self) {
        let mut due = BTreeMap::new();
        loop {
            sleep(TAKEOVER_INTERVAL).await;
            let Ok(version) = self.delivery.catalogs().newest().await else { continue };
            let due_before = std::mem::take(&mut due);
            for pending in &version.catalog.pending {
                if let Some(runner) = pending.runner {
                    if self.uplink.is_gone(runner).await == Ok(true) {
                        // If this fails, it is tried again in the next round.
                        let reason = GivenUp::Request("its gateway or its client was gone".into());
                        self.give_up(pending.version, reason).await.ok();
                    }
                } else if self.is_due(&version.catalog, pending) {
                    due.insert(pending.version, due_before.get(&pending.version).copied().unwrap_or_else(Instant::now));
                }
            }
            for (&version, &since) in due.iter().filter(|(version, _)| due_before.contains_key(version)) {
                let finish = async {
                    self.swap_or_give_up(&self.start_statement(&Grant::default())?, version, since, None).await
                };
                if let Err(error) = finish.await {
                    tracing::warn!(%version, "a pending replacement of views did not succeed: {error}");
                }
            }
        }
    }
}

fn pending_since(catalog: &Catalog, request: CatalogVersion) -> Option<&PendingSwap> {
    catalog.pending.iter().find(|pending| pending.version == request)
}

/// The view whose pools this one is in: itself, unless it is the index of a view.
pub(super) fn placed_with(catalog: &Catalog, id: ViewId) -> ViewId {
    let view = &catalog.views[&id];
    match view.reads[..] {
        [Relation::View(indexed)] if view.index.is_some() => indexed,
        _ => id,
    }
}

/// The teams that must have built something before the request can be applied.
fn teams_of(catalog: &Catalog, pending: &PendingSwap) -> BTreeSet<TeamId> {
    let mut teams = BTreeSet::new();
    for &view in catalog.views.keys() {
        let moves_to = pending.moves.get(&view).map(|staged| assigned_pools(&staged.to)).unwrap_or_default();
        let is_awaited =
            |team: &TeamId| pending.staged.contains(&Relation::View(view)) || moves_to.contains(team.pool());
        teams.extend(catalog.replicas(view).iter().map(|replica| replica.team.clone()).filter(is_awaited));
    }
    teams
}
