//! Tells each pool's [`Dealer`]s what the crews know, and the crews and the workers what they have decided.
//!
//! Every worker stays connected to its pool's first team, member or not. So that crew's roster is the pool's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_placement::deal;
use freshet_protocol::control::Order;
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Name, TeamId};
use tokio::time::Instant;

use super::Leader;
use super::turns::Bulk;
use super::workers::Crew;
use crate::steer::{
    BUSY_MAX, Change, Deal, Dealer, Demand, Hand, Known, MoveCost, Outlook, RECONNECT_GRACE, Sharers, Sides, Twinning,
    busy_on_fewer,
};

/// It is well below the time for which a team waits before it acts on a change of its workers.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// A team that lags needs more than the time that its workers are seen to be busy, by at least this factor.
const LAGGING_FACTOR: f64 = 1.2;

#[derive(Default)]
pub struct Dealers {
    /// By the pool's first replica.
    by_pool: BTreeMap<Replica, Staffing>,
    reviewed: Option<Instant>,
    pub bulk: Bulk,
}

/// Which replica each of one pool's workers is meant for.
struct Staffing {
    twinning: Twinning,
    sides: Sides,
    /// By side. Without twins, all workers are on side A.
    dealers: [Dealer; 2],
    /// A fit worker. It takes over a closing team that has lost all its members.
    caretaker: Option<Name>,
}

impl Staffing {
    fn dealer(&self, side: Twin) -> &Dealer {
        &self.dealers[side as usize]
    }

    fn home(&self, worker: &Name) -> Option<&Replica> {
        self.dealer(self.sides.of(worker)).home(worker)
    }

    fn deals(&self, worker: &Name, replica: &Replica) -> bool {
        self.sides.of(worker) == replica.twin && self.dealer(replica.twin).deals(worker, replica)
    }

    fn redeal(&mut self, weights: &BTreeMap<TeamId, f64>) {
        Twin::BOTH.into_iter().zip(&mut self.dealers).for_each(|(side, dealer)| dealer.redeal(side, weights));
    }
}

