//! What entries do to pools.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const REBALANCES_MAX: usize = 64;

impl Ledger {
    pub(crate) fn pool(&self, name: &str) -> Option<&PoolState> {
        if name == DEFAULT_POOL { Some(&self.default_pool) } else { self.other_pools.get(name) }
    }

    pub(crate) fn pools(&self) -> impl Iterator<Item = &PoolState> {
        std::iter::once(&self.default_pool).chain(self.other_pools.values())
    }

    pub(crate) fn rules_of(&self, pool: &str) -> Option<&PoolRules> {
        self.pool_rules.iter().find(|rules| *rules.name == *pool)
    }

    pub(crate) fn has_views(&self, pool: &str) -> bool {
        self.rules_of(pool).is_some_and(|rules| !rules.views.is_empty())
    }

    pub(crate) fn feed_held(&mut self, tables: &[TableId], work: &Work) {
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

    pub(crate) fn pool_mut(&mut self, name: &str) -> Option<&mut PoolState> {
        if name == DEFAULT_POOL { Some(&mut self.default_pool) } else { self.other_pools.get_mut(name) }
    }

    pub(crate) fn set_pool_rules(&mut self, rules: &[PoolRules], work: &Work) {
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

    pub(crate) fn note_given_up(&mut self, pool: &str, epoch: Epoch, build: CatalogVersion) {
        if let Some(pool) = self.pool_mut(pool) {
            pool.dropped.push((epoch, ViewId::of_given_up(build)));
        }
    }

    pub(crate) fn apply_to_pool(&mut self, name: &Name, record: &PoolRecord) {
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
                assert!(members.generation > self.generation, "generation {} is not new", members.generation.0);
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
