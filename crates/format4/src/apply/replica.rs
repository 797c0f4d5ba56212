//! How an entry changes the replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const REBALANCES_MAX: usize = 64;

#[derive(Clone, Copy)]
pub struct ReplicaLedger<'a> {
    ledger: &'a Ledger,
    pub id: &'a Replica,
    pub state: &'a ReplicaState,
    pub members: &'a Arc<Members>,
    pub checkpoint: &'a Arc<Checkpoint>,
}

impl Deref for ReplicaLedger<'_> {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        self.ledger
    }
}

impl Ledger {
    pub(crate) fn apply_to_replica(&mut self, name: &Replica, record: &ReplicaRecord) {
        const OPEN: &str = "only an open pool has records";
        if matches!(record, ReplicaRecord::Opened(_) | ReplicaRecord::Closed)
            && name.twin == Twin::A
            && self.is_open(name)
        {
            assert_eq!(self.replica(name).owed_to_sinks(), OwedToSinks::Nothing, "{name:?} would lose sinks' backlogs");
        }
        match record {
            ReplicaRecord::Reopened(stopped, from) => self.reopen(name, stopped, *from),
            ReplicaRecord::Opened(stopped) => {
                let checkpoint = Arc::clone(self.default_replica().checkpoint);
                let before = self.replicas.0.remove(name).unwrap_or_default();
                let stopped_tables = self.default_replica().members.stopped_tables.clone();
                let dropped = before.dropped.iter().map(|&(_, view)| Failure::dropped(view));
                let stopped = dropped.chain(stopped.iter().cloned()).map(|failure| (failure.view, failure));
                let stopped = BTreeMap::from_iter(stopped).into_values().collect();
                let stopped_since = self.default_replica().members.stopped_since.of_tables(&stopped_tables);
                let members = Arc::new(Members { stopped, stopped_since, stopped_tables, ..Members::default() });
                let held = self.default_replica().state.held.fork(checkpoint.epoch);
                let replica = ReplicaState {
                    opened: self.next_entry,
                    forked: checkpoint.epoch,
                    checkpoint,
                    partial: None,
                    members,
                    held,
                    reached: CatalogVersion::default(),
                    ..before
                };
                self.replicas.0.insert(name.clone(), replica);
            }
            ReplicaRecord::Forked(generation, fork) => self.open_fork(name, *generation, fork),
            ReplicaRecord::Lent => self.lend(name),
            ReplicaRecord::Twinned => {
                let first = self.replica(&name.other_twin()).state;
                let second = ReplicaState {
                    opened: self.next_entry,
                    partial: None,
                    members: first.members.vacated().into(),
                    rebalances: VecDeque::new(),
                    ..first.clone()
                };
                self.replicas.0.insert(name.clone(), second);
            }
            ReplicaRecord::Closed if name.twin == Twin::B => _ = self.replicas.0.remove(name),
            ReplicaRecord::Closed => {
                let closed =
                    self.replicas.0.remove(name).filter(|_| name.team.is_in_default_pool() && !name.team.is_fork());
                self.former_late_rows += closed.map_or(0, |replica| replica.checkpoint.late_rows);
                self.builds.remove(&name.team);
            }
            ReplicaRecord::Rewound => self.replicas.0.get_mut(name).expect(OPEN).partial = None,
            ReplicaRecord::Checkpoint(checkpoint) if checkpoint.within.is_some() => {
                self.replicas.0.get_mut(name).expect(OPEN).partial = Some(Arc::clone(checkpoint));
            }
            ReplicaRecord::Checkpoint(checkpoint) => {
                let replica = self.replicas.0.get_mut(name).expect(OPEN);
                (replica.checkpoint, replica.partial) = (Arc::clone(checkpoint), None);
                replica.held.saved(checkpoint.epoch, |table| has_history(&self.tables, table));
                replica.dropped.retain(|(epoch, _)| *epoch > checkpoint.epoch);
                while replica.ignored.keys().nth(1).is_some_and(|next| *next <= checkpoint.catalog.version) {
                    replica.ignored.pop_first();
                }
            }
            ReplicaRecord::Members(members) => {
                assert!(members.generation > self.generation, "{:?} is not new", members.generation);
                self.generation = members.generation;
                let replayed: Vec<Arc<Work>> = self.epochs_after(members.start).cloned().collect();
                let replica = self.replicas.0.get_mut(name).expect(OPEN);
                let former = std::mem::replace(&mut replica.members, Arc::clone(members));
                replica.held.follow(members, &former, replayed.iter().map(|work| &**work));
            }
            ReplicaRecord::Reached(version) => {
                for (_, twin) in self.replicas.0.iter_mut().filter(|(id, _)| id.team == name.team) {
                    twin.reached = twin.reached.max(*version);
                }
            }
            ReplicaRecord::Rebalanced(rebalances) => {
                let listed = &mut self.replicas.0.get_mut(name).expect(OPEN).rebalances;
                let begun = rebalances.iter().map(|it| Rebalance { bytes_moved: 0, duration_ms: 0, ..it.clone() });
                let begun: Vec<_> = begun.collect();
                listed.retain(|it| !begun.contains(it));
                listed.extend(rebalances.iter().cloned());
                listed.drain(..listed.len().saturating_sub(REBALANCES_MAX));
            }
        }
    }

