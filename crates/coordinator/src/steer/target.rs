//! The members and placement that the next generation is to have, and how they differ from the present ones.

use std::collections::{BTreeMap, BTreeSet};

use freshet_exchange::Routing;
use freshet_placement::{Candidate, EXTRA_VNODES_MAX, Relief, place, take_places};
use freshet_protocol::control::Identity;
use freshet_protocol::results::Failure;
use freshet_protocol::status::{Cause, Rebalance};
use freshet_protocol::{CatalogVersion, Generation, Name, Owners, VNODES, Vnode};
use tokio::time::Instant;

use super::{Known, Roster};
use crate::log::{Checkpoint, Members};

/// A share that passes its limit by no more than this is left as it is.
const ROUNDING_VNODES: f64 = 3.0;
/// A newcomer gets less than a full share only below this speed. That of an idle worker is not known closely.
const SLOWER: f64 = 0.6;

pub struct Target {
    workers: Vec<Identity>,
    weights: Vec<u32>,
    places: Vec<(Name, Name)>,
    owners: Owners,
    newly_stopped: Vec<Failure>,
    changes: Vec<(Cause, Name)>,
}

fn initial_weight(worker: &Identity) -> u32 {
    Members::THREAD_WEIGHT.saturating_mul(worker.threads.max(1).into())
}

/// Lowers the weights of those who would own too many vnodes. Each worker is its weight and its even share of the vnodes.
fn limit_shares(workers: &mut [(f64, f64)]) {
    let vnodes: f64 = workers.iter().map(|(_, even)| even).sum();
    let mut is_limited = vec![false; workers.len()];
    loop {
        let (mut free_weight, mut free_vnodes) = (0.0, vnodes);
        for (&(weight, even), &is_limited) in workers.iter().zip(&is_limited) {
            match is_limited {
                true => free_vnodes -= even + EXTRA_VNODES_MAX,
                false => free_weight += weight,
            }
        }
        let vnode_weight = free_weight / free_vnodes;
        let is_over = |&index: &usize| {
            let (weight, even) = workers[index];
            !is_limited[index] && weight / vnode_weight > even + EXTRA_VNODES_MAX + ROUNDING_VNODES
        };
        let Some(over) = (0..workers.len()).find(is_over) else {
            for ((weight, even), _) in workers.iter_mut().zip(is_limited).filter(|(_, is_limited)| *is_limited) {
                *weight = (*even + EXTRA_VNODES_MAX) * vnode_weight;
            }
            return;
        };
        is_limited[over] = true;
    }
}