impl Leader {
    /// Those that have workers of their own, which forks do not. That of the first team comes first.
    pub(super) fn crews_of<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews_with_forks(pool).filter(|crew| !crew.id.team.is_fork())
    }

    /// Whether the worker should be a member. A fork runs on the workers of the team that it comes from, once it is adopted.
    fn deals(&self, staffing: &Staffing, worker: &Name, crew: &Crew) -> bool {
        let (team, ledger) = (&crew.id.team, self.ledger.replica(&crew.id));
        if !team.is_fork() {
            let is_deserted = || !self.members_of(crew).any(|known| crew.steering.roster.is_alive(self.ticked, known));
            return staffing.deals(worker, &crew.id)
                || crew.closing_since.is_some() && staffing.caretaker.as_ref() == Some(worker) && is_deserted();
        }
        let host = Some(team.trunk()).filter(|trunk| self.ledger.has_views(trunk)).unwrap_or(team.first_of_pool());
        !ledger.is_unadopted() && !ledger.is_closing() && staffing.deals(worker, &Replica::of(&host))
    }

    pub(super) fn crews_with_forks<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews.values().filter(move |crew| crew.id.team.pool() == pool && self.ledger.is_open(&crew.id))
    }

    pub(super) fn deal(&mut self, now: Instant) {
        if self.dealers.reviewed.is_some_and(|reviewed| now - reviewed < REVIEW_INTERVAL) {
            return;
        }
        let elapsed = now - self.dealers.reviewed.replace(now).unwrap_or(now);
        self.give_turns(now, elapsed);
        let mut dealers = std::mem::take(&mut self.dealers.by_pool);
        dealers.retain(|first, _| self.crews.contains_key(first));
        for first in self.crews.keys().filter(|replica| replica.is_first()) {
            let twinning = Twinning::new(self.config.twins_from_workers, now, self.has_twins(first.team.pool()));
            let (sides, by_side) = Default::default();
            dealers.entry(first.clone()).or_insert(Staffing { twinning, sides, dealers: by_side, caretaker: None });
        }
        for (first, staffing) in &mut dealers {
            let hands = self.hands(now, first, staffing);
            self.review_staffing(now, first.team.pool(), staffing, &hands);
            let deals = self
                .crews_with_forks(first.team.pool())
                .map(|crew| (crew.id.clone(), self.deal_of(crew, staffing, &hands)));
            let mut held = BTreeMap::<Name, u64>::new();
            for seat in self
                .crews_of(first.team.pool())
                .flat_map(|crew| crew.steering.roster.iter())
                .filter(|seat| seat.peer.is_some())
            {
                *held.entry(seat.identity.name.clone()).or_default() += seat.charged_bytes();
            }
            for (replica, deal) in deals.collect::<Vec<_>>() {
                let roster = &mut self.crews.get_mut(&replica).expect("it was just listed").steering.roster;
                roster.set_deal(now, deal);
                for seat in roster.iter_mut().filter(|seat| seat.peer.is_some() && !replica.team.is_fork()) {
                    seat.other_seats_bytes = held[&seat.identity.name] - seat.charged_bytes();
                }
            }
        }
        self.dealers.by_pool = dealers;
    }

    /// Whether the pool is meant to run each team twice.
    pub(super) fn has_twins(&self, pool: &str) -> bool {
        match self.dealers.by_pool.get(&Replica::first(pool)) {
            Some(staffing) => staffing.twinning.has_twins(),
            None => self.crews_of(pool).any(|crew| crew.id.twin == Twin::B),
        }
    }

    pub(super) fn twins_reason(&self, pool: &str) -> &'static str {
        self.dealers.by_pool.get(&Replica::first(pool)).map_or("", |staffing| staffing.twinning.reason())
    }

    /// Whether some workers are meant for this replica, and all of those have left their former teams.
    pub(super) fn has_free_workers(&self, replica: &Replica) -> bool {
        let first = Replica::first(replica.team.pool());
        let is_meant = |worker| self.dealers.by_pool.get(&first).is_some_and(|it| it.deals(worker, replica));
        let mut members = self
            .crews_of(first.team.pool())
            .filter(|crew| crew.closing_since.is_none())
            .flat_map(|it| &self.ledger.replica(&it.id).members.workers);
        self.crews[&first].steering.roster.iter().any(|known| is_meant(&known.identity.name))
            && !members.any(|member| is_meant(&member.name))
    }

    /// Twin A of each of the pool's teams that needs workers.
    fn staffed_teams<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews_of(pool).filter(|crew| crew.id.twin == Twin::A && !self.ledger.replica(&crew.id).is_closing())
    }

    fn review_staffing(&self, now: Instant, pool: &str, staffing: &mut Staffing, hands: &[Hand]) {
        let has_heard_all = now - self.leading_since > RECONNECT_GRACE;
        let outlook = self.outlook(now, pool);
        staffing.caretaker = hands.iter().find(|hand| hand.is_fit).map(|hand| hand.name.clone());
        if staffing.twinning.has_twins() {
            let has = |worker: &Name| Some(self.crews_of(pool).find(|crew| self.is_member(worker, crew))?.id.twin);
            staffing.sides.review(hands, has, has_heard_all && outlook.is_settled);
        }
        if has_heard_all {
            self.review_twinning(now, pool, staffing, hands, outlook);
        }
        let (has_twins, move_cost) = (staffing.twinning.has_twins(), self.move_cost());
        for side in Twin::BOTH.into_iter().take(1 + usize::from(has_twins)) {
            let own = Vec::from_iter(hands.iter().filter(|hand| staffing.sides.of(&hand.name) == side).cloned());
            let must_wait = move_cost != MoveCost::Low && self.has_recovery(now)
                || has_twins && self.is_in_motion(pool, side.other(), staffing, hands);
            let dealer = &mut staffing.dealers[side as usize];
            (dealer.is_for_twins, dealer.must_wait, dealer.move_cost) = (has_twins, must_wait, move_cost);
            dealer.review(now, &self.demands(now, pool, side), &own, has_heard_all);
        }
    }

    /// Whether some replica of this side is changing its members, or is about to.
    fn is_in_motion(&self, pool: &str, side: Twin, staffing: &Staffing, hands: &[Hand]) -> bool {
        let is_on_its_way = |hand: &Hand| {
            let home = staffing.home(&hand.name).filter(|home| home.twin == side);
            hand.is_fit && home.and_then(|it| self.crews.get(it)).is_some_and(|it| !self.is_member(&hand.name, it))
        };
        self.crews_of(pool).any(|crew| crew.id.twin == side && crew.steering.is_changing_members())
            || hands.iter().any(is_on_its_way)
    }

    /// [`Outlook::busiest`] for a pool without twins, whose smaller side would have so many workers.
    fn forecast(&self, now: Instant, weights: &BTreeMap<TeamId, f64>, workers: usize) -> f64 {
        if weights.is_empty() {
            return 0.0;
        }
        let busy = |(team, due)| {
            let crew = self.crews.get(&Replica::of(team))?;
            Some(busy_on_fewer(self.pressure(now, crew), self.members_of(crew).count(), due))
        };
        let sizes = deal(workers, &Vec::from_iter(weights.values().copied()), 1);
        weights.keys().zip(sizes).filter_map(busy).fold(0.0, f64::max)
    }

    fn review_twinning(&self, now: Instant, pool: &str, staffing: &mut Staffing, hands: &[Hand], outlook: Outlook) {
        let halves = (!staffing.twinning.has_twins()).then(|| Sides::halve(hands, |worker| staffing.home(worker)));
        let sides = halves.as_ref().unwrap_or(&staffing.sides);
        let [a, b] = Twin::BOTH.map(|side| hands.iter().filter(|it| it.is_fit && sides.of(&it.name) == side).count());
        let smaller_side = a.min(b);
        let weights = staffing.dealer(Twin::A).weights();
        // The sides may have unequal memory, and a twin B that has too little is never opened.
        let roster = &self.crews[&Replica::first(pool)].steering.roster;
        let [memory_a, memory_b] = Twin::BOTH.map(|side| {
            let own = hands.iter().filter(|hand| hand.is_fit && sides.of(&hand.name) == side);
            own.filter_map(|hand| Some(roster.get(&hand.name)?.identity.memory_budget as f64)).sum::<f64>()
        });
        let state_bytes: f64 = self.staffed_teams(pool).map(|crew| self.state_bytes(crew)).sum();
        let side_memory = state_bytes / memory_a.min(memory_b).max(1.0) / if halves.is_some() { 2.0 } else { 1.0 };
        let mut outlook = Outlook {
            memory: outlook.memory.max(side_memory),
            workers: a + b,
            has_two_sides: smaller_side >= self.staffed_teams(pool).count() && 4 * smaller_side >= a + b,
            busiest: if halves.is_some() { self.forecast(now, &weights, smaller_side) } else { outlook.busiest },
            is_dealing: staffing.dealers.iter().any(|dealer| dealer.is_dealing(now)),
            ..outlook
        };
        if self.config.forces_twins {
            outlook = Outlook { is_unused: true, busiest: 0.0, ..outlook };
        }
        let Some(change) = staffing.twinning.review(now, outlook) else { return };
        let Outlook { busiest, memory, .. } = outlook;
        tracing::info!(pool, ?change, reason = staffing.twinning.reason(), busiest, memory, "changing a pool's twins");
        match change {
            Change::MakeTwins => {
                staffing.sides = halves.expect("it had no twins");
                staffing.redeal(&weights);
            }
            Change::EndTwins => (staffing.sides, staffing.dealers[Twin::B as usize]) = Default::default(),
        }
        for dealer in &mut staffing.dealers {
            dealer.transferred.extend(hands.iter().map(|hand| hand.name.clone()));
        }
    }

    /// A new load or a strained team can't wait for the longer averages, so the whole side is then judged by its present loads.
    fn demands(&self, now: Instant, pool: &str, side: Twin) -> Vec<Demand> {
        let is_urgent = self.move_cost() == MoveCost::Rising
            || self.crews_of(pool).any(|crew| crew.id.twin == side && self.pressure(now, crew) > BUSY_MAX);
        let demand = |first: &Crew| self.demand(now, Replica { team: first.id.team.clone(), twin: side }, is_urgent);
        self.staffed_teams(pool).map(demand).collect()
    }

    /// A twin B is dealt its workers before it is opened, and keeps them while it is opened again.
    fn demand(&self, now: Instant, replica: Replica, is_urgent: bool) -> Demand {
        let starting_share = self.ledger.rules_of(&replica.team).and_then(|rules| rules.starting_share);
        let Some(crew) = self.crews.get(&replica) else {
            return Demand { replica, starting_share, ..Demand::default() };
        };
        let ledger = self.ledger.replica(&crew.id);
        let members: BTreeSet<Name> = ledger.members.workers.iter().map(|worker| worker.name.clone()).collect();
        let measured = if is_urgent { crew.gauge.load() } else { crew.gauge.load().and(crew.sizing.load()) };
        let measured = measured.map(|load| if crew.gauge.lags() { load * LAGGING_FACTOR } else { load });
        // Workers whose memory is full hold producers back as if they were always busy.
        let load = if crew.admission.short_of_memory.is_some() { Some(members.len() as f64) } else { measured };
        // Twins end when one runs short of either time or memory, so the scarcer of the two counts.
        let for_memory = match self.has_twins(crew.id.team.pool()) {
            true => members.len() as f64 * self.memory_share(crew),
            false => 0.0,
        };
        let load = load.map(|load| load.max(for_memory));
        Demand {
            replica,
            members,
            starting_share,
            load: load.filter(|_| !crew.steering.is_changing_members() && !ledger.is_starting()),
            is_strained: self.pressure(now, crew) > BUSY_MAX || crew.gauge.lags(),
            lacks_memory: crew.steering.shortage().is_some(),
        }
    }

    fn hands(&self, now: Instant, first: &Replica, staffing: &Staffing) -> Vec<Hand> {
        let roster = &self.crews[first].steering.roster;
        let hand = |known: &Known| {
            let name = known.identity.name.clone();
            let home = staffing.home(&name).and_then(|home| self.crews.get(home));
            let is_kept_out =
                home.and_then(|crew| crew.steering.roster.get(&name)).is_some_and(|seat| seat.is_kept_out(now));
            let is_willing = roster.is_alive(now, known) && known.is_reachable() && !known.progress.draining;
            Hand { name, machine: known.machine().into(), is_fit: is_willing && !is_kept_out && !known.is_unfit() }
        };
        let mut workers: Vec<&Known> = roster.iter().collect();
        workers.sort_by_key(|known| &known.identity.address);
        workers.into_iter().map(hand).collect()
    }

    fn deal_of(&self, crew: &Crew, staffing: &Staffing, hands: &[Hand]) -> Deal {
        let (pool, dealer) = (crew.id.team.pool(), staffing.dealer(crew.id.twin));
        let names = || self.crews[&Replica::first(pool)].steering.roster.iter().map(|known| &known.identity.name);
        // The first team computes a starting team's views too, so it keeps the workers for them.
        let is_starting = |home: &Replica| self.ledger.replica(&Replica::of(&home.team)).is_starting();
        let is_lent = |worker: &Name| crew.id.team.is_first() && staffing.home(worker).is_some_and(is_starting);
        let is_ending = crew.id.twin == Twin::B && !staffing.twinning.has_twins();
        let is_elsewhere = |worker: &&Name| {
            !(self.deals(staffing, worker, crew) || (is_lent(worker) || is_ending) && self.is_member(worker, crew))
        };
        let has_other_seat = |worker: &&Name| {
            crew.id.is_first() && self.crews_with_forks(pool).skip(1).any(|other| other.is_connected(worker))
        };
        let others = self.crews_of(pool).filter(|other| other.id != crew.id);
        Deal {
            elsewhere: names().filter(is_elsewhere).cloned().collect(),
            transferred: others
                .flat_map(|other| &self.ledger.replica(&other.id).members.workers)
                .map(|member| &member.name)
                .chain(&dealer.transferred)
                .cloned()
                .collect(),
            still_serving: names().filter(has_other_seat).cloned().collect(),
            has_stayer: hands.iter().any(|hand| hand.is_fit && self.deals(staffing, &hand.name, crew)),
            sharers: if dealer.is_shared && !crew.id.team.is_fork() {
                self.sharers_of(crew)
            } else {
                Sharers::default()
            },
        }
    }

    fn sharers_of(&self, crew: &Crew) -> Sharers {
        let others =
            || self.crews_of(crew.id.team.pool()).filter(|other| other.id != crew.id && other.id.twin == crew.id.twin);
        let members = others().flat_map(|other| &self.ledger.replica(&other.id).members.workers);
        let budgets: BTreeMap<_, _> =
            members.filter(|it| !self.is_member(&it.name, crew)).map(|it| (&it.name, it.memory_budget)).collect();
        Sharers {
            essential_bytes: others().map(|other| other.steering.essential_bytes()).sum(),
            memory_budget: budgets.into_values().fold(0, u64::saturating_add),
        }
    }

    fn is_member(&self, worker: &Name, crew: &Crew) -> bool {
        self.ledger.replica(&crew.id).members.workers.iter().any(|member| member.name == *worker)
    }

    /// Tells each worker which teams it serves beside the first. A team that is moving vnodes may still count on any that it has.
    pub(super) fn order_seats(&mut self) {
        let mut orders = Vec::new();
        for (first, staffing) in &self.dealers.by_pool {
            for known in self.crews.get(first).iter().flat_map(|crew| crew.steering.roster.iter()) {
                let worker = &known.identity.name;
                let serves = |crew: &&Crew| {
                    self.deals(staffing, worker, crew) && !known.progress.draining
                        || crew.steering.is_rebalancing() && crew.is_connected(worker)
                        || self.is_member(worker, crew)
                };
                let seats = self.crews_with_forks(first.team.pool()).skip(1).filter(serves).map(|crew| crew.id.clone());
                orders.push((first.clone(), worker.clone(), Order::Serve(seats.collect())));
            }
        }
        for (first, worker, order) in orders {
            self.crews.get_mut(&first).expect("it was just listed").steering.roster.order(&worker, order);
        }
    }
}

impl Crew {
    fn is_connected(&self, worker: &Name) -> bool {
        self.steering.roster.get(worker).is_some_and(|known| known.peer.is_some())
    }
}
