//! Opens and closes each team's twin B, and keeps either twin from holding anything back.
//!
//! - Twin A is the team as it would be without twins. It alone stops views, and splits, sinks and stopped views use only
//!   its checkpoints. So twin B can be closed at any moment, and nothing is lost.
//! - Twin B begins from A's checkpoint, and runs only for as long as it has stopped the same views as A.
//! - Sealing, admission and backfills go by the twin that is ahead.
//! - A twin does not pause for a move while the other is pausing, recovering or behind.

use std::time::Duration;

use freshet_protocol::TeamId;
use freshet_protocol::team::{Replica, Twin};
use tokio::time::Instant;

use super::Leader;
use super::workers::{Crew, DISPATCH_AHEAD_MAX};
use crate::log::{Record, ReplicaRecord};
use crate::seal::Restraint;
use crate::steer::{BUSY_MAX, Known, MoveCost, OtherTwin, Outlook};

/// A twin is behind once rows have waited this much longer for it than for the other.
const BEHIND: Duration = Duration::from_millis(300);
/// A pool gives its twins up once one has been far behind for this long, and is not catching up. The log is kept for it meanwhile.
const STRAGGLING_MAX: Duration = Duration::from_secs(30);
const FAR_BEHIND: Duration = Duration::from_secs(2);
/// It has this long if it is new or recovering, or if the moves that would end the twins are costly.
const STARTING_MAX: Duration = Duration::from_secs(180);
/// A replica counts as fully busy if its members are this busy on average, and rows wait this long for room in an epoch and then for it.
const BUSY_WHILE_LATE: f64 = 0.5;
const LATE: Duration = Duration::from_millis(1500);
/// A new catalog keeps members busy for up to so many epochs, whatever the load.
const NEW_CATALOG_EPOCHS: u64 = 20;
/// A twin that was closed is opened again after this long, doubled for each time in a row that it was closed young.
const REOPEN_AFTER: Duration = Duration::from_secs(1);
const REOPEN_DOUBLINGS_MAX: u32 = 6;
const YOUNG: Duration = Duration::from_secs(30);

/// When a team's twin B was last closed, and how often in a row it was young then.
pub struct Closure {
    at: Instant,
    young: u32,
}

impl Leader {
    pub(super) fn may_have_twin(&self, team: &TeamId) -> bool {
        !team.is_fork()
            && self.ledger.replicas_of(team).next().is_some_and(|ledger| !ledger.is_starting() && !ledger.is_closing())
    }

    /// Whether it has had members, and has caught up with them once.
    pub(super) fn has_started(&self, crew: &Crew) -> bool {
        !self.ledger.replica(&crew.id).members.workers.is_empty()
            && crew.steering.catch_up.as_ref().is_none_or(|catch_up| !catch_up.is_first)
    }

    pub(super) fn twin_of(&self, crew: &Crew) -> Option<&Crew> {
        self.crews.get(&crew.id.other_twin()).filter(|twin| self.ledger.is_open(&twin.id))
    }

    pub(super) fn started_twin_of(&self, crew: &Crew) -> Option<&Crew> {
        self.twin_of(crew).filter(|twin| self.has_started(twin))
    }

    /// This crew, or its twin if that holds producers back less.
    pub(super) fn foremost<'a>(&'a self, now: Instant, crew: &'a Crew) -> &'a Crew {
        let lead = |Crew { admission, .. }: &Crew| {
            (admission.short_of_memory.is_none() && admission.room(now) > 0, admission.computed())
        };
        self.started_twin_of(crew).filter(|twin| lead(twin) > lead(crew)).unwrap_or(crew)
    }

    fn is_behind(&self, now: Instant, crew: &Crew, twin: &Crew, by: Duration) -> bool {
        let is_down =
            |crew: &Crew| !self.has_started(crew) || crew.steering.is_recovering(now, &self.ledger.replica(&crew.id));
        is_down(crew) && !is_down(twin) || crew.admission.backlog_age(now) > twin.admission.backlog_age(now) + by
    }

