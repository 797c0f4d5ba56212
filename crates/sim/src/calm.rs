//! After the storm: with no operator but one that restarts processes, the cluster must come back whole, and stay so.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::status::{ClusterState, Status, TeamStatus, WorkerState};
use freshet_protocol::team::Replica;
use freshet_protocol::{Epoch, Kind};
use futures::FutureExt;
use futures::future::FusedFuture;
use tokio::time::{Instant, sleep};

use crate::clients::cancel_stopped_replan;
use crate::history::History;
use crate::model::{EVENTS, RECENT, RETENTION};
use crate::world::{Host, Role, World};

/// From the last fault's end. It covers writes that land late, and the quarantine of a worker that flapped.
const RECOVERY_MAX: Duration = Duration::from_secs(120);
/// The cluster must be well for this long without a break.
const WELL_FOR: Duration = Duration::from_secs(3);
/// How many epochs a fresh gateway may be behind the log.
const LAG_EPOCHS_MAX: u64 = 5;
/// Entries and snapshots that a hasty collector may leave.
const LOG_OBJECTS_MAX: usize = 64;
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A replica may have this many generations once the faults have ended, and one more for each worker.
const CALM_GENERATIONS_MAX: usize = 24;

/// The generations that each replica has had since the last fault, by their first epochs.
#[derive(Default)]
struct Generations(BTreeMap<Replica, BTreeSet<Epoch>>);

impl Generations {
    /// Fails if the leader keeps changing its mind.
    fn check(&mut self, world: &World) {
        let allowed = CALM_GENERATIONS_MAX + world.hosts(Some(Role::Worker)).len();
        let placements = world.uplinks().into_iter().flat_map(|uplink| uplink.cluster().placements.clone());
        for (replica, placement) in placements {
            let seen = self.0.entry(replica.clone()).or_default();
            seen.insert(placement.epoch);
            assert!(seen.len() <= allowed, "{replica} gets one generation after another: {}", describe_teams(world));
        }
    }
}

fn assert_waits_are_named(world: &World) {
    for TeamStatus { name, state, waits_for, .. } in &world.status().unwrap_or_default().teams {
        assert_eq!(*state == ClusterState::Healthy, waits_for.is_empty(), "{name} is {state:?}: {waits_for:?}");
    }
}

