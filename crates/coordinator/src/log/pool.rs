//! What the log says of each pool. All pools follow the same epochs, each with its own members and checkpoints.
//!
//! - The default pool always exists. Any other begins from a checkpoint of the default pool, since the input of keyed
//!   tables is not kept, and from then on shares only the objects of that checkpoint with it.
//! - A pool takes no view before it has an epoch without any, in which it drops the default pool's state.
//! - No epoch leaves the ledger before every pool has a checkpoint at or after it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use freshet_protocol::gateway::{Irreplaceable, PoolRules, PoolSettings};
use freshet_protocol::results::Failure;
use freshet_protocol::status::Rebalance;
use freshet_protocol::stop::{Culprit, StoppedTable};
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Epoch, Name, TableId, ViewId};
use serde::{Deserialize, Serialize};

use super::held::Held;
use super::{Build, Checkpoint, Ledger, Members, PoolRecord};

/// Listed in the status, for each pool.
const REBALANCES_MAX: usize = 64;

/// One pool's part of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolState {
    /// The number of the entry that opened it.
    pub opened: u64,
    /// The epoch of the default pool's checkpoint that it began from.
    pub forked: Epoch,
    pub checkpoint: Arc<Checkpoint>,
    pub members: Arc<Members>,
    pub rebalances: VecDeque<Rebalance>,
    /// The epoch that took away its last view.
    pub emptied: Epoch,
    /// The input of its stopped tables.
    pub held: Held,
    /// The views that it has lost since its checkpoint, each with the epoch from which it is gone.
    pub dropped: Vec<(Epoch, ViewId)>,
    /// As the last [`PoolRecord::Reached`].
    pub reached: CatalogVersion,
}

/// The ledger as one pool sees it: the common epochs, and its own members and checkpoint.
#[derive(Clone, Copy)]
pub struct PoolLedger<'a> {
    ledger: &'a Ledger,
    name: &'a str,
    pub state: &'a PoolState,
    pub members: &'a Arc<Members>,
    pub checkpoint: &'a Arc<Checkpoint>,
}

impl Deref for PoolLedger<'_> {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        self.ledger
    }
}