    /// Tells a crew what its twin is doing. Call it just before the crew decides, since the twin may just have.
    pub(super) fn show_twin(&mut self, now: Instant, name: &Replica) {
        let crew = &self.crews[name];
        let twin = self.started_twin_of(crew);
        let is_held_up = |crew: &Crew| crew.admission.restraint(now).is_some_and(|it| it != Restraint::Compute);
        let trails =
            |by| twin.is_some_and(|it| self.is_behind(now, crew, it, by) || is_held_up(crew) && !is_held_up(it));
        let straggles = trails(FAR_BEHIND);
        let other = twin.map(|twin| OtherTwin {
            is_moving: twin.steering.is_rebalancing(),
            needs_cover: twin.steering.is_handing_over()
                || twin.steering.catch_up.is_some() && !trails(BEHIND)
                || self.is_behind(now, twin, crew, BEHIND),
        });
        let is_alone = self.members_of(crew).count() == 1;
        let yardstick = twin.filter(|_| is_alone).and_then(|twin| self.members_of(twin).find_map(Known::yardstick));
        let shown = twin.map(|twin| twin.furthest).unwrap_or_default();
        let crew = self.crews.get_mut(name).expect("it was just read");
        crew.steering.shown.upto = crew.steering.shown.upto.max(shown);
        crew.steering.roster.yardstick = yardstick;
        crew.steering.twin = other;
        crew.straggling_since = straggles.then(|| crew.straggling_since.unwrap_or(now));
    }

    /// Adds the records that open and close twins to those that the crews have proposed.
    pub(super) fn open_and_close_twins(&mut self, now: Instant, changes_catalog: bool, records: &mut Vec<Record>) {
        let proposes = |name: &Replica, counts: &dyn Fn(&ReplicaRecord) -> bool| {
            records.iter().any(|record| matches!(record, Record::Replica(of, record) if of == name && counts(record)))
        };
        let (mut opened, mut closed) = (Vec::new(), Vec::new());
        for first in self.crews.values().filter(|crew| crew.id.twin == Twin::A) {
            let Some(second) = self.twin_of(first) else {
                if !changes_catalog && self.is_ready_for_twin(now, first) && !proposes(&first.id, &|_| true) {
                    opened.push(first.id.other_twin());
                }
                continue;
            };
            let departs = |crew: &Crew| {
                proposes(&crew.id, &|record| match record {
                    ReplicaRecord::Members(members) => !self.ledger.replica(&crew.id).has_same_stops(members),
                    ReplicaRecord::Opened(_) | ReplicaRecord::Reopened(..) | ReplicaRecord::Closed => true,
                    ReplicaRecord::Checkpoint(_)
                    | ReplicaRecord::Rebalanced(_)
                    | ReplicaRecord::Reached(_)
                    | ReplicaRecord::Rewound
                    | ReplicaRecord::Lent
                    | ReplicaRecord::Twinned
                    | ReplicaRecord::Forked(..) => false,
                })
            };
            let agrees = self.ledger.replica(&first.id).has_same_stops(self.ledger.replica(&second.id).members);
            if !agrees || departs(first) || departs(second) || !self.needs_twin(now, first, second) {
                closed.push((second.id.clone(), now - second.opened < YOUNG));
            }
        }
        for (name, is_young) in closed {
            let before = self.twin_closures.get(&name.team).map_or(0, |closure| closure.young);
            self.twin_closures
                .insert(name.team.clone(), Closure { at: now, young: u32::from(is_young) * (before + 1) });
            records.retain(|record| !matches!(record, Record::Replica(of, _) if *of == name));
            records.insert(0, Record::Replica(name, ReplicaRecord::Closed));
        }
        self.twin_closures.retain(|team, _| self.ledger.is_open(&Replica::of(team)));
        records.extend(opened.into_iter().map(|name| Record::Replica(name, ReplicaRecord::Twinned)));
    }

    fn is_ready_for_twin(&self, now: Instant, first: &Crew) -> bool {
        let has_rested = |it: &Closure| now - it.at >= REOPEN_AFTER * (1 << it.young.min(REOPEN_DOUBLINGS_MAX));
        self.has_twins(first.id.team.pool())
            && self.may_have_twin(&first.id.team)
            && self.has_started(first)
            && !first.steering.is_rebalancing()
            && first.steering.dispatched.0 <= first.admission.computed().0 + DISPATCH_AHEAD_MAX
            && self.twin_closures.get(&first.id.team).is_none_or(has_rested)
            && self.has_free_workers(&first.id.other_twin())
    }

    /// When a pool gives its twins up, twin B still serves until A has caught up on the workers of both.
    fn needs_twin(&self, now: Instant, first: &Crew, second: &Crew) -> bool {
        let pool = first.id.team.pool();
        self.has_twins(pool) && !first.is_retired(now)
            || self.is_behind(now, first, second, BEHIND) && !self.crews_of(pool).any(Crew::lacks_memory)
    }

    pub(super) fn members_of<'a>(&'a self, crew: &'a Crew) -> impl Iterator<Item = &'a Known> {
        self.ledger.replica(&crew.id).members.workers.iter().filter_map(|worker| crew.steering.roster.process(worker))
    }

    fn busiest(&self, crew: &Crew) -> f32 {
        self.members_of(crew).map(|known| known.busy).fold(0.0, f32::max)
    }

