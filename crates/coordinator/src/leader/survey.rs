//! Gathers what the crews know of a pool into a [`Survey`] for the planner.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_placement::Size;
use freshet_protocol::Name;
use freshet_protocol::control::Identity;
use freshet_protocol::team::{Replica, Twin};
use tokio::time::Instant;

use super::Leader;
use super::planning::PoolPlan;
use super::workers::Crew;
use crate::measure::relative_speeds;
use crate::planner::{Spread, Survey, Team, Worker};
use crate::seal::Demand;
use crate::steer::{Known, RECONNECT_GRACE, machines};

/// A move keeps the next one waiting for this long at most.
const MOVE_MAX: Duration = Duration::from_secs(90);
/// A twin straggles once rows have waited this much longer for it than for the other. The log is kept for it meanwhile.
const STRAGGLING: Duration = Duration::from_secs(120);
/// The rows that wait for room are to be computed within this time.
const WAITING_ROWS_SECONDS: f64 = 10.0;
/// In a team that spills, vnodes are slow for so long after a move, until their keys are cached again.
const WARM_UP: Duration = Duration::from_secs(30);

fn unheard(identity: &Identity) -> Worker {
    Worker {
        name: identity.name.clone(),
        machine: machines(std::slice::from_ref(identity))[0].into(),
        threads: identity.threads,
        speed: 1.0,
        memory_bytes: identity.memory_budget as f64,
        is_fit: false,
        member_of: Vec::new(),
    }
}

impl Leader {
    /// Brings the workers' speeds, the offered load and the vnodes' costs up to date.
    pub(super) fn measure(&mut self, now: Instant, elapsed: Duration) {
        let demands = self.sealer.demands(now);
        let [rows, waiting] =
            [|it: &Demand| it.rows, |it: &Demand| it.waiting_rows].map(|of| demands.values().map(of).sum());
        let offered = self.planning.offered.observe(rows, elapsed) + waiting as f64 / WAITING_ROWS_SECONDS;
        if self.planning.offered.take_leap() {
            self.crews.values_mut().for_each(|crew| crew.meter.begin_anew());
        }
        let pools = self.crews.keys().filter(|replica| replica.is_first());
        let speeds = BTreeMap::from_iter(pools.flat_map(|first| self.speeds(now, first.team.pool())));
        for crew in self.crews.values_mut() {
            crew.meter.offered_rows_per_second = offered;
            crew.meter.waited = self.sealer.waited(now);
            let (roster, members) = (&mut crew.steering.roster, self.ledger.replica(&crew.id).members);
            roster.iter_mut().for_each(|seat| seat.speed = speeds.get(&seat.identity.name).copied().unwrap_or(1.0));
            if self.ledger.replica(&crew.id).is_building() {
                crew.vnode_costs.skip_until(now);
            }
            if crew.steering.catch_up.is_some() || members.workers.is_empty() {
                let spills = crew.steering.roster.any_has_runs(&members.workers);
                crew.vnode_costs.skip_until(now + if spills { WARM_UP } else { Duration::ZERO });
                continue;
            }
            let busy = |known: &Known| (known.busy_threads, known.speed);
            let busy =
                members.workers.iter().map(|member| crew.steering.roster.process(member).map_or((0.0, 1.0), busy));
            crew.vnode_costs.observe(now, &members.owners, &Vec::from_iter(busy));
        }
    }

    /// A worker is judged by its busiest seat. A fork's low priority makes any worker seem slow.
    fn speeds(&self, now: Instant, pool: &str) -> Vec<(Name, f64)> {
        let mut busiest = BTreeMap::<&Name, &Known>::new();
        for roster in self.crews_of(pool).map(|crew| &crew.steering.roster) {
            for seat in roster.iter().filter(|seat| roster.is_alive(now, seat)) {
                let other = busiest.entry(&seat.identity.name).or_insert(seat);
                *other = if seat.busy > other.busy { seat } else { other };
            }
        }
        let runners = Vec::from_iter(busiest.values().map(|seat| seat.runner()));
        busiest.into_keys().cloned().zip(relative_speeds(&runners)).collect()
    }

    pub(super) fn survey(&self, now: Instant, first: &Replica, pool: &mut PoolPlan, elapsed: Duration) -> Survey {
        let crews = || self.crews_of(first.team.pool()).filter(|crew| !self.ledger.replica(&crew.id).is_closing());
        let workers = self.survey_workers(now, first, pool);
        let is_unused = crews().all(|crew| !self.ledger.has_views(&crew.id.team));
        let has_heard_all = now - self.leading_since > RECONNECT_GRACE;
        let from_workers = self.config.twins_from_workers.unwrap_or(usize::MAX);
        if is_unused || workers.len() < from_workers {
            pool.size = Default::default();
        }
        // Workers that are down count, since they often come back.
        let settled_size = pool.size.follow(workers.len(), elapsed);
        let is_on_its_way = |worker: &Worker| {
            let is_awaited = |seat: Replica| self.crews.contains_key(&seat) && !worker.member_of.contains(&seat);
            worker.is_fit && pool.layout.seats(&worker.name).any(is_awaited)
        };
        let is_moving = crews().any(|crew| crew.steering.is_rebalancing()) || workers.iter().any(is_on_its_way);
        // The backlog of a move takes about as long again to work off, and looks like a higher load meanwhile.
        pool.moving = pool.moving.map(|(began, ended)| (began, if is_moving { now } else { ended }));
        pool.moving.take_if(|(began, ended)| now - *ended > *ended - *began || now - *began > MOVE_MAX);
        Survey {
            teams: crews().filter(|crew| crew.id.twin == Twin::A).map(|crew| self.survey_team(now, crew)).collect(),
            spreads: crews().filter(|_| !elapsed.is_zero()).filter_map(|crew| self.spread_of(crew)).collect(),
            elapsed,
            has_heard_all,
            is_moving: pool.moving.is_some(),
            is_unused,
            is_young: self.planning.offered.is_young(),
            holds_back: crews().any(|crew| self.foremost(now, crew).meter.holds_back(now)),
            pause: crews()
                .map(|crew| crew.steering.idle_in_handover() + crew.admission.interval)
                .max()
                .unwrap_or_default(),
            is_small: workers.iter().filter(|worker| worker.is_fit).count() < from_workers,
            has_just_grown: settled_size < from_workers,
            twins_obstacle: self.twins_obstacle(first.team.pool()),
            forces_twins: self.config.forces_twins,
            move_lag: self.config.move_lag,
            workers,
        }
    }

