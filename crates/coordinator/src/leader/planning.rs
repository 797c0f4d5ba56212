//! Shows the [planner](crate::planner) each pool, and tells the crews and the workers what it has decided.
//!
//! Every worker stays connected to its pool's first team, member or not. So that crew's roster is the pool's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_protocol::control::{Identity, Order};
use freshet_protocol::status::Decision;
use freshet_protocol::team::{Replica, SettledSize};
use freshet_protocol::{Name, TeamId};
use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::measure::OfferMeter;
use crate::planner::{Layout, Plan, STRAIN_WITHOUT_LAG, Survey, plan};
use crate::steer::{Deal, Sharers};

/// It is well below the time for which a team waits before it acts on a change of its workers.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// Moves that can wait are weighed this often.
const WEIGHING_INTERVAL: Duration = Duration::from_millis(500);
/// The status has so many of a pool's latest decisions.
const DECISIONS_MAX: usize = 16;

#[derive(Default)]
pub struct Planning {
    /// By the pool's first replica.
    by_pool: BTreeMap<Replica, PoolPlan>,
    reviewed: Option<Instant>,
    weighed: Option<Instant>,
    pub offered: OfferMeter,
}

#[derive(Default)]
pub struct PoolPlan {
    pub layout: Layout,
    pub decisions: VecDeque<Decision>,
    /// When workers were last given other homes, and when they had all arrived, until that is well over.
    pub moving: Option<(Instant, Instant)>,
    pub size: SettledSize,
    /// A fit worker. It takes over a closing team that has lost all its members.
    caretaker: Option<Name>,
    /// The fit workers that have come to their homes from others.
    transferred: BTreeSet<Name>,
}

