//! Checks that vnodes were shared evenly, and that a join or a leave moved only that worker's vnodes.

use std::collections::{BTreeMap, BTreeSet};

use freshet_client::{Epoch, Placement, Status};

use super::{Promise, Verdict};
use crate::History;

const VNODES: usize = 4096;

/// Each by its epoch, its cause and its worker.
type Rebalances<'a> = BTreeSet<(Epoch, &'a str, &'a String)>;
/// Since when a team has had its owners, and who they are.
type Team<'a> = (Epoch, &'a [String]);

/// A worker's count is the sum over its teams, in each of which it may have one vnode more than another worker.
fn are_even(counts: &BTreeSet<u16>, teams: usize) -> bool {
    counts.first().zip(counts.last()).is_none_or(|(least, most)| usize::from(most - least) <= teams.max(1))
}

pub fn judge(history: &History, verdict: &mut Verdict) {
    let statuses = || history.looks.iter().map(|look| &look.status);
    for status in statuses().filter(|status| is_settled(status)) {
        let mut by_weight: BTreeMap<(&str, &[String], u64), BTreeSet<u16>> = BTreeMap::new();
        // Each team shares all vnodes among its own workers, and the status's state is only that of the default pool.
        let is_unsettled = |name: &str| status.pools.iter().any(|pool| pool.name == name && pool.state != "healthy");
        for worker in status.workers.iter().filter(|worker| worker.state == "active" && !is_unsettled(&worker.pool)) {
            by_weight.entry((&worker.pool, &worker.teams, worker.weight.to_bits())).or_default().insert(worker.vnodes);
        }
        let uneven = by_weight.iter().find(|((_, teams, _), counts)| !are_even(counts, teams.len()));
        let uneven = uneven.map(|(_, counts)| counts);
        let breach = || format!("at epoch {} equal workers held {:?} vnodes", status.sealed_epoch, uneven.unwrap());
        verdict.check(Promise::Balanced, uneven.is_none(), breach);
    }

    let rebalances: Rebalances =
        statuses().flat_map(|status| &status.rebalances).map(|it| (it.epoch, &it.cause[..], &it.worker)).collect();
    let placements: Vec<_> = history.looks.iter().filter_map(|look| look.placement.as_ref()).collect();
    for pair in placements.windows(2) {
        let (old, new) = (pair[0], pair[1]);
        // If several rebalances happened between two polls, we can't tell which one moved which vnode.
        let [(epoch, cause @ ("join" | "leave"), worker)] = between(&rebalances, old, new)[..] else { continue };
        let moves = lasting_teams(old, new).flat_map(|((_, old), (_, new))| old.iter().zip(new));
        let moves: Vec<_> = moves.filter(|(from, to)| from != to).collect();
        let only_its_own = moves.iter().all(|(from, to)| worker == if cause == "join" { *to } else { *from });
        let breach =
            || format!("the {cause} of {worker} at epoch {epoch} moved vnodes of others, {} in all", moves.len());
        verdict.check(Promise::Balanced, only_its_own, breach);
    }
    for placement in placements {
        let (Placement { epoch, owners, .. }, teams) = (placement, teams(placement));
        let is_whole = owners.len() == teams.len() * VNODES && teams.values().all(|(_, own)| own.len() == VNODES);
        let breach = || format!("{} owners for {} teams at epoch {epoch}", owners.len(), teams.len());
        verdict.check(Promise::Balanced, is_whole, breach);
    }
}

/// The rebalances that lead from one placement to the next.
fn between<'a>(rebalances: &Rebalances<'a>, old: &Placement, new: &Placement) -> Vec<(Epoch, &'a str, &'a String)> {
    let is_between = |&(epoch, cause, worker): &(Epoch, &str, &String)| {
        lasting_teams(old, new).any(|((since, before), (until, after))| {
            // A crash goes back to the last checkpoint. If the old placement began there too, both have the same epoch.
            let is_later_crash = || cause == "crash" && before.contains(worker) && !after.contains(worker);
            (since + 1..=until).contains(&epoch) || epoch == since && is_later_crash()
        })
    };
    rebalances.iter().copied().filter(is_between).collect()
}

/// The teams that are in both placements, as they are in each.
fn lasting_teams<'a>(old: &'a Placement, new: &'a Placement) -> impl Iterator<Item = (Team<'a>, Team<'a>)> {
    let new = teams(new);
    teams(old).into_iter().filter_map(move |(name, old)| Some((old, *new.get(name)?)))
}

fn teams(placement: &Placement) -> BTreeMap<&str, Team<'_>> {
    match &placement.teams[..] {
        [] => [("default", (placement.epoch, &placement.owners[..]))].into(),
        teams => teams.iter().map(|team| (&*team.name, (team.epoch, &team.owners[..]))).collect(),
    }
}

fn is_settled(status: &Status) -> bool {
    status.state == "healthy" && status.workers.iter().all(|worker| ["active", "down"].contains(&&worker.state[..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_workers_may_differ_by_one_vnode_for_each_of_their_teams() {
        let judged = |most, teams| are_even(&[1116, most].into(), teams);
        assert_eq!([judged(1117, 1), judged(1118, 1), judged(1119, 3), judged(1120, 3)], [true, false, true, false]);
    }
}
