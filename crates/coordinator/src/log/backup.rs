//! Copies a cluster's store while the cluster runs, and makes a new cluster of such a copy.
//!
//! A backup is laid out as a store whose log consists of snapshots alone. So the code that loads a log reads it, and
//! the collector both names what must be copied and clears out what only earlier backups needed.
//!
//! - A snapshot is written after all objects that it refers to, so an interrupted backup leaves the last one intact.
//! - A [`Lease`] keeps the cluster's collector from what the backup needs. If an object is gone all the same, as when the
//!   backup may not write to the store or was paused, the backup moves on to a newer ledger, which does not need it.
//! - Every object is verified, whether it is copied or the backup has it already. A restore verifies all of them before it writes anything.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::Sealed;
use freshet_protocol::team::Twin;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Kind, ObjectKey, PublicEpoch, RESTORE_LEAP_MIN, Timestamp};
use freshet_store::{ClusterId, Found, Identity, OpenError, Store, StoreError};
use futures::future::select_all;
use futures::{StreamExt, stream};

use super::lease::{Claim, Lease};
use super::{Checkpoint, Collector, Ledger, Log, Members, SNAPSHOTS, path};
use crate::Config;

/// Objects in flight. Each is held in memory whole.
const COPIES_MAX: usize = 8;
/// A backup that can't write its lease gives up after so many rounds in a row that have come no closer to its end.
const FUTILE_ROUNDS_MAX: u32 = 5;
/// A restored cluster's public numbers skip as many as the original would in an outage of 100 days. They stay below 2^53, and so are
/// exact in JavaScript, for about a thousand restores of one restored cluster from another.
const PUBLIC_GAP: u64 = 100 * 24 * 3600 * 1_000_000;
/// The number of a restored cluster's first entry. All restores into a store compete for the snapshot of that number.
const RESTORED_NEXT_ENTRY: u64 = 1;

/// A backup or a restore ends with an error once one of its stores has failed for this long, as a full one does.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Why there is no backup, or no restored store.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the store to copy holds neither a cluster nor a finished backup")]
    NothingToCopy,
    #[error("{0} is in use for something else. Give an empty directory or prefix")]
    Occupied(String),
    #[error("the backup is newer than the store, which must be an old copy. Give an empty directory or prefix")]
    Ahead,
    #[error("another restore into {0} has finished first, and the store holds what that one restored")]
    Overtaken(String),
    #[error("{location} can't be restored, because {}. Nothing was written", flaw(.error))]
    Unsound { location: String, error: StoreError },
    #[error("gave up on {place} after {PATIENCE:?}, because {trouble}. Run this again once that is mended")]
    Failing { place: String, trouble: String },
    #[error(
        "the cluster deletes objects faster than they can be copied, and the lease that would keep them can't be written ({0}). \
         Let this command write and delete log/lease-* in the cluster's store"
    )]
    Outrun(String),
    #[error("a coordinator is still writing to {0}. Stop all nodes, and run this again. Nothing was written")]
    Running(String),
    #[error(
        "a coordinator wrote to {from} meanwhile, so {to} may lack batches. Delete it, stop all nodes, and run this again"
    )]
    WentOn { from: String, to: String },
    #[error("the cluster's time is not ahead of this machine's clock, so there is nothing to set. Nothing was written")]
    NotAhead,
    #[error(
        "the cluster's time is {} s ahead of this machine's clock, but the store has kept nothing from before that. If this \
         clock is right, restore a backup from before the leap. Nothing was written",
        .0.as_secs()
    )]
    Unpinned(Duration),
    #[error(
        "since the leap, a keyed table was altered and then a pool was divided into teams, which can't be replayed. Restore a \
         backup from before the leap. Nothing was written"
    )]
    Unreplayable,
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What is wrong with an object, without the advice to restore it from a backup.
fn flaw(error: &StoreError) -> String {
    match error {
        StoreError::Missing(path) => format!("it lacks the object {path}"),
        StoreError::Damaged { path, reason } => format!("its object {path} is damaged ({reason})"),
        other => other.to_string(),
    }
}

