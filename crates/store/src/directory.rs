//! A directory as an object store.
//!
//! - A write succeeds only once the file and its name have been synced. That also holds for the answer that the file
//!   exists already, since it may be left from an attempt whose sync failed.
//! - The directory itself is never created here. While it is away, as when its volume is unmounted, requests fail and
//!   are retried. For a node it is also away while it does not hold that node's identity.
//! - Freeing space takes some, so on a file system that may soon be full a *ballast* file keeps other programs from taking
//!   the last of it. The ballast counts as free, and gives up what a write needs.

use std::collections::BTreeSet;
use std::fs::{self, File, ReadDir};
use std::io::{self, ErrorKind, Read, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use freshet_protocol::Kind;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use rustix::fs::{AtFlags, Mode, OFlags, fstatvfs, linkat, mkdirat, openat, renameat, statat, unlinkat};
use rustix::io::Errno;

use crate::file_threads::{FileThreads, READERS, WRITERS};
use crate::identity::IDENTITY;

/// A file is written under its name, this character and a random number, and gets its name once it is whole.
const DRAFT_MARK: char = '#';
/// A listing deletes drafts of this age, whose writers must have been killed. One that is only slow tries again.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(3600);
/// How many names a listing reads in one blocking call.
const LISTED_AT_ONCE: usize = 1024;
/// Batches leave this much of the file system free, or a quarter of it if that is less. Space is freed only after
/// log entries and checkpoints have been written, so a store that batches had filled completely would stay full.
const RESERVE_BYTES_MAX: u64 = 64 * 1024 * 1024;
/// The same for its inodes, which small batches use up before its bytes.
const RESERVE_FILES_MAX: u64 = 16 * 1024;
/// The ballast has no contents and the size zero. Its blocks are only allocated, so copies of the store do without them.
const BALLAST: &str = "ballast";
/// A file system with more than this free needs no ballast.
const AMPLE_BYTES: u64 = 4 << 30;
/// What a write may take beyond its payload, for the file system's own records and for other writes at the same time.
const WRITE_SLACK_BYTES: u64 = 256 * 1024;

/// An option of a write: the paths of the files that must be in the very directory that it goes to.
#[derive(Clone, Default)]
pub(crate) struct Required(pub Vec<String>);

/// An option of a write: what decides whether there is room for it, beside its size.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    /// The bytes of the files that will follow it, for which there must be room too.
    pub following: u64,
    /// Whether it belongs to a checkpoint that leads to more being deleted than it takes.
    pub frees_room: bool,
}

/// The bytes that a directory would take now.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub for_batches: u64,
    /// In one checkpoint, after which there is still room for small ones.
    pub for_checkpoint: u64,
    /// The same, for a checkpoint that frees room.
    pub for_freeing: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Directory(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    path: PathBuf,
    files: LocalFileSystem,
    /// The bytes that the identity's file must have.
    identity: OnceLock<Vec<u8>>,
    /// The folders whose own names this process has synced.
    synced_folders: Mutex<BTreeSet<String>>,
    sync: fn(&File) -> io::Result<()>,
    room: Mutex<Option<Room>>,
    is_measuring: AtomicBool,
    is_nearly_full: AtomicBool,
}

impl Directory {
    /// Opens a directory, and creates it if it does not exist.
    pub fn open(location: &str) -> io::Result<Directory> {
        let path = std::path::absolute(location)?;
        let absent = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(absent) {
            File::open(parent)?.sync_all()?;
        }
        Directory::syncing_with(path.canonicalize()?, File::sync_all)
    }

    fn syncing_with(path: PathBuf, sync: fn(&File) -> io::Result<()>) -> io::Result<Directory> {
        let files = LocalFileSystem::new_with_prefix(&path)?;
        let (identity, synced_folders, room, is_measuring, is_nearly_full) = Default::default();
        Ok(Directory(Arc::new(Shared {
            path,
            files,
            identity,
            synced_folders,
            sync,
            room,
            is_measuring,
            is_nearly_full,
        })))
    }

    /// From now on, the directory counts as away unless its identity's file has these bytes.
    pub fn require_identity(&self, bytes: Vec<u8>) {
        self.0.identity.get_or_init(|| bytes);
    }

