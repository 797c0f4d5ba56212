//! What the log says of each pool. All pools follow the same epochs, each with its own members and checkpoints.
//!
//! - The default pool always exists. Any other begins from a checkpoint of the default pool, since the input of keyed
//!   tables is not kept, and from then on shares only the objects of that checkpoint with it.
//! - A pool takes no view before it has an epoch without any, in which it drops the default pool's state.
//! - No epoch leaves the ledger before every pool has a checkpoint at or after it.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

use freshet_protocol::gateway::{PoolRules, PoolSettings};
use freshet_protocol::status::Rebalance;
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Epoch, Name};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Ledger, Members, PoolRecord};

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
    /// The builds that it takes part in, as far as it may yet run their steps.
    pub builds: Vec<CatalogVersion>,
    /// The epoch that took away its last view.
    pub emptied: Epoch,
}

/// The ledger as one pool sees it: the common epochs, and its own members and checkpoint.
#[derive(Clone, Copy)]
pub struct PoolLedger<'a> {
    ledger: &'a Ledger,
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

    /// Whether a build is running that the pool takes part in.
    pub fn is_building(&self) -> bool {
        self.build.as_ref().is_some_and(|build| self.state.builds.contains(&build.version))
    }

    /// Leaves out the step of a build that only other pools take part in.
    fn own_part(&self, work: &'a Work) -> Cow<'a, Work> {
        match &work.build {
            Some(step) if !self.state.builds.contains(&step.version) => Cow::Owned(Work {
                build: None,
                built: work.catalog.version,
                quiet: work.inputs.is_empty(),
                ..work.clone()
            }),
            _ => Cow::Borrowed(work),
        }
    }
}

impl Ledger {
    /// The pool must be open.
    pub fn pool(&self, name: &str) -> PoolLedger<'_> {
        let state = if name == DEFAULT_POOL { &self.default_pool } else { &self.other_pools[name] };
        PoolLedger { ledger: self, state, members: &state.members, checkpoint: &state.checkpoint }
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

    fn pool_mut(&mut self, name: &str) -> Option<&mut PoolState> {
        if name == DEFAULT_POOL { Some(&mut self.default_pool) } else { self.other_pools.get_mut(name) }
    }

    /// Takes on the rules of the catalog version that begins with this epoch.
    pub(super) fn set_pool_rules(&mut self, rules: &[PoolRules], work: &Work) {
        let before = std::mem::replace(&mut self.pool_rules, rules.to_vec());
        for old in before.iter().filter(|old| !old.views.is_empty()) {
            if !self.has_views(&old.name) {
                self.pool_mut(&old.name).expect("a pool with views is open").emptied = work.epoch;
            }
        }
        for rules in rules.iter().filter(|rules| rules.builds) {
            self.pool_mut(&rules.name).expect("a pool that builds is open").builds.push(work.catalog.version);
        }
    }

    pub(super) fn apply_to_pool(&mut self, name: &Name, record: &PoolRecord) {
        const OPEN: &str = "only an open pool has records";
        match record {
            PoolRecord::Opened(stopped) => {
                let checkpoint = Arc::clone(&self.default_pool.checkpoint);
                let before = self.other_pools.remove(name).unwrap_or_default();
                let members = Arc::new(Members { stopped: stopped.clone(), ..Members::default() });
                let pool =
                    PoolState { opened: self.next_entry, forked: checkpoint.epoch, checkpoint, members, ..before };
                self.other_pools.insert(name.clone(), pool);
            }
            PoolRecord::Closed => {
                self.other_pools.remove(name);
            }
            PoolRecord::Checkpoint(checkpoint) => {
                let pool = self.pool_mut(name).expect(OPEN);
                pool.checkpoint.clone_from(checkpoint);
                pool.builds.retain(|build| *build > checkpoint.built);
            }
            PoolRecord::Members(members) => {
                assert!(members.generation > self.generation, "generation {} is not new", members.generation);
                self.generation = members.generation;
                self.pool_mut(name).expect(OPEN).members.clone_from(members);
            }
            PoolRecord::Rebalanced(rebalances) => {
                let listed = &mut self.pool_mut(name).expect(OPEN).rebalances;
                listed.extend(rebalances.iter().cloned());
                listed.drain(..listed.len().saturating_sub(REBALANCES_MAX));
            }
        }
    }
}
