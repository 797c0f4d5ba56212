//! The coordinator's last word on the cluster, and what only this gateway knows. It never waits for anybody.

use std::time::Duration;

use freshet_protocol::gateway::Sealed;
use freshet_protocol::status::{self, ClusterState, TeamStatus, Usage};
use freshet_protocol::{CatalogVersion, Epoch, Name, PublicEpoch};

use crate::Gateway;
use crate::sources::SourceLag;
use crate::sql::forks::ForkStatus;
use crate::stops::{Stop, Stopped};

/// How often a gateway without a leader asks the store why there is none.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway does not call the cluster healthy while the results on it are this old.
const UNSEEN_MAX: Duration = Duration::from_secs(2);
/// Nor while the store has held up a gateway's writes for this long.
const STORE_DELAY_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, serde::Serialize)]
pub struct Status {
    /// Its epochs have their public numbers.
    #[serde(flatten)]
    pub cluster: status::Status,
    /// Each pool, as the sum of its teams.
    pub pools: Vec<TeamStatus>,
    /// The names of the views and tables that are stopped.
    pub stopped_views: Vec<String>,
    /// The same, each with its reason.
    pub stops: Vec<Stop>,
    /// The costly views, which fall behind alone.
    pub forks: Vec<ForkStatus>,
    pub visible_epoch: PublicEpoch,
    /// How long ago `visible_epoch` was sealed.
    pub lag_ms: u64,
    /// Each table that Kafka or PostgreSQL feeds.
    pub sources: Vec<SourceLag>,
    pub sinks: Vec<crate::sinks::SinkStatus>,
    /// As of `visible_epoch`.
    pub catalog_version: CatalogVersion,
    pub gateway: Name,
    /// By this, whoever has started a gateway can tell it from another that listens at the same address.
    pub gateway_process_id: u32,
    pub gateway_usage: Usage,
    pub subscribers: usize,
    pub watched_views: usize,
    /// Equal ones count once.
    pub live_queries: usize,
    /// Of the batches in this gateway that have no verdict yet.
    pub ingest_buffer_bytes: usize,
    /// The cluster is healthy, but this gateway's results stand still.
    #[serde(skip)]
    pub is_behind_cluster: bool,
}

fn outdated_views(catalog: &freshet_plan::Catalog) -> Option<String> {
    let outdated = catalog.views.iter().filter(|(id, view)| !view.definition.is_nameless && catalog.is_outdated(**id));
    let names = outdated.map(|(_, view)| format!("\"{}\"", view.name)).reduce(|all, next| all + ", " + &next)?;
    Some(format!(
        "an earlier release made these views, and they can't be read until they have been built again: {names}. If one stays \
         so, replace it with CREATE OR REPLACE MATERIALIZED VIEW, and with history = 'discard' if it covers rows that have expired"
    ))
}

impl Gateway {
    pub(crate) async fn watch_complaints(self) {
        loop {
            tokio::time::sleep(COMPLAINT_INTERVAL).await;
            // The status names what is stopped by the catalog that is held, which no client may have asked for.
            tokio::time::timeout(COMPLAINT_INTERVAL, self.delivery.catalogs().newest()).await.ok();
            let has_leader = self.uplink.cluster().has_leader();
            self.complaint.send_replace(if has_leader { None } else { self.uplink.store().complaint().await });
        }
    }

    /// A producer that the store has refused may not come back, so this finds out when the store works again.
    pub(crate) async fn watch_store(self) {
        loop {
            tokio::time::sleep(COMPLAINT_INTERVAL).await;
            let born = self.uplink.cluster().sealed_epoch().unwrap_or_default();
            self.uplink.store().probe_writes(born).await;
        }
    }

    /// Why this gateway's batches wait for the store, if they do.
    pub(crate) fn store_delay(&self) -> Option<String> {
        let why = self.uplink.store().write_delay(STORE_DELAY_MAX)?;
        Some(format!("store: gateway {} can't write batches: {why}", self.name))
    }

    pub fn status(&self) -> Status {
        self.status_with(self.problems_of_sources(), self.problem_of_live_queries(true))
    }

    /// For those who are no administrators. A source's problem says what it concerns, but not why, which may quote a value.
    pub(crate) fn status_without_reasons(&self) -> Status {
        let concern = |problem: String| problem.split(": ").next().unwrap_or_default().to_owned();
        let concerns = self.problems_of_sources().into_iter().map(concern).collect();
        self.status_with(concerns, self.problem_of_live_queries(false))
    }