    /// Gives the last measurement, and begins the next.
    pub fn room(&self) -> Option<Room> {
        if !self.0.is_measuring.swap(true, Relaxed) {
            let shared = Arc::clone(&self.0);
            tokio::task::spawn_blocking(move || {
                // Some file systems do not report their size.
                let space = shared.root().and_then(|root| Space::of(&root).inspect(|space| space.fill_ballast(&root)));
                let space = space.ok().filter(|space| space.total > 0);
                *shared.room.lock().expect("bookkeeping can't panic") =
                    space.map(|space| Room::of(space.usable(), space.total));
                shared.is_nearly_full.store(space.is_some_and(Space::is_nearly_full), Relaxed);
                shared.is_measuring.store(false, Relaxed);
            });
        }
        *self.0.room.lock().expect("bookkeeping can't panic")
    }

    /// It is measured with the [`Directory::room`].
    pub fn is_nearly_full(&self) -> bool {
        self.room().is_some() && self.0.is_nearly_full.load(Relaxed)
    }

    async fn blocking<T: Send + 'static>(
        &self,
        threads: &FileThreads,
        work: impl FnOnce(&Shared) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = Arc::clone(&self.0);
        let outcome = threads.run(move || work(&shared)).await?;
        outcome.map_err(|error| Error::Generic { store: "directory", source: error.into() })
    }
}

fn open_in(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(folder, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
}

/// The room on a file system, in bytes.
#[derive(Clone, Copy, Default)]
struct Space {
    free: u64,
    ballast: u64,
    total: u64,
    lacks_inodes: bool,
}

impl Space {
    fn of(root: &File) -> io::Result<Space> {
        let space = fstatvfs(root)?;
        let [free, total] = [space.f_bavail, space.f_blocks].map(|blocks| blocks.saturating_mul(space.f_frsize));
        let ballast = statat(root, BALLAST, AtFlags::empty()).map_or(0, |file| file.st_blocks as u64 * 512);
        Ok(Space { free, ballast, total, lacks_inodes: lacks_inodes(space.f_favail, space.f_files) })
    }

    fn usable(self) -> u64 {
        self.free.saturating_add(self.ballast)
    }

    fn is_nearly_full(self) -> bool {
        self.lacks_inodes || self.usable() < 2 * reserve(self.total)
    }

    /// The size for the ballast to grow to. It leaves half of the reserve free, so that writes seldom have to shrink it.
    fn larger_ballast(self) -> Option<u64> {
        let half = reserve(self.total) / 2;
        let wanted = half.min(self.usable().saturating_sub(half));
        (self.free < AMPLE_BYTES && wanted > self.ballast + WRITE_SLACK_BYTES).then_some(wanted)
    }

    /// The size for it to shrink to, before a write of so many bytes.
    fn smaller_ballast(self, bytes: u64) -> Option<u64> {
        let needed = bytes + WRITE_SLACK_BYTES;
        (self.ballast > 0 && self.free < needed).then(|| self.usable().saturating_sub(needed + WRITE_SLACK_BYTES))
    }

    fn fill_ballast(self, root: &File) {
        self.larger_ballast().inspect(|bytes| allocate_ballast(root, *bytes));
    }

    fn make_room(self, root: &File, bytes: u64) {
        if let Some(left) = self.smaller_ballast(bytes) {
            _ = open_in(root, BALLAST, OFlags::WRONLY).and_then(|file| file.set_len(0));
            allocate_ballast(root, left);
        }
    }
}

/// A store does without a ballast where this fails.
#[cfg(target_os = "linux")]
fn allocate_ballast(root: &File, bytes: u64) {
    if let Ok(file) = open_in(root, BALLAST, OFlags::WRONLY | OFlags::CREATE) {
        _ = rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes);
    }
}

#[cfg(not(target_os = "linux"))]
fn allocate_ballast(_: &File, _: u64) {}

/// Whether batches must leave the rest of the inodes. Some file systems report none free, and yet have no limit.
fn lacks_inodes(free: u64, total: u64) -> bool {
    (1..RESERVE_FILES_MAX.min(total / 4)).contains(&free)
}

fn reserve(total_bytes: u64) -> u64 {
    RESERVE_BYTES_MAX.min(total_bytes / 4)
}

impl Room {
    /// The largest sizes that [`leaves_reserve`] allows, if a sixteenth of the reserve is kept for later checkpoints.
    fn of(free_bytes: u64, total_bytes: u64) -> Room {
        let reserve = reserve(total_bytes);
        let [for_checkpoint, for_freeing] = [false, true].map(|frees_room| {
            let usable = free_bytes.saturating_sub(floor(reserve, frees_room) + reserve / 16);
            (usable / 2).max(usable.saturating_sub(reserve / 2))
        });
        Room { for_batches: free_bytes.saturating_sub(reserve), for_checkpoint, for_freeing }
    }
}

