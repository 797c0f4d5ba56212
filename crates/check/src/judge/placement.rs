//! Checks that vnodes were shared evenly, and that a join or a leave moved only that worker's vnodes.

use std::collections::{BTreeMap, BTreeSet};

use freshet_client::{Placement, Status};

use super::{Promise, Verdict};
use crate::History;

const VNODES: usize = 4096;

pub fn judge(history: &History, verdict: &mut Verdict) {
    let statuses = || history.looks.iter().map(|look| &look.status);
    for status in statuses().filter(|status| is_settled(status)) {
        let mut by_weight: BTreeMap<(&str, &[String], u64), BTreeSet<u16>> = BTreeMap::new();
        // Each team shares all vnodes among its own workers, and the status's state is only that of the default pool.
        let is_unsettled = |name: &str| status.pools.iter().any(|pool| pool.name == name && pool.state != "healthy");
        for worker in status.workers.iter().filter(|worker| worker.state == "active" && !is_unsettled(&worker.pool)) {
            by_weight.entry((&worker.pool, &worker.teams, worker.weight.to_bits())).or_default().insert(worker.vnodes);
        }
        let uneven = by_weight.values().find(|counts| counts.first().map(|least| least + 1) < counts.last().copied());
        let breach = || format!("at epoch {} equal workers held {:?} vnodes", status.sealed_epoch, uneven.unwrap());
        verdict.check(Promise::Balanced, uneven.is_none(), breach);
    }

    let rebalances: BTreeSet<_> =
        statuses().flat_map(|status| &status.rebalances).map(|it| (it.epoch, &it.cause[..], &it.worker)).collect();
    let placements: Vec<_> = history.looks.iter().filter_map(|look| look.placement.as_ref()).collect();
    for pair in placements.windows(2) {
        let (old, new) = (pair[0], pair[1]);
        let between: Vec<_> =
            rebalances.iter().filter(|(epoch, ..)| (old.epoch + 1..=new.epoch).contains(epoch)).collect();
        // If several rebalances happened between two polls, we can't tell which one moved which vnode.
        let [(epoch, cause @ ("join" | "leave"), worker)] = between[..] else { continue };
        // A team has come or gone too.
        if old.owners.len() != new.owners.len() {
            continue;
        }
        let moves: Vec<_> = old.owners.iter().zip(&new.owners).filter(|(from, to)| from != to).collect();
        let only_its_own = moves.iter().all(|(from, to)| *worker == if *cause == "join" { *to } else { *from });
        let breach =
            || format!("the {cause} of {worker} at epoch {epoch} moved vnodes of others, {} in all", moves.len());
        verdict.check(Promise::Balanced, only_its_own, breach);
    }
    for Placement { epoch, owners } in placements {
        verdict.check(Promise::Balanced, !owners.is_empty() && owners.len().is_multiple_of(VNODES), || {
            format!("{} owners at epoch {epoch}", owners.len())
        });
    }
}

fn is_settled(status: &Status) -> bool {
    status.state == "healthy" && status.workers.iter().all(|worker| ["active", "down"].contains(&&worker.state[..]))
}
