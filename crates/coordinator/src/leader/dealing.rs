//! Tells each pool's [`Dealer`] what the crews know, and the crews and the workers what it has decided.
//!
//! Every worker stays connected to its pool's first team, member or not. So that crew's roster is the pool's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::control::Order;
use freshet_protocol::team::Replica;
use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::steer::{Deal, Dealer, Demand, Hand, Known, RECONNECT_GRACE, Sharers};

/// It is well below the time for which a team waits before it acts on a change of its workers.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Dealers {
    /// By its first team, for each pool that has had other teams under this leader.
    by_pool: BTreeMap<Replica, Dealer>,
    reviewed: Option<Instant>,
}

impl Dealers {
    /// Makes sure that the pool's workers are told which teams to serve.
    pub fn attend_to(&mut self, pool: &str) {
        self.by_pool.entry(Replica::first(pool)).or_default();
    }
}

impl Leader {
    /// That of the first team comes first.
    pub(super) fn crews_of<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews.values().filter(move |crew| crew.id.team.pool() == pool && self.ledger.is_open(&crew.id))
    }

    pub(super) fn deal(&mut self, now: Instant) {
        if self.dealers.reviewed.is_some_and(|reviewed| now - reviewed < REVIEW_INTERVAL) {
            return;
        }
        self.dealers.reviewed = Some(now);
        for replica in self.crews.keys().filter(|replica| !replica.team.is_first()) {
            self.dealers.attend_to(replica.team.pool());
        }
        let mut dealers = std::mem::take(&mut self.dealers.by_pool);
        dealers.retain(|first, _| self.crews.contains_key(first));
        for (first, dealer) in &mut dealers {
            let teams: Vec<Demand> = self.crews_of(first.team.pool()).filter_map(|crew| self.demand(crew)).collect();
            let hands = self.hands(now, first, dealer);
            dealer.review(now, &teams, &hands, now - self.leading_since > RECONNECT_GRACE);
            let deals =
                self.crews_of(first.team.pool()).map(|crew| (crew.id.clone(), self.deal_of(crew, dealer, &hands)));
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
                for seat in roster.iter_mut().filter(|seat| seat.peer.is_some()) {
                    seat.other_seats_bytes = held[&seat.identity.name] - seat.charged_bytes();
                }
            }
        }
        self.dealers.by_pool = dealers;
    }

    fn demand(&self, crew: &Crew) -> Option<Demand> {
        let ledger = Some(self.ledger.replica(&crew.id)).filter(|ledger| !ledger.is_closing())?;
        let members: BTreeSet<Name> = ledger.members.workers.iter().map(|worker| worker.name.clone()).collect();
        // Workers whose memory is full hold producers back as if they were always busy.
        let load =
            if crew.admission.short_of_memory.is_some() { Some(members.len() as f64) } else { crew.sizing.load() };
        Some(Demand {
            replica: crew.id.clone(),
            members,
            starting_share: ledger.rules_of(&crew.id.team).and_then(|rules| rules.starting_share),
            load: load.filter(|_| !crew.steering.is_rebalancing() && !ledger.is_starting()),
            lacks_memory: crew.steering.shortage().is_some(),
        })
    }

    fn hands(&self, now: Instant, first: &Replica, dealer: &Dealer) -> Vec<Hand> {
        let roster = &self.crews[first].steering.roster;
        let hand = |known: &Known| {
            let name = known.identity.name.clone();
            let home = dealer.home(&name).and_then(|home| self.crews.get(home));
            let is_kept_out =
                home.and_then(|crew| crew.steering.roster.get(&name)).is_some_and(|seat| seat.is_kept_out(now));
            let is_willing = roster.is_alive(now, known) && known.is_reachable() && !known.progress.draining;
            Hand { name, is_fit: is_willing && !is_kept_out }
        };
        let mut workers: Vec<&Known> = roster.iter().collect();
        workers.sort_by_key(|known| &known.identity.address);
        workers.into_iter().map(hand).collect()
    }

    fn deal_of(&self, crew: &Crew, dealer: &Dealer, hands: &[Hand]) -> Deal {
        let (pool, is_first) = (crew.id.team.pool(), crew.id.team.is_first());
        let names = || self.crews[&Replica::first(pool)].steering.roster.iter().map(|known| &known.identity.name);
        // The first team computes a starting team's views too, so it keeps the workers for them.
        let is_lent = |worker: &Name| {
            is_first
                && dealer.home(worker).is_some_and(|home| self.ledger.replica(home).is_starting())
                && self.is_member(worker, crew)
        };
        let has_other_seat =
            |worker: &&Name| is_first && self.crews_of(pool).skip(1).any(|other| other.is_connected(worker));
        let others = self.crews_of(pool).filter(|other| other.id != crew.id);
        Deal {
            elsewhere: names().filter(|worker| !dealer.deals(worker, &crew.id) && !is_lent(worker)).cloned().collect(),
            transferred: others
                .flat_map(|other| &self.ledger.replica(&other.id).members.workers)
                .map(|member| &member.name)
                .chain(&dealer.transferred)
                .cloned()
                .collect(),
            still_serving: names().filter(has_other_seat).cloned().collect(),
            has_stayer: hands.iter().any(|hand| hand.is_fit && dealer.deals(&hand.name, &crew.id)),
            sharers: if dealer.is_shared { self.sharers_of(crew) } else { Sharers::default() },
        }
    }

    fn sharers_of(&self, crew: &Crew) -> Sharers {
        let others = || self.crews_of(crew.id.team.pool()).filter(|other| other.id != crew.id);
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
        for (first, dealer) in &self.dealers.by_pool {
            for known in self.crews.get(first).iter().flat_map(|crew| crew.steering.roster.iter()) {
                let worker = &known.identity.name;
                let serves = |crew: &&Crew| {
                    dealer.deals(worker, &crew.id) && !known.progress.draining
                        || crew.steering.is_rebalancing() && crew.is_connected(worker)
                        || self.is_member(worker, crew)
                };
                let seats = self.crews_of(first.team.pool()).skip(1).filter(serves).map(|crew| crew.id.clone());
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