/// What even the smallest checkpoint leaves free. Those that free room have some that no number of others can take.
fn floor(reserve: u64, frees_room: bool) -> u64 {
    reserve / if frees_room { 16 } else { 4 }
}

/// Checkpoints may use a part of the reserve, and small ones more than large ones. So the log always has room for a
/// `DROP`, and so has the smaller checkpoint that follows it.
fn leaves_reserve(kind: Kind, frees_room: bool, bytes: u64, free_bytes: u64, total_bytes: u64) -> bool {
    let reserve = reserve(total_bytes);
    let left = if kind == Kind::State { floor(reserve, frees_room) + bytes.min(reserve / 2) } else { reserve };
    free_bytes.saturating_sub(bytes) >= left
}

impl Shared {
    /// Opens the directory, unless it is away. What is done through the handle can't reach one that takes its place.
    fn root(&self) -> io::Result<File> {
        let away = |why: String| io::Error::other(format!("{} {why}", self.path.display()));
        let root = File::open(&self.path).map_err(|error| away(format!("can't be opened: {error}")))?;
        if let Some(expected) = self.identity.get() {
            let mut found = Vec::new();
            let read = open_in(&root, IDENTITY, OFlags::RDONLY).and_then(|mut file| file.read_to_end(&mut found));
            read.map_err(|error| away(format!("has no readable object {IDENTITY}: {error}")))?;
            if found != *expected {
                return Err(away(format!("is no longer this cluster's store: its object {IDENTITY} has changed")));
            }
        }
        Ok(root)
    }

    /// Opens a folder in the root, after making sure that it exists durably.
    fn folder(&self, root: &File, name: &str) -> io::Result<File> {
        let synced = || self.synced_folders.lock().expect("bookkeeping can't panic");
        match open_in(root, name, OFlags::DIRECTORY) {
            Ok(folder) if synced().contains(name) => return Ok(folder),
            _ => synced().remove(name),
        };
        match mkdirat(root, name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => (self.sync)(root)?,
            Err(error) => return Err(error.into()),
        }
        synced().insert(name.to_owned());
        open_in(root, name, OFlags::DIRECTORY)
    }

