//! The local disk, which holds copies of the sorted runs in the store.
//!
//! It is only a cache. It may be lost, stale, corrupt or full at any time: the engine checks every byte that it reads,
//! and whatever is missing or wrong is read from the store instead.
//!
//! `folder` keeps the files, and `keeper` downloads the runs that the worker wants and lets go of the others. This
//! module serves the engine's reads. They block its thread, but are issued together, so that the disk works on many.

#[cfg_attr(not(target_os = "linux"), path = "direct_unsupported.rs")]
mod direct;
mod folder;
mod keeper;
mod stash;
mod waits;

pub use folder::folder_name as cache_folder_name;

use std::cell::Cell;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_protocol::runs::{ColdRuns, RunError, RunReader, Stashed};
use freshet_protocol::{Extent, ObjectKey};
use freshet_store::Store;
use tokio::runtime::Handle;

use folder::{CachedFile, Folder, widen};
pub(crate) use keeper::Wanted;

/// A read that goes to the store takes at least so many aligned bytes, and leaves them on the disk. The request costs
/// far more than its bytes, and the neighbours are likely to be wanted soon.
const STORE_READ_BYTES: u64 = 64 * 1024;
/// Direct reads are waited for in groups of this many, so that a long wait means a hung disk.
const DIRECT_READS_MAX: usize = 256;
/// A thread that waits for the store says so this often.
const WAIT_TICK: Duration = Duration::from_millis(50);
/// The fronts of sinks' backlogs get this share of a disk that can't hold them whole.
const BACKLOGS_SHARE: u64 = 16;

thread_local! {
    /// Whether no epoch waits for this thread.
    pub(crate) static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

/// One worker's copies of sorted runs.
pub struct DiskCache {
    folder: Arc<Folder>,
    store: Store,
    runtime: Handle,
    shared: Mutex<Shared>,
    /// Wakes the keeper when `Shared::wanted` changes.
    changed: Condvar,
    /// How long the engine's threads have waited for reads, since this was last taken.
    waited_nanos: AtomicU64,
    pub(crate) disk_waits: waits::Waits,
    stash: stash::Stash,
}

#[derive(Default)]
struct Shared {
    wanted: Arc<Wanted>,
    /// Counts the changes of `wanted`.
    version: u64,
    /// The newest version whose own runs are all on the disk, or can't be.
    copied_version: u64,
    is_full: bool,
    is_half_full: bool,
    /// What its files take, and the room that is left.
    capacity: u64,
    cold: Arc<ColdRuns>,
    /// Why the disk takes no files, if runs have been wanted on it and that is not for lack of room.
    error: Option<String>,
    /// Why a run could not be read, until somebody has been told.
    problem: Option<String>,
}

impl std::fmt::Debug for DiskCache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "DiskCache({})", self.folder.path().display())
    }
}

impl DiskCache {
    /// Keeps the runs of the store's cluster under `root`, in at most `bytes_max`. It removes the files of clusters
    /// that no running node uses. Call it within the runtime that is to read the store.
    ///
    /// With `is_direct` its files are kept out of the kernel's page cache. That fails where `io_uring` is not allowed.
    pub fn open(root: &Path, bytes_max: u64, is_direct: bool, store: Store) -> std::io::Result<Arc<DiskCache>> {
        if is_direct {
            DiskCache::check_direct_io()?;
        }
        DiskCache::start(Folder::open(root, store.cluster_id(), bytes_max, is_direct), store)
    }

    /// The cache of another seat of this process. Neither removes what the other holds, and together they keep to the size.
    pub fn sibling(&self) -> std::io::Result<Arc<DiskCache>> {
        DiskCache::start(self.folder.sibling(), self.store.clone())
    }

    fn start(folder: Folder, store: Store) -> std::io::Result<Arc<DiskCache>> {
        let folder = Arc::new(folder);
        let cache = Arc::new(DiskCache {
            folder: folder.clone(),
            store,
            runtime: Handle::current(),
            shared: Mutex::default(),
            changed: Condvar::new(),
            waited_nanos: AtomicU64::new(0),
            disk_waits: waits::Waits::default(),
            stash: stash::Stash::start(move || folder.anonymous_file())?,
        });
        let weak = Arc::downgrade(&cache);
        std::thread::Builder::new().name("cache".into()).spawn(move || keeper::run(&weak))?;
        Ok(cache)
    }