impl<'a> PoolLedger<'a> {
    /// Any epoch since the pool's checkpoint, as the pool runs it.
    pub fn work(&self, epoch: Epoch) -> Cow<'a, Work> {
        self.own_part(self.ledger.work(epoch))
    }

    /// As the pool runs them.
    pub fn epochs_after(&self, epoch: Epoch) -> impl Iterator<Item = Cow<'a, Work>> + use<'a> {
        let pool = *self;
        self.ledger.epochs_after(epoch).map(move |work| pool.own_part(work))
    }

    /// The catalog of the first epoch that is unfinished, if this one is the last that has finished.
    pub fn catalog_after(&self, computed: Epoch) -> CatalogVersion {
        self.ledger.epochs_after(computed).next().map_or(self.sealed().catalog, |work| work.catalog).version
    }

    /// What to record, if this epoch is the first that the pool has finished under its catalog.
    pub fn note_reached(&self, computed: Epoch) -> Option<PoolRecord> {
        let version = (computed > self.checkpoint.epoch).then(|| self.ledger.work(computed).catalog.version)?;
        (version > self.state.reached).then_some(PoolRecord::Reached(version))
    }

    pub fn settings(&self) -> PoolSettings {
        self.settings_of(self.name)
    }

    pub fn build(&self) -> Option<&'a Build> {
        self.ledger.builds.get(self.name)
    }

    pub fn is_building(&self) -> bool {
        self.build().is_some()
    }

    /// Whether the running build must keep this pool's pace. It need not once the pool has no members, and all of its views
    /// are stopped. To wait for such a pool would hold up the statement that began the build.
    pub fn paces_build(&self) -> bool {
        let is_given_up = self.name != DEFAULT_POOL && self.members.workers.is_empty() && !self.has_running_views();
        self.is_building() && !is_given_up
    }

    /// Whether a view or a build waits when the pool falls behind.
    pub fn is_awaited(&self) -> bool {
        self.has_running_views() || self.paces_build()
    }

    fn has_running_views(&self) -> bool {
        let mut views = self.rules_of(self.name).into_iter().flat_map(|rules| rules.views.iter());
        views.any(|view| !self.members.has_stopped(view))
    }

    /// Whether the newest catalog gives the pool this view.
    pub fn computes(&self, view: ViewId) -> bool {
        self.rules_of(self.name).is_some_and(|rules| rules.views.contains(view))
    }

    /// Whether stopping it could lose acknowledged rows.
    pub fn is_irreplaceable(&self, culprit: &Culprit) -> bool {
        self.rules_of(self.name).is_some_and(|PoolRules { irreplaceable, .. }| match culprit {
            Culprit::Views(views) => {
                views.iter().any(|view| self.computes(*view) && irreplaceable.views.contains(*view))
            }
            Culprit::Table(table) => self.tables.contains_key(table) && irreplaceable.tables.contains(table),
        })
    }

    /// Whether only other pools have the view, and this pool has not had it since its checkpoint.
    pub fn has_moved_away(&self, view: ViewId) -> bool {
        !self.computes(view)
            && self.pool_rules.iter().any(|rules| rules.views.contains(view))
            && !self.state.dropped.iter().any(|(_, dropped)| *dropped == view)
    }

    /// Whether these rules give the pool a view that has left it since its checkpoint.
    pub fn gets_back(&self, rules: &PoolRules) -> bool {
        self.state.dropped.iter().any(|(_, view)| rules.views.contains(*view) && !self.computes(*view))
    }

    /// Adds the step of the pool's build, and the held input of tables that are being resumed. Leaves out the input of
    /// stopped tables and builds.
    fn own_part(&self, work: &'a Work) -> Cow<'a, Work> {
        let mut own = match self.ledger.steps.get(&work.epoch).and_then(|steps| steps.get(self.name)) {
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
            own.inputs.retain(|input| !self.members.has_stopped_table(input.table));
            own.inputs.extend(self.state.held.fed_in(work.epoch));
            own.quiet = own.inputs.is_empty() && own.build.is_none();
            if let Some(step) = &mut own.build {
                step.inputs.retain(|input| !self.members.has_stopped_table(input.table));
            }
        }
        own
    }
}

