//! What the log says of each team. All teams follow the same epochs, each with its own members and checkpoints.
//!
//! - The default team always exists. Another pool's first team begins from a checkpoint of it, since the input of keyed
//!   tables is not kept. It takes no view before it has an epoch without any, in which it drops the default team's state.
//! - Any other team is split off a first team by a catalog. It begins from that team's checkpoint, which is of the catalog
//!   before, and runs even the epochs in between under the new one. The two catalogs differ only in their teams.
//! - No epoch leaves the ledger before every team has a checkpoint at or after it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::gateway::{PoolSettings, TeamRules};
use freshet_protocol::results::Failure;
use freshet_protocol::status::Rebalance;
use freshet_protocol::stop::{DROPPED, Onset, StoppedTable};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::work::{BuildStep, Input, Work};
use freshet_protocol::{CatalogRef, CatalogVersion, Epoch, TableId, TeamId, ViewId};
use serde::{Deserialize, Serialize};

use super::held::Held;
use super::{Build, Checkpoint, Ledger, Members, ReplicaRecord};

/// Listed in the status, for each team.
const REBALANCES_MAX: usize = 64;

/// The open replicas. That of the default team is always among them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Replicas(pub BTreeMap<Replica, ReplicaState>);

impl Default for Replicas {
    fn default() -> Replicas {
        Replicas([Default::default()].into())
    }
}

impl Replicas {
    fn of_team(&mut self, team: &TeamId) -> impl Iterator<Item = &mut ReplicaState> {
        self.0.iter_mut().filter(move |(id, _)| id.team == *team).map(|(_, state)| state)
    }
}

/// One replica's part of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The number of the entry that opened it.
    pub opened: u64,
    /// The epoch of the default team's checkpoint that it began from.
    pub forked: Epoch,
    /// The newest that lies at the end of an epoch.
    pub checkpoint: Arc<Checkpoint>,
    /// A newer one that lies within an epoch. It serves only to go on with that epoch.
    /// Backups, new teams and stopped views all use the other.
    pub partial: Option<Arc<Checkpoint>>,
    pub members: Arc<Members>,
    pub rebalances: VecDeque<Rebalance>,
    /// The epoch that took away its last view, or else the one that split it off. It can begin again only from later on.
    pub emptied: Epoch,
    /// The input of its stopped tables.
    pub held: Held,
    /// The views that it has lost since its checkpoint, each with the epoch from which it is gone.
    pub dropped: Vec<(Epoch, ViewId)>,
    /// The newest that either twin has [reached](ReplicaRecord::Reached).
    pub reached: CatalogVersion,
    /// [`TeamRules::ignored`] from each version on in which it changed, back to that of its checkpoint.
    pub ignored: BTreeMap<CatalogVersion, BTreeSet<TableId>>,
    /// For a fork: what it was made for, and the newest catalog then.
    pub fork: Option<(freshet_protocol::fork::Fork, CatalogVersion)>,
}

/// The ledger as one replica sees it: the common epochs, and its own members and checkpoint.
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

