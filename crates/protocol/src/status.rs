//! The cluster as the coordinator sees it. Field names are those of `GET /v1/status`.

use serde::{Deserialize, Serialize};

use crate::results::{Failure, ViewError};
use crate::stop::StoppedTable;
use crate::trace::SlowEpoch;
use crate::version::Format;
use crate::{CatalogVersion, Epoch, Name, TableId, TeamId, ViewId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub state: ClusterState,
    pub sealed_epoch: Epoch,
    /// The newest epoch that every worker has finished.
    pub computed_epoch: Epoch,
    pub checkpoint_epoch: Epoch,
    pub late_rows: u64,
    /// Of each table that has had any. A gateway words them as problems and metrics.
    pub diversions: Vec<Diversion>,
    /// Rows sealed since the cluster was made, without the records that sources rejected.
    pub ingested_rows: u64,
    /// The rows that each table has ever been sent.
    pub table_rows: Vec<(TableId, u64)>,
    /// Rows that are acknowledged but not yet computed.
    pub backlog_rows: u64,
    /// As [`TeamStatus::workers_needed`].
    pub workers_needed: u32,
    /// The time between two epochs that is aimed for now. It grows by itself while that relieves busy workers.
    pub epoch_interval_ms: u32,
    pub timings: Timings,
    /// The format that the leader stores values in.
    pub format: Format,
    pub coordinator: Name,
    pub coordinator_usage: Usage,
    /// Of all pools.
    pub workers: Vec<WorkerStatus>,
    /// Every open team. The other fields describe the default pool, as far as they differ between pools.
    pub teams: Vec<TeamStatus>,
    /// The teams that were merged within the last minute. They compute nothing, but keep their views' earlier changes.
    pub former_teams: Vec<TeamId>,
    /// The latest, oldest first.
    pub rebalances: Vec<Rebalance>,
    pub build: Option<BuildStatus>,
    /// Of the builds that have ended.
    pub coverage: Vec<Coverage>,
    pub kept: Vec<crate::kept::Kept>,
    /// What holds ingestion back, if anything does.
    pub bottleneck: Option<String>,
    /// What an operator should look at, such as a damaged object by its name.
    pub problems: Vec<String>,
    /// The views that are in error. They are still computed, and heal when the cause is gone.
    pub failing_views: Vec<FailingView>,
    /// The costliest views lately, in cores.
    pub view_costs: Vec<(ViewId, f32)>,
    /// The views that lately missed the cache the most, in blocks read from disk a second.
    pub view_misses: Vec<(ViewId, f32)>,
    /// Each team's slowest epochs of the last quarter of an hour under this leader, the slowest first.
    pub slow_epochs: Vec<SlowEpoch>,
}

impl Status {
    /// Every epoch that it names.
    pub fn epochs_mut(&mut self) -> impl Iterator<Item = &mut Epoch> {
        let of_teams = self.teams.iter_mut().flat_map(|team| {
            let of_twins =
                team.twins.iter_mut().flat_map(|twin| [&mut twin.computed_epoch, &mut twin.checkpoint_epoch]);
            let of_plan = team.plan.iter_mut().flat_map(|plan| &mut plan.decisions).map(|it| &mut it.epoch);
            let of_rebalances = team.rebalances.iter_mut().map(|rebalance| &mut rebalance.epoch);
            of_twins.chain(of_plan).chain(of_rebalances).chain([
                &mut team.visible_epoch,
                &mut team.computed_epoch,
                &mut team.checkpoint_epoch,
            ])
        });
        of_teams
            .chain([&mut self.sealed_epoch, &mut self.computed_epoch, &mut self.checkpoint_epoch])
            .chain(self.rebalances.iter_mut().map(|rebalance| &mut rebalance.epoch))
            .chain(self.coverage.iter_mut().map(|coverage| &mut coverage.since))
            .chain(self.slow_epochs.iter_mut().map(|slow| &mut slow.epoch))
    }
}

/// The rows that did not reach the table that they were meant for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diversion {
    /// A table with a watermark, or a source's table of errors.
    pub table: TableId,
    /// For the first kind, the batches that had late rows. For the second, its records.
    pub count: u64,
    /// The time of the last epoch that had any.
    pub last: crate::Timestamp,
}

