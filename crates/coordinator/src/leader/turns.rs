//! Has the replicas of a cluster with much state take turns at the moves that can wait.
//!
//! Every move reads state from the store, from which all teams also read their input. So many at once delay every team, and
//! draw a recovery out until the next fault meets it. Journal 3221 has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::steer::{BUSY_MAX, MoveCost, Turn};

/// So many replicas may make costly moves at once: one that gives workers up, and one that takes them.
const MOVES_MAX: usize = 2;
/// The state is new while it is this many times its average over about this long.
const NEW_STATE_RATIO: f64 = 1.5;
const STATE_SMOOTHING: Duration = Duration::from_secs(10);
/// A twin that is this far behind is no cover for one that is recovering, even if it is catching up.
const FAR_BEHIND: Duration = Duration::from_secs(3);
/// A new leader has heard of all state after this long.
const HEARING: Duration = Duration::from_secs(5);

/// Follows the size of the cluster's state.
#[derive(Default)]
pub struct Bulk {
    bytes: f64,
    average_bytes: f64,
}

impl Bulk {
    /// State that is only being loaded or reported again is not new.
    fn observe(&mut self, elapsed: Duration, bytes: f64, may_be_new: bool) {
        self.bytes = bytes;
        self.average_bytes += (bytes - self.average_bytes) * elapsed.div_duration_f64(STATE_SMOOTHING).min(1.0);
        if !may_be_new {
            self.average_bytes = self.average_bytes.max(bytes);
        }
    }

    fn move_cost(&self, costly_bytes: u64) -> MoveCost {
        match self.bytes.max(self.average_bytes) {
            bytes if bytes < costly_bytes as f64 => MoveCost::Low,
            bytes if bytes > NEW_STATE_RATIO * self.average_bytes => MoveCost::Rising,
            _ => MoveCost::High,
        }
    }
}

/// What decides a replica's turn.
#[derive(Clone, Copy, Default)]
struct Claim {
    /// Twins have the same number.
    team: usize,
    is_recovering: bool,
    is_moving: bool,
    wants_to_move: bool,
    /// It has not started, or it can't keep up.
    is_behind: bool,
    lacks_memory: bool,
}

/// The most pressing claim comes first.
fn turns(claims: &[Claim]) -> Vec<Turn> {
    let has_recovery = claims.iter().any(|claim| claim.is_recovering);
    let is_quiet = claims.iter().all(|claim| !claim.is_moving && !claim.wants_to_move);
    let mut moving = Vec::from_iter(claims.iter().filter(|claim| claim.is_moving).map(|claim| claim.team));
    let turn = |claim: &Claim| {
        let is_served = claims.iter().any(|it| it.team == claim.team && !it.is_recovering && !it.is_behind);
        if has_recovery && is_served && !claim.lacks_memory {
            Turn::GiveWay
        } else if claim.is_moving || is_quiet {
            Turn::Go
        } else if claim.wants_to_move && moving.len() < MOVES_MAX && !moving.contains(&claim.team) {
            moving.push(claim.team);
            Turn::Go
        } else {
            Turn::Wait
        }
    };
    claims.iter().map(turn).collect()
}

impl Leader {
    pub(super) fn move_cost(&self) -> MoveCost {
        self.dealers.bulk.move_cost(self.config.costly_state_bytes)
    }

    /// Whether some replica is starting, or recovering from a failure.
    pub(super) fn has_recovery(&self, now: Instant) -> bool {
        self.crews.values().any(|crew| !crew.id.team.is_fork() && crew.steering.is_reloading(now))
    }

    pub(super) fn give_turns(&mut self, now: Instant, elapsed: Duration) {
        let bytes = self
            .crews
            .values()
            .map(|crew| self.state_bytes(crew) / if self.twin_of(crew).is_some() { 2.0 } else { 1.0 });
        let (bytes, may_be_new) = (bytes.sum(), now - self.leading_since > HEARING && !self.has_recovery(now));
        self.dealers.bulk.observe(elapsed, bytes, may_be_new);
        let cost = self.move_cost();

        let mut crews =
            Vec::from_iter(self.crews.values().filter(|it| cost == MoveCost::High && !it.id.team.is_fork()));
        crews.sort_by_cached_key(|crew| (-100.0 * self.pressure(now, crew)) as i64);
        let claim = |crew: &&Crew| Claim {
            team: crews.iter().take_while(|other| other.id.team != crew.id.team).count(),
            is_recovering: crew.steering.is_reloading(now),
            is_moving: crew.steering.is_using_turn(now),
            wants_to_move: crew.steering.wants_turn(),
            is_behind: !self.has_started(crew)
                || self.pressure(now, crew) > BUSY_MAX
                || crew.admission.backlog_age(now) > FAR_BEHIND
                    && self.twin_of(crew).is_some_and(|it| it.steering.is_reloading(now)),
            lacks_memory: crew.lacks_memory(),
        };
        let given = turns(&Vec::from_iter(crews.iter().map(claim)));
        let given = BTreeMap::from_iter(crews.iter().map(|crew| crew.id.clone()).zip(given));
        for crew in self.crews.values_mut() {
            crew.steering.turn = given.get(&crew.id).copied().unwrap_or(Turn::Go);
            crew.steering.skew.move_cost = cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Turn::*;
    use super::*;

    #[test]
    fn two_replicas_of_different_teams_move_at_a_time_and_all_give_way_to_a_recovery() {
        let idle = |team| Claim { team, ..Claim::default() };
        let wanting = |team| Claim { wants_to_move: true, ..idle(team) };
        let moving = |team| Claim { is_moving: true, ..idle(team) };
        assert_eq!(turns(&[idle(0), idle(1)]), [Go, Go]);
        assert_eq!(turns(&[idle(3), wanting(0), wanting(0), wanting(1), wanting(2)]), [Wait, Go, Wait, Go, Wait]);
        assert_eq!(turns(&[wanting(0), wanting(1), wanting(2), moving(0)]), [Wait, Go, Wait, Go]);
        let (recovering, in_need) = (Claim { is_recovering: true, ..idle(0) }, Claim { is_behind: true, ..wanting(3) });
        assert_eq!(
            turns(&[recovering, idle(0), moving(1), wanting(2), in_need]),
            [GiveWay, GiveWay, GiveWay, GiveWay, Go]
        );
    }

    #[test]
    fn a_recovering_twin_takes_workers_if_the_other_is_no_cover() {
        let recovering = Claim { is_recovering: true, wants_to_move: true, ..Claim::default() };
        for other in [recovering, Claim { is_behind: true, ..Claim::default() }] {
            assert_eq!(turns(&[recovering, other]), [Go, Wait]);
        }
    }

    #[test]
    fn only_the_first_seconds_of_a_load_make_new_state() {
        let costs = |may_be_new| {
            let mut bulk = Bulk::default();
            let costs = Vec::from_iter((0..60).map(|second| {
                bulk.observe(Duration::from_secs(1), f64::from(second) * 1e9, may_be_new);
                bulk.move_cost(4 << 30)
            }));
            [costs[2], costs[15], costs[40]]
        };
        assert_eq!(costs(true), [MoveCost::Low, MoveCost::Rising, MoveCost::High]);
        assert_eq!(costs(false), [MoveCost::Low, MoveCost::High, MoveCost::High]);
    }
}