impl<'a> ReplicaLedger<'a> {
    /// Any epoch since the team's checkpoint, as the team runs it.
    pub fn work(&self, epoch: Epoch) -> Cow<'a, Work> {
        self.own_part(self.ledger.work(epoch))
    }

    /// As [`Self::work`], but with the rows that the team ignores. Admission measures every team's pace in the rows of
    /// whole epochs, since those are what it limits.
    pub fn admitted_work(&self, epoch: Epoch) -> Cow<'a, Work> {
        let (mut own, whole) = (self.work(epoch), self.ledger.work(epoch));
        if let Some((_, ignored)) = self.state.ignored.range(..=own.catalog.version).next_back() {
            own.to_mut().inputs.extend(whole.inputs.iter().filter(|input| is_left_out(input, ignored)));
        }
        own
    }

    /// As the team runs them.
    pub fn epochs_after(&self, epoch: Epoch) -> impl Iterator<Item = Cow<'a, Work>> + use<'a> {
        let replica = *self;
        self.ledger.epochs_after(epoch).map(move |work| replica.own_part(work))
    }

    /// The catalog of the first epoch that is unfinished, if this one is the last that has finished.
    pub fn catalog_after(&self, computed: Epoch) -> CatalogVersion {
        self.ledger.epochs_after(computed).next().map_or(self.sealed().catalog, |work| work.catalog).version
    }

    /// For a stop that is to hold from this epoch on.
    pub fn onset(&self, epoch: Epoch) -> Onset {
        Onset { catalog: self.catalog_after(Epoch(epoch.0 - 1)), epoch }
    }

    /// What to record, if this epoch is the first that the team has finished under its catalog.
    pub fn note_reached(&self, computed: Epoch) -> Option<ReplicaRecord> {
        let version = (computed > self.checkpoint.epoch).then(|| self.ledger.work(computed).catalog.version)?;
        (version > self.state.reached).then_some(ReplicaRecord::Reached(version))
    }

    /// The checkpoint that a generation starts from.
    pub fn newest_checkpoint(&self) -> &'a Arc<Checkpoint> {
        self.state.partial.as_ref().unwrap_or(self.checkpoint)
    }

    pub fn settings(&self) -> PoolSettings {
        self.settings_of(&self.id.team)
    }

    pub fn build(&self) -> Option<&'a Build> {
        self.ledger.builds.get(&self.id.team)
    }

    /// Whether it is being split off, so that its first team still serves all its views.
    pub fn is_starting(&self) -> bool {
        self.rules_of(&self.id.team).is_some_and(|rules| rules.starting_share.is_some())
    }

    /// Whether it was split off, and the catalog no longer has it.
    pub fn is_closing(&self) -> bool {
        !self.id.team.is_first() && self.rules_of(&self.id.team).is_none() && !self.is_unadopted()
    }

    pub fn is_building(&self) -> bool {
        self.build().is_some()
    }

    /// Whether the running build must keep this team's pace. It need not once the team has no members, and all of its views
    /// are stopped. To wait for such a team would hold up the statement that began the build.
    pub fn paces_build(&self) -> bool {
        let is_given_up =
            !self.id.team.always_holds_back() && self.members.workers.is_empty() && !self.has_running_views();
        self.is_building() && !is_given_up
    }

    /// Whether a view or a build waits when the team falls behind.
    pub fn is_awaited(&self) -> bool {
        self.has_running_views() || self.paces_build()
    }

    fn has_running_views(&self) -> bool {
        let mut views = self.rules_of(&self.id.team).into_iter().flat_map(|rules| rules.views.iter());
        views.any(|view| !self.members.has_stopped(view))
    }

    pub fn owed_to_sinks(&self) -> OwedToSinks {
        self.rules_of(&self.id.team).map(|rules| rules.owed_to_sinks).unwrap_or_default()
    }

    /// Whether the newest catalog gives the team this view.
    pub fn computes(&self, view: ViewId) -> bool {
        self.rules_of(&self.id.team).is_some_and(|rules| rules.views.contains(view))
    }

    /// Whether these members compute what this replica's do. What the team no longer has does not count, since each twin
    /// stops that only if it is stuck on it.
    pub fn has_same_stops(&self, others: &Members) -> bool {
        let counts = |stop: &&Failure| {
            stop.code != DROPPED && (self.computes(stop.view) || stop.view.is_narrowing() || stop.view.is_replan())
        };
        self.members.stopped.iter().filter(counts).eq(others.stopped.iter().filter(counts))
            && self.stopped_tables(self.members).eq(self.stopped_tables(others))
    }

    /// These members' stops of the tables that still exist.
    pub fn stopped_tables<'b>(&'b self, members: &'b Members) -> impl Iterator<Item = &'b StoppedTable> {
        members.stopped_tables.iter().filter(|stop| self.tables.contains_key(&stop.table))
    }

    /// Whether only other teams have the view, and this team has not had it since its checkpoint.
    pub fn has_moved_away(&self, view: ViewId) -> bool {
        !self.computes(view)
            && self.team_rules.iter().any(|rules| rules.views.contains(view))
            && !self.state.dropped.iter().any(|(_, dropped)| *dropped == view)
    }

    /// Adds the step of the team's build, and the held input of tables that are being resumed. Leaves out the input of
    /// stopped tables and builds, and of the tables that the team ignores.
    pub fn own_part(&self, work: &'a Work) -> Cow<'a, Work> {
        let mut own = match self.ledger.steps.get(&work.epoch).and_then(|steps| steps.get(&self.id.team)) {
            Some(step) => Cow::Owned(Work {
                build: Some(step.clone()),
                built: CatalogVersion(step.version.0 - 1),
                quiet: false,
                ..work.clone()
            }),
            None => Cow::Borrowed(work),
        };
        if own.build.as_ref().is_some_and(|step| self.members.has_stopped(ViewId::of_replan(step.version))) {
            own.to_mut().build.iter_mut().for_each(BuildStep::read_nothing);
        }
        if self.members.stopped_tables.iter().any(StoppedTable::is_stopped) {
            let own = own.to_mut();
            own.inputs.retain(|input| !self.members.withholds(input.table, work.epoch));
            own.inputs.extend(self.state.held.fed_in(work.epoch));
            let tables = self.members.stopped_tables.iter().map(|stop| stop.table);
            let tables =
                tables.filter(|table| self.members.withholds(*table, work.epoch) && has_history(&self.tables, *table));
            own.held_since = tables.map(|table| (table, self.state.held.since(table, work))).collect();
            own.quiet = own.inputs.is_empty() && own.build.is_none();
            if let Some(step) = &mut own.build {
                step.inputs.retain(|input| !self.members.withholds(input.table, work.epoch));
            }
        }
        if work.catalog.version < self.checkpoint.catalog.version {
            let own = own.to_mut();
            (own.catalog, own.built) = (self.checkpoint.catalog, self.checkpoint.built);
        }
        let ignored = self.state.ignored.range(..=own.catalog.version).next_back().map(|(_, tables)| tables);
        let has_ended = self.is_closing() && work.epoch >= self.state.emptied;
        let is_ignored = |input: &Input| has_ended || ignored.is_some_and(|ignored| is_left_out(input, ignored));
        if own.inputs.iter().any(is_ignored) {
            let own = own.to_mut();
            own.inputs.retain(|input| !is_ignored(input));
            own.quiet = own.inputs.is_empty() && own.build.is_none();
        }
        own
    }
}