    /// The share of its time that the busiest member needs to keep up with the input.
    pub(super) fn pressure(&self, now: Instant, crew: &Crew) -> f64 {
        let (ledger, pace) = (self.ledger.replica(&crew.id), crew.gauge.pace());
        let busiest = f64::from(self.busiest(crew));
        let (sum, count) =
            self.members_of(crew).fold((0.0, 0.0), |(sum, count), known| (sum + known.busy, count + 1.0));
        let is_in_flux = crew.steering.catch_up.is_some()
            || ledger.is_building()
            || crew.furthest.0 < ledger.sealed().catalog.since.0 + NEW_CATALOG_EPOCHS;
        let is_cheap = self.move_cost() == MoveCost::Low;
        let is_busy = f64::from(sum) > BUSY_WHILE_LATE * count || is_cheap && busiest > BUSY_WHILE_LATE;
        match busiest / pace {
            // Members that are mostly idle may be waiting for the store, which costly moves would make worse.
            _ if !is_busy => busiest.min(BUSY_MAX),
            needed if self.is_late(now, crew) => needed.max(1.0),
            needed if is_in_flux => needed.min(BUSY_MAX),
            needed => needed,
        }
    }

    /// Whether rows wait long for it, and it is not catching up.
    fn is_late(&self, now: Instant, crew: &Crew) -> bool {
        let holds_back = self.ledger.replica(&crew.id).settings().backpressure;
        let held_back = if holds_back { self.sealer.waited(now) } else { Duration::ZERO };
        (crew.admission.backlog_age(now) + held_back > LATE || crew.gauge.lags())
            && !crew.gauge.is_catching_up()
            && !crew.steering.is_reloading(now)
    }

    /// The share of its members' memory that a replica's state takes.
    pub(super) fn memory_share(&self, crew: &Crew) -> f64 {
        self.state_bytes(crew) / self.members_of(crew).map(|it| it.identity.memory_budget as f64).sum::<f64>().max(1.0)
    }

    pub(super) fn state_bytes(&self, crew: &Crew) -> f64 {
        self.members_of(crew).map(|known| known.vitals.state_bytes as f64).sum()
    }

    /// All of a pool's outlook that does not depend on how its workers are dealt out.
    pub(super) fn outlook(&self, now: Instant, pool: &str) -> Outlook {
        let is_costly = self.move_cost() != MoveCost::Low;
        let mut outlook = Outlook { is_unused: true, is_settled: true, ..Outlook::default() };
        for crew in self.crews_of(pool).filter(|crew| crew.closing_since.is_none()) {
            let ledger = self.ledger.replica(&crew.id);
            outlook.is_unused &= !ledger.has_views(&crew.id.team);
            outlook.is_settled &= !crew.steering.is_rebalancing() && !ledger.is_building() && !ledger.is_starting();
            if self.has_started(crew) {
                // Of two twins the lesser counts, as one may have lost workers or have a slow one.
                let of_twin = self.started_twin_of(crew).map_or(f64::INFINITY, |twin| self.pressure(now, twin));
                outlook.busiest = outlook.busiest.max(self.pressure(now, crew).min(of_twin));
                let is_late = |crew| self.is_late(now, crew) && f64::from(self.busiest(crew)) > BUSY_WHILE_LATE;
                outlook.is_late |= is_late(crew) && self.started_twin_of(crew).is_none_or(is_late);
                outlook.is_recovering |= crew.steering.is_reloading(now);
            }
            let is_sound = self.has_started(crew) && !crew.steering.is_reloading(now);
            let patience = if is_sound && !is_costly { STRAGGLING_MAX } else { STARTING_MAX };
            outlook.has_straggler |=
                crew.straggling_since.is_some_and(|since| now - since > patience) && !crew.gauge.is_catching_up();
            outlook.has_stopped_table |= ledger.stopped_tables(ledger.members).any(|stop| stop.is_stopped());
            let is_refused = |crew: &Crew| self.store_refusal(crew).is_some();
            outlook.is_store_full |= is_refused(crew) && self.twin_of(crew).is_none_or(is_refused);
            outlook.memory = outlook.memory.max(crew.lacks_memory().into()).max(self.memory_share(crew));
        }
        if !is_costly {
            // Under a flood the two sides may be held up by different teams.
            let of_side = |side| {
                let crews = self.crews_of(pool).filter(|crew| crew.id.twin == side && self.has_started(crew));
                crews.map(|crew| self.pressure(now, crew)).fold(0.0, f64::max)
            };
            outlook.busiest = outlook.busiest.max(of_side(Twin::A).min(of_side(Twin::B)));
        }
        outlook.deals_slowly = self.move_cost() == MoveCost::High;
        outlook
    }
}
