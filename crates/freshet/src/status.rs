//! `freshet status`: the cluster at a glance.

use anyhow::{Result, ensure};
use freshet_client::Status;
use indicatif::HumanBytes;

use crate::{gateways, process::print, table};

const REBALANCES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Flags {
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let status = flags.gateways.client()?.status().await?;
    if flags.json {
        print(serde_json::to_string(&status)?)?
    } else {
        describe(&status)?
    }
    // So that the command can serve as a health check.
    ensure!(!matches!(&*status.state, "starting" | "unavailable"), "the cluster is {}", status.state);
    Ok(())
}

fn describe(status: &Status) -> Result<()> {
    let leader = status.coordinator.as_deref().filter(|name| !name.is_empty()).unwrap_or("nobody");
    print(format_args!("{}, {} ms behind, led by {leader}", status.state, status.lag_ms))?;
    let (sealed, visible, saved) = (status.sealed_epoch, status.visible_epoch, status.checkpoint_epoch);
    print(format_args!("epochs: {sealed} sealed, {visible} visible, {saved} checkpointed"))?;
    print(format_args!("rows: {} ingested, {} late", status.ingested_rows, status.late_rows))?;
    let at_work = status.workers.iter().filter(|worker| worker.vnodes > 0).count();
    print(format_args!("workers: {at_work} at work, and the load needs {}", status.workers_needed))?;
    for pool in status.pools.iter().filter(|pool| !pool.waits_for.is_empty()) {
        print(format_args!("the pool {} waits for {}", pool.name, pool.waits_for))?;
    }
    status.build.iter().try_for_each(print)?;
    let plans = || status.pools.iter().filter_map(|pool| pool.plan.as_ref());
    for plan in plans().filter(|plan| !plan.limit.is_empty()) {
        print(format_args!("limit: {}", plan.limit))?;
    }
    if let Some(bottleneck) = &status.bottleneck {
        print(format_args!("bottleneck: {bottleneck}"))?;
    }
    for source in status.sources.iter().filter(|source| source.source_lag_ms > 0) {
        print(format_args!("source: {} is {}", source.table, crate::watch::source_lag(source.source_lag_ms)))?;
    }
    for problem in &status.problems {
        print(format_args!("problem: {problem}"))?;
    }
    for view in &status.failing_views {
        print(format_args!("view in error: {}: {}", view.name, view.error))?;
    }

    for stop in &status.stops {
        print(format_args!("stopped: the {} {} ({}): {}", stop.kind, stop.name, stop.code, stop.message))?;
    }

    if status.pools.len() > 1 {
        let pools = status.pools.iter().map(|pool| {
            vec![pool.name.clone(), pool.state.clone(), pool.visible_epoch.to_string(), format!("{} ms", pool.lag_ms)]
        });
        print(format_args!("\n{}", table::grid(["pool", "state", "visible", "behind"], pools, |column| column >= 2)))?;
    }

    if status.teams.len() > status.pools.len() {
        let teams = status.teams.iter().map(|team| {
            let strain = format!("{:.0}%", team.strain * 100.0);
            let figures = vec![team.views.to_string(), team.workers.to_string(), strain, format!("{} ms", team.lag_ms)];
            [vec![team.name.clone(), team.reason.clone(), team.state.clone()], figures].concat()
        });
        let headings = ["team", "has", "state", "views", "workers", "strain", "behind"];
        print(format_args!("\n{}", table::grid(headings, teams, |column| column >= 3)))?;
    }

    if let Some(twinned) = status.teams.iter().find(|team| !team.twins.is_empty()) {
        let twins = status.teams.iter().flat_map(|team| &team.twins).map(|twin| {
            vec![twin.name.clone(), twin.state.clone(), twin.workers.to_string(), format!("{} ms", twin.lag_ms)]
        });
        let twins = table::grid(["twin", "state", "workers", "behind"], twins, |column| column >= 2);
        print(format_args!("\nThese teams run twice: {}.\n{twins}", twinned.twins_reason))?;
    }

    let workers = status.workers.iter().map(|worker| {
        vec![
            worker.name.clone(),
            worker.pool.clone(),
            worker.state.clone(),
            worker.vnodes.to_string(),
            format!("{:.2}", worker.weight),
            format!("{:.0}%", worker.speed * 100.0),
            format!("{:.0}%", worker.busy * 100.0),
            HumanBytes(worker.usage.memory_bytes).to_string(),
            HumanBytes(worker.state_bytes).to_string(),
            HumanBytes(worker.disk_bytes).to_string(),
        ]
    });
    let headings = ["worker", "pool", "state", "vnodes", "weight", "speed", "busy", "memory", "state size", "disk"];
    print(format_args!("\n{}", table::grid(headings, workers, |column| column >= 3)))?;

    for decision in plans().flat_map(|plan| plan.decisions.iter().rev().take(REBALANCES_SHOWN)) {
        print(format_args!("at epoch {}, {}", decision.epoch, decision.reason))?;
    }

    let mut rebalances =
        Vec::from_iter(status.pools.iter().flat_map(|pool| &pool.rebalances).chain(&status.rebalances));
    if rebalances.is_empty() {
        return Ok(());
    }
    rebalances.sort_by_key(|rebalance| rebalance.epoch);
    let rebalances = rebalances.into_iter().rev().take(REBALANCES_SHOWN).map(|rebalance| {
        vec![
            rebalance.cause.clone(),
            rebalance.worker.clone(),
            rebalance.epoch.to_string(),
            rebalance.vnodes_moved.to_string(),
            HumanBytes(rebalance.bytes_moved).to_string(),
            format!("{} ms", rebalance.duration_ms),
        ]
    });
    let headings = ["rebalance", "worker", "epoch", "vnodes", "moved", "took"];
    print(format_args!("\n{}", table::grid(headings, rebalances, |column| column >= 2)))
}