/// The workers that stay keep the ratios of their weights, so that vnodes move only to those that come and from those
/// that go. Whatever moves for skew have made of those weights, a newcomer gets an even share for its speed, and no successor gets much more.
fn candidates(before: &Members, workers: &[Identity], roster: &Roster) -> Vec<Candidate> {
    let weights: BTreeMap<_, _> = before.workers.iter().map(|it| (&it.name, it.threads)).zip(&before.weights).collect();
    let old_weight = |it: &Identity| weights.get(&(&it.name, it.threads)).map(|weight| f64::from(**weight));
    let initial = |it: &Identity| f64::from(initial_weight(it));
    let vnode_weight = workers.iter().map(initial).sum::<f64>() / VNODES as f64;
    let mut staying: Vec<_> =
        workers.iter().filter_map(|it| Some((old_weight(it)?, initial(it) / vnode_weight))).collect();
    limit_shares(&mut staying);
    let initial_total: f64 = workers.iter().filter(|it| old_weight(it).is_some()).map(initial).sum();
    let mean = if staying.is_empty() { 1.0 } else { staying.iter().map(|it| it.0).sum::<f64>() / initial_total };
    // Small weights are too coarse. Only a whole factor keeps their ratios exactly.
    let factor = mean.recip().floor().max(1.0);
    let mut staying = staying.into_iter().map(|(weight, _)| weight);
    let speed = |it: &Identity| roster.process(it).map(|known| known.speed).filter(|it| *it < SLOWER).unwrap_or(1.0);
    let candidate = |it: &Identity| {
        let weight = old_weight(it).and_then(|_| staying.next()).unwrap_or(initial(it) * mean * speed(it));
        Candidate { name: it.name.clone(), weight: (weight * factor).round() as u32 }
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

/// The hosts of their addresses. That of a seat has a path after the port.
pub fn machines(workers: &[Identity]) -> Vec<&str> {
    let listeners = workers.iter().map(|it| it.address.split_once('/').map_or(&*it.address, |(listener, _)| listener));
    listeners.map(|it| it.rsplit_once(':').map_or(it, |(host, _)| host)).collect()
}

/// Keeps as many workers as possible at their ranks, since a worker's rank decides whom it has connections to.
fn seat(before: &[Identity], wanted: Vec<Identity>) -> Vec<Identity> {
    let count = wanted.len();
    let mut unseated: BTreeMap<Name, Identity> = wanted.into_iter().map(|it| (it.name.clone(), it)).collect();
    let seats: Vec<_> = (0..count).map(|rank| before.get(rank).and_then(|it| unseated.remove(&it.name))).collect();
    let mut unseated = unseated.into_values();
    seats.into_iter().filter_map(|seat| seat.or_else(|| unseated.next())).collect()
}

/// A joiner whose move was called off keeps the place whose vnodes it has loaded, if that is still free.
fn reserve_places(places: &mut [(Name, Name)], members: &[Name], workers: &[Name], roster: &Roster) {
    let (members, workers) = (BTreeSet::from_iter(members), BTreeSet::from_iter(workers));
    for &joiner in workers.difference(&members) {
        let meant = roster.get(joiner).and_then(|known| known.place.as_ref());
        if places.iter().all(|(holder, _)| holder != joiner)
            && let Some((holder, _)) =
                places.iter_mut().find(|(holder, place)| Some(place) == meant && !workers.contains(holder))
        {
            *holder = joiner.clone();
        }
    }
}

/// By rank.
fn places_of_members(members: &Members) -> Vec<Name> {
    let names = Vec::from_iter(members.workers.iter().map(|worker| worker.name.clone()));
    take_places(&members.places, &names).into_iter().take(names.len()).map(|(_, place)| place).collect()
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
        let mut old_places = take_places(&before.places, &names);
        let new_names = Vec::from_iter(workers.iter().map(|worker| worker.name.clone()));
        reserve_places(&mut old_places, &names, &new_names, roster);
        let places = take_places(&old_places, &new_names);
        let mut candidates = candidates(before, &workers, roster);
        for (candidate, (_, place)) in candidates.iter_mut().zip(&places) {
            candidate.name = place.clone();
        }
        let owners = place(&places_of_members(before), &before.owners, &candidates).into();
        let weights = candidates.iter().map(|candidate| candidate.weight).collect();
        let staying: BTreeSet<u64> = workers.iter().map(|worker| worker.incarnation).collect();
        let gone = before.workers.iter().filter(|worker| !staying.contains(&worker.incarnation));
        let gone = gone.map(|worker| (roster.process(worker).map_or(Cause::Crash, &departure), worker.name.clone()));
        let names: BTreeSet<Name> = names.into_iter().collect();
        let new = workers.iter().filter(|worker| !names.contains(&worker.name)).map(|worker| {
            let recovered = roster.process(worker).is_some_and(|known| known.verdict.was_ever_slow());
            let cause = if roster.deal.transferred.contains(&worker.name) { Cause::Team } else { Cause::Join };
            (if recovered { Cause::Recovered } else { cause }, worker.name.clone())
        });
        let changes = gone.chain(new).collect();
        Target { workers, weights, places, owners, newly_stopped, changes }
    }

    /// Whether all that come or go only change teams.
    pub fn only_transfers(&self) -> bool {
        self.changes.iter().all(|(cause, _)| *cause == Cause::Team)
    }

    /// With no weight above what its worker's speed calls for. That saves the moves for skew which would follow this one, but
    /// also moves vnodes between workers that stay, as no join or leave may.
    pub fn by_speeds(self, before: &Members, roster: &Roster) -> Target {
        let initial = Vec::from_iter(self.workers.iter().map(|worker| f64::from(initial_weight(worker))));
        let vnode_weight = initial.iter().sum::<f64>() / VNODES as f64;
        let mean = self.weights.iter().copied().map(f64::from).sum::<f64>() / initial.iter().sum::<f64>();
        let share = |((worker, weight), initial): ((&Identity, &u32), &f64)| {
            let speed = roster.process(worker).map_or(1.0, |known| known.speed);
            ((f64::from(*weight) / mean).min(initial * speed), initial / vnode_weight)
        };
        let mut shares = Vec::from_iter(self.workers.iter().zip(&self.weights).zip(&initial).map(share));
        limit_shares(&mut shares);
        let weights = Vec::from_iter(shares.iter().map(|(weight, _)| weight.max(vnode_weight).round() as u32));
        let candidate = |((_, place), &weight): (&(Name, Name), _)| Candidate { name: place.clone(), weight };
        let candidates = Vec::from_iter(self.places.iter().zip(&weights).map(candidate));
        let owners = place(&places_of_members(before), &before.owners, &candidates).into();
        Target { weights, owners, ..self }
    }

    /// The same members, with their load evened out. Their weights follow their numbers of vnodes.
    pub fn relieving(before: &Members, Relief { owners, helped, .. }: Relief) -> Target {
        let total: u64 = before.workers.iter().map(|worker| u64::from(initial_weight(worker))).sum();
        let vnode_weight = (total.min(u32::MAX.into()) / VNODES as u64) as u32;
        let mut weights = vec![0; before.workers.len()];
        owners.iter().for_each(|owner| weights[owner.index()] += vnode_weight);
        // Among more workers than vnodes, some have none.
        weights.iter_mut().for_each(|weight| *weight = (*weight).max(1));
        let changes = vec![(Cause::Skew, before.workers[helped[0].index()].name.clone())];
        let (workers, places) = (before.workers.clone(), before.places.clone());
        Target { workers, weights, places, owners: owners.into(), newly_stopped: Vec::new(), changes }
    }

    /// Whether it only evens out the load, which can wait for any change of members.
    pub fn is_for_skew(&self) -> bool {
        self.changes.iter().any(|(cause, _)| *cause == Cause::Skew)
    }

    pub fn workers(&self) -> &[Identity] {
        &self.workers
    }

    /// Its placement alone, from which to derive later ones.
    pub fn as_members(&self) -> Members {
        let (workers, weights, places) = (self.workers.clone(), self.weights.clone(), self.places.clone());
        Members { workers, weights, places, owners: self.owners.clone(), ..Members::default() }
    }

    /// Notes each worker's place in the roster.
    pub fn announce_places(&self, roster: &mut Roster) {
        for (worker, place) in &self.places[..self.workers.len().min(self.places.len())] {
            if let Some(known) = roster.get_mut(worker) {
                known.place = Some(place.clone());
            }
        }
    }

    pub fn is_met(members: &Members, wanted: &[Identity]) -> bool {
        let processes = |workers: &[Identity]| workers.iter().map(|it| it.incarnation).collect::<BTreeSet<_>>();
        processes(&members.workers) == processes(wanted)
    }

    /// Those that it puts out.
    pub fn slow_workers(&self) -> impl Iterator<Item = &Name> {
        self.changes.iter().filter(|(cause, _)| *cause == Cause::Slow).map(|(_, name)| name)
    }

    pub fn sheds_slow_worker(&self) -> bool {
        self.slow_workers().next().is_some()
    }

    /// Whether no member has to go for being slow or for leaving.
    pub fn can_wait(&self) -> bool {
        !self.changes.iter().any(|(cause, _)| matches!(cause, Cause::Slow | Cause::Leave | Cause::Crash))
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
        routing: Option<Routing>,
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
        stopped_since.forget(start.catalog.version, start.epoch);
        let machines = machines(&self.workers);
        let topology = routing.unwrap_or(Routing::suiting(&machines)).topology(&machines);
        let members = Members {
            generation,
            topology,
            workers: self.workers,
            weights: self.weights,
            places: self.places,
            owners: self.owners,
            stopped_since,
            stopped: BTreeMap::from_iter(stopped).into_values().collect(),
            stopped_tables: before.stopped_tables.clone(),
            is_frugal: before.is_frugal,
            start: start.epoch,
            resume: None,
            late_rows: start.late_rows,
        };
        (members, rebalances)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshet_placement::{Cost, Size, relieve};
    use freshet_protocol::team::Replica;

    use super::*;

    fn worker(incarnation: u64) -> Identity {
        let (name, address) = (format!("w{incarnation}").into(), "host:1".into());
        Identity { name, address, replica: Replica::default(), incarnation, threads: 1, memory_budget: 0 }
    }

    fn members(Target { workers, weights, places, owners, .. }: Target) -> Members {
        Members { workers, weights, places, owners, ..Members::default() }
    }

    fn target(before: &Members, wanted: Vec<Identity>) -> Target {
        Target::new(before, wanted, Vec::new(), |_| Cause::Leave, &Roster::new(Duration::ZERO, Instant::now()))
    }

    /// So many workers, of which the first has given up all the vnodes that it can.
    fn skewed(count: u64) -> Members {
        let mut now = members(target(&Members::default(), (0..count).map(worker).collect()));
        let threads = vec![Size::of_threads(1); now.workers.len()];
        loop {
            let cost =
                |owner: &freshet_protocol::Rank| Cost { time: if owner.0 == 0 { 50.0 } else { 1.0 }, state: 0.0 };
            let costs: Vec<_> = now.owners.iter().map(cost).collect();
            let Some(relief) = relieve(&now.owners, &costs, &threads) else { return now };
            now = members(Target::relieving(&now, relief));
        }
    }

    /// The worker joins, or leaves if it is a member, and moves no more than is promised.
    fn toggle(before: &Members, changed: Identity) -> Members {
        let mut wanted: Vec<_> = before.workers.iter().filter(|it| **it != changed).cloned().collect();
        wanted.extend((!before.workers.contains(&changed)).then(|| changed.clone()));
        let allowed = VNODES as f64 * (1.0 / wanted.len().max(before.workers.len()) as f64 + 0.05);
        let next = target(before, wanted);
        assert!(next.moves(before).all(|(_, from, to)| from == Some(&changed) || *to == changed));
        let moved = next.moves(before).count();
        assert!(moved as f64 <= allowed, "{} moves {moved} vnodes, where {allowed} may", changed.name);
        let after = members(next);
        assert_eq!(target(&after, after.workers.clone()).moves(&after).count(), 0, "a restart moves vnodes");
        after
    }

    #[test]
    fn a_replacement_gets_the_vnodes_of_the_worker_that_it_replaces() {
        let before = members(target(&Members::default(), (0..6).map(worker).collect()));
        let next = target(&before, (1..7).map(worker).collect());
        assert!(next.moves(&before).all(|(_, from, to)| from == Some(&worker(0)) && *to == worker(6)));
    }

    #[test]
    fn a_joiner_keeps_the_place_that_it_has_loaded_when_another_falls_vacant() {
        let six = members(target(&Members::default(), (0..6).map(worker).collect()));
        let five = members(target(&six, (0..5).map(worker).collect()));
        let mut roster = Roster::new(Duration::ZERO, Instant::now());
        roster.hello(Instant::now(), freshet_protocol::Peer::Accepted(6), worker(6), Default::default());
        target(&five, [0, 1, 2, 3, 4, 6].map(worker).into()).announce_places(&mut roster);
        let after_crash = Target::new(&five, [1, 2, 3, 4, 6].map(worker).into(), Vec::new(), |_| Cause::Crash, &roster);
        assert!(after_crash.places.contains(&(worker(6).name, worker(5).name)));
    }

    #[test]
    fn a_join_or_leave_moves_only_its_own_share_however_often_places_have_changed_hands() {
        for count in [3, 8, 24] {
            let (mut now, mut random) = (skewed(count), count);
            for _ in 0..200 {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let changed = worker((random >> 33) % (2 * count));
                if now.workers.iter().any(|member| *member != changed) {
                    now = toggle(&now, changed);
                }
            }
            assert!(now.places.iter().any(|(worker, place)| worker != place));
        }
    }

    #[test]
    fn leave_after_skew_moves_too_much() {
        for count in [2, 3, 4, 8, 24] {
            (1..count).fold(skewed(count), |now, leaver| toggle(&now, worker(leaver)));
        }
    }

    #[test]
    fn join_after_skew_moves_too_much() {
        for (count, leavers) in [(4, 3), (4, 0), (8, 5), (24, 23)] {
            let shrunk = (1..=leavers).fold(skewed(count), |now, leaver| toggle(&now, worker(leaver)));
            (100..104).fold(shrunk, |now, joiner| toggle(&now, worker(joiner)));
        }
    }
}