    /// Fails if this system can't keep a cache out of the page cache.
    pub fn check_direct_io() -> std::io::Result<()> {
        direct::check_support()
            .map_err(|error| std::io::Error::other(format!("direct I/O needs Linux's io_uring: {error}")))
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("bookkeeping can't panic")
    }

    /// Says which runs to keep from now on, and returns a version for [`DiskCache::has_copied`].
    pub(crate) fn want(&self, wanted: Wanted) -> u64 {
        let mut shared = self.shared();
        shared.wanted = Arc::new(wanted);
        shared.version += 1;
        self.changed.notify_one();
        shared.version
    }

    /// Whether the worker's own runs, as of that version or a later one, are on the disk as far as they fit.
    pub(crate) fn has_copied(&self, version: u64) -> bool {
        self.shared().copied_version >= version
    }

    /// Whether some of the worker's own runs can't be written to the disk, and not just because of sinks' backlogs.
    pub(crate) fn is_full(&self) -> bool {
        self.shared().is_full
    }

    /// Whether the worker's own runs take more than half of the room that the cache has.
    pub(crate) fn is_half_full(&self) -> bool {
        self.shared().is_half_full
    }

    /// The disk space that its files take.
    pub(crate) fn bytes(&self) -> u64 {
        self.folder.bytes()
    }

    /// Makes a file without a name on the cache's disk. It goes away with the process.
    pub fn anonymous_file(&self) -> std::io::Result<std::fs::File> {
        self.folder.anonymous_file()
    }

    /// Has the disk count as hung also by what `stalled_for` says of such a file.
    pub fn report_stalls_of(&self, stalled_for: fn() -> Duration) {
        self.disk_waits.include(stalled_for);
    }

    /// The disk space that is free, and that the cache's size allows beside the sorted runs and what is stashed.
    pub fn room(&self) -> u64 {
        self.folder.room().saturating_sub(self.stash.bytes())
    }

    /// Why the disk takes no files, if that is not for lack of room.
    pub(crate) fn error(&self) -> Option<String> {
        self.shared().error.clone()
    }

    /// Runs a call that may wait for the disk, and that never returns if the disk hangs.
    fn waiting<T>(&self, call: impl FnOnce() -> T) -> T {
        let since = Instant::now();
        let result = self.disk_waits.during(0, call);
        self.note_wait(since);
        result
    }

    pub(crate) fn take_problem(&self) -> Option<String> {
        self.shared().problem.take()
    }

    /// How long the engine's threads have waited for reads since the last call.
    pub(crate) fn take_waited(&self) -> Duration {
        Duration::from_nanos(self.waited_nanos.swap(0, Relaxed))
    }

    /// Keeps a copy of bytes that are on their way to the store, if there is room.
    pub(crate) fn write(&self, object: ObjectKey, offset: u64, bytes: &[u8]) {
        // If this fails, the keeper will find the run missing and say why.
        _ = self.folder.write(object, offset, bytes);
    }

    fn note_wait(&self, since: Instant) {
        if !IS_BACKGROUND.get() {
            self.waited_nanos.fetch_add(since.elapsed().as_nanos() as u64, Relaxed);
        }
    }

    /// Blocks until the store has given these ranges. One that passes its object's end is cut short.
    fn download(&self, ranges: &[Extent]) -> Result<Vec<Bytes>, RunError> {
        let (store, ranges, (sender, reply)) = (self.store.clone(), ranges.to_vec(), sync_channel(1));
        self.runtime.spawn(async move { sender.send(store.read_plain(&ranges).await) });
        loop {
            let since = Instant::now();
            let outcome = reply.recv_timeout(WAIT_TICK);
            self.note_wait(since);
            match outcome {
                Ok(read) => return read.map_err(|error| RunError(error.to_string())),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(RunError("the worker is stopping".into())),
            }
        }
    }