/// How far one team has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamStatus {
    pub name: TeamId,
    /// Why it exists. The gateway fills it in.
    pub reason: String,
    /// How many views it computes, and how many members it has.
    pub views: u32,
    pub workers: u32,
    /// How many workers' worth of time its members lately spent computing.
    pub load: f32,
    /// It is just being split off or closed, and no result waits for it.
    pub is_in_transit: bool,
    /// Whether it is running a backfill.
    pub is_building: bool,
    pub state: ClusterState,
    /// What it waits for to be healthy. It is empty only in that state.
    pub waits_for: String,
    /// The newest epoch whose results a gateway has, and how long ago that was sealed. The gateway fills them in.
    pub visible_epoch: Epoch,
    pub lag_ms: u64,
    /// The newest epoch that every worker of the team has finished.
    pub computed_epoch: Epoch,
    pub checkpoint_epoch: Epoch,
    /// Rows that are acknowledged, and that the team has not computed yet.
    pub backlog_rows: u64,
    /// How many workers like the present ones its load needs, to be 60% busy.
    pub workers_needed: u32,
    /// Whether it holds producers back when it falls behind.
    pub backpressure: bool,
    /// The views that this team has stopped. Those that read them here are stopped too, but only the catalog can tell
    /// which those are. Another team may still compute any of them.
    pub view_stops: Vec<Failure>,
    /// The views that it leaves out of its replays, because a fork has taken them or has left them to its parent.
    pub forked_views: Vec<ViewId>,
    /// What it was made for, if it is a fork.
    pub fork: Option<crate::fork::Fork>,
    /// The tables that this team has stopped, also those that it has resumed since.
    pub table_stops: Vec<StoppedTable>,
    /// Those of them for which it can hold no more batches, so that they are refused even without backpressure.
    pub full_tables: Vec<crate::TableId>,
    /// The latest, oldest first. Those of the default pool are in [`Status::rebalances`] instead.
    pub rebalances: Vec<Rebalance>,
    /// Twins A and B, or nothing if the team runs once. The team's own progress is that of the twin that is ahead.
    pub twins: Vec<TwinStatus>,
    /// Why it has twins, or why it has none.
    pub twins_reason: String,
    /// Its load, as a share of the most that its workers could keep up with. Of two twins, the lesser counts.
    pub strain: f32,
    /// A first team has that of its pool.
    pub plan: Option<PlanStatus>,
}

/// What the planner makes of one pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanStatus {
    /// As [`TeamStatus::workers_needed`], for all its teams and forks together.
    pub workers_needed: u32,
    /// What will hold it back first, if the load grows.
    pub limit: String,
    /// This leader's latest, oldest first.
    pub decisions: Vec<Decision>,
}

/// A move that the planner has made, and why.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// The newest that was sealed then.
    pub epoch: Epoch,
    pub reason: String,
}

/// How far one of a team's two replicas has come. The fields mean what they do in [`TeamStatus`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TwinStatus {
    /// As in [`WorkerStatus::teams`].
    pub name: Name,
    pub state: ClusterState,
    pub workers: u32,
    pub load: f32,
    /// How long the oldest acknowledged row has waited for it.
    pub lag_ms: u64,
    pub computed_epoch: Epoch,
    pub checkpoint_epoch: Epoch,
}

impl TeamStatus {
    /// Whether it is a fork with the cause [`Replay`](crate::fork::ForkCause::Replay).
    pub fn is_replay(&self) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.cause == crate::fork::ForkCause::Replay)
    }

    /// A pool as the sum of its teams, under its own name. `None` if it is not open.
    pub fn of_pool(teams: &[TeamStatus], pool: &str) -> Option<TeamStatus> {
        let first = teams.iter().find(|team| team.name.as_str() == pool)?;
        let mut sum = TeamStatus { reason: String::new(), twins: Vec::new(), ..first.clone() };
        for team in teams.iter().filter(|team| team.name.pool() == pool && !team.name.is_first()) {
            if team.name.is_fork() {
                sum.view_stops.extend_from_slice(&team.view_stops);
                continue;
            }
            if team.state.severity() > sum.state.severity() {
                (sum.state, sum.waits_for) =
                    (team.state, format!("the team {}, which waits for {}", team.name, team.waits_for));
            }
            sum.rebalances.extend_from_slice(&team.rebalances);
            sum.load += team.load;
            if team.is_in_transit {
                continue;
            }
            sum.views += team.views;
            sum.is_building |= team.is_building;
            sum.workers += team.workers;
            sum.strain = sum.strain.max(team.strain);
            sum.visible_epoch = sum.visible_epoch.min(team.visible_epoch);
            sum.computed_epoch = sum.computed_epoch.min(team.computed_epoch);
            sum.checkpoint_epoch = sum.checkpoint_epoch.min(team.checkpoint_epoch);
            sum.lag_ms = sum.lag_ms.max(team.lag_ms);
            sum.backlog_rows = sum.backlog_rows.max(team.backlog_rows);
            sum.view_stops.extend_from_slice(&team.view_stops);
            sum.table_stops.extend_from_slice(&team.table_stops);
            sum.full_tables.extend_from_slice(&team.full_tables);
        }
        sum.workers_needed = first.plan.as_ref().map_or(first.workers_needed, |plan| plan.workers_needed);
        sum.rebalances.sort_by_key(|rebalance| rebalance.epoch);
        Some(sum)
    }
}