impl Ledger {
    /// The pool must be open.
    pub fn pool(&self, name: &str) -> PoolLedger<'_> {
        let (name, state) = match self.other_pools.get_key_value(name) {
            Some((name, state)) => (&**name, state),
            None if name == DEFAULT_POOL => (DEFAULT_POOL, &self.default_pool),
            None => panic!("the pool {name} is not open"),
        };
        PoolLedger { ledger: self, name, state, members: &state.members, checkpoint: &state.checkpoint }
    }

    pub fn is_open(&self, pool: &str) -> bool {
        pool == DEFAULT_POOL || self.other_pools.contains_key(pool)
    }

    /// Every open pool, the default one first.
    pub fn pools(&self) -> impl Iterator<Item = &PoolState> {
        std::iter::once(&self.default_pool).chain(self.other_pools.values())
    }

    /// The epoch up to which no pool will run anything again.
    pub fn oldest_checkpoint(&self) -> Epoch {
        self.pools().map(|pool| pool.checkpoint.epoch).min().expect("there is a default pool")
    }

    /// `None` if the catalog does not mention the pool.
    pub fn rules_of(&self, pool: &str) -> Option<&PoolRules> {
        self.pool_rules.iter().find(|rules| *rules.name == *pool)
    }

    pub fn settings_of(&self, pool: &str) -> PoolSettings {
        let settings = self.rules_of(pool).map(|rules| rules.settings).unwrap_or_default();
        PoolSettings { backpressure: settings.backpressure || pool == DEFAULT_POOL, ..settings }
    }

    pub fn has_views(&self, pool: &str) -> bool {
        self.rules_of(pool).is_some_and(|rules| !rules.views.is_empty())
    }

    /// Whether the next epoch may give the pool a view.
    pub fn can_take_views(&self, pool: &str) -> bool {
        pool == DEFAULT_POOL || self.other_pools.get(pool).is_some_and(|pool| pool.forked < self.sealed().epoch)
    }

    /// Whether these rules would give a pool back a view that has left it, before it has lifted that view's stop.
    pub fn revives_stop(&self, rules: &PoolRules) -> bool {
        let Some(pool) = self.is_open(&rules.name).then(|| self.pool(&rules.name)) else { return false };
        pool.members.stopped.iter().any(|stop| rules.views.contains(stop.view) && !pool.computes(stop.view))
    }

    /// Whether the table takes no batches: a pool has stopped it, and either holds producers back or can hold no more input.
    pub fn is_stopped(&self, table: TableId) -> bool {
        let refuses = |(name, pool): (&Name, &PoolState)| {
            pool.members.has_stopped_table(table) && (self.settings_of(name).backpressure || pool.held.is_full(table))
        };
        self.default_pool.members.has_stopped_table(table) || self.other_pools.iter().any(refuses)
    }

    /// Whether `RESUME` has been said of a table since it was stopped.
    pub fn is_resuming(&self, stop: &StoppedTable) -> bool {
        stop.is_stopped() && self.tables.get(&stop.table).is_some_and(|table| table.rules.resumed > stop.version)
    }

    /// The tables that are being resumed, and have input that no epoch has been fed yet.
    pub fn tables_to_feed(&self) -> Vec<TableId> {
        let stops = self.pools().flat_map(|pool| pool.members.stopped_tables.iter().map(move |stop| (pool, stop)));
        let due = stops.filter(|(pool, stop)| self.is_resuming(stop) && pool.held.is_waiting(stop.table));
        due.map(|(_, stop)| stop.table).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Holds an epoch's input to stopped tables, feeds it some held input of these tables, and lets go of that of dropped
    /// tables.
    pub(super) fn feed_held(&mut self, tables: &[TableId], work: &Work) {
        for pool in std::iter::once(&mut self.default_pool).chain(self.other_pools.values_mut()) {
            pool.held.retain_tables(|table| self.tables.contains_key(&table));
            for stop in pool.members.stopped_tables.iter().filter(|stop| stop.is_stopped()) {
                let is_resuming = self.tables.get(&stop.table).is_some_and(|table| table.rules.resumed > stop.version);
                pool.held.hold(stop.table, work, is_resuming);
                if is_resuming && tables.contains(&stop.table) {
                    pool.held.feed(stop.table, work.epoch);
                }
            }
        }
    }

    fn pool_mut(&mut self, name: &str) -> Option<&mut PoolState> {
        if name == DEFAULT_POOL { Some(&mut self.default_pool) } else { self.other_pools.get_mut(name) }
    }

    /// Takes on the rules of the catalog version that begins with this epoch.
    pub(super) fn set_pool_rules(&mut self, rules: &[PoolRules], work: &Work) {
        let before = std::mem::replace(&mut self.pool_rules, rules.to_vec());
        for new in &mut self.pool_rules {
            // Taking a retention away brings no row back, so a view stays irreplaceable for as long as it exists.
            let Some(Irreplaceable { views, tables }) =
                before.iter().find(|old| old.name == new.name).map(|old| &old.irreplaceable)
            else {
                continue;
            };
            let kept: Vec<_> =
                views.difference(&new.irreplaceable.views).filter(|view| new.views.contains(*view)).collect();
            if !kept.is_empty() {
                let all: BTreeSet<_> = new.irreplaceable.views.iter().chain(kept).collect();
                new.irreplaceable.views = all.into_iter().collect();
                new.irreplaceable.tables.extend(tables);
            }
        }
        for old in before.iter().filter(|old| !old.views.is_empty()) {
            let left = self.rules_of(&old.name).map(|rules| rules.views.clone()).unwrap_or_default();
            let dropped = old.views.difference(&left).map(|view| (work.epoch, view));
            self.pool_mut(&old.name).expect("a pool with views is open").dropped.extend(dropped);
            if !self.has_views(&old.name) {
                self.pool_mut(&old.name).expect("a pool with views is open").emptied = work.epoch;
            }
        }
    }

    /// From this epoch on, the pool's build of that version makes nothing for older views.
    pub(super) fn note_given_up(&mut self, pool: &str, epoch: Epoch, build: CatalogVersion) {
        if let Some(pool) = self.pool_mut(pool) {
            pool.dropped.push((epoch, ViewId::of_given_up(build)));
        }
    }

    pub(super) fn apply_to_pool(&mut self, name: &Name, record: &PoolRecord) {
        const OPEN: &str = "only an open pool has records";
        match record {
            PoolRecord::Opened(stopped) => {
                let checkpoint = Arc::clone(&self.default_pool.checkpoint);
                let before = self.other_pools.remove(name).unwrap_or_default();
                let stopped_tables = self.default_pool.members.stopped_tables.clone();
                // The checkpoint has no state for the views that were dropped since, and their epochs are run again.
                let dropped = before.dropped.iter().map(|&(_, view)| Failure::dropped(view));
                let stopped = dropped.chain(stopped.iter().cloned()).map(|failure| (failure.view, failure));
                let stopped = BTreeMap::from_iter(stopped).into_values().collect();
                let members = Arc::new(Members { stopped, stopped_tables, ..Members::default() });
                let held = self.default_pool.held.fork();
                let pool = PoolState {
                    opened: self.next_entry,
                    forked: checkpoint.epoch,
                    checkpoint,
                    members,
                    held,
                    reached: CatalogVersion::default(),
                    ..before
                };
                self.other_pools.insert(name.clone(), pool);
            }
            PoolRecord::Closed => {
                self.other_pools.remove(name);
                self.builds.remove(name);
            }
            PoolRecord::Checkpoint(checkpoint) => {
                let pool = self.pool_mut(name).expect(OPEN);
                pool.checkpoint.clone_from(checkpoint);
                pool.held.saved(checkpoint.epoch);
                pool.dropped.retain(|(epoch, _)| *epoch > checkpoint.epoch);
            }
            PoolRecord::Members(members) => {
                assert!(members.generation > self.generation, "generation {} is not new", members.generation);
                self.generation = members.generation;
                let replayed: Vec<Arc<Work>> = self.epochs_after(members.start).cloned().collect();
                let pool = self.pool_mut(name).expect(OPEN);
                pool.members.clone_from(members);
                pool.held.follow(&members.stopped_tables, replayed.iter().map(|work| &**work));
            }
            PoolRecord::Reached(version) => self.pool_mut(name).expect(OPEN).reached = *version,
            PoolRecord::Rebalanced(rebalances) => {
                let listed = &mut self.pool_mut(name).expect(OPEN).rebalances;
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
    use freshet_protocol::work::{Input, Operation, Slice};
    use freshet_protocol::{Extent, Kind, ObjectKey};

    use super::*;
    use crate::log::ledger::Table;
    use crate::seal::Builder;

    #[test]
    fn a_pool_that_begins_again_does_not_compute_a_view_that_was_dropped_since_its_checkpoint() {
        let (mut ledger, name) = (Ledger::default(), Name::from("west"));
        ledger.apply_to_pool(&name, &PoolRecord::Opened(Vec::new()));
        for (epoch, views) in [(5, &[1, 2][..]), (9, &[2])] {
            let (views, settings) = (views.iter().copied().map(ViewId).collect(), PoolSettings::default());
            let rules = PoolRules {
                name: name.clone(),
                settings,
                views,
                versions: Default::default(),
                replicates: false,
                forgetful: Vec::new(),
                irreplaceable: Default::default(),
            };
            ledger.set_pool_rules(&[rules], &Work { epoch: Epoch(epoch), ..Work::default() });
        }
        ledger.apply_to_pool(&name, &PoolRecord::Opened(vec![Failure::stopped(ViewId(2), "pool_too_far_behind", "")]));
        let members = ledger.pool(&name).members;
        assert!(members.has_stopped(ViewId(1)) && members.has_stopped(ViewId(2)));
    }

    #[test]
    fn dead_pool_holds_build_only_until_its_max_lag_even_if_no_view_of_it_runs() {
        let (mut ledger, name) = (Ledger::default(), Name::from("west"));
        ledger.apply_to_pool(&name, &PoolRecord::Opened(Vec::new()));
        let pool = ledger.other_pools.get_mut(&name).unwrap();
        let worker = Identity {
            name: "w".into(),
            address: "w".into(),
            pool: name.clone(),
            incarnation: 1,
            threads: 1,
            memory_budget: 0,
        };
        Arc::make_mut(&mut pool.members).workers.push(worker);
        assert!(!ledger.pool(&name).is_awaited());
        ledger.builds.insert(
            name.clone(),
            Builder::default().start(&ledger, Default::default(), Default::default(), &[], &[], &Default::default()),
        );
        assert!(ledger.pool(&name).is_awaited());
        ledger.apply_to_pool(&name, &PoolRecord::Opened(Vec::new()));
        assert!(!ledger.pool(&name).paces_build());
    }

    /// A ledger with one table, which the pool `west` has stopped after a batch of one slice in epoch 1.
    struct Stopped(Ledger);

    const TABLE: TableId = TableId(1);

    impl Stopped {
        fn new(backpressure: bool) -> Stopped {
            let mut it = Stopped(Ledger::default());
            let (altered, resumed) = Default::default();
            let rules =
                TableRules { id: TABLE, retention: None, altered, watermark_delay: None, resumed, holds_errors: false };
            it.0.tables.insert(TABLE, Table::new(rules));
            let settings = PoolSettings { backpressure, ..PoolSettings::default() };
            it.0.pool_rules.push(PoolRules {
                irreplaceable: Irreplaceable::default(),
                name: "west".into(),
                settings,
                views: Default::default(),
                versions: Default::default(),
                replicates: false,
                forgetful: Vec::new(),
            });
            it.apply(PoolRecord::Opened(Vec::new()));
            it.write();
            it.stop();
            it
        }

        fn apply(&mut self, record: PoolRecord) {
            self.0.apply_to_pool(&"west".into(), &record);
        }

        fn stop(&mut self) {
            let (generation, version) = (self.0.generation.next(), self.0.tables[&TABLE].rules.resumed);
            let (code, message) = Default::default();
            let stopped_tables = vec![StoppedTable { table: TABLE, code, message, generation, version, resumed: None }];
            let start = self.0.pool("west").checkpoint.epoch;
            self.apply(PoolRecord::Members(Members { generation, stopped_tables, start, ..Members::default() }.into()));
        }

        fn resume(&mut self) {
            let resumed = &mut self.0.tables.get_mut(&TABLE).unwrap().rules.resumed;
            *resumed = resumed.next();
        }

        /// Seals an epoch with one slice, which has as many rows as the epoch's number. Gives the slices that the pool gets.
        fn write(&mut self) -> Vec<u32> {
            let epoch = Epoch(self.0.epochs.len() as u64 + 1);
            let object = ObjectKey { kind: Kind::Segment, born: epoch, nonce: 0 };
            let slice = Slice { extent: Extent { object, offset: 0, len: 1 }, rows: epoch.0 as u32, bytes: 0 };
            let input = Input {
                table: TABLE,
                operation: Operation::Insert,
                slice,
                position: 0,
                watermark: None,
                replayed: None,
            };
            let work = Work { epoch, inputs: vec![input], ..Work::default() };
            self.0.feed_held(&self.0.tables_to_feed(), &work);
            self.0.epochs.push_back(work.into());
            self.0.pool("west").work(epoch).inputs.iter().map(|input| input.slice.rows).collect()
        }

        fn save(&mut self, epoch: u64) {
            self.apply(PoolRecord::Checkpoint(Checkpoint { epoch: Epoch(epoch), ..Checkpoint::default() }.into()));
        }
    }

    #[test]
    fn idle_pool_stops_producers_no_more_and_catches_up_while_they_write() {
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
        assert!(!it.0.pool("west").state.held.is_caught_up(TABLE));
        it.save(6);
        assert!(it.0.pool("west").state.held.is_caught_up(TABLE));
    }
}
