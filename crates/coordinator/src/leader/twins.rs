//! Opens and closes each team's twin B, and keeps either twin from holding anything back.
//!
//! - Twin A is the team as it would be without twins. It alone stops views, and splits, sinks and stopped views use only
//!   its checkpoints. So twin B can be closed at any moment, and nothing is lost.
//! - Twin B begins from A's checkpoint, and runs only for as long as it has stopped the same views as A.
//! - Sealing, admission and backfills go by the twin that is ahead, until the load needs the workers of both.
//! - A twin does not pause for a move while the other is pausing, recovering or behind.

use std::time::Duration;

use freshet_protocol::TeamId;
use freshet_protocol::team::{Replica, Twin};
use tokio::time::Instant;

use super::Leader;
use super::workers::{Crew, DISPATCH_AHEAD_MAX};
use crate::log::{Record, ReplicaRecord};
use crate::steer::{Known, OtherTwin};

/// A twin is behind once rows have waited this much longer for it than for the other.
const BEHIND: Duration = Duration::from_millis(300);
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

    /// This crew, or its twin if that holds producers back less. But a twin B that is to give way to the load must not set the pace,
    /// or A would never catch up with it.
    pub(super) fn foremost<'a>(&'a self, now: Instant, crew: &'a Crew) -> &'a Crew {
        let lead = |Crew { admission, .. }: &Crew| {
            (admission.short_of_memory.is_none() && admission.room(now) > 0, admission.computed())
        };
        let is_giving_way = |twin: &&Crew| {
            self.plan_of(crew.id.team.pool()).is_some_and(|plan| plan.layout.is_too_busy_for_twins(&crew.id.team))
                && twin.id.twin == Twin::B
                && !crew.steering.is_recovering(now, &self.ledger.replica(&crew.id))
        };
        self.started_twin_of(crew).filter(|twin| !is_giving_way(twin) && lead(twin) > lead(crew)).unwrap_or(crew)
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
        let trails = twin.is_some_and(|twin| self.is_behind(now, crew, twin, BEHIND));
        let other = twin.map(|twin| OtherTwin {
            is_moving: twin.steering.is_rebalancing(),
            needs_cover: twin.steering.is_handing_over()
                || twin.steering.catch_up.is_some() && !trails
                || self.is_behind(now, twin, crew, BEHIND),
        });
        let shown = twin.map(|twin| twin.furthest).unwrap_or_default();
        let crew = self.crews.get_mut(name).expect("it was just read");
        crew.steering.shown.upto = crew.steering.shown.upto.max(shown);
        crew.steering.twin = other;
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
        self.has_twins(&first.id.team)
            && self.may_have_twin(&first.id.team)
            && self.has_started(first)
            && !first.steering.is_rebalancing()
            && first.steering.dispatched.0 <= first.admission.computed().0 + DISPATCH_AHEAD_MAX
            && self.twin_closures.get(&first.id.team).is_none_or(has_rested)
            && self.has_free_workers(&first.id.other_twin())
    }

    /// When a team gives its twins up, twin B still serves until A has caught up on the workers of both.
    fn needs_twin(&self, now: Instant, first: &Crew, second: &Crew) -> bool {
        let pool = first.id.team.pool();
        self.has_twins(&first.id.team) && !first.is_retired(now)
            || self.is_behind(now, first, second, BEHIND) && !self.crews_of(pool).any(Crew::lacks_memory)
    }

    pub(super) fn members_of<'a>(&'a self, crew: &'a Crew) -> impl Iterator<Item = &'a Known> {
        self.ledger.replica(&crew.id).members.workers.iter().filter_map(|worker| crew.steering.roster.process(worker))
    }
}