/// A view whose query fails on the present data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailingView {
    pub id: ViewId,
    pub name: String,
    pub error: ViewError,
}

/// Where the time goes between a batch's offer and its results: the longest of each stage since the last status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timings {
    /// Waiting for an epoch.
    pub admission_ms: u32,
    /// Writing an entry.
    pub log_ms: u32,
    /// From an epoch's entry until every worker has finished it.
    pub compute_ms: u32,
    /// From the order to save until the entry that names the checkpoint. Results do not wait for it.
    pub checkpoint_ms: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClusterState {
    #[default]
    Starting,
    Healthy,
    Rebalancing,
    Recovering,
    Overloaded,
    Unavailable,
    /// The cluster is well, but a source is stalled or far behind, or the cluster's time is ahead. Only gateways say so.
    Degraded,
}

impl ClusterState {
    pub fn severity(self) -> u8 {
        match self {
            ClusterState::Healthy => 0,
            ClusterState::Degraded => 1,
            ClusterState::Overloaded => 2,
            ClusterState::Rebalancing => 3,
            ClusterState::Recovering => 4,
            ClusterState::Starting => 5,
            ClusterState::Unavailable => 6,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: Name,
    pub pool: Name,
    /// Those in which it owns vnodes, with a `+` after the name for twin B. The figures below are for all of them together.
    pub teams: Vec<Name>,
    pub state: WorkerState,
    pub threads: u16,
    pub vnodes: u16,
    pub weight: f64,
    /// How fast it computes, as a share of the speed of its pool's faster workers.
    pub speed: f32,
    /// The share of its time that it lately spent computing.
    pub busy: f32,
    /// All of its state, wherever that is.
    pub state_bytes: u64,
    /// The part that is in memory.
    pub resident_bytes: u64,
    /// The memory of its copies of other workers' state, which those two leave out.
    pub copy_bytes: u64,
    /// What it keeps on its local disk, with the mirrors of other workers' state.
    pub disk_bytes: u64,
    /// Whether its memory is not full, and its disk could hold its own state twice. A replan begins only then.
    pub has_spare_room: bool,
    /// What its part of the last checkpoint takes in the store.
    pub stored_bytes: u64,
    pub usage: Usage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerState {
    #[default]
    Joining,
    Active,
    Slow,
    Draining,
    Down,
}

/// What one process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_ms: u64,
    /// Resident now.
    pub memory_bytes: u64,
    pub store_reads: u64,
    pub store_writes: u64,
    pub store_bytes_written: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rebalance {
    pub epoch: Epoch,
    pub cause: Cause,
    pub worker: Name,
    pub vnodes_moved: u16,
    pub bytes_moved: u64,
    pub duration_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Join,
    Leave,
    Crash,
    Slow,
    Recovered,
    /// The worker had more load or state than the others, or much less.
    Skew,
    /// The worker has been dealt to another team.
    Team,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildStatus {
    pub version: CatalogVersion,
    /// From 0 to 1.
    pub progress: f32,
    /// It feeds nothing at the moment, because a worker's memory or disk is full.
    pub waits_for_room: bool,
}

/// The first epoch of a table with a retention that the views of one catalog version cover.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub version: CatalogVersion,
    pub table: TableId,
    /// As [`crate::work::Work::original_epoch`].
    pub since: Epoch,
}
