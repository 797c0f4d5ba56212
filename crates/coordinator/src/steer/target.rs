//! The members and placement that the next generation is to have, and how they differ from the present ones.

use std::collections::{BTreeMap, BTreeSet};

use freshet_placement::{Candidate, Relief, place};
use freshet_protocol::control::Identity;
use freshet_protocol::results::Failure;
use freshet_protocol::status::{Cause, Rebalance};
use freshet_protocol::{CatalogVersion, Generation, Name, Owners, VNODES, Vnode};
use tokio::time::Instant;

use super::traffic::Traffic;
use super::{Known, Roster};
use crate::log::{Checkpoint, Members};

pub struct Target {
    workers: Vec<Identity>,
    weights: Vec<u32>,
    owners: Owners,
    newly_stopped: Vec<Failure>,
    changes: Vec<(Cause, Name)>,
}

fn initial_weight(worker: &Identity) -> u32 {
    Members::THREAD_WEIGHT.saturating_mul(worker.threads.max(1).into())
}

/// A worker that stays keeps its weight, so that vnodes move only to those that come and from those that go.
fn candidates(before: &Members, workers: &[Identity]) -> Vec<Candidate> {
    let weights: BTreeMap<_, _> = before.workers.iter().map(|it| (&it.name, it.threads)).zip(&before.weights).collect();
    let candidate = |it: &Identity| {
        let weight = weights.get(&(&it.name, it.threads)).map_or(initial_weight(it), |weight| **weight);
        Candidate { name: it.name.clone(), weight }
    };
    let mut candidates: Vec<Candidate> = workers.iter().map(candidate).collect();
    // One that was left with a single hot vnode has next to no weight. It would lose that vnode to a joiner and stay idle.
    if candidates.len() <= VNODES / 2 {
        let total: u64 = candidates.iter().map(|candidate| u64::from(candidate.weight)).sum();
        let one_vnode = u32::try_from(total.div_ceil((VNODES - candidates.len()) as u64)).unwrap_or(u32::MAX);
        for candidate in &mut candidates {
            candidate.weight = candidate.weight.max(one_vnode);
        }
    }
    candidates
}

/// The hosts of their addresses.
pub fn machines(workers: &[Identity]) -> Vec<&str> {
    workers.iter().map(|it| it.address.rsplit_once(':').map_or(&*it.address, |(host, _)| host)).collect()
}

/// Keeps as many workers as possible at their ranks, since a worker's rank decides whom it has connections to.
fn seat(before: &[Identity], wanted: Vec<Identity>) -> Vec<Identity> {
    let count = wanted.len();
    let mut unseated: BTreeMap<Name, Identity> = wanted.into_iter().map(|it| (it.name.clone(), it)).collect();
    let seats: Vec<_> = (0..count).map(|rank| before.get(rank).and_then(|it| unseated.remove(&it.name))).collect();
    let mut unseated = unseated.into_values();
    seats.into_iter().filter_map(|seat| seat.or_else(|| unseated.next())).collect()
}

impl Target {
    /// `departure` says why a worker that is still known is left out.
    pub fn new(
        before: &Members,
        wanted: Vec<Identity>,
        newly_stopped: Vec<Failure>,
        departure: impl Fn(&Known) -> Cause,
        roster: &Roster,
    ) -> Target {
        let workers = seat(&before.workers, wanted);
        let names: Vec<Name> = before.workers.iter().map(|worker| worker.name.clone()).collect();
        let candidates = candidates(before, &workers);
        let owners = place(&names, &before.owners, &candidates).into();
        let weights = candidates.iter().map(|candidate| candidate.weight).collect();
        let staying: BTreeSet<u64> = workers.iter().map(|worker| worker.incarnation).collect();
        let gone = before.workers.iter().filter(|worker| !staying.contains(&worker.incarnation));
        let gone = gone.map(|worker| (roster.process(worker).map_or(Cause::Crash, &departure), worker.name.clone()));
        let names: BTreeSet<Name> = names.into_iter().collect();
        let new = workers.iter().filter(|worker| !names.contains(&worker.name)).map(|worker| {
            let recovered = roster.process(worker).is_some_and(|known| known.speed.was_ever_slow());
            (if recovered { Cause::Recovered } else { Cause::Join }, worker.name.clone())
        });
        let changes = gone.chain(new).collect();
        Target { workers, weights, owners, newly_stopped, changes }
    }

