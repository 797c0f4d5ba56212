//! Keeps the collector from deleting what a running backup has yet to copy.
//!
//! A lease is an empty object whose name says what it claims, so the collector only lists leases, and never has to read
//! a file that another user has made. They are in the log's folder, which is short and is certain to be the cluster's own.
//!
//! - A backup renews its lease under a new name. The collector deletes each name after some of its own rounds, so a lease
//!   ends if its backup dies, and no two clocks are compared.
//! - No backup is wrong for want of a lease. If an object has gone, it moves on to a newer ledger.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::{Kind, ObjectKey};
use freshet_store::Store;
use tokio::time::{sleep, timeout};

use super::ENTRIES;

const PREFIX: &str = "lease-";
/// A name counts in this many of the collector's rounds. A backup writes one for each round's interval, so it may miss a few.
pub(super) const LEASE_ROUNDS: u32 = 6;
/// A listing that is under way may miss the newest name, so the one before it stays too.
const NAMES_KEPT: usize = 2;

/// What a backup may need.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Claim {
    /// Where its ledger ends. What was garbage by then is not claimed, so backups that follow each other without a break
    /// do not keep anything for ever.
    next_entry: u64,
    /// For each of [`Kind::ALL`], only objects that were born before this epoch are claimed. So the store grows by about its
    /// size at the most, however long the backup takes.
    born_before: [u64; Kind::ALL.len()],
}

impl Claim {
    /// For a backup that has yet to find out what it needs.
    pub const ALL: Claim = Claim { next_entry: 0, born_before: [u64::MAX; _] };

    /// Covers these objects of the ledger that ends at `next_entry`.
    pub fn of<'a>(next_entry: u64, objects: impl Iterator<Item = &'a ObjectKey> + Clone) -> Claim {
        let of_kind = |kind| objects.clone().filter(|key| key.kind == kind).map(|key| key.born.0 + 1).max();
        Claim { next_entry, born_before: Kind::ALL.map(|kind| of_kind(kind).unwrap_or(0)) }
    }

    /// `judged_at` is where a ledger ended that did not need the object.
    pub fn covers(&self, key: ObjectKey, judged_at: u64) -> bool {
        let is_old_enough = |(kind, before): (Kind, u64)| key.kind == kind && key.born.0 < before;
        judged_at > self.next_entry && Kind::ALL.into_iter().zip(self.born_before).any(is_old_enough)
    }

    fn name(&self, nonce: u64) -> String {
        let numbers = [nonce, self.next_entry].into_iter().chain(self.born_before);
        format!("{PREFIX}{}", Vec::from_iter(numbers.map(|number| format!("{number:x}"))).join("-"))
    }

    fn parse(name: &str) -> Option<Claim> {
        let numbers = name.strip_prefix(PREFIX)?.split('-').map(|number| u64::from_str_radix(number, 16).ok());
        match numbers.collect::<Option<Vec<_>>>()?[..] {
            [_nonce, next_entry, ref born_before @ ..] => {
                Some(Claim { next_entry, born_before: born_before.try_into().ok()? })
            }
            _ => None,
        }
    }
}

/// A backup's side of its lease.
pub(super) struct Lease {
    /// `None` if the store has no collector.
    store: Option<Store>,
    interval: Duration,
    /// Of the names that may exist, oldest first.
    paths: VecDeque<String>,
    /// Why the last renewal failed, as it does for one who may only read the store.
    pub refusal: Option<String>,
}

impl Lease {
    /// For reading a store from which nothing is being deleted.
    pub fn none() -> Lease {
        Lease { store: None, interval: Duration::MAX, paths: VecDeque::new(), refusal: None }
    }

    /// `interval` is the least time between two rounds of the store's collector. A store that has had no leader, as a
    /// backup has not, is left as it is.
    pub async fn on(store: &Store, interval: Duration) -> Lease {
        Lease { store: store.leader().await.map(|_| store.clone()), interval, ..Lease::none() }
    }

    /// Makes the claim, and then keeps it up while the work is done.
    pub async fn hold<T>(&mut self, claim: Claim, work: impl Future<Output = T>) -> T {
        self.renew(claim).await;
        let renewing = async {
            loop {
                sleep(self.interval).await;
                self.renew(claim).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = renewing => never,
        }
    }

    async fn renew(&mut self, claim: Claim) {
        let Some(store) = &self.store else { return };
        let path = format!("{ENTRIES}/{}", claim.name(store.nonce()));
        self.paths.push_back(path.clone());
        let written = timeout(2 * self.interval, store.try_touch(&path)).await;
        match written.unwrap_or_else(|_| Err("the store does not answer".to_owned())) {
            Ok(()) => {
                self.refusal = None;
                self.delete_all_but(NAMES_KEPT).await;
            }
            Err(refusal) => {
                if self.refusal.is_none() {
                    tracing::info!(%refusal, "can't write a lease, so the backup must outrun the garbage collector");
                }
                // If it has landed all the same, the collector deletes it.
                self.paths.pop_back();
                self.refusal = Some(refusal);
            }
        }
    }

    pub async fn release(mut self) {
        self.delete_all_but(0).await;
    }

    async fn delete_all_but(&mut self, kept: usize) {
        let paths: Vec<_> = self.paths.drain(..self.paths.len().saturating_sub(kept)).collect();
        if let Some(store) = self.store.as_ref().filter(|_| !paths.is_empty()) {
            _ = timeout(self.interval, store.delete(paths)).await;
        }
    }
}

/// The collector's side: in how many rounds it has seen each name.
#[derive(Default)]
pub(super) struct Leases(BTreeMap<String, u32>);

impl Leases {
    /// Gives the claims that count in this round, and deletes the leases that have ended.
    pub async fn review(&mut self, store: &Store) -> Vec<Claim> {
        let names = store.list(ENTRIES).await.into_iter().filter(|name| name.starts_with(PREFIX));
        self.0 = names.map(|name| (name.clone(), self.0.get(&name).unwrap_or(&0) + 1)).collect();
        let (ended, valid): (Vec<_>, Vec<_>) = self.0.iter().partition(|(_, rounds)| **rounds > LEASE_ROUNDS);
        if !ended.is_empty() {
            store.delete(ended.iter().map(|(name, _)| format!("{ENTRIES}/{name}")).collect()).await;
        }
        valid.iter().filter_map(|(name, _)| Claim::parse(name)).collect()
    }
}