    /// Returns whether it has written the file. It has not if the file exists, and `replaces` is false.
    fn write(&self, root: File, path: &str, payload: &PutPayload, demand: Demand, replaces: bool) -> io::Result<bool> {
        let bulky = [(Kind::Segment, "batches"), (Kind::State, "checkpoints"), (Kind::Index, "indexes")];
        let (space, bytes) = (Space::of(&root)?, payload.content_length() as u64 + demand.following);
        let bulk = bulky.into_iter().find(|(kind, _)| path.starts_with(kind.folder()));
        let refusal = |what| io::Error::other(format!("No space left on device for {what}"));
        if let Some((kind, what)) = bulk
            && (kind == Kind::Segment && space.lacks_inodes
                || !leaves_reserve(kind, demand.frees_room, bytes, space.usable(), space.total))
        {
            return Err(refusal(what));
        }
        // Other workers may have been promised the same room. Whoever then finds too little left gives its part back.
        let keeps_floor = || match bulk {
            Some((Kind::State, what)) if space.free < AMPLE_BYTES => {
                let left = Space::of(&root)?;
                leaves_reserve(Kind::State, demand.frees_room, 0, left.usable(), left.total)
                    .then_some(())
                    .ok_or_else(|| refusal(what))
            }
            _ => Ok(()),
        };
        space.make_room(&root, bytes);
        let (folder, name) = match path.split_once('/') {
            Some((folder, name)) => (self.folder(&root, folder)?, name),
            None => (root.try_clone()?, path),
        };
        let draft = format!("{name}{DRAFT_MARK}{}", rand::random::<u64>());
        let mut file = open_in(&folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let written = payload.iter().try_for_each(|piece| file.write_all(piece)).and_then(|()| (self.sync)(&file));
        drop(file);
        let named = written.and_then(|()| keeps_floor()).and_then(|()| match replaces {
            true => Ok(renameat(&folder, &draft, &folder, name)?),
            false => Ok(linkat(&folder, &draft, &folder, name, AtFlags::empty())?),
        });
        if named.is_err() || !replaces {
            _ = unlinkat(&folder, &draft, AtFlags::empty());
        }
        let is_written = match named {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && !replaces => false,
            other => other.map(|()| true)?,
        };
        (self.sync)(&folder)?;
        Ok(is_written)
    }

    /// Returns `None` if the store has no such folder.
    fn begin_listing(&self, folder: &Path) -> io::Result<Option<ReadDir>> {
        let entries = fs::read_dir(self.path.join(folder.as_ref()));
        self.root()?;
        match entries {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            other => other.map(Some),
        }
    }
}

/// The next files of a folder, or `None` after the last.
fn continue_listing(folder: &Path, entries: &mut ReadDir) -> io::Result<Option<Vec<ObjectMeta>>> {
    let mut found = None;
    for entry in entries.take(LISTED_AT_ONCE) {
        let (found, entry) = (found.get_or_insert_with(Vec::new), entry?);
        let about = match entry.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            other => other?,
        };
        let (name, modified) = (entry.file_name().to_string_lossy().into_owned(), about.modified()?);
        if !name.contains(DRAFT_MARK) {
            let (location, size) = (folder.clone().join(name), about.len());
            found.push(ObjectMeta { location, last_modified: modified.into(), size, e_tag: None, version: None });
        } else if modified.elapsed().is_ok_and(|age| age > DRAFT_AGE_MAX) {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(found)
}

fn unused<T>() -> Result<T> {
    Err(Error::NotSupported { source: "Freshet makes no such request".into() })
}

#[async_trait]
impl ObjectStore for Directory {
    async fn put_opts(&self, path: &Path, payload: PutPayload, mut options: PutOptions) -> Result<PutResult> {
        let (name, replaces) = (path.to_string(), options.mode == PutMode::Overwrite);
        let Required(required) = options.extensions.remove().unwrap_or_default();
        let demand = options.extensions.remove().unwrap_or_default();
        let write = move |shared: &Shared| {
            let root = shared.root()?;
            for path in required {
                match statat(&root, &path, AtFlags::empty()) {
                    Err(Errno::NOENT) => return Ok(Err(Error::Precondition { path, source: "it is missing".into() })),
                    found => found?,
                };
            }
            shared.write(root, &name, &payload, demand, replaces).map(Ok)
        };
        if self.blocking(&WRITERS, write).await?? {
            Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
        } else {
            Err(Error::AlreadyExists { path: path.to_string(), source: "the file exists".into() })
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let read = async {
            let is_head = options.head;
            let found = self.0.files.get_opts(path, options).await?;
            let (meta, range) = (found.meta.clone(), found.range.clone());
            let bytes = if is_head { None } else { Some(found.bytes().await?) };
            let (payload, (attributes, extensions)) = (stream::iter(bytes.map(Ok)).boxed(), Default::default());
            Ok(GetResult { payload: GetResultPayload::Stream(payload), meta, range, attributes, extensions })
        };
        let found = READERS.serve(read).await;
        if found.is_err() {
            self.blocking(&READERS, Shared::root).await?;
        }
        found
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let directory = self.clone();
        let delete = move |paths: Vec<Result<Path>>| {
            let directory = directory.clone();
            let unlink_all = |shared: &Shared| {
                let root = shared.root()?;
                let unlink = |path: Path| match unlinkat(&root, path.as_ref(), AtFlags::empty()) {
                    Ok(()) => Ok(path),
                    Err(error) => Err(Error::Generic { store: "directory", source: error.into() }),
                };
                Ok(stream::iter(paths.into_iter().map(|path| path.and_then(unlink)).collect::<Vec<_>>()))
            };
            async move { directory.blocking(&WRITERS, unlink_all).await }
        };
        paths.chunks(LISTED_AT_ONCE).then(delete).try_flatten().boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let Some(folder) = folder.cloned() else { return self.0.files.list(None) };
        let directory = self.clone();
        let next = move |entries: Option<ReadDir>| {
            let (directory, folder) = (directory.clone(), folder.clone());
            let read = move |shared: &Shared| {
                let entries = entries.map_or_else(|| shared.begin_listing(&folder), |entries| Ok(Some(entries)))?;
                let Some(mut entries) = entries else { return Ok(None) };
                let found = continue_listing(&folder, &mut entries)?;
                Ok(found.map(|found| (stream::iter(found).map(Ok), Some(entries))))
            };
            async move { directory.blocking(&READERS, read).await }
        };
        stream::try_unfold(None, next).try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unused()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unused()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unused()
    }
}

impl std::fmt::Display for Directory {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.path.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
    use std::time::SystemTime;

    use super::*;
    use crate::Store;

    const MB: u64 = 1 << 20;

    #[tokio::test]
    async fn failed_fsync_is_acknowledged() {
        /// How many more syncs of the folder `log` fail.
        static FAILURES: AtomicU32 = AtomicU32::new(3);
        fn sync(file: &File) -> io::Result<()> {
            let is_log = open_in(file, "1", OFlags::RDONLY).is_ok();
            let fails = is_log && FAILURES.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok();
            if fails { Err(Errno::IO.into()) } else { Ok(()) }
        }
        let folder = tempfile::tempdir().unwrap();
        let directory = Directory::syncing_with(folder.path().to_owned(), sync).unwrap();
        assert!(Store::new(Arc::new(directory), None, 0, false).create("log/1", &"mine").await);
        assert_eq!(FAILURES.load(SeqCst), 0, "it gave up syncing before a sync had succeeded");
    }

    #[tokio::test]
    async fn the_drafts_of_killed_writers_are_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).await.unwrap();
        store.set("log/1", &()).await;
        let [old, new] = ["log/2#7", "log/3#8"].map(|name| folder.path().join(name));
        File::create(&old).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        File::create(&new).unwrap();
        assert_eq!(store.list("log").await, ["1"]);
        assert!(!old.exists() && new.exists());
    }

    #[test]
    fn checkpoint_fills_store() {
        // It gives what is free once no more objects of this size fit.
        let fill = |bytes, mut free| {
            while leaves_reserve(Kind::State, false, bytes, free, MB * MB) {
                free -= bytes;
            }
            free
        };
        let free = fill(16 * MB, 64 * MB);
        assert!(leaves_reserve(Kind::State, false, 4 * MB, free, MB * MB) && fill(4096, free) >= 16 * MB);
    }

    #[test]
    fn a_checkpoint_that_takes_all_its_room_is_written_and_so_is_a_small_one_after_it() {
        for free in (21..200).map(|free| free * MB) {
            let bytes = Room::of(free, MB * MB).for_checkpoint;
            assert!(bytes > 0 && leaves_reserve(Kind::State, false, bytes, free, MB * MB));
            assert!(leaves_reserve(Kind::State, false, 2 * MB, free - bytes, MB * MB));
        }
    }

    #[test]
    fn own_checkpoints_take_the_room_for_a_sweep() {
        let mut free = 64 * MB;
        while leaves_reserve(Kind::State, false, 4096, free, MB * MB) {
            free -= 4096;
        }
        let step = Room::of(free, MB * MB).for_freeing;
        assert!(step >= 4 * MB && leaves_reserve(Kind::State, true, step, free, MB * MB));
    }

    #[test]
    fn drop_frees_nothing_without_reserve() {
        let empty = Space { free: 128 * MB, total: 128 * MB, ..Space::default() };
        let full = Space { free: 0, ballast: empty.larger_ballast().unwrap(), ..empty };
        let step = Room::of(full.usable(), full.total).for_freeing;
        assert!(step >= 4 * MB && leaves_reserve(Kind::State, true, step, full.usable(), full.total));
        let ballast = full.smaller_ballast(step).unwrap();
        let shrunk = Space { free: full.ballast - ballast, ballast, ..full };
        assert!(shrunk.free > step && ballast > 8 * MB, "it gives up what is needed, and little more");
        assert_eq!((shrunk.smaller_ballast(step), shrunk.larger_ballast()), (None, None));
        assert_eq!(Space { free: AMPLE_BYTES, total: MB * MB, ..empty }.larger_ballast(), None);
    }

    #[test]
    fn small_batches_take_all_inodes() {
        assert!(lacks_inodes(999, 4000) && !lacks_inodes(1000, 4000) && !lacks_inodes(20_000, 1 << 30));
        assert!(!lacks_inodes(0, 0) && !lacks_inodes(0, 1 << 30));
    }

    #[test]
    fn batches_leave_room_for_what_frees_space() {
        let leaves_reserve = |bytes, free, total| leaves_reserve(Kind::Segment, false, bytes, free, total);
        assert!(leaves_reserve(MB, 5 * MB, 16 * MB) && !leaves_reserve(2 * MB, 5 * MB, 16 * MB));
        assert!(leaves_reserve(MB, 100 * MB, MB * MB) && !leaves_reserve(MB, 60 * MB, MB * MB));
        // Some file systems do not report their size.
        assert!(leaves_reserve(MB, 0, 0));
    }
}