fn has_history(tables: &BTreeMap<TableId, super::ledger::Table>, table: TableId) -> bool {
    tables.get(&table).is_some_and(|table| table.rules.history.is_some())
}

/// A team gets the batches with late rows even of a table that it ignores. Queries and backfills read those rows from its state.
fn is_left_out(input: &Input, ignored: &BTreeSet<TableId>) -> bool {
    input.watermark.is_none() && ignored.contains(&input.table)
}

impl Ledger {
    /// The replica must be open.
    pub fn replica(&self, id: &Replica) -> ReplicaLedger<'_> {
        let (id, state) = self.replicas.0.get_key_value(id).unwrap_or_else(|| panic!("{id} is not open"));
        ReplicaLedger { ledger: self, id, state, members: &state.members, checkpoint: &state.checkpoint }
    }

    /// That of the default team.
    pub fn default_replica(&self) -> ReplicaLedger<'_> {
        self.replica(&Replica::default())
    }

    #[cfg(test)]
    pub fn default_mut(&mut self) -> &mut ReplicaState {
        self.replicas.0.entry(Replica::default()).or_default()
    }

    pub fn is_open(&self, replica: &Replica) -> bool {
        self.replicas.0.contains_key(replica)
    }

    /// Every open replica.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas.0.keys().map(|id| self.replica(id))
    }

    /// Twin A comes first. There is none unless the team is open.
    pub fn replicas_of(&self, team: &TeamId) -> impl Iterator<Item = ReplicaLedger<'_>> {
        self.replicas().filter(move |replica| replica.id.team == *team)
    }

    /// The epoch up to which no team will run anything again.
    pub fn oldest_checkpoint(&self) -> Epoch {
        self.replicas().map(|replica| replica.checkpoint.epoch).min().expect("there is a default pool")
    }

    /// `None` if the catalog does not mention the team.
    pub fn rules_of(&self, team: &TeamId) -> Option<&TeamRules> {
        self.team_rules.iter().find(|rules| rules.name == *team)
    }

    pub fn settings_of(&self, team: &TeamId) -> PoolSettings {
        let settings = self.rules_of(team).map(|rules| rules.settings).unwrap_or_default();
        PoolSettings { backpressure: settings.backpressure && !team.is_fork() || team.always_holds_back(), ..settings }
    }

    /// Whether a team computes a view that a team of another pool has for a sink of events. It must not end a build before
    /// that one does, or it would show epochs that the sink can never get.
    pub fn shows_events_of(&self, team: &TeamId, keeper: &TeamId) -> bool {
        let rules = self.rules_of(team).zip(self.rules_of(keeper)).filter(|_| team.pool() != keeper.pool());
        rules.is_some_and(|(own, keepers)| keepers.outlasting.iter().any(|view| own.views.contains(view)))
    }

    pub fn has_views(&self, team: &TeamId) -> bool {
        self.rules_of(team).is_some_and(|rules| !rules.views.is_empty())
    }

    /// Whether the next epoch may give the team a view.
    pub fn can_take_views(&self, team: &TeamId) -> bool {
        if !team.is_first() && self.replicas_of(team).next().is_none() {
            let version = self.sealed().catalog.version;
            let is_current =
                |it: ReplicaLedger| (it.checkpoint.catalog.version, it.checkpoint.built) == (version, version);
            return self.replicas_of(&team.first_of_pool()).next().is_some_and(is_current);
        }
        team.is_default() || self.replicas_of(team).any(|replica| replica.state.forked < self.sealed().epoch)
    }

    /// Whether these rules would give a team back a view that has left it, before it has lifted that view's stop.
    pub fn revives_stop(&self, rules: &TeamRules) -> bool {
        // A new fork has the stops of its parent, which are as good for the views that it takes.
        self.replicas_of(&rules.name).filter(|replica| !replica.is_unadopted()).any(|replica| {
            replica.members.stopped.iter().any(|stop| rules.views.contains(stop.view) && !replica.computes(stop.view))
        })
    }

    /// Whether the table takes no batches: a team has stopped it, and either holds producers back or can hold no more input.
    pub fn is_stopped(&self, table: TableId) -> bool {
        self.replicas.0.iter().any(|(id, replica)| {
            replica.members.has_stopped_table(table)
                && (self.settings_of(&id.team).backpressure || replica.held.is_full(table))
        })
    }

    /// Whether `RESUME` has been said of a table since it was stopped.
    pub fn is_resuming(&self, stop: &StoppedTable) -> bool {
        stop.is_stopped() && self.tables.get(&stop.table).is_some_and(|table| table.rules.resumed > stop.version)
    }

    /// The tables that are being resumed, and have input that no epoch has been fed yet.
    pub fn tables_to_feed(&self) -> Vec<TableId> {
        let stops =
            self.replicas().flat_map(|replica| replica.members.stopped_tables.iter().map(move |stop| (replica, stop)));
        let due = stops.filter(|(replica, stop)| self.is_resuming(stop) && replica.state.held.is_waiting(stop.table));
        due.map(|(_, stop)| stop.table).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Holds an epoch's input to stopped tables, feeds it some held input of these tables, and lets go of that of dropped
    /// tables.
    pub(super) fn feed_held(&mut self, tables: &[TableId], work: &Work) {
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

    /// Takes on the rules of the catalog version that begins with this epoch.
    pub(super) fn set_team_rules(&mut self, rules: &[TeamRules], work: &Work) {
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

    /// Opens a team from its first team's checkpoint. What is stopped there has no state in it, and so stays stopped.
    fn split_off(&mut self, rules: &TeamRules, catalog: CatalogRef) {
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

    /// As [`ReplicaRecord::Reopened`].
    fn reopen(&mut self, id: &Replica, stopped: &[Failure], from: Epoch) {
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

    /// From this epoch on, the team's build of that version makes nothing for older views.
    pub(super) fn note_given_up(&mut self, team: &TeamId, epoch: Epoch, build: CatalogVersion) {
        for replica in self.replicas.of_team(team) {
            replica.dropped.push((epoch, ViewId::of_given_up(build)));
        }
    }

    pub(super) fn apply_to_replica(&mut self, name: &Replica, record: &ReplicaRecord) {
        const OPEN: &str = "only an open pool has records";
        if matches!(record, ReplicaRecord::Opened(_) | ReplicaRecord::Closed)
            && name.twin == Twin::A
            && self.is_open(name)
        {
            assert_eq!(self.replica(name).owed_to_sinks(), OwedToSinks::Nothing, "{name} would lose sinks' backlogs");
        }
        match record {
            ReplicaRecord::Reopened(stopped, from) => self.reopen(name, stopped, *from),
            ReplicaRecord::Opened(stopped) => {
                let checkpoint = Arc::clone(self.default_replica().checkpoint);
                let before = self.replicas.0.remove(name).unwrap_or_default();
                let stopped_tables = self.default_replica().members.stopped_tables.clone();
                // The checkpoint has no state for the views that were dropped since, and their epochs are run again.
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
                assert!(members.generation > self.generation, "generation {} is not new", members.generation);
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
                // Each replaces what was logged as it began.
                let begun = rebalances.iter().map(|it| Rebalance { bytes_moved: 0, duration_ms: 0, ..it.clone() });
                let begun: Vec<_> = begun.collect();
                listed.retain(|it| !begun.contains(it));
                listed.extend(rebalances.iter().cloned());
                listed.drain(..listed.len().saturating_sub(REBALANCES_MAX));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::control::Identity;
    use freshet_protocol::gateway::TableRules;
    use freshet_protocol::work::{Operation, Slice};
    use freshet_protocol::{Extent, Kind, ObjectKey};

    use super::*;
    use crate::log::ledger::Table;
    use crate::seal::Builder;

    #[test]
    fn a_replica_that_begins_again_does_not_compute_a_view_that_was_dropped_since_its_checkpoint() {
        let (mut ledger, name) = (Ledger::default(), Replica::first("west"));
        ledger.apply_to_replica(&name, &ReplicaRecord::Opened(Vec::new()));
        for (epoch, views) in [(5, &[1, 2][..]), (9, &[2])] {
            let (views, settings) = (views.iter().copied().map(ViewId).collect(), PoolSettings::default());
            let rules = TeamRules {
                name: name.team.clone(),
                settings,
                views,
                versions: Default::default(),
                ignored: Default::default(),
                starting_share: None,
                may_skip: false,
                owed_to_sinks: Default::default(),
                for_events: Default::default(),
                outlasting: Default::default(),
                replicates: false,
                forgetful: Vec::new(),
            };
            ledger.set_team_rules(&[rules], &Work { epoch: Epoch(epoch), ..Work::default() });
        }
        ledger.apply_to_replica(
            &name,
            &ReplicaRecord::Opened(vec![Failure::stopped(ViewId(2), "pool_too_far_behind", "")]),
        );
        let members = ledger.replica(&name).members;
        assert!(members.has_stopped(ViewId(1)) && members.has_stopped(ViewId(2)));
    }

    #[test]
    fn a_fork_that_begins_again_keeps_the_checkpoint_that_a_sink_needs() {
        for (owed_to_sinks, kept) in [(OwedToSinks::Nothing, 0), (OwedToSinks::SavedEpochs, 7)] {
            let (mut ledger, name) = (Ledger::default(), TeamId::default().fork(freshet_protocol::Generation(1)));
            let (id, checkpoint) = (Replica::of(&name), Checkpoint { epoch: Epoch(7), ..Checkpoint::default() }.into());
            ledger.replicas.0.insert(id.clone(), ReplicaState { checkpoint, ..ReplicaState::default() });
            ledger.team_rules.push(TeamRules {
                name,
                settings: Default::default(),
                views: [ViewId(1)].into_iter().collect(),
                versions: Default::default(),
                ignored: Default::default(),
                starting_share: None,
                may_skip: false,
                owed_to_sinks,
                for_events: Default::default(),
                outlasting: Default::default(),
                replicates: false,
                forgetful: Vec::new(),
            });
            let stopped = vec![Failure::out_of_memory(ViewId(1))];
            let record =
                if kept > 0 { ReplicaRecord::Reopened(stopped, Epoch(8)) } else { ReplicaRecord::Opened(stopped) };
            ledger.apply_to_replica(&id, &record);
            let fork = ledger.replica(&id);
            assert_eq!((fork.checkpoint.epoch, fork.members.has_stopped(ViewId(1))), (Epoch(kept), true));
        }
    }

    #[test]
    fn dead_replica_holds_build_only_until_its_max_lag_even_if_no_view_of_it_runs() {
        let (mut ledger, name) = (Ledger::default(), Replica::first("west"));
        ledger.apply_to_replica(&name, &ReplicaRecord::Opened(Vec::new()));
        let replica = ledger.replicas.0.get_mut(&name).unwrap();
        let worker = Identity {
            name: "w".into(),
            address: "w".into(),
            replica: name.clone(),
            incarnation: 1,
            threads: 1,
            memory_budget: 0,
        };
        Arc::make_mut(&mut replica.members).workers.push(worker);
        assert!(!ledger.replica(&name).is_awaited());
        ledger.builds.insert(
            name.team.clone(),
            Builder::default().start(&ledger, Default::default(), Default::default(), &[], &[], &Default::default()),
        );
        assert!(ledger.replica(&name).is_awaited());
        ledger.apply_to_replica(&name, &ReplicaRecord::Opened(Vec::new()));
        assert!(!ledger.replica(&name).paces_build());
    }

    /// A ledger with one table, which the team `west` has stopped after a batch of one slice in epoch 1.
    struct Stopped(Ledger);

    const TABLE: TableId = TableId(1);

    impl Stopped {
        fn new(backpressure: bool) -> Stopped {
            let mut it = Stopped(Ledger::default());
            let (altered, resumed) = Default::default();
            let rules = TableRules {
                id: TABLE,
                retention: None,
                altered,
                watermark_delay: None,
                watermark_idle: None,
                resumed,
                holds_errors: false,
                has_expiry: false,
                history: None,
            };
            it.0.tables.insert(TABLE, Table::new(rules));
            let settings = PoolSettings { backpressure, ..PoolSettings::default() };
            it.0.team_rules.push(TeamRules {
                name: TeamId::first("west"),
                settings,
                views: Default::default(),
                versions: Default::default(),
                ignored: Default::default(),
                starting_share: None,
                may_skip: false,
                owed_to_sinks: Default::default(),
                for_events: Default::default(),
                outlasting: Default::default(),
                replicates: false,
                forgetful: Vec::new(),
            });
            it.apply(ReplicaRecord::Opened(Vec::new()));
            it.write();
            it.stop();
            it
        }

        fn apply(&mut self, record: ReplicaRecord) {
            self.0.apply_to_replica(&Replica::first("west"), &record);
        }

        fn stop(&mut self) {
            let (generation, version) = (self.0.generation.next(), self.0.tables[&TABLE].rules.resumed);
            let (code, message) = Default::default();
            let stopped_tables = vec![StoppedTable { table: TABLE, code, message, generation, version, resumed: None }];
            let start = self.0.replica(&Replica::first("west")).checkpoint.epoch;
            self.apply(ReplicaRecord::Members(
                Members { generation, stopped_tables, start, ..Members::default() }.into(),
            ));
        }

        fn resume(&mut self) {
            let resumed = &mut self.0.tables.get_mut(&TABLE).unwrap().rules.resumed;
            *resumed = resumed.next();
        }

        /// Seals an epoch with one slice, which has as many rows as the epoch's number. Gives the slices that the team gets.
        fn write(&mut self) -> Vec<u32> {
            let epoch = Epoch(self.0.epochs.len() as u64 + 1);
            let object = ObjectKey { kind: Kind::Segment, born: epoch, nonce: 0 };
            let slice = Slice::new(Extent { object, offset: 0, len: 1 }, epoch.0 as u32, 0);
            let input = Input {
                table: TABLE,
                operation: Operation::Insert,
                slice,
                position: 0,
                watermark: None,
                replayed: None,
            };
            self.seal(vec![input])
        }

        fn seal(&mut self, inputs: Vec<Input>) -> Vec<u32> {
            let epoch = Epoch(self.0.epochs.len() as u64 + 1);
            let work = Work { epoch, time: freshet_protocol::Timestamp(epoch.0 as i64), inputs, ..Work::default() };
            self.0.feed_held(&self.0.tables_to_feed(), &work);
            self.0.epochs.push_back(work.into());
            self.0.replica(&Replica::first("west")).work(epoch).inputs.iter().map(|input| input.slice.rows).collect()
        }

        fn save(&mut self, epoch: u64) {
            self.apply(ReplicaRecord::Checkpoint(Checkpoint { epoch: Epoch(epoch), ..Checkpoint::default() }.into()));
        }
    }

    #[test]
    fn a_stopped_table_with_a_history_keeps_the_time_of_its_next_batch_and_is_saved_in_the_present() {
        let (mut it, west) = (Stopped::new(false), Replica::first("west"));
        it.0.tables.get_mut(&TABLE).unwrap().rules.history = Some(std::time::Duration::ZERO);
        it.seal(Vec::new());
        it.write();
        it.resume();
        assert_eq!([(); 3].map(|()| it.seal(Vec::new())), [vec![1], vec![3], vec![]]);
        let times = it.0.replica(&west).epochs_after(Epoch(0)).map(|work| work.held_since[0].1.sealed.0);
        assert_eq!(Vec::from_iter(times), [1, 1, 1, 1, 3, 6]);

        it.save(5);
        it.stop();
        it.resume();
        assert_eq!(it.seal(Vec::new()), [0; 0], "what is in the checkpoint is not fed again");
        assert!(!it.0.replica(&west).state.held.is_caught_up(TABLE));
        assert!(it.0.replica(&west).state.held.awaits_checkpoint(Epoch(5)));
        it.save(6);
        assert!(it.0.replica(&west).state.held.is_caught_up(TABLE));
    }

    #[test]
    fn idle_replica_stops_producers_no_more_and_catches_up_while_they_write() {
        assert!(Stopped::new(true).0.is_stopped(TABLE));
        let mut it = Stopped::new(false);
        assert!(!it.0.is_stopped(TABLE));
        assert_eq!(it.write(), [0; 0]);
        it.resume();
        assert_eq!([it.write(), it.write()], [vec![1, 2, 3], vec![4]]);

        // If it is stopped again, all that is not in its checkpoint is held, in order.
        it.stop();
        assert_eq!(it.write(), [0; 0]);
        it.resume();
        assert_eq!([it.write(), it.write(), it.write()], [vec![1, 2, 3, 4, 5, 6], vec![7], vec![8]]);
        assert!(!it.0.replica(&Replica::first("west")).state.held.is_caught_up(TABLE));
        it.save(6);
        assert!(it.0.replica(&Replica::first("west")).state.held.is_caught_up(TABLE));
    }
}