/// A store of an earlier format, as it would be after an upgrade.
pub struct Imported {
    pub ledger: Ledger,
    /// Has the catalogs, pages and indexes that the ledger refers to. Its other objects are in the earlier store.
    pub rewritten: Store,
    pub rewritten_keys: BTreeSet<ObjectKey>,
}

/// What is copied.
#[derive(Clone, Copy)]
struct Source<'a> {
    store: &'a Store,
    imported: Option<&'a Imported>,
    /// A restore is the way to save what is left of a log that has lost its end. A backup must not pass that off as whole.
    may_be_shortened: bool,
}

impl Source<'_> {
    fn store_of(&self, key: ObjectKey) -> &Store {
        self.imported.filter(|it| it.rewritten_keys.contains(&key)).map_or(self.store, |it| &it.rewritten)
    }
}

/// What a backup or a restore has done.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Copied {
    /// The copy holds every batch up to this epoch of its source, and none after it.
    pub epoch: Epoch,
    pub public_epoch: PublicEpoch,
    /// Not counting those that the destination had already.
    pub objects: u64,
    pub bytes: u64,
    /// How many objects of the earlier backup were found damaged, and were copied again if they are still needed.
    pub damaged: u64,
}

/// Brings the backup at `to` up to date with the store at `from`. It then holds every batch acknowledged before the call.
///
/// It also reads the objects that the backup has already, and replaces those that are damaged. `cache_folder` says where a
/// coordinator of this cluster would have its bookmark on this machine.
pub async fn back_up(
    from: &str,
    to: &str,
    cache_folder: impl FnOnce(ClusterId) -> PathBuf + Send + 'static,
) -> Result<Copied, BackupError> {
    let source = Found::unless_failing_for(from, PATIENCE).await?;
    let cluster = cluster_of(&source)?;
    let (backup, purpose) = (Found::unless_failing_for(to, PATIENCE).await?, Identity::Backup { of: cluster });
    unless_failing(&[&source, &backup], async {
        if backup.place == source.place || backup.claim(purpose.clone()).await? != purpose {
            return Err(BackupError::Occupied(to.to_owned()));
        }
        // The bookmark is that of the original, which a backup or a copy in another place may well be behind.
        if let Some(identity) = source.identity.clone()
            && matches!(source.check_runnable(identity).await, Ok(()) | Err(OpenError::IdentityLost(_)))
        {
            source.store.consult_bookmark_in(move || cache_folder(cluster)).await;
        }
        extend_backup(&usual_config(), &source.store, &backup.store).await
    })
    .await
}

/// Does the work, unless one of the stores exhausts the [`PATIENCE`] first.
pub async fn unless_failing<T, E: From<BackupError>>(
    stores: &[&Found],
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let failures = stores.iter().map(|found| Box::pin(found.store.until_failing_for(PATIENCE)));
    tokio::select! {
        outcome = work => outcome,
        (trouble, index, _) = select_all(failures) => {
            Err(BackupError::Failing { place: stores[index].place.to_string(), trouble }.into())
        }
    }
}

/// The objects of a store that are as they were written, and the number of the others.
async fn sound_objects(store: &Store) -> (BTreeSet<ObjectKey>, u64) {
    let mut objects = Vec::new();
    for kind in Kind::ALL {
        objects.extend(store.list_objects(kind).await);
    }
    let verify = |key| async move { store.verify_object(key).await.is_ok().then_some(key) };
    let count = objects.len();
    let outcomes = stream::iter(objects).map(verify).buffer_unordered(COPIES_MAX);
    let sound: BTreeSet<_> = outcomes.filter_map(std::future::ready).collect().await;
    let damaged = (count - sound.len()) as u64;
    (sound, damaged)
}

