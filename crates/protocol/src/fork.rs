//! How a costly view comes to fall behind alone.
//!
//! A *fork* is a [team](crate::team) that the leader opens at once, for the views that hold up an epoch of their *parent*.
//! It begins from the parent's checkpoint, and the parent goes back to that checkpoint and does without them.
//!
//! - The next catalog must *adopt* the fork, which gives it a plan of its own and routes its views to it. Only then does it
//!   get workers. Under older catalogs it runs its parent's plan.
//! - It runs on its parent's workers at a low priority. It holds back only the producers of its own tables, while it advances.
//! - It *skips* the epochs that are sealed while it is busy, and computes them as one with the next. Its views have no
//!   meaning at a skipped epoch, and must never be shown at one.
//! - It is merged like any other team, once it is cheap or all its views are stopped.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Generation, TeamId, ViewId};

/// No statement waits for a fork that is further behind than this.
pub const WAIT_MAX: Duration = Duration::from_secs(60);

/// What a fork is made for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// In ascending order. The views that read them go with them.
    pub views: Vec<ViewId>,
    pub cause: ForkCause,
}

/// What the views took too much of in one epoch, or what else the fork is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForkCause {
    Cpu,
    Memory,
    /// The parent can't compute epochs that screens may have shown, and a sink of events is owed those. The fork's views may
    /// then be stopped or dropped, and a table's number among them stands for its readers that such sinks need.
    Replay,
}

impl ForkCause {
    /// As the status has it.
    pub fn name(self) -> &'static str {
        match self {
            ForkCause::Cpu => "cpu",
            ForkCause::Memory => "memory",
            ForkCause::Replay => "replay",
        }
    }
}

/// The forks that skip one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skippers {
    pub forks: Vec<TeamId>,
    /// A fork that is named after a later generation has yet to be adopted at this epoch. It does as its parent did, since
    /// gateways go on from that one's changes.
    pub adopted: Generation,
}

impl Skippers {
    pub fn contains(&self, team: &TeamId) -> bool {
        !self.forks.is_empty() && self.decider(team).is_some()
    }

    /// If a team skips the epoch, the fork for which that was decided: itself, or one that it descends from.
    pub fn decider(&self, team: &TeamId) -> Option<TeamId> {
        if self.forks.contains(team) {
            return Some(team.clone());
        }
        let (parent, _) = team.forked_from().filter(|(_, generation)| *generation > self.adopted)?;
        self.decider(&parent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CatalogVersion;
    use crate::gateway::Sealed;

    #[test]
    fn an_adopted_fork_does_not_wait_for_its_parents_backfill() {
        let parent = TeamId::default().fork(Generation(2));
        let mut sealed = Sealed { building: [(parent.clone(), CatalogVersion(5))].into(), ..Sealed::default() };
        sealed.catalog.version = CatalogVersion(7);
        for (adopted, ready) in [(3, 4), (4, 7)] {
            sealed.skipped_by.adopted = Generation(adopted);
            assert_eq!(sealed.ready_in(&parent.fork(Generation(4))), CatalogVersion(ready));
        }
    }
}