/// Runs the storm and the clients to their ends, and gives the status of the cluster once it is well again.
pub async fn outlast(world: &World, storm: impl Future<Output = ()>, clients: impl Future) -> Arc<Status> {
    let (mut storm, mut clients) = (pin!(storm.fuse()), pin!(clients.fuse()));
    let (mut calm_since, mut well_since) = (Instant::now(), Instant::now());
    let mut generations = Generations::default();
    loop {
        tokio::select! {
            biased;
            () = &mut storm => tracing::info!("CALM"),
            _ = &mut clients => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
        assert_waits_are_named(world);
        if world.is_stormy() || !storm.is_terminated() {
            (calm_since, well_since) = (Instant::now(), Instant::now());
            continue;
        }
        world.hosts(None).into_iter().for_each(|host| world.start(host));
        generations.check(world);
        cancel_stopped_replan(world).await;
        match examine(world, clients.is_terminated()) {
            Ok(status) if well_since.elapsed() >= WELL_FOR => return status,
            Ok(_) => {}
            Err(complaint) => {
                tracing::debug!(complaint);
                assert!(calm_since.elapsed() < RECOVERY_MAX, "the cluster does not recover: {complaint}");
                well_since = Instant::now();
            }
        }
    }
}

/// Runs the storm, and then restarts whatever is down. Returns when the cluster has had all the time that it may take.
pub async fn restart_after(world: &World, storm: impl Future<Output = ()>) {
    storm.await;
    let (calm_since, mut generations) = (Instant::now(), Generations::default());
    while world.is_stormy() || calm_since.elapsed() < RECOVERY_MAX {
        world.hosts(None).into_iter().for_each(|host| world.start(host));
        assert_waits_are_named(world);
        if !world.is_stormy() {
            generations.check(world);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

pub fn describe_teams(world: &World) -> String {
    let Some(status) = world.status() else { return "there is no leader".into() };
    let describe = |team: &TeamStatus| {
        let TeamStatus { name, state, lag_ms, load, workers, waits_for, .. } = team;
        let waits = if waits_for.is_empty() { "" } else { ", and waits for " };
        let backfill = if team.is_building { " in a backfill" } else { "" };
        format!(
            "{name} is {state:?}{backfill}, {lag_ms} ms behind, with {load:.1} of {workers} workers busy{waits}{waits_for}"
        )
    };
    Vec::from_iter(status.teams.iter().map(describe)).join("; ")
}

fn examine(world: &World, clients_are_done: bool) -> Result<Arc<Status>, String> {
    let status = world.status().ok_or("there is no leader")?;
    let is_fresh = |epoch: u64| epoch + LAG_EPOCHS_MAX >= status.sealed_epoch.0;
    let history = world.recorder.history();
    let pools = world.scenario.pools.len();
    let is_following = |gateway: &Host| {
        (0..pools).all(|pool| history.published.get(&(*gateway, pool)).is_some_and(|epoch| is_fresh(epoch.0)))
    };
    let is_well = |pool: &&TeamStatus| pool.state == ClusterState::Healthy && pool.backlog_rows == 0;
    let active = status.workers.iter().filter(|worker| worker.state == WorkerState::Active && worker.vnodes > 0);
    let dialable = world.hosts(Some(Role::Worker)).len() - world.scenario.undialable_workers;
    let demands = [
        (status.state == ClusterState::Healthy, "it is not healthy"),
        (status.teams.iter().filter(is_well).count() == pools, "a pool is not healthy"),
        (clients_are_done, "batches are not acknowledged"),
        (is_fresh(status.computed_epoch.0) && status.backlog_rows == 0, "epochs are not computed"),
        (world.hosts(Some(Role::Gateway)).iter().all(is_following), "a gateway is stale"),
        (world.uplinks().iter().all(|uplink| uplink.cluster().has_leader()), "a gateway has no leader"),
        (active.count() == dialable, "a worker is not active"),
        (status.build.is_none(), "a build does not end"),
        (!world.scenario.hasty_collector || is_tidy(world, &history), "garbage is not collected"),
    ];
    match demands.into_iter().find(|(is_met, _)| !is_met) {
        Some((_, complaint)) => Err(format!("{complaint}; {}; {}", summary(&status), describe_teams(world))),
        None => Ok(status),
    }
}

/// The log is short, and no segment is left that no view could be built from. Retention goes by sealed time, which
/// runs slow after a leader whose clock was ahead.
///
/// A leap pins all that, for longer than a run lasts if the clocks are far apart. Any other pin must run out.
fn is_tidy(world: &World, history: &History) -> bool {
    if world.scenario.clock_skew > RECOVERY_MAX && world.bucket.references().is_pinned() {
        return true;
    }
    let now = history.epochs.values().next_back().map(|seen| seen.work.time).unwrap_or_default();
    let inputs =
        history.epochs.values().flat_map(|seen| seen.inputs.values().map(|(input, _)| (input, seen.work.time)));
    let retained =
        inputs.filter(|(input, time)| input.table == EVENTS || input.table == RECENT && *time + RETENTION > now);
    let needed: BTreeSet<_> = retained.map(|(input, _)| input.slice.extent.object).collect();
    let log = world.bucket.paths("log").len() + world.bucket.paths("snapshots").len();
    log <= LOG_OBJECTS_MAX && world.bucket.paths(Kind::Segment.folder()).len() <= needed.len()
}

fn summary(status: &Status) -> String {
    let Status { state, sealed_epoch, computed_epoch, checkpoint_epoch, bottleneck, problems, .. } = status;
    let workers = status.workers.iter().filter(|worker| worker.state != WorkerState::Active || worker.vnodes == 0);
    let workers: Vec<_> = workers.map(|worker| (&worker.name, worker.state)).collect();
    format!(
        "{state:?}, epochs {checkpoint_epoch}/{computed_epoch}/{sealed_epoch}, {workers:?} {bottleneck:?} {problems:?}"
    )
}
