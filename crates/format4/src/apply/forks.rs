//! How a fork is opened and adopted.

use std::sync::Arc;

use super::replica::ReplicaLedger;
use crate::common::*;
use crate::epochs::*;
use crate::log::*;

impl Ledger {
    pub(crate) fn open_fork(&mut self, parent: &Replica, generation: Generation, fork: &Fork) {
        let of_parent = self.replica(parent).state;
        let members = Members {
            is_frugal: fork.cause == ForkCause::Memory || of_parent.members.is_frugal,
            ..of_parent.members.vacated()
        };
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

    pub(crate) fn adopt_forks(&mut self, before: &[TeamRules], catalog: CatalogRef) {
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
            if (fork.checkpoint.catalog.version, fork.checkpoint.built) == (last, last) {
                let checkpoint = Arc::make_mut(&mut fork.checkpoint);
                (checkpoint.catalog, checkpoint.built) = (catalog, catalog.version);
                members.stopped.retain(|stop| own.iter().any(|view| [view, view.narrowing()].contains(&stop.view)));
            } else {
                let others = of_parent.difference(&own).filter(|view| !members.has_stopped(*view));
                let others = Vec::from_iter(others.map(Failure::elsewhere));
                fork.dropped.extend(of_parent.difference(&own).map(|view| (catalog.since, view)));
                members.stopped_since.add(&others, &[], last);
                members.stopped.extend(others);
                members.stopped.sort_by_key(|stop| stop.view);
            }
        }
    }

    pub(crate) fn unadopted_forks(&self) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas().filter(ReplicaLedger::is_unadopted)
    }
}

impl ReplicaLedger<'_> {
    pub(crate) fn is_unadopted(&self) -> bool {
        self.state.fork.as_ref().is_some_and(|(_, version)| *version == self.sealed().catalog.version)
    }
}
