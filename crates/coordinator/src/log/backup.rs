//! Copies a cluster's store while the cluster runs, and makes a new cluster of such a copy.
//!
//! A backup is laid out as a store whose log consists of snapshots alone. So the code that loads a log reads it, and
//! the collector both names what must be copied and clears out what only earlier backups needed.
//!
//! - A snapshot is written after all objects that it refers to, so an interrupted backup leaves the last one intact.
//! - The cluster knows nothing of a backup, and goes on collecting. If an object is gone before it has been copied,
//!   the backup moves on to a newer ledger, which does not need it.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_protocol::gateway::Sealed;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Kind, ObjectKey, Timestamp};
use freshet_store::{ClusterId, Found, Identity, OpenError, Store, StoreError};
use futures::{StreamExt, stream};

use super::{Checkpoint, Collector, Ledger, Log, Members, SNAPSHOTS, path};
use crate::Config;

/// Objects in flight. Each is held in memory whole.
const COPIES_MAX: usize = 8;

/// Why there is no backup, or no restored store.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the store to copy holds neither a cluster nor a finished backup")]
    NothingToCopy,
    #[error("{0} is in use for something else. Give an empty directory or prefix")]
    Occupied(String),
    #[error("the backup is newer than the store, which must be an old copy. Give an empty directory or prefix")]
    Ahead,
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What a backup or a restore has done.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Copied {
    /// The copy holds every batch up to this epoch of its source, and none after it.
    pub epoch: Epoch,
    /// Not counting those that the destination had already.
    pub objects: u64,
    pub bytes: u64,
}

/// Brings the backup at `to` up to date with the store at `from`. It then holds every batch acknowledged before the call.
pub async fn back_up(from: &str, to: &str) -> Result<Copied, BackupError> {
    let (source, cluster) = open_source(from).await?;
    let (backup, purpose) = (Found::at(to).await?, Identity::Backup { of: cluster });
    if backup.place == source.place || backup.claim(purpose.clone()).await? != purpose {
        return Err(BackupError::Occupied(to.to_owned()));
    }
    backup.raise_format(source.format.expect("it has an identity")).await?;
    extend_backup(&usual_config(), &source.store, &backup.store).await
}

/// As [`back_up`], between stores that are known to be fit for it. `config` is that of the cluster's coordinators.
pub async fn extend_backup(config: &Config, from: &Store, to: &Store) -> Result<Copied, BackupError> {
    let log = log_of(config, to);
    let earlier = log.numbers(SNAPSHOTS).await;
    let (ledger, copied) = copy_live_objects(config, from, to).await?;
    if ledger.next_entry == 0 {
        return Err(BackupError::NothingToCopy);
    }
    if earlier.last() > Some(&ledger.next_entry) {
        return Err(BackupError::Ahead);
    }
    to.set(&path(SNAPSHOTS, ledger.next_entry), &ledger).await;

    let older = earlier.into_iter().filter(|number| *number < ledger.next_entry);
    to.delete(older.map(|number| path(SNAPSHOTS, number)).collect()).await;
    let mut collector = Collector::new(log, config.orphan_epochs);
    collector.collect(&ledger).await?;
    collector.delete_garbage().await;
    Ok(copied)
}

/// Makes `to` the store of a new cluster, from a backup or from any other copy of a store. `now` is the time of day.
pub async fn restore(from: &str, to: &str, now: Timestamp) -> Result<Copied, BackupError> {
    let ((source, _), config) = (open_source(from).await?, usual_config());
    if log_of(&config, &source.store).load().await?.next_entry == 0 {
        return Err(BackupError::NothingToCopy);
    }
    let restored = Found::at(to).await?;
    if restored.claim(Identity::Restoring).await? != Identity::Restoring {
        return Err(BackupError::Occupied(to.to_owned()));
    }
    restored.raise_format(source.format.expect("it has an identity")).await?;
    // An earlier attempt may have got as far as its snapshot.
    let stale = log_of(&config, &restored.store).numbers(SNAPSHOTS).await;
    restored.store.delete(stale.into_iter().map(|number| path(SNAPSHOTS, number)).collect()).await;

    let (mut ledger, copied) = copy_live_objects(&config, &source.store, &restored.store).await?;
    ledger.begin_new_cluster(now);
    restored.store.set(&path(SNAPSHOTS, ledger.next_entry), &ledger).await;
    restored.become_new_cluster().await;
    Ok(copied)
}

async fn open_source(location: &str) -> Result<(Found, ClusterId), BackupError> {
    let source = Found::at(location).await?;
    match source.identity {
        Some(Identity::Cluster { id, .. } | Identity::Backup { of: id }) => {
            // So that the copy is in the same format, and the build that made the original can run on it.
            source.put_format_in_use().await?;
            Ok((source, id))
        }
        Some(Identity::Restoring) | None => Err(BackupError::NothingToCopy),
    }
}

