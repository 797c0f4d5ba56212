//! Shows [`Fitness`](crate::steer::Fitness) the workers of all teams, and each team what it has found.

use std::collections::BTreeMap;

use freshet_protocol::Name;
use tokio::time::Instant;

use super::Leader;
use crate::steer::{Known, PoolNorm};

impl Leader {
    /// Call it only while no entry is in flight.
    pub(super) fn review_fitness(&mut self, now: Instant) {
        let (mut seats, mut complainers) = (Vec::new(), Vec::new());
        for crew in self.crews.values() {
            let (roster, members) = (&crew.steering.roster, self.ledger.replica(&crew.id).members);
            for seat in roster.iter().filter(|seat| roster.is_alive(now, seat)) {
                seats.push(seat);
                if seat.vitals.problem.is_some() && members.workers.contains(&seat.identity) {
                    complainers.push(seat);
                }
            }
        }
        self.fitness.review(now, &seats, &complainers);
        let norms = self.pool_norms();
        for crew in self.crews.values_mut() {
            crew.steering.note_fitness(&self.fitness);
            crew.steering.roster.pool_norm = norms.get(crew.id.team.pool()).copied();
        }
    }

    /// Of each pool that has several teams or twins. A twin may have no other member to be compared with.
    fn pool_norms(&self) -> BTreeMap<Name, PoolNorm> {
        let pools = self.crews.keys().filter(|replica| replica.is_first()).map(|first| first.team.pool());
        let norm = |pool| {
            let members: Vec<&Known> = self.crews_of(pool).flat_map(|crew| self.members_of(crew)).collect();
            Some((pool.into(), PoolNorm::of(&members)?))
        };
        pools.filter(|pool| self.crews_of(pool).nth(1).is_some()).filter_map(norm).collect()
    }
}