/// As [`back_up`], between stores that are known to be fit for it. `config` is that of the cluster's coordinators.
pub async fn extend_backup(config: &Config, from: &Store, to: &Store) -> Result<Copied, BackupError> {
    let log = log_of(config, to);
    let earlier = log.numbers(SNAPSHOTS).await;
    let (present, damaged) = sound_objects(to).await;
    let source = Source { store: from, imported: None, may_be_shortened: false };
    // An interrupted backup leaves objects that are younger than its snapshot.
    let birth = if from.is_backup() { None } else { log_of(config, from).newest_birth().await };
    let (mut lease, copy) =
        (Lease::on(from, config.collect_interval).await, async |key| from.copy_object(key, to).await);
    let outcome = visit_live_objects(config, source, &mut lease, present.clone(), copy).await;
    lease.release().await;
    let (mut ledger, copied) = outcome?;
    if ledger.next_entry == 0 {
        return Err(BackupError::NothingToCopy);
    }
    log_of(config, from).check_end(&ledger, birth)?;
    if earlier.last() > Some(&ledger.next_entry) {
        return Err(BackupError::Ahead);
    }
    ledger.last_nonce = None;
    to.check_identity().await?;
    to.set(&path(SNAPSHOTS, ledger.next_entry), &ledger).await;

    let older = earlier.into_iter().filter(|number| *number < ledger.next_entry);
    to.delete(older.map(|number| path(SNAPSHOTS, number)).collect()).await;
    let mut collector = Collector::new(log.clone(), config.orphan_epochs);
    let collected = collector.collect(&ledger).await;
    // A later backup that has ended first has all that this one would have, and may have deleted our objects.
    if log.numbers(SNAPSHOTS).await.last() > Some(&ledger.next_entry) {
        to.delete(vec![path(SNAPSHOTS, ledger.next_entry)]).await;
        let later = log.load().await?;
        let epoch = later.sealed().epoch;
        return Ok(Copied { epoch, public_epoch: later.numbering.public(epoch), damaged, ..copied });
    }
    collected?;
    // Another backup to this place may be copying the state of generations that our ledger does not know.
    let saved = ledger.oldest_checkpoint();
    collector.spare_state(|key| key.born > saved && !present.contains(key));
    collector.delete_garbage(&ledger).await?;
    Ok(Copied { damaged, ..copied })
}

/// Makes `to` the store of a new cluster, from a backup or from any other copy of a store. `now` is the time of day.
pub async fn restore(from: &str, to: &str, now: Timestamp) -> Result<Copied, BackupError> {
    restore_found(&Found::unless_failing_for(from, PATIENCE).await?, None, to, now, async |_, _| Ok(())).await
}

/// As [`restore`]. If the store that was `found` is of an earlier format, it must have been `imported`.
/// `amend` may change the new cluster's first ledger, and is given the store that has all its objects.
pub async fn restore_found(
    found: &Found,
    imported: Option<&Imported>,
    to: &str,
    now: Timestamp,
    amend: impl AsyncFnOnce(&mut Ledger, &Store) -> Result<(), StoreError>,
) -> Result<Copied, BackupError> {
    cluster_of(found)?;
    let (source, config) = (Source { store: &found.store, imported, may_be_shortened: true }, usual_config());
    let verify = async |key| source.store_of(key).verify_object(key).await;
    let verified = async { visit_live_objects(&config, source, &mut Lease::none(), BTreeSet::new(), verify).await };
    let (ledger, _) = unless_failing(&[found], verified).await.map_err(|error| match error {
        BackupError::Store(error) => BackupError::Unsound { location: found.location.clone(), error },
        other => other,
    })?;
    if ledger.next_entry == 0 {
        return Err(BackupError::NothingToCopy);
    }
    let restored = Found::unless_failing_for(to, PATIENCE).await?;
    unless_failing(&[found, &restored], restore_verified(source, &restored, to, now, amend)).await
}

async fn restore_verified(
    source: Source<'_>,
    restored: &Found,
    to: &str,
    now: Timestamp,
    amend: impl AsyncFnOnce(&mut Ledger, &Store) -> Result<(), StoreError>,
) -> Result<Copied, BackupError> {
    if !matches!(restored.claim(Identity::of_new_restore(restored.place.clone())).await?, Identity::Restoring { .. }) {
        return Err(BackupError::Occupied(to.to_owned()));
    }

    // What an earlier attempt left may be of another backup, but an object's key names its contents for good.
    let (present, _) = sound_objects(&restored.store).await;
    // The new epochs must be beyond those objects too, or the log would seem to have lost its end.
    let now = present.iter().map(|key| Timestamp(key.born.0 as i64 * 1000)).fold(now, Timestamp::max);
    let copy = async |key| source.store_of(key).copy_object(key, &restored.store).await;
    let (mut ledger, copied) = visit_live_objects(&usual_config(), source, &mut Lease::none(), present, copy).await?;
    amend(&mut ledger, &restored.store).await?;
    ledger.begin_new_cluster(now);
    // The first snapshot decides between attempts. One that loses still ends the restore, in case the winner has died.
    let overtaken = || BackupError::Overtaken(to.to_owned());
    restored.store.check_identity().await.map_err(|_| overtaken())?;
    let is_first = restored.store.create(&path(SNAPSHOTS, ledger.next_entry), &ledger).await;
    if restored.store.check_identity().await.is_ok() {
        restored.become_new_cluster().await;
    }
    if is_first { Ok(copied) } else { Err(overtaken()) }
}

