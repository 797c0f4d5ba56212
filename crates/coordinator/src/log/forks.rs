//! What the log says of forks: how one is opened, and how a catalog adopts it. See [`freshet_protocol::fork`].

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::gateway::TeamRules;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::Onset;
use freshet_protocol::team::Replica;
use freshet_protocol::{CatalogRef, Epoch, Generation, TeamId, ViewId};

use super::replica::ReplicaState;
use super::{Build, Checkpoint, Ledger, Members, ReplicaLedger};

impl ReplicaLedger<'_> {
    /// Whether it is a fork that no catalog has had yet.
    pub fn is_unadopted(&self) -> bool {
        self.state.fork.as_ref().is_some_and(|(_, version)| *version == self.sealed().catalog.version)
    }

    /// Whether it is a fork for the epochs that its parent owed to sinks of events.
    pub fn is_replay(&self) -> bool {
        self.state.fork.as_ref().is_some_and(|(fork, _)| fork.cause == ForkCause::Replay)
    }

    /// The views that a statement has taken from this fork, and that it may still be computing for their sinks.
    pub fn views_owed_to_sinks(&self) -> Vec<ViewId> {
        let Some((_, opened)) = self.state.fork.as_ref().filter(|_| self.owed_to_sinks() == OwedToSinks::AllEpochs)
        else {
            return Vec::new();
        };
        let is_owed = |(since, view): &&(Epoch, ViewId)| {
            self.onset(*since).catalog > *opened && !self.members.has_stopped(*view) && !self.computes(*view)
        };
        self.state.dropped.iter().filter(is_owed).map(|(_, view)| *view).collect()
    }
}

impl Ledger {
    pub fn unadopted_forks(&self) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas().filter(ReplicaLedger::is_unadopted)
    }

    /// Whether a catalog with these teams may be the next. One that was planned without a fork would count on state that
    /// the parent no longer keeps up.
    pub fn adopts_all_forks(&self, teams: &[TeamRules]) -> bool {
        self.unadopted_forks().all(|fork| teams.iter().any(|rules| rules.name == fork.id.team))
    }

    /// The running builds, and for each unadopted fork a copy of its parent's.
    pub fn builds_with_forks(&self) -> BTreeMap<TeamId, Build> {
        let copy = |fork: ReplicaLedger| Some((fork.id.team.clone(), self.builds.get(&fork.id.team.parent())?.clone()));
        self.builds.clone().into_iter().chain(self.unadopted_forks().filter_map(copy)).collect()
    }

    /// Opens a fork as a copy of its parent at that one's checkpoint, without members.
    pub(super) fn open_fork(&mut self, parent: &Replica, generation: Generation, fork: &Fork) {
        let of_parent = self.replica(parent).state;
        let mut members = Members {
            is_frugal: fork.cause != ForkCause::Cpu || of_parent.members.is_frugal,
            ..of_parent.members.vacated()
        };
        if fork.cause == ForkCause::Replay {
            // A stop that has yet to take effect would have the fork hold the table's input, for as long as it is suspended.
            let (first, since) = (of_parent.checkpoint.epoch.next(), &members.stopped_since);
            members.stopped_tables.retain(|stop| !since.spares(ViewId(stop.table.0), first));
        }
        let state = ReplicaState {
            opened: self.next_entry,
            forked: of_parent.checkpoint.epoch,
            checkpoint: Checkpoint { late_rows: 0, essential_bytes: 0, ..Checkpoint::clone(&of_parent.checkpoint) }
                .into(),
            members: members.into(),
            held: of_parent.held.fork(of_parent.checkpoint.epoch),
            dropped: of_parent.dropped.clone(),
            reached: of_parent.reached,
            ignored: of_parent.ignored.clone(),
            fork: Some((fork.clone(), self.sealed().catalog.version)),
            ..ReplicaState::default()
        };
        self.replicas.0.insert(Replica::of(&parent.team.fork(generation)), state);
    }

    /// Readies the forks that a new catalog adopts. `before` has the rules of the last catalog.
    pub(super) fn adopt_forks(&mut self, before: &[TeamRules], catalog: CatalogRef) {
        let last = self.sealed().catalog.version;
        for id in Vec::from_iter(self.unadopted_forks().map(|fork| fork.id.clone())) {
            let parent = id.team.parent();
            for steps in self.steps.values_mut() {
                steps.extend(steps.get(&parent).map(|step| (id.team.clone(), step.clone())));
            }
            let views_of = |rules: &[TeamRules], team: &TeamId| {
                rules.iter().find(|rules| rules.name == *team).map(|rules| rules.views.clone()).unwrap_or_default()
            };
            let (of_parent, own) = (views_of(before, &parent), views_of(&self.team_rules, &id.team));
            let fork = self.replicas.0.get_mut(&id).expect("it was just listed");
            let members = Arc::make_mut(&mut fork.members);
            fork.emptied = catalog.since;
            // The new plan leaves out the stopped views, which a replay has yet to compute.
            let is_replay = fork.fork.as_ref().is_some_and(|(fork, _)| fork.cause == ForkCause::Replay);
            if !is_replay && (fork.checkpoint.catalog.version, fork.checkpoint.built) == (last, last) {
                // As in a split, it runs all its epochs under the new catalog, and so never loads the other views' state.
                let checkpoint = Arc::make_mut(&mut fork.checkpoint);
                (checkpoint.catalog, checkpoint.built) = (catalog, catalog.version);
                members.stopped.retain(|stop| own.iter().any(|view| [view, view.narrowing()].contains(&stop.view)));
            } else {
                let others = of_parent.difference(&own).filter(|view| !members.has_stopped(*view));
                let others = Vec::from_iter(others.map(Failure::elsewhere));
                fork.dropped.extend(of_parent.difference(&own).map(|view| (catalog.since, view)));
                members.stopped_since.add(&others, &[], last);
                for other in others.iter().filter(|_| is_replay) {
                    members.stopped_since.defer(other.view, Onset { catalog: last, epoch: catalog.since });
                }
                members.stopped.extend(others);
                members.stopped.sort_by_key(|stop| stop.view);
            }
        }
    }
}