    /// Reads the extents whose files bypass the page cache, and says for each extent whether it was accepted.
    fn read_directly(
        &self,
        extents: &[Extent],
        files: &[Option<Arc<CachedFile>>],
        accept: &mut dyn FnMut(usize, &[u8]) -> bool,
    ) -> Vec<bool> {
        let mut is_accepted = vec![false; extents.len()];
        let direct = |number: usize| Some((number, (files[number].as_ref()?.direct()?, extents[number])));
        let (numbers, reads): (Vec<_>, Vec<_>) = (0..extents.len()).filter_map(direct).unzip();
        for (numbers, reads) in numbers.chunks(DIRECT_READS_MAX).zip(reads.chunks(DIRECT_READS_MAX)) {
            self.waiting(|| direct::read(reads, |at, bytes| is_accepted[numbers[at]] = accept(numbers[at], bytes)));
        }
        is_accepted
    }

    /// Returns the positions of the extents that the disk lacks, or has wrong.
    fn read_from_disk(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Vec<usize> {
        let (mut buffer, mut slow, mut lacking) = (Vec::new(), Vec::new(), Vec::new());
        let files: Vec<_> = self
            .disk_waits
            .during(extents.len(), || extents.iter().map(|extent| self.folder.file(extent.object)).collect());
        let is_accepted = self.read_directly(extents, &files, accept);
        for (number, file) in files.into_iter().enumerate().filter(|(number, _)| !is_accepted[*number]) {
            match file {
                None => lacking.push(number),
                Some(file) if file.read_without_waiting(extents[number], &mut buffer) && accept(number, &buffer) => {}
                Some(file) => slow.push((number, file)),
            }
        }
        for (number, file) in slow {
            let read = |buffer: &mut Vec<u8>| self.waiting(|| file.read(extents[number], buffer));
            if read(&mut buffer) && accept(number, &buffer) {
                continue;
            }
            // It may have been downloaded just now. Only what is wrong after it was seen to be there is damage.
            let is_there = file.has(extents[number]);
            if !(is_there && read(&mut buffer) && accept(number, &buffer)) {
                file.distrust(is_there);
                lacking.push(number);
            }
        }
        lacking
    }

    fn read_from_store(
        &self,
        extents: &[Extent],
        accept: &mut dyn FnMut(usize, &[u8]) -> bool,
    ) -> Result<(), RunError> {
        let mut ranges: Vec<Extent> = extents.iter().map(|extent| widen(*extent, STORE_READ_BYTES)).collect();
        ranges.sort_unstable();
        ranges.dedup();
        let read = self.download(&ranges)?;
        for (number, extent) in extents.iter().enumerate() {
            let at = ranges.binary_search(&widen(*extent, STORE_READ_BYTES)).expect("each extent has its range");
            let start = (extent.offset - ranges[at].offset) as usize;
            if !read[at].get(start..start + extent.len as usize).is_some_and(|bytes| accept(number, bytes)) {
                let object = extent.object;
                return Err(RunError(format!("the object {object} is damaged; restore it from a backup")));
            }
        }
        for (range, bytes) in ranges.iter().zip(read) {
            self.write(range.object, range.offset, &bytes);
        }
        Ok(())
    }
}

impl RunReader for DiskCache {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        let lacking = self.read_from_disk(extents, accept);
        if lacking.is_empty() {
            return Ok(());
        }
        let extents: Vec<Extent> = lacking.iter().map(|&number| extents[number]).collect();
        let outcome = self.read_from_store(&extents, &mut |number, bytes| accept(lacking[number], bytes));
        if let Err(RunError(problem)) = &outcome {
            self.shared().problem = Some(problem.clone());
        }
        outcome
    }

    fn is_disk_full(&self) -> bool {
        self.is_full()
    }

    fn room_for_backlogs(&self) -> Option<u64> {
        let shared = self.shared();
        shared.is_half_full.then_some(shared.capacity / BACKLOGS_SHARE)
    }

    fn note_cold(&self, runs: ColdRuns) {
        self.shared().cold = Arc::new(runs);
    }

    fn stash(&self, bytes: &[u8]) -> Option<Arc<dyn Stashed>> {
        self.stash.put(bytes, self.folder.room())
    }
}
