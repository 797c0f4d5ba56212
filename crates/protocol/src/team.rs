//! Divides a pool's views among teams, which follow one log and are otherwise independent.
//!
//! A pool is a set of workers that a user names. A team is what runs on some of them: one dataflow with its own 4,096
//! vnodes, generations, barriers, checkpoints and recovery. The cluster makes teams by itself, and only ever by splitting
//! and merging, so no view is backfilled for it and a view over a retention loses nothing.
//!
//! - Each of a pool's views is served by exactly one team. Other teams may compute it too, for views that read it.
//! - A team runs once, or twice as twins. Twins have one plan and the same results at every epoch, and each is a [`Replica`]
//!   with members of its own.
//! - A new team starts from its parent's checkpoint, and drops the nodes that it does not need.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Name, TableId, ViewId, ViewSet};

/// Unique across all pools, and never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TeamId(pub u32);

/// One running copy of a team. Members, generations, checkpoints and progress belong to a replica, and plans to its team.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub team: TeamId,
    pub twin: Twin,
}

/// Neither twin is a standby for the other. When a team goes back to running once, either may be the one that stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Twin {
    A,
    B,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    pub pool: Name,
    /// The views that gateways ask it for.
    pub views: ViewSet,
    pub origin: Origin,
}

/// Why a team exists, as the status shows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// Every pool has one such team, which gets the views that belong to no other.
    Pool,
    /// Its views read this table of facts. It began from its parent's checkpoint at this epoch.
    Facts { table: TableId, parent: TeamId, checkpoint: Epoch },
    /// Its views held up their parent's epochs. It may fall behind, and holds no producer back.
    Fork { parent: TeamId, checkpoint: Epoch },
}

impl Origin {
    pub fn parent(self) -> Option<TeamId> {
        match self {
            Origin::Pool => None,
            Origin::Facts { parent, .. } | Origin::Fork { parent, .. } => Some(parent),
        }
    }
}

/// The teams of all pools. The log records each change, so a wrong one is our bug, and panics.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Teams {
    teams: BTreeMap<TeamId, Team>,
    next: TeamId,
}

impl Teams {
    pub fn iter(&self) -> impl Iterator<Item = (TeamId, &Team)> {
        self.teams.iter().map(|(id, team)| (*id, team))
    }

    /// The team that serves a view in a pool.
    pub fn serving(&self, pool: &str, view: ViewId) -> Option<TeamId> {
        self.iter().find(|(_, team)| *team.pool == *pool && team.views.contains(view)).map(|(id, _)| id)
    }

    /// Gives a new pool its first team.
    pub fn open(&mut self, pool: Name, views: ViewSet) -> TeamId {
        assert!(self.teams.values().all(|team| team.pool != pool), "the pool {pool} is open already");
        self.add(Team { pool, views, origin: Origin::Pool })
    }

    /// Moves some views of the origin's parent to a new team.
    pub fn split(&mut self, views: ViewSet, origin: Origin) -> TeamId {
        let parent = self.team(origin.parent().expect("a team is split off another"));
        assert!(views.difference(&parent.views).next().is_none(), "a team can give away only its own views");
        parent.views = parent.views.difference(&views).collect();
        let pool = parent.pool.clone();
        self.add(Team { pool, views, origin })
    }

    /// Gives a team's views back to its parent, which also adopts the teams that were split off it.
    pub fn merge(&mut self, id: TeamId) {
        let team = self.teams.remove(&id).expect("the team exists");
        let parent = team.origin.parent().expect("a pool's first team stays");
        let views = &mut self.team(parent).views;
        *views = views.iter().chain(team.views.iter()).collect();
        for other in self.teams.values_mut() {
            if let Origin::Facts { parent: theirs, .. } | Origin::Fork { parent: theirs, .. } = &mut other.origin
                && *theirs == id
            {
                *theirs = parent;
            }
        }
    }

    fn team(&mut self, id: TeamId) -> &mut Team {
        self.teams.get_mut(&id).expect("the team exists")
    }

    fn add(&mut self, team: Team) -> TeamId {
        let id = self.next;
        self.next.0 += 1;
        self.teams.insert(id, team);
        id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_view_has_one_team_in_its_pool_through_splits_and_merges() {
        let (mut teams, checkpoint) = (Teams::default(), Epoch(9));
        let views = |ids: std::ops::Range<u32>| ids.map(ViewId).collect::<ViewSet>();
        let serving = |teams: &Teams| [0, 1, 2].map(|view| teams.serving("main", ViewId(view)).unwrap());
        let (first, other) = (teams.open("main".into(), views(0..3)), teams.open("side".into(), views(2..3)));
        let facts = teams.split(views(1..3), Origin::Facts { table: TableId(7), parent: first, checkpoint });
        let fork = teams.split(views(2..3), Origin::Fork { parent: facts, checkpoint });
        assert_eq!(serving(&teams), [first, facts, fork]);
        teams.merge(facts);
        assert_eq!(serving(&teams), [first, first, fork]);
        teams.merge(fork);
        assert_eq!((serving(&teams), teams.serving("side", ViewId(2))), ([first; 3], Some(other)));
        assert_eq!(teams.iter().count(), 2);
    }
}