fn usual_config() -> Config {
    Config::new("".into(), "".into())
}

fn log_of(config: &Config, store: &Store) -> Log {
    Log { store: store.clone(), block_entries: config.log_block_entries }
}

/// Gives a ledger that is at least as new as the call, once all that it refers to is in `to`.
async fn copy_live_objects(config: &Config, from: &Store, to: &Store) -> Result<(Ledger, Copied), StoreError> {
    let mut present = BTreeSet::new();
    for kind in Kind::ALL {
        present.extend(to.list_objects(kind).await);
    }
    let log = log_of(config, from);
    let mut collector = Collector::new(log.clone(), config.orphan_epochs);
    let (mut copied, mut vanished) = (Copied::default(), Vec::new());
    loop {
        let ledger = log.load().await?;
        let errors = match collector.live(&ledger).await {
            Ok(live) => copy_objects(from, to, live, &mut present, &mut copied).await,
            Err(error) => vec![error],
        };
        if errors.is_empty() {
            let epoch = ledger.sealed().epoch;
            return Ok((ledger, Copied { epoch, ..copied }));
        }
        // The collector deletes only what no later ledger refers to. So an object that two ledgers miss is lost.
        if let Some(lost) = errors.iter().find(|error| vanished.contains(*error)) {
            return Err(lost.clone());
        }
        tracing::info!(objects = errors.len(), "some objects were collected meanwhile; going on to a newer epoch");
        vanished = errors;
    }
}

/// Copies those of the objects that are not yet `present`, and gives the errors of those that can't be read.
async fn copy_objects(
    from: &Store,
    to: &Store,
    objects: BTreeSet<ObjectKey>,
    present: &mut BTreeSet<ObjectKey>,
    copied: &mut Copied,
) -> Vec<StoreError> {
    let mut wanted: Vec<ObjectKey> = objects.difference(present).copied().collect();
    // Young objects are the first to become garbage, and the input may be large and is mostly kept for long.
    wanted.sort_by_key(|key| (key.kind == Kind::Segment, std::cmp::Reverse(key.born)));
    let copy = |key| async move { (key, from.copy_object(key, to).await) };
    let (mut copies, mut errors) = (stream::iter(wanted).map(copy).buffer_unordered(COPIES_MAX), Vec::new());
    while let Some((key, outcome)) = copies.next().await {
        match outcome {
            Ok(bytes) => {
                present.insert(key);
                copied.objects += 1;
                copied.bytes += bytes;
            }
            Err(error) => errors.push(error),
        }
    }
    errors
}

impl Ledger {
    /// Forgets the original's workers, and renumbers the epochs that may yet be run.
    ///
    /// The original goes on counting epochs, and its subscribers may come here with any of them. So the newest epoch
    /// gets the number of milliseconds since 1970, which no cluster that began earlier will ever reach: each seals far
    /// fewer than 1,000 epochs a second. All other epochs are forgotten, and who resumes from one gets a snapshot.
    ///
    /// To a worker it is as if many empty epochs had come just before its checkpoint. So epochs that are only recalled
    /// as being in the past keep their numbers, as do all that are stored outside the ledger.
    fn begin_new_cluster(&mut self, now: Timestamp) {
        let newest = self.sealed();
        let shift = (now.0.max(0) as u64 / 1000).saturating_sub(newest.epoch.0);
        let oldest_unpaged = self.epochs.front().map_or(newest.epoch.next(), |work| work.epoch);
        let renumber = |epoch: Epoch| Epoch(epoch.0 + shift);
        // Pages keep their numbers, so only what points beyond them changes.
        let renumber_unpaged = |epoch: Epoch| if epoch >= oldest_unpaged { renumber(epoch) } else { epoch };

        self.recent = [Sealed { epoch: renumber(newest.epoch), ..newest }].into();
        for work in &mut self.epochs {
            *work = Arc::new(Work { epoch: renumber(work.epoch), ..Work::clone(work) });
        }
        if let Some(build) = &mut self.build {
            build.since = renumber_unpaged(build.since);
            build.cursor.0 = renumber_unpaged(build.cursor.0);
        }
        for pool in std::iter::once(&mut self.default_pool).chain(self.other_pools.values_mut()) {
            let epoch = renumber(pool.checkpoint.epoch);
            pool.checkpoint = Arc::new(Checkpoint { epoch, ..Checkpoint::clone(&pool.checkpoint) });
            pool.forked = renumber(pool.forked);
            pool.emptied = renumber(pool.emptied);
            pool.rebalances.clear();
            pool.held = pool.held.fork();
            pool.dropped.iter_mut().for_each(|(epoch, _)| *epoch = renumber(*epoch));
            let Members { workers, owners, topology, .. } = Members::default();
            pool.members = Arc::new(Members { workers, owners, topology, ..Members::clone(&pool.members) });
        }
        self.yielded = None;
    }
}