fn cluster_of(source: &Found) -> Result<ClusterId, BackupError> {
    match source.identity {
        Some(Identity::Cluster { id, .. } | Identity::Backup { of: id } | Identity::Lost { of: id }) => Ok(id),
        Some(Identity::Restoring { .. }) | None => Err(BackupError::NothingToCopy),
    }
}

pub(super) fn usual_config() -> Config {
    Config::new("".into(), "".into())
}

pub(super) fn log_of(config: &Config, store: &Store) -> Log {
    Log::new(store.clone(), config.log_block_entries)
}

/// Gives a ledger that is at least as new as the call, once `visit` has succeeded for every object that it refers to.
/// `visit` copies or verifies an object and gives its size. It is not called for the objects that are `done`.
async fn visit_live_objects(
    config: &Config,
    from: Source<'_>,
    lease: &mut Lease,
    mut done: BTreeSet<ObjectKey>,
    visit: impl AsyncFn(ObjectKey) -> Result<u64, StoreError>,
) -> Result<(Ledger, Copied), BackupError> {
    let log = log_of(config, from.imported.map_or(from.store, |it| &it.rewritten));
    let collector = Collector::new(log.clone(), config.orphan_epochs);
    let (mut copied, mut vanished) = (Copied::default(), Vec::new());
    let (mut fewest_missed, mut futile_rounds) = (usize::MAX, 0);
    loop {
        let survey = async {
            let mut ledger = match from.imported {
                Some(imported) => imported.ledger.clone(),
                None if from.may_be_shortened => log.load_what_is_left().await?.0,
                None => log.load_recent(config.collect_interval).await?,
            };
            // A twin B has nothing that twin A lacks, and would double the size of the copy.
            ledger.replicas.0.retain(|replica, _| replica.twin == Twin::A);
            ledger.replicas.0.values_mut().for_each(|replica| replica.partial = None);
            ledger.pins.clear();
            tracing::info!(epoch = %ledger.sealed().epoch, "reading the objects of an epoch");
            let live = collector.live(&ledger).await;
            Ok::<_, StoreError>((ledger, live))
        };
        let (ledger, live) = lease.hold(Claim::ALL, survey).await?;
        let errors = match live {
            Ok(live) => {
                let claim = Claim::of(ledger.next_entry, live.iter());
                lease.hold(claim, visit_objects(live, &mut done, &mut copied, &visit)).await
            }
            Err(error) => vec![error],
        };
        if errors.is_empty() {
            let epoch = ledger.sealed().epoch;
            let public_epoch = ledger.numbering.public(epoch);
            return Ok((ledger, Copied { epoch, public_epoch, ..copied }));
        }
        // The collector deletes only what no later ledger refers to. So an object that two ledgers miss is lost.
        if let Some(lost) = errors.iter().find(|error| vanished.contains(*error)) {
            return Err(lost.clone().into());
        }
        futile_rounds = if errors.len() < fewest_missed { 0 } else { futile_rounds + 1 };
        fewest_missed = fewest_missed.min(errors.len());
        if let Some(refusal) = lease.refusal.as_ref().filter(|_| futile_rounds >= FUTILE_ROUNDS_MAX) {
            return Err(BackupError::Outrun(refusal.clone()));
        }
        tracing::info!(objects = errors.len(), "some objects can't be read; a newer epoch may not need them");
        vanished = errors;
    }
}