    pub(crate) fn reopen(&mut self, id: &Replica, stopped: &[Failure], from: Epoch) {
        let (onset, before) = (self.replica(id).onset(from), self.replica(id).members);
        let mut members = before.vacated();
        for stop in before.stopped.iter() {
            members.stopped_since.bring_forward(stop.view, onset);
        }
        for stop in stopped.iter().filter(|stop| !before.has_stopped(stop.view)) {
            members.stopped_since.defer(stop.view, onset);
        }
        let by_view = BTreeMap::from_iter(before.stopped.iter().chain(stopped).map(|it| (it.view, it.clone())));
        members.stopped = by_view.into_values().collect();
        let replica = self.replicas.0.get_mut(id).expect("it is open");
        (replica.members, replica.opened, replica.partial) = (members.into(), self.next_entry, None);
    }

    pub(crate) fn replicas(&self) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas.0.keys().map(|id| self.replica(id))
    }

    pub(crate) fn replica(&self, id: &Replica) -> ReplicaLedger<'_> {
        let (id, state) = self.replicas.0.get_key_value(id).unwrap_or_else(|| panic!("{id:?} is not open"));
        ReplicaLedger { ledger: self, id, state, members: &state.members, checkpoint: &state.checkpoint }
    }

    pub(crate) fn rules_of(&self, team: &TeamId) -> Option<&TeamRules> {
        self.team_rules.iter().find(|rules| rules.name == *team)
    }

    pub(crate) fn is_open(&self, replica: &Replica) -> bool {
        self.replicas.0.contains_key(replica)
    }

    pub(crate) fn default_replica(&self) -> ReplicaLedger<'_> {
        self.replica(&Replica::default())
    }

    pub(crate) fn set_team_rules(&mut self, rules: &[TeamRules], work: &Work) {
        let before = std::mem::replace(&mut self.team_rules, rules.to_vec());
        self.adopt_forks(&before, work.catalog);
        for rules in rules {
            if !rules.name.is_first() && self.replicas_of(&rules.name).next().is_none() {
                self.split_off(rules, work.catalog);
            }
            for ReplicaState { ignored, .. } in self.replicas.of_team(&rules.name) {
                if *ignored.values().next_back().unwrap_or(&BTreeSet::new()) != rules.ignored {
                    ignored.insert(work.catalog.version, rules.ignored.clone());
                }
            }
        }
        for old in before.iter().filter(|old| !old.views.is_empty()) {
            let left = self.rules_of(&old.name).map(|rules| rules.views.clone()).unwrap_or_default();
            for replica in self.replicas.of_team(&old.name) {
                replica.dropped.extend(old.views.difference(&left).map(|view| (work.epoch, view)));
                if left.is_empty() {
                    replica.emptied = work.epoch;
                }
            }
        }
    }

    pub(crate) fn feed_held(&mut self, tables: &[TableId], work: &Work) {
        for replica in self.replicas.0.values_mut() {
            replica.held.retain_tables(|table| self.tables.contains_key(&table));
            for stop in replica.members.stopped_tables.iter().filter(|stop| stop.is_stopped()) {
                let is_resuming = self.tables.get(&stop.table).is_some_and(|table| table.rules.resumed > stop.version);
                replica.held.hold(stop.table, work, is_resuming);
                if is_resuming && tables.contains(&stop.table) {
                    replica.held.feed(stop.table, work.epoch, has_history(&self.tables, stop.table));
                }
            }
        }
    }

    pub(crate) fn note_given_up(&mut self, team: &TeamId, epoch: Epoch, build: CatalogVersion) {
        for replica in self.replicas.of_team(team) {
            replica.dropped.push((epoch, ViewId::of_given_up(build)));
        }
    }

    pub(crate) fn replicas_of(&self, team: &TeamId) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas().filter(move |replica| replica.id.team == *team)
    }

    pub(crate) fn split_off(&mut self, rules: &TeamRules, catalog: CatalogRef) {
        let first = self.replica(&Replica::first(rules.name.pool())).state;
        let checkpoint = Checkpoint {
            catalog,
            built: catalog.version,
            late_rows: 0,
            essential_bytes: 0,
            ..Checkpoint::clone(&first.checkpoint)
        };
        let concerns_it =
            |stop: &&Failure| rules.views.iter().any(|view| [view, view.narrowing()].contains(&stop.view));
        let members = Members {
            stopped: first.members.stopped.iter().filter(concerns_it).cloned().collect(),
            ..first.members.vacated()
        };
        let state = ReplicaState {
            opened: self.next_entry,
            forked: checkpoint.epoch,
            emptied: catalog.since,
            checkpoint: checkpoint.into(),
            members: members.into(),
            held: first.held.fork(first.checkpoint.epoch),
            ..ReplicaState::default()
        };
        self.replicas.0.insert(Replica::of(&rules.name), state);
    }
}

impl<'a> ReplicaLedger<'a> {
    pub(crate) fn onset(&self, epoch: Epoch) -> Onset {
        Onset { catalog: self.catalog_after(Epoch(epoch.0 - 1)), epoch }
    }

    pub(crate) fn catalog_after(&self, computed: Epoch) -> CatalogVersion {
        self.ledger.epochs_after(computed).next().map_or(self.sealed().catalog, |work| work.catalog).version
    }

    pub(crate) fn owed_to_sinks(&self) -> OwedToSinks {
        self.rules_of(&self.id.team).map(|rules| rules.owed_to_sinks).unwrap_or_default()
    }
}

impl Replicas {
    pub(crate) fn of_team(&mut self, team: &TeamId) -> impl Iterator<Item = &mut ReplicaState> {
        self.0.iter_mut().filter(move |(id, _)| id.team == *team).map(|(_, state)| state)
    }
}

fn has_history(tables: &BTreeMap<TableId, Table>, table: TableId) -> bool {
    tables.get(&table).is_some_and(|table| table.rules.history.is_some())
}