    /// A new leader knows the members from the log, before they have called.
    fn survey_workers(&self, now: Instant, first: &Replica, pool: &PoolPlan) -> Vec<Worker> {
        let (roster, mut workers) = (&self.crews[first].steering.roster, BTreeMap::<&Name, Worker>::new());
        for known in roster.iter() {
            let name = &known.identity.name;
            let mut seats = pool.layout.seats(name).filter_map(|seat| self.crews.get(&seat)?.steering.roster.get(name));
            let is_kept_out = seats.any(|seat| seat.is_kept_out(now));
            let is_willing = roster.is_alive(now, known) && known.is_reachable() && !known.progress.draining;
            let is_fit = is_willing && !is_kept_out && !known.is_unfit();
            workers.insert(name, Worker { speed: known.speed, is_fit, ..unheard(&known.identity) });
        }
        for crew in self.crews_of(first.team.pool()) {
            for member in &self.ledger.replica(&crew.id).members.workers {
                workers.entry(&member.name).or_insert_with(|| unheard(member)).member_of.push(crew.id.clone());
            }
        }
        workers.into_values().collect()
    }

    fn survey_team(&self, now: Instant, first: &Crew) -> Team {
        let twins = || std::iter::once(first).chain(self.twin_of(first));
        let started = || twins().filter(|crew| self.has_started(crew));
        let ages = || twins().map(|crew| crew.admission.backlog_age(now));
        Team {
            id: first.id.team.clone(),
            starting_share: self.ledger.rules_of(&first.id.team).and_then(|rules| rules.starting_share),
            // Of two twins the lesser counts, since the other may only be catching up.
            load: started().filter_map(|crew| crew.meter.load()).min_by(f64::total_cmp),
            friction: started().map(|crew| crew.meter.friction).min_by(f64::total_cmp).unwrap_or(0.0),
            state_bytes: twins().map(|crew| self.state_bytes(crew)).fold(0.0, f64::max),
            essential_bytes: twins().map(|crew| crew.steering.essential_bytes() as f64).fold(0.0, f64::max),
            lacks_memory: twins().any(Crew::lacks_memory),
            has_twin: self.twin_of(first).is_some(),
            has_straggling_twin: ages().max() > ages().min().map(|least| least + STRAGGLING),
        }
    }

    fn spread_of(&self, crew: &Crew) -> Option<Spread> {
        let members = self.ledger.replica(&crew.id).members;
        let costs =
            crew.vnode_costs.costs().filter(|_| !crew.steering.is_rebalancing() && members.workers.len() > 1)?;
        let member = |identity| {
            let known = crew.steering.roster.process(identity)?;
            Some((identity.name.clone(), Size { threads: identity.threads.max(1), speed: known.speed }))
        };
        Some(Spread {
            replica: crew.id.clone(),
            generation: members.generation,
            members: members.workers.iter().map(member).collect::<Option<_>>()?,
            owners: members.owners.clone(),
            is_tight: self.members_of(crew).any(|it| it.vitals.state_bytes > it.identity.memory_budget / 2),
            costs,
            latest: crew.vnode_costs.latest.clone(),
        })
    }

    fn twins_obstacle(&self, pool: &str) -> Option<&'static str> {
        let crews = || self.crews_of(pool).filter(|crew| crew.closing_since.is_none());
        let has_stopped_table = |crew: &Crew| {
            let ledger = self.ledger.replica(&crew.id);
            ledger.stopped_tables(ledger.members).any(|stop| stop.is_stopped())
        };
        let is_refused = |crew: &Crew| self.store_refusal(crew).is_some();
        let is_store_full = |crew: &Crew| is_refused(crew) && self.twin_of(crew).is_none_or(is_refused);
        if self.config.twins_from_workers.is_none() {
            Some("twins are turned off")
        } else if crews().any(has_stopped_table) {
            Some("a table is stopped")
        } else {
            crews().any(is_store_full).then_some("the store refuses checkpoints")
        }
    }

    pub(super) fn state_bytes(&self, crew: &Crew) -> f64 {
        self.members_of(crew).map(|known| known.vitals.state_bytes as f64).sum()
    }
}