/// Visits those of the objects that are not yet `done`, and gives the errors of those that can't be read.
async fn visit_objects(
    objects: BTreeSet<ObjectKey>,
    done: &mut BTreeSet<ObjectKey>,
    copied: &mut Copied,
    visit: &impl AsyncFn(ObjectKey) -> Result<u64, StoreError>,
) -> Vec<StoreError> {
    let mut wanted: Vec<ObjectKey> = objects.difference(done).copied().collect();
    // Young objects are the first to become garbage, and the input may be large and is mostly kept for long.
    wanted.sort_by_key(|key| (key.kind == Kind::Segment, std::cmp::Reverse(key.born)));
    let copy = |key| async move { (key, visit(key).await) };
    let (mut copies, mut errors) = (stream::iter(wanted).map(copy).buffer_unordered(COPIES_MAX), Vec::new());
    while let Some((key, outcome)) = copies.next().await {
        match outcome {
            Ok(bytes) => {
                done.insert(key);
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
    /// fewer than 1,000 epochs a second. But the original may have been restored itself, by a clock that was ahead, so
    /// the number is also far beyond the backup's, by a distance that differs between restores. All other epochs are forgotten, and who resumes from one gets a snapshot.
    /// The original's public numbers also jump when it comes back from an outage, so ours leave room for that.
    ///
    /// To a worker it is as if many empty epochs had come just before its checkpoint. So epochs that are only recalled
    /// as being in the past keep their numbers, as do all that are stored outside the ledger.
    pub(super) fn begin_new_cluster(&mut self, now: Timestamp) {
        let newest = self.sealed();
        let millis = now.0.max(0) as u64 / 1000;
        let shift = millis.saturating_sub(newest.epoch.0).max(RESTORE_LEAP_MIN + millis % RESTORE_LEAP_MIN);
        let oldest_unpaged = self.epochs.front().map_or(newest.epoch.next(), |work| work.epoch);
        let renumber = |epoch: Epoch| Epoch(epoch.0 + shift);
        // Pages keep their numbers, so only what points beyond them changes.
        let renumber_unpaged = |epoch: Epoch| if epoch >= oldest_unpaged { renumber(epoch) } else { epoch };

        self.numbering.skip(newest.epoch, PUBLIC_GAP);
        self.numbered_from = self.numbered_from.map(|origin| origin - Duration::from_micros(PUBLIC_GAP));
        self.shown_from = renumber(newest.epoch);
        self.recent = [Sealed { epoch: self.shown_from, ..newest.clone() }].into();
        self.renumbered.push((renumber(oldest_unpaged)..=self.shown_from, shift));
        for work in &mut self.epochs {
            let renumbered_from = Some(work.original_epoch());
            *work = Arc::new(Work { epoch: renumber(work.epoch), renumbered_from, ..Work::clone(work) });
        }
        self.steps =
            std::mem::take(&mut self.steps).into_iter().map(|(epoch, steps)| (renumber(epoch), steps)).collect();
        for build in self.builds.values_mut() {
            build.since = renumber_unpaged(build.since);
            build.cursor.0 = renumber_unpaged(build.cursor.0);
        }
        for replica in self.replicas.0.values_mut() {
            let epoch = renumber(replica.checkpoint.epoch);
            replica.partial = None;
            replica.held = replica.held.fork(replica.checkpoint.epoch);
            replica.checkpoint = Arc::new(Checkpoint { epoch, ..Checkpoint::clone(&replica.checkpoint) });
            replica.forked = renumber(replica.forked);
            replica.emptied = renumber(replica.emptied);
            replica.rebalances.clear();
            replica.dropped.iter_mut().for_each(|(epoch, _)| *epoch = renumber(*epoch));
            let Members { workers, owners, topology, .. } = Members::default();
            replica.members =
                Arc::new(Members { workers, owners, topology, resume: None, ..Members::clone(&replica.members) });
            Arc::make_mut(&mut replica.members).stopped_since.renumber(renumber);
        }
        (self.next_entry, self.last_nonce, self.yielded) = (RESTORED_NEXT_ENTRY, None, None);
        (self.is_yielding, self.slow_store) = (false, None);
    }
}