    /// The same members, with their load evened out. Their weights follow their numbers of vnodes.
    pub fn relieving(before: &Members, Relief { owners, helped }: Relief) -> Target {
        let total: u64 = before.workers.iter().map(|worker| u64::from(initial_weight(worker))).sum();
        let vnode_weight = (total.min(u32::MAX.into()) / VNODES as u64) as u32;
        let mut weights = vec![0; before.workers.len()];
        owners.iter().for_each(|owner| weights[owner.index()] += vnode_weight);
        // Among more workers than vnodes, some have none.
        weights.iter_mut().for_each(|weight| *weight = (*weight).max(1));
        let changes = vec![(Cause::Skew, before.workers[helped[0].index()].name.clone())];
        Target { workers: before.workers.clone(), weights, owners: owners.into(), newly_stopped: Vec::new(), changes }
    }

    /// Whether it only evens out the load, which can wait for any change of members.
    pub fn is_for_skew(&self) -> bool {
        self.changes.iter().any(|(cause, _)| *cause == Cause::Skew)
    }

    pub fn is_met(members: &Members, wanted: &[Identity]) -> bool {
        let processes = |workers: &[Identity]| workers.iter().map(|it| it.incarnation).collect::<BTreeSet<_>>();
        processes(&members.workers) == processes(wanted)
    }

    pub fn sheds_slow_worker(&self) -> bool {
        self.changes.iter().any(|(cause, _)| *cause == Cause::Slow)
    }

    /// Whether all its workers are still there.
    pub fn is_possible(&self, now: Instant, roster: &Roster) -> bool {
        self.workers.iter().all(|worker| roster.process(worker).is_some_and(|known| roster.is_alive(now, known)))
    }

    /// Each vnode that changes hands, with its old and its new owner.
    fn moves<'a>(&'a self, before: &'a Members) -> impl Iterator<Item = (Vnode, Option<&'a Identity>, &'a Identity)> {
        Vnode::all().filter_map(|vnode| {
            let from = before.owners.get(vnode.index()).map(|rank| &before.workers[rank.index()]);
            let to = &self.workers[self.owners[vnode.index()].index()];
            from.is_none_or(|from| from.incarnation != to.incarnation).then_some((vnode, from, to))
        })
    }

    pub fn gains(&self, before: &Members) -> BTreeMap<Name, Vec<Vnode>> {
        let mut gains: BTreeMap<Name, Vec<Vnode>> = BTreeMap::new();
        self.moves(before).for_each(|(vnode, _, to)| gains.entry(to.name.clone()).or_default().push(vnode));
        gains
    }

    /// The vnodes that each present owner would lose, by their new owners.
    pub fn losses(&self, before: &Members) -> BTreeMap<Name, BTreeMap<Name, Vec<Vnode>>> {
        let mut losses: BTreeMap<Name, BTreeMap<Name, Vec<Vnode>>> = BTreeMap::new();
        for (vnode, from, to) in self.moves(before) {
            if let Some(from) = from {
                losses.entry(from.name.clone()).or_default().entry(to.name.clone()).or_default().push(vnode);
            }
        }
        losses
    }

    /// The rebalances still lack their bytes and duration. `stuck` is the catalog of the first unfinished epoch.
    pub fn into_members(
        self,
        generation: Generation,
        before: &Members,
        start: &Checkpoint,
        stuck: CatalogVersion,
        traffic: &Traffic,
    ) -> (Members, Vec<Rebalance>) {
        let mut moved: BTreeMap<&Name, u16> = BTreeMap::new();
        for (_, from, to) in self.moves(before) {
            let names = from.map(|from| &from.name).filter(|name| **name != to.name).into_iter().chain([&to.name]);
            names.for_each(|name| *moved.entry(name).or_default() += 1);
        }
        let rebalance = |(cause, worker): &(Cause, Name)| Rebalance {
            epoch: start.epoch.next(),
            cause: *cause,
            worker: worker.clone(),
            vnodes_moved: match cause {
                Cause::Skew => self.moves(before).count() as u16,
                _ => moved.get(worker).copied().unwrap_or(0),
            },
            bytes_moved: 0,
            duration_ms: 0,
        };
        let rebalances = self.changes.iter().map(rebalance).collect();
        let stopped = self.newly_stopped.iter().chain(&before.stopped).map(|failure| (failure.view, failure.clone()));
        let mut stopped_since = before.stopped_since.clone();
        stopped_since.add(&self.newly_stopped, &before.stopped, stuck);
        stopped_since.forget(start.catalog.version);
        let routing = traffic.routing(&machines(&self.workers));
        let members = Members {
            generation,
            routing,
            topology: routing.topology(&machines(&self.workers)),
            workers: self.workers,
            weights: self.weights,
            owners: self.owners,
            stopped_since,
            stopped: BTreeMap::from_iter(stopped).into_values().collect(),
            stopped_tables: before.stopped_tables.clone(),
            trial: before.trial.clone().filter(|trial| trial.upto > start.epoch),
            start: start.epoch,
            late_rows: start.late_rows,
        };
        (members, rebalances)
    }
}