impl Leader {
    /// Those that have workers of their own, which forks do not. That of the first team comes first.
    pub(super) fn crews_of<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews_with_forks(pool).filter(|crew| !crew.id.team.is_fork())
    }

    pub(super) fn crews_with_forks<'a>(&'a self, pool: &'a str) -> impl Iterator<Item = &'a Crew> {
        self.crews.values().filter(move |crew| crew.id.team.pool() == pool && self.ledger.is_open(&crew.id))
    }

    pub(super) fn plan_of(&self, pool: &str) -> Option<&PoolPlan> {
        self.planning.by_pool.get(&Replica::first(pool))
    }

    pub(super) fn plan_pools(&mut self, now: Instant) {
        if self.planning.reviewed.is_some_and(|reviewed| now - reviewed < REVIEW_INTERVAL) {
            return;
        }
        self.planning.reviewed = Some(now);
        let mut elapsed = Duration::ZERO;
        if now - *self.planning.weighed.get_or_insert(now) >= WEIGHING_INTERVAL {
            // Nothing was measured while this leader itself stood still.
            let passed = now - self.planning.weighed.replace(now).unwrap_or(now);
            elapsed = passed.min(2 * WEIGHING_INTERVAL);
            self.measure(now, passed);
        }
        let mut before = std::mem::take(&mut self.planning.by_pool);
        for first in Vec::from_iter(self.crews.keys().filter(|replica| replica.is_first()).cloned()) {
            let mut pool = before.remove(&first).unwrap_or_default();
            let survey = self.survey(now, &first, &mut pool, elapsed);
            let plan = plan(&survey, &pool.layout);
            self.adopt(now, &first, &mut pool, &survey, plan);
            self.tell_crews(now, &first, &pool, &survey);
            self.planning.by_pool.insert(first, pool);
        }
    }

    fn adopt(&mut self, now: Instant, first: &Replica, pool: &mut PoolPlan, survey: &Survey, plan: Plan) {
        let Plan { layout, mut reasons, reliefs, strains } = plan;
        if !survey.elapsed.is_zero() {
            let teams = Vec::from_iter(survey.teams.iter().map(|team| (team.load, team.friction)));
            tracing::debug!(strains = %format_args!("{:.2?}", strains.values()), loads = %format_args!("{teams:.2?}"), pause = ?survey.pause, survey.holds_back, survey.is_moving, "weighed");
        }
        let fit = || survey.workers.iter().filter(|worker| worker.is_fit).map(|worker| &worker.name);
        pool.caretaker = fit().next().cloned();
        let has_moved = |worker: &&Name| {
            pool.transferred.contains(*worker)
                || !reasons.is_empty() && pool.layout.seats(worker).ne(layout.seats(worker))
        };
        pool.transferred = fit().filter(has_moved).cloned().collect();
        pool.moving = if reasons.is_empty() { pool.moving } else { Some((now, now)) };
        pool.layout = layout;
        for crew in self.crews.values_mut().filter(|crew| crew.id.team.pool() == first.team.pool()) {
            crew.meter.strain = strains.get(&crew.id).copied();
            reasons.extend(crew.steering.relief_begun.take());
            if !survey.elapsed.is_zero() {
                crew.steering.relief = None;
            }
        }
        for relief in reliefs {
            let crew = self.crews.get_mut(&relief.replica).expect("it was just surveyed");
            crew.steering.relief = Some(relief);
        }
        for reason in reasons {
            tracing::info!(pool = first.team.pool(), "planned a move: {reason}");
            pool.decisions.push_back(Decision { epoch: self.ledger.sealed().epoch, reason });
        }
        pool.decisions.drain(..pool.decisions.len().saturating_sub(DECISIONS_MAX));
    }

    fn tell_crews(&mut self, now: Instant, first: &Replica, pool: &PoolPlan, survey: &Survey) {
        let crews = || self.crews_with_forks(first.team.pool());
        let deals = Vec::from_iter(crews().map(|crew| (crew.id.clone(), self.deal_of(crew, pool, survey))));
        let mut held = BTreeMap::<Name, u64>::new();
        let seats = self.crews_of(first.team.pool()).flat_map(|crew| crew.steering.roster.iter());
        for seat in seats.filter(|seat| seat.peer.is_some()) {
            *held.entry(seat.identity.name.clone()).or_default() += seat.charged_bytes();
        }
        for (replica, deal) in deals {
            let roster = &mut self.crews.get_mut(&replica).expect("it was just listed").steering.roster;
            roster.set_deal(now, deal);
            for seat in roster.iter_mut().filter(|seat| seat.peer.is_some() && !replica.team.is_fork()) {
                seat.other_seats_bytes = held[&seat.identity.name] - seat.charged_bytes();
            }
        }
    }

    /// Whether the worker should be a member. A fork runs on the workers of the team that it comes from, once it is adopted.
    fn deals(&self, pool: &PoolPlan, worker: &Name, crew: &Crew) -> bool {
        let (team, ledger) = (&crew.id.team, self.ledger.replica(&crew.id));
        if !team.is_fork() {
            let is_deserted = || !self.members_of(crew).any(|known| crew.steering.roster.is_alive(self.ticked, known));
            return pool.layout.deals(worker, &crew.id)
                || crew.closing_since.is_some() && pool.caretaker.as_ref() == Some(worker) && is_deserted();
        }
        let host = Some(team.trunk()).filter(|trunk| self.ledger.has_views(trunk)).unwrap_or(team.first_of_pool());
        !ledger.is_unadopted() && !ledger.is_closing() && pool.layout.deals(worker, &Replica::of(&host))
    }

    /// Whether the team is meant to run twice.
    pub(super) fn has_twins(&self, team: &TeamId) -> bool {
        self.plan_of(team.pool()).is_none_or(|pool| pool.layout.has_twins(team) || !pool.layout.has_team(team))
    }

    /// Whether some workers are meant for this replica, and all of those have left their former teams.
    pub(super) fn has_free_workers(&self, replica: &Replica) -> bool {
        let Some(PoolPlan { layout, .. }) = self.plan_of(replica.team.pool()) else { return false };
        let is_bound = |crew: &Crew| {
            let mut members = self.ledger.replica(&crew.id).members.workers.iter();
            crew.closing_since.is_none()
                && members.any(|it| layout.deals(&it.name, replica) && !layout.deals(&it.name, &crew.id))
        };
        let mut workers = self.crews[&Replica::first(replica.team.pool())].steering.roster.iter();
        workers.any(|known| layout.deals(&known.identity.name, replica))
            && !self.crews_of(replica.team.pool()).any(is_bound)
    }

    fn deal_of(&self, crew: &Crew, pool: &PoolPlan, survey: &Survey) -> Deal {
        let (layout, pool_name) = (&pool.layout, crew.id.team.pool());
        let names = || survey.workers.iter().map(|worker| &worker.name);
        // The first team computes a starting team's views too, so it keeps the workers for them.
        let is_starting = |seat: Replica| self.ledger.replica(&Replica::of(&seat.team)).is_starting();
        let is_lent = |worker: &Name| crew.id.team.is_first() && layout.seats(worker).any(is_starting);
        let is_ending = crew.id != Replica::of(&crew.id.team) && !layout.has_twins(&crew.id.team);
        let is_elsewhere = |worker: &&Name| {
            !(self.deals(pool, worker, crew) || (is_lent(worker) || is_ending) && self.is_member(worker, crew))
        };
        let has_other_seat = |worker: &&Name| {
            crew.id.is_first() && self.crews_with_forks(pool_name).skip(1).any(|other| other.is_connected(worker))
        };
        // A joiner may become a member of one team of its home just before it does of another.
        let is_former = |worker: &&Identity, other: &Crew| !layout.deals(&worker.name, &other.id);
        let others = self.crews_of(pool_name).filter(|other| other.id != crew.id);
        let of_others = others.flat_map(|other| {
            self.ledger.replica(&other.id).members.workers.iter().filter(move |member| is_former(member, other))
        });
        Deal {
            elsewhere: names().filter(is_elsewhere).cloned().collect(),
            transferred: of_others.map(|member| &member.name).chain(&pool.transferred).cloned().collect(),
            still_serving: names().filter(has_other_seat).cloned().collect(),
            has_stayer: survey.workers.iter().any(|worker| worker.is_fit && self.deals(pool, &worker.name, crew)),
            sharers: self.sharers_of(crew, layout),
            is_for_load: survey.is_moving && crew.meter.strain.is_some_and(|strain| strain > STRAIN_WITHOUT_LAG),
        }
    }

    fn sharers_of(&self, crew: &Crew, layout: &Layout) -> Sharers {
        let neighbour = |team: &TeamId| self.crews.get(&Replica { team: team.clone(), twin: crew.id.twin });
        let others = || layout.neighbours(&crew.id.team).filter_map(neighbour);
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
        for (first, pool) in &self.planning.by_pool {
            for known in self.crews.get(first).iter().flat_map(|crew| crew.steering.roster.iter()) {
                let worker = &known.identity.name;
                let serves = |crew: &&Crew| {
                    self.deals(pool, worker, crew) && !known.progress.draining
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
