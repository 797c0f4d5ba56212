//! Names the teams among which a pool's views are divided. All teams follow one log, and are otherwise independent.
//!
//! A pool is a set of workers that a user names. A team is what runs on some of them: one dataflow with its own 4,096
//! vnodes, generations, barriers, checkpoints and recovery. The cluster makes teams by itself, and only ever by splitting
//! and merging, so no view is backfilled for it and a view over a retention loses nothing.
//!
//! - Every pool has a *first team*, which keeps all keyed tables and has the views that belong to no other.
//! - Each of a pool's views is served by one team, or by two while it moves. Others may compute it for views that read it.

use std::fmt;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DEFAULT_POOL, Generation, Name};

/// The number of workers by which a pool gets teams and twins.
///
/// Either moves most vnodes, which no single join may, and a pool's size often swings by a few workers. So joiners count only
/// once they have stayed for a while, or have made the pool so much larger that many vnodes move in any case.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettledSize {
    workers: usize,
    /// For how long the pool has had more.
    exceeded: Duration,
}

impl SettledSize {
    const PATIENCE: Duration = Duration::from_secs(300);

    /// The pool has had so many workers since the last call. Gives the number that counts.
    pub fn follow(&mut self, workers: usize, elapsed: Duration) -> usize {
        self.exceeded += elapsed;
        if workers <= self.workers || 4 * workers >= 5 * self.workers || self.exceeded >= Self::PATIENCE {
            *self = SettledSize { workers, exceeded: Duration::ZERO };
        }
        self.workers
    }
}

/// The fewest workers that may serve so many of a pool's `replicas`.
///
/// Each of `k` workers owns `served / (k * replicas)` of all vnodes, and one join or leave may move `1 / workers + 5%` of them.
pub fn replica_workers_min(workers: usize, replicas: usize, served: usize) -> usize {
    (20 * workers * served).div_ceil((20 + workers) * replicas)
}

/// A first team has its pool's name, and any other has a number after that, as in `default/3`. No number is used twice.
/// A [fork](crate::fork) is named after its parent and the generation that the parent began for it, as in `default/3/f12`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TeamId(Name);

/// The default pool's first team. It always exists, and it is the one that answers for keyed tables.
pub static DEFAULT_TEAM: LazyLock<TeamId> = LazyLock::new(|| TeamId::first(DEFAULT_POOL));

impl TeamId {
    /// No pool's name has it.
    const SEPARATOR: char = '/';
    const FORK_SEPARATOR: &str = "/f";

    pub fn first(pool: &str) -> TeamId {
        TeamId(pool.into())
    }

    pub fn numbered(pool: &str, number: u32) -> TeamId {
        TeamId(format!("{pool}{}{number}", Self::SEPARATOR).into())
    }

    pub fn fork(&self, generation: Generation) -> TeamId {
        TeamId(format!("{self}{}{generation}", Self::FORK_SEPARATOR).into())
    }

    /// For a fork, its parent and the generation that it is named after.
    pub fn forked_from(&self) -> Option<(TeamId, Generation)> {
        let (parent, generation) = self.0.rsplit_once(Self::FORK_SEPARATOR)?;
        Some((TeamId(parent.into()), Generation(generation.parse().ok()?)))
    }

    pub fn is_fork(&self) -> bool {
        self.0.contains(Self::FORK_SEPARATOR)
    }

    /// The team that it was forked or split off. A first team is its own.
    pub fn parent(&self) -> TeamId {
        self.forked_from().map_or_else(|| self.first_of_pool(), |(parent, _)| parent)
    }

    /// The nearest of itself and its forebears that is no fork.
    pub fn trunk(&self) -> TeamId {
        self.0.split_once(Self::FORK_SEPARATOR).map_or_else(|| self.clone(), |(trunk, _)| TeamId(trunk.into()))
    }

    pub fn pool(&self) -> &str {
        self.0.split_once(Self::SEPARATOR).map_or(&self.0, |(pool, _)| pool)
    }

    pub fn is_first(&self) -> bool {
        !self.0.contains(Self::SEPARATOR)
    }

    /// The first team of its pool.
    pub fn first_of_pool(&self) -> TeamId {
        TeamId::first(self.pool())
    }

    /// Whether it is the [`DEFAULT_TEAM`].
    pub fn is_default(&self) -> bool {
        *self.0 == *DEFAULT_POOL
    }

    pub fn is_in_default_pool(&self) -> bool {
        self.pool() == DEFAULT_POOL
    }

    /// Whether producers keep its pace whatever the settings are.
    pub fn always_holds_back(&self) -> bool {
        self.is_in_default_pool() && !self.is_fork()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Default for TeamId {
    fn default() -> TeamId {
        DEFAULT_TEAM.clone()
    }
}

impl fmt::Display for TeamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One running copy of a team. Members, generations, checkpoints and progress belong to a replica, and plans to its team.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub team: TeamId,
    pub twin: Twin,
}

/// Tells two replicas of one team apart. They have one plan, and the same results at every epoch.
///
/// Every open team has twin A. It has twin B too while its pool has the room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Twin {
    #[default]
    A,
    B,
}

impl Twin {
    pub const BOTH: [Twin; 2] = [Twin::A, Twin::B];

    #[must_use]
    pub fn other(self) -> Twin {
        if self == Twin::A { Twin::B } else { Twin::A }
    }
}

impl Replica {
    /// The replica that a team has with or without twins.
    pub fn of(team: &TeamId) -> Replica {
        Replica { team: team.clone(), twin: Twin::A }
    }

    /// That of a pool's first team.
    pub fn first(pool: &str) -> Replica {
        Replica::of(&TeamId::first(pool))
    }

    /// Whether it is the [first](Replica::first) of its pool, to which all of the pool's workers stay connected.
    pub fn is_first(&self) -> bool {
        self.team.is_first() && self.twin == Twin::A
    }

    #[must_use]
    pub fn other_twin(&self) -> Replica {
        Replica { team: self.team.clone(), twin: self.twin.other() }
    }
}

impl fmt::Display for Replica {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.team, if self.twin == Twin::B { "+" } else { "" })
    }
}