    /// Unlike the lag, it errs towards less, so that a gateway whose clock is ahead can still be healthy.
    fn age_of(&self, results: &Sealed) -> Duration {
        let current_until = self.uplink.cluster().current_until(results);
        self.uplink.clock().reached().map_or(Duration::ZERO, |now| now.since(current_until))
    }

    fn status_with(&self, source_problems: Vec<String>, of_live_queries: Option<String>) -> Status {
        let (heard, has_leader, sealed) = {
            let cluster = self.uplink.cluster();
            (cluster.status().cloned(), cluster.has_leader(), cluster.sealed_epoch().unwrap_or_default())
        };
        let mut cluster = heard.as_deref().cloned().unwrap_or_default();
        let serving = cluster.teams.iter().filter(|team| team.name.always_holds_back() && !team.is_in_transit);
        let of_teams = serving.filter_map(|team| self.delivery.visible_in(&team.name));
        let visible = of_teams.fold(self.delivery.visible(), |a, b| std::cmp::min_by_key(a, b, |it| it.epoch));
        cluster.sealed_epoch = cluster.sealed_epoch.max(sealed);
        let is_leader_overdue = self.uplink.cluster().is_leader_overdue();
        if is_leader_overdue {
            let states = cluster.teams.iter_mut().map(|team| &mut team.state).chain([&mut cluster.state]);
            states.filter(|state| **state == ClusterState::Healthy).for_each(|state| *state = ClusterState::Recovering);
        }
        if !has_leader {
            cluster.problems.push(format!("gateway {} hears from no coordinator", self.name));
            cluster.problems.extend(self.complaint.borrow().clone());
            let refusal = self.uplink.cluster().refusal.clone();
            cluster.problems.extend(refusal.map(|reason| format!("gateway {} is not admitted: {reason}", self.name)));
            cluster.state = if heard.is_some() { ClusterState::Unavailable } else { ClusterState::Starting };
        } else if cluster.state == ClusterState::Healthy && visible.epoch == Epoch(0) {
            cluster.state = ClusterState::Starting;
        } else if cluster.state == ClusterState::Healthy && self.uplink.is_full() {
            cluster.state = ClusterState::Overloaded;
            cluster.bottleneck =
                Some(format!("gateway {}: batches come faster than it can read and store them", self.name));
        }
        let of_others = || self.uplink.cluster().problems().find_map(|problems| problems.of_store.clone());
        if let Some(delay) = self.store_delay().or_else(of_others) {
            // What the leader says about the store is more general.
            cluster.bottleneck = cluster.bottleneck.filter(|named| named.starts_with("store:")).or(Some(delay));
            if cluster.state == ClusterState::Healthy {
                cluster.state = ClusterState::Overloaded;
            }
        }
        if of_live_queries.is_some() && cluster.state == ClusterState::Healthy {
            (cluster.state, cluster.bottleneck) = (ClusterState::Overloaded, of_live_queries.clone());
        }
        cluster.problems.extend(of_live_queries);
        cluster.problems.extend(self.access.problem());
        cluster.problems.extend(self.problems_of_worker_access());
        cluster.problems.extend(source_problems);
        let is_behind = |visible: Epoch| {
            let unseen = self.uplink.cluster().at_or_after(visible.next());
            unseen.is_some_and(|sealed| self.uplink.now().since(sealed.time) > UNSEEN_MAX)
        };
        let is_behind_cluster = cluster.state == ClusterState::Healthy && is_behind(visible.epoch);
        if is_behind_cluster {
            cluster.state = ClusterState::Overloaded;
            let bottleneck = format!("gateway {}: it is behind, or does not get every worker's results", self.name);
            cluster.bottleneck.get_or_insert(bottleneck);
        } else if cluster.state == ClusterState::Healthy && self.age_of(&visible) > UNSEEN_MAX {
            // The next epoch was sealed late, or not at all.
            cluster.state = ClusterState::Overloaded;
            cluster.bottleneck.get_or_insert_with(|| format!("gateway {}: new epochs reach it late", self.name));
        }
        let version = self.delivery.catalogs().held();
        let stopped = Stopped::of(&cluster, &version.catalog);
        cluster.problems.extend(stopped.problems(&version.catalog));
        cluster.problems.extend(outdated_views(&version.catalog));
        let sinks = version.catalog.sinks.by_name.iter();
        cluster.problems.extend(sinks.filter_map(|(name, sink)| self.problem_of_netting(name, sink)));
        let diverted = |diversion| crate::late::problem(diversion, &version.catalog, self.uplink.now());
        cluster.problems.extend(cluster.diversions.iter().filter_map(diverted));
        let stops = stopped.list(&version.catalog, |epoch| self.uplink.public(epoch));
        let disagreements =
            stops.iter().filter(|stop| stop.code == freshet_protocol::results::Failure::REPLICAS_DISAGREE);
        cluster.problems.extend(disagreements.map(|stop| {
            format!(
                "the {} \"{}\" was stopped, since {}. This is a bug. Report it, and RESUME",
                stop.kind, stop.name, stop.message
            )
        }));
        let is_divided = cluster.teams.iter().any(|team| team.name.always_holds_back() && !team.name.is_first());
        let mut forks = Vec::new();
        // What a team waits for whose state only this gateway has made worse.
        let own_wait = match &cluster.bottleneck {
            _ if !has_leader || is_leader_overdue => "word from a coordinator".to_owned(),
            Some(_) => "the end of the bottleneck".to_owned(),
            None => format!("its results to reach gateway {}", self.name),
        };
        let explain = |team: &mut TeamStatus| match team.state {
            ClusterState::Healthy => team.waits_for.clear(),
            _ if team.waits_for.is_empty() || !has_leader => team.waits_for.clone_from(&own_wait),
            _ => {}
        };
        for team in &mut cluster.teams {
            team.reason = crate::sql::teams::reason_for(&team.name, &version.catalog);
            if let Some(visible) = self.delivery.visible_in(&team.name) {
                team.visible_epoch = visible.epoch;
                team.lag_ms = self.uplink.lag(&visible).as_millis() as u64;
            }
            if let Some(fork) = ForkStatus::of(team, &version.catalog) {
                team.reason = fork.reason();
                cluster.problems.push(fork.problem());
                forks.push(fork);
            }
            if team.name.is_default() && !is_divided || !has_leader {
                team.state = cluster.state;
            } else if team.state == ClusterState::Healthy && team.visible_epoch == Epoch(0) {
                team.state = ClusterState::Starting;
            } else if team.state == ClusterState::Healthy && is_behind(team.visible_epoch) {
                team.state = ClusterState::Overloaded;
            }
            explain(team);
        }
        let state_of_default = cluster.state;
        let sources = self.source_lags(&version.catalog, visible.epoch);
        let is_degraded = self.uplink.clock().is_ahead() || sources.iter().any(SourceLag::is_unhealthy);
        if cluster.state == ClusterState::Healthy && is_degraded {
            cluster.state = ClusterState::Degraded;
        }
        let trouble = self.uplink.store().trouble();
        cluster.problems.extend(trouble.map(|error| format!("gateway {} can't use the store: {error}", self.name)));
        cluster.epochs_mut().for_each(|epoch| epoch.0 = self.uplink.public(*epoch).0);
        let pool = |team: &TeamStatus| {
            let mut sum = TeamStatus::of_pool(&cluster.teams, team.name.as_str())?;
            sum.state = if team.name.is_default() { state_of_default } else { sum.state };
            explain(&mut sum);
            Some(sum)
        };
        Status {
            pools: cluster.teams.iter().filter(|team| team.name.is_first()).filter_map(pool).collect(),
            cluster,
            stopped_views: stops.iter().map(|stop| stop.name.clone()).collect(),
            stops,
            forks,
            sources,
            sinks: self.sink_statuses(&version.catalog),
            is_behind_cluster,
            visible_epoch: self.uplink.public(visible.epoch),
            lag_ms: self.uplink.lag(&visible).as_millis() as u64,
            catalog_version: visible.catalog.version,
            gateway: self.name.clone(),
            gateway_process_id: std::process::id(),
            gateway_usage: freshet_net::process_usage(self.uplink.store()),
            subscribers: self.delivery.subscribers(),
            watched_views: self.delivery.watched_views(),
            live_queries: self.delivery.live_queries(),
            ingest_buffer_bytes: self.uplink.buffered_bytes(),
        }
    }
}
