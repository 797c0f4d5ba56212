//! The cache's files: `ROOT/CLUSTER/OBJECT`, each a sparse copy of one object in the store.
//!
//! Any number of nodes may share a root. Objects never change, so two nodes that write one file write the same bytes,
//! and a worker finds the runs of a dead neighbour, or of its own earlier life, under their names. A node holds a shared
//! lock on every file that it uses, and on its cluster's folder. A file that nobody has locked may be removed,
//! but only if both its name and its folder's are such as the cache makes: a root may also hold anything else.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_protocol::{Epoch, Extent, Kind, ObjectKey};
use freshet_store::{BOOKMARK, ClusterId};
use rustix::fs::SeekFrom;

use super::direct;

/// Files are written in whole pages, so that a page that is not a hole is right.
pub const PAGE_BYTES: u64 = 4096;
/// The cache leaves this share of its file system free, or `RESERVED_BYTES_MAX` if that is less.
const RESERVED_SHARE: u64 = 20;
const RESERVED_BYTES_MAX: u64 = 2 << 30;
/// So much of the cache's size is left for the folder itself, and for the blocks in which a file system maps sparse files.
const METADATA_SHARE: u64 = 256;
const METADATA_BYTES_MAX: u64 = 64 << 20;
/// Less than this is not worth freeing in a file that stays, unless less than that share of the cache's size is left.
const TRIM_BYTES_MIN: u64 = 128 * 1024;
const TIGHT_SHARE: u64 = 4;
/// What the folders of clusters are called, before their ids.
const CLUSTER_PREFIX: &str = "cluster-";

/// The least range that holds the extent and is aligned to so many bytes at both ends.
pub fn widen(extent: Extent, alignment: u64) -> Extent {
    let offset = extent.offset - extent.offset % alignment;
    let end = extent.offset.saturating_add(extent.len.into()).div_ceil(alignment).saturating_mul(alignment);
    Extent { offset, len: u32::try_from(end - offset).unwrap_or(u32::MAX), ..extent }
}

/// The ranges of whole pages that hold these extents, which are in order.
fn pages_of(extents: &[Extent]) -> Vec<Range<u64>> {
    let mut pages: Vec<Range<u64>> = Vec::new();
    for extent in extents.iter().map(|extent| widen(*extent, PAGE_BYTES)) {
        let end = extent.offset + u64::from(extent.len);
        match pages.last_mut() {
            Some(last) if last.end >= extent.offset => last.end = last.end.max(end),
            _ => pages.push(extent.offset..end),
        }
    }
    pages
}

pub struct Folder {
    path: PathBuf,
    bytes_max: u64,
    /// Whether its files are kept out of the page cache.
    is_direct: bool,
    /// The folder itself, held open for its lock.
    lock: Mutex<Option<File>>,
    files: Mutex<BTreeMap<ObjectKey, Arc<CachedFile>>>,
    /// Files that it no longer uses, or that nobody used when it was opened. They take room until they are removed.
    leftovers: Mutex<BTreeSet<PathBuf>>,
    /// The space that the open files take. It is an estimate between two surveys.
    bytes: AtomicU64,
    /// Its part of [`Quota::taken`].
    taken: AtomicU64,
    quota: Arc<Quota>,
}

/// What the folders of one process's seats have used of the cache's size.
#[derive(Default)]
struct Quota {
    /// As of each folder's last survey.
    taken: AtomicU64,
    /// The bytes of all writes that have begun, and of those that have ended.
    begun_bytes: AtomicU64,
    ended_bytes: AtomicU64,
    /// What the files may still grow by. It is an estimate between two surveys.
    room: AtomicU64,
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.quota.taken.fetch_sub(*self.taken.get_mut(), SeqCst);
    }
}

pub struct CachedFile {
    file: File,
    /// The same file, opened for reads that bypass the page cache, if the folder asks for that and can have it.
    direct: Option<File>,
    /// It was written since its pages were last dropped from the page cache.
    has_new_pages: AtomicBool,
    /// It gave wrong bytes where it had no hole, so all that is wanted of it should be downloaded again.
    is_damaged: AtomicBool,
    /// A read has failed, so what was believed to be there should be checked.
    has_failed: AtomicBool,
    /// The space that it took just after it was last trimmed, and how much of that was wanted.
    trimmed: Mutex<(u64, u64)>,
}

/// Opens a folder or a file that nobody else has locked.
fn lock_alone(path: &Path) -> Option<File> {
    File::open(path).ok().filter(|file| file.try_lock().is_ok())
}

fn allocated_bytes(metadata: &fs::Metadata) -> u64 {
    metadata.blocks() * 512
}

fn file_name(object: ObjectKey) -> String {
    object.to_string().replace('/', "-")
}

/// What a cluster's folder in the cache is called.
pub fn folder_name(cluster: ClusterId) -> String {
    format!("{CLUSTER_PREFIX}{cluster}")
}

/// Whether [`file_name`] gives this name to some object of sorted runs.
fn is_file_name(name: &str) -> bool {
    let parse = || {
        let mut parts = name.rsplit('-');
        let nonce = u64::from_str_radix(parts.next()?, 16).ok()?;
        Some(ObjectKey { kind: Kind::State, born: Epoch(parts.next()?.parse().ok()?), nonce })
    };
    parse().is_some_and(|object| file_name(object) == name)
}

/// Whether [`folder_name`] gives this name to some cluster.
fn is_folder_name(name: &str) -> bool {
    let id = name.strip_prefix(CLUSTER_PREFIX).and_then(|id| u64::from_str_radix(id, 16).ok());
    id.is_some_and(|id| folder_name(ClusterId(id)) == name)
}

/// The entries of a directory that have such names. Symbolic links are left out, since the cache makes none.
fn entries_named(directory: &Path, is_wanted: fn(&str) -> bool) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter(move |entry| entry.file_name().to_str().is_some_and(is_wanted))
        .filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_symlink()))
        .map(|entry| entry.path())
}

/// Removes a cluster's cached files unless a node uses its folder, and then the folder if it holds nothing else.
/// A coordinator's bookmark stays, since the store can't give it back.
fn remove_cluster_if_unused(folder: &Path) {
    let Some(_lock) = lock_alone(folder) else { return };
    for path in entries_named(folder, is_file_name) {
        remove_if_unused(&path);
    }
    if !folder.join(BOOKMARK).exists()
        && let Err(error) = fs::remove_dir(folder)
    {
        tracing::warn!(path = %folder.display(), %error, "can't remove a stopped cluster's cache");
    }
}

impl Folder {
    /// Opens a cluster's folder, and removes those of the other clusters that are not running.
    pub fn open(root: &Path, cluster: ClusterId, bytes_max: u64, is_direct: bool) -> Folder {
        let path = root.join(folder_name(cluster));
        for other in entries_named(root, is_folder_name).filter(|other| *other != path) {
            remove_cluster_if_unused(&other);
        }
        let bytes_max = bytes_max - (bytes_max / METADATA_SHARE).min(METADATA_BYTES_MAX);
        let (lock, files, leftovers, bytes, taken, quota) = Default::default();
        let folder = Folder { path, bytes_max, is_direct, lock, files, leftovers, bytes, taken, quota };
        *folder.leftovers() = folder.unused();
        folder.survey(&BTreeMap::new(), false);
        folder
    }

    /// The same folder for another seat of this process. It locks files as another node would, but shares the size.
    pub fn sibling(&self) -> Folder {
        let (lock, files, leftovers, bytes, taken) = Default::default();
        Folder { path: self.path.clone(), lock, files, leftovers, bytes, taken, quota: self.quota.clone(), ..*self }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes the folder, again if it has been removed, and locks it.
    fn create(&self) -> io::Result<()> {
        let mut lock = self.lock.lock().expect("locking can't panic");
        if lock.as_ref().is_none_or(|folder| folder.metadata().is_ok_and(|metadata| metadata.nlink() == 0)) {
            *lock = Some(freshet_store::lock_cache_folder(&self.path)?);
        }
        Ok(())
    }

    pub fn anonymous_file(&self) -> io::Result<File> {
        self.create()?;
        let file = tempfile::tempfile_in(&self.path)?;
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Ok(file)
    }

    /// Fails if the folder is gone and can't be made again.
    pub fn check(&self) -> io::Result<()> {
        self.create()
    }

    fn files(&self) -> MutexGuard<'_, BTreeMap<ObjectKey, Arc<CachedFile>>> {
        self.files.lock().expect("bookkeeping can't panic")
    }

    fn leftovers(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.leftovers.lock().expect("bookkeeping can't panic")
    }

    fn open_file(&self, object: ObjectKey, create: bool) -> io::Result<Arc<CachedFile>> {
        if let Some(file) = self.files().get(&object) {
            return Ok(Arc::clone(file));
        }
        if create {
            self.create()?;
        }
        let path = self.path.join(file_name(object));
        let file = File::options().read(true).write(true).create(create).truncate(false).open(&path)?;
        _ = file.lock_shared();
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let direct = if self.is_direct { direct::open(&path).ok() } else { None };
        let (has_new_pages, is_damaged, has_failed) = (AtomicBool::new(true), false.into(), false.into());
        let trimmed = Mutex::default();
        let file = Arc::new(CachedFile { file, direct, has_new_pages, is_damaged, has_failed, trimmed });
        Ok(Arc::clone(self.files().entry(object).or_insert(file)))
    }

    /// The object's file, if anybody has made one.
    pub fn file(&self, object: ObjectKey) -> Option<Arc<CachedFile>> {
        self.open_file(object, false).ok()
    }

    pub fn write(&self, object: ObjectKey, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // An object's last page takes as much room as any other.
        let len = (offset % PAGE_BYTES + bytes.len() as u64).next_multiple_of(PAGE_BYTES);
        self.quota.begun_bytes.fetch_add(len, SeqCst);
        let outcome = self.write_if_room(object, offset, bytes, len);
        self.quota.ended_bytes.fetch_add(len, SeqCst);
        outcome
    }

    fn write_if_room(&self, object: ObjectKey, offset: u64, bytes: &[u8], len: u64) -> io::Result<()> {
        self.quota
            .room
            .fetch_update(SeqCst, SeqCst, |room| room.checked_sub(len))
            .or(Err(io::ErrorKind::StorageFull))?;
        self.bytes.fetch_add(len, Relaxed);
        let file = self.open_file(object, true)?;
        let outcome = file.file.write_all_at(bytes, offset);
        file.has_new_pages.store(true, Relaxed);
        outcome
    }

    /// Drops from the page cache what was written to the files that are read directly.
    pub fn evict_written(&self) {
        let is_due = |file: &&Arc<CachedFile>| file.direct.is_some() && file.has_new_pages.swap(false, Relaxed);
        let due: Vec<Arc<CachedFile>> = self.files().values().filter(is_due).cloned().collect();
        for file in due {
            direct::evict(&file.file);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn room(&self) -> u64 {
        self.quota.room.load(Relaxed)
    }

    /// Measures the files and the free space. Returns the objects whose files have been removed or failed a read since the
    /// last call, and closes the former.
    ///
    /// Of a file that is listed in `wanted`, only those extents are needed, which must be in order. With `may_trim` the
    /// rest of it is freed, if no other node uses the file and that is much or the room is tight. Such objects are returned too.
    /// Whatever is not needed and not freed takes room all the same, unless it is another node's.
    pub fn survey(&self, wanted: &BTreeMap<ObjectKey, Vec<Extent>>, may_trim: bool) -> BTreeSet<ObjectKey> {
        let ended_bytes = self.quota.ended_bytes.load(SeqCst);
        let mut taken = self.measure_leftovers(wanted);
        let (mut bytes, mut lost, files) = (0, BTreeSet::new(), self.files().clone());
        let of_siblings = self.quota.taken.load(SeqCst) - self.taken.load(SeqCst);
        let all_bytes = of_siblings + taken + files.values().map(|file| file.allocated()).sum::<u64>();
        let is_tight = all_bytes > self.bytes_max - self.bytes_max / TIGHT_SHARE;
        if is_tight && may_trim {
            std::mem::take(&mut *self.leftovers()).iter().for_each(|path| remove_if_unused(path));
            taken = 0;
        }
        for (object, file) in files {
            match file.file.metadata() {
                Ok(metadata) if metadata.nlink() > 0 => {
                    let allocated = allocated_bytes(&metadata);
                    let pages = wanted.get(&object).map(|extents| pages_of(extents));
                    let needed = pages.as_ref().map_or(allocated, |it| it.iter().map(|it| it.end - it.start).sum());
                    bytes += allocated.min(needed);
                    let tolerated = if is_tight { 0 } else { needed / 8 + TRIM_BYTES_MIN };
                    let is_wasteful = allocated > needed + tolerated && *file.trimmed() != (allocated, needed);
                    let trim = || {
                        if let Some(pages) = pages.filter(|_| may_trim) {
                            file.trim_to(&pages, metadata.len());
                            *file.trimmed() = (file.allocated(), needed);
                            lost.insert(object);
                        }
                        file.allocated()
                    };
                    taken += if is_wasteful { file.if_alone(trim).unwrap_or(needed) } else { allocated };
                }
                _ => {
                    self.files().remove(&object);
                    lost.insert(object);
                }
            }
            if file.is_damaged.swap(false, Relaxed) {
                // Its holes will tell everybody what is missing.
                _ = file.file.set_len(0);
            }
            if file.has_failed.swap(false, Relaxed) {
                lost.insert(object);
            }
        }
        let free = self.create().and_then(|()| Ok(rustix::fs::statvfs(&self.path)?)).map_or(0, |space| {
            let reserved = (space.f_blocks * space.f_frsize / RESERVED_SHARE).min(RESERVED_BYTES_MAX);
            (space.f_bavail * space.f_frsize).saturating_sub(reserved)
        });
        self.bytes.store(bytes, Relaxed);
        self.quota.taken.fetch_add(taken.wrapping_sub(self.taken.swap(taken, SeqCst)), SeqCst);
        // The measurements may have missed the writes that have overlapped with them.
        let room = free.min(self.bytes_max.saturating_sub(of_siblings + taken));
        let beside_writes = |_| Some(room.saturating_sub(self.quota.begun_bytes.load(SeqCst) - ended_bytes));
        _ = self.quota.room.fetch_update(SeqCst, SeqCst, beside_writes);
        lost
    }

    /// The space that the leftovers take. Those that are gone, or wanted again, are leftovers no more.
    fn measure_leftovers(&self, wanted: &BTreeMap<ObjectKey, Vec<Extent>>) -> u64 {
        let (mut leftovers, mut bytes) = (self.leftovers(), 0);
        if !leftovers.is_empty() {
            wanted.keys().for_each(|object| _ = self.file(*object));
            self.files().keys().for_each(|object| _ = leftovers.remove(&self.path.join(file_name(*object))));
            leftovers.retain(|path| fs::metadata(path).map(|metadata| bytes += allocated_bytes(&metadata)).is_ok());
        }
        bytes
    }

    /// Closes the files that are not to be kept, and returns their paths.
    pub fn release(&self, keep: impl Fn(ObjectKey) -> bool) -> Vec<PathBuf> {
        let released: Vec<_> = self.files().extract_if(.., |object, _| !keep(*object)).collect();
        released.into_iter().map(|(object, _)| self.path.join(file_name(object))).collect()
    }

    /// Notes that these files were released and stay for now. Those that another node uses are its own affair.
    pub fn leave_over(&self, released: Vec<PathBuf>) {
        self.leftovers().extend(released.into_iter().filter(|path| lock_alone(path).is_some()));
    }

    /// The files that no node uses at present.
    pub fn unused(&self) -> BTreeSet<PathBuf> {
        let own: BTreeSet<PathBuf> = self.files().keys().map(|object| self.path.join(file_name(*object))).collect();
        let paths = entries_named(&self.path, is_file_name);
        paths.filter(|path| !own.contains(path) && lock_alone(path).is_some()).collect()
    }
}

/// Removes a file unless a node uses it.
pub fn remove_if_unused(path: &Path) {
    if let Some(_lock) = lock_alone(path) {
        _ = fs::remove_file(path);
    }
}

impl CachedFile {
    fn allocated(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| allocated_bytes(&metadata))
    }

    fn trimmed(&self) -> MutexGuard<'_, (u64, u64)> {
        self.trimmed.lock().expect("bookkeeping can't panic")
    }

    /// Does something while no other node uses the file, unless one does.
    fn if_alone<T>(&self, task: impl FnOnce() -> T) -> Option<T> {
        let result = (cfg!(target_os = "linux") && self.file.try_lock().is_ok()).then(task);
        // Even an attempt that fails gives up the shared lock.
        _ = self.file.lock_shared();
        result
    }

    /// Punches out all but these ranges.
    fn trim_to(&self, kept: &[Range<u64>], len: u64) {
        let starts = [0].into_iter().chain(kept.iter().map(|range| range.end));
        let ends = kept.iter().map(|range| range.start).chain([len.next_multiple_of(PAGE_BYTES)]);
        #[cfg(target_os = "linux")]
        for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
            use rustix::fs::FallocateFlags as Flags;
            _ = rustix::fs::fallocate(&self.file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, start, end - start);
        }
    }

    /// The file for [`direct::read`], unless it is to be read through the page cache.
    pub fn direct(&self) -> Option<&File> {
        self.direct.as_ref()
    }

    /// Whether the extent has been written, rightly or not.
    pub fn has(&self, extent: Extent) -> bool {
        let first_hole = rustix::fs::seek(&self.file, SeekFrom::Hole(extent.offset));
        first_hole.is_ok_and(|hole| hole >= extent.offset + u64::from(extent.len))
    }

    /// Notes that something was read and was wrong, either because it is damaged or because it is not there.
    pub fn distrust(&self, is_damaged: bool) {
        self.is_damaged.fetch_or(is_damaged, Relaxed);
        self.has_failed.store(true, Relaxed);
    }

    /// Says whether the buffer now holds the extent.
    pub fn read(&self, extent: Extent, buffer: &mut Vec<u8>) -> bool {
        buffer.resize(extent.len as usize, 0);
        self.file.read_exact_at(buffer, extent.offset).is_ok()
    }

    /// As [`CachedFile::read`] if the extent is in the page cache. Otherwise it has the kernel begin to read it.
    #[cfg(target_os = "linux")]
    pub fn read_without_waiting(&self, extent: Extent, buffer: &mut Vec<u8>) -> bool {
        use rustix::io::{ReadWriteFlags, preadv2};
        buffer.resize(extent.len as usize, 0);
        let read = preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], extent.offset, ReadWriteFlags::NOWAIT);
        if read == Ok(buffer.len()) {
            return true;
        }
        let len = std::num::NonZeroU64::new(extent.len.into());
        _ = rustix::fs::fadvise(&self.file, extent.offset, len, rustix::fs::Advice::WillNeed);
        false
    }

    /// Elsewhere every read counts as one that has to wait.
    #[cfg(not(target_os = "linux"))]
    pub fn read_without_waiting(&self, _extent: Extent, _buffer: &mut Vec<u8>) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: ObjectKey = ObjectKey { kind: Kind::State, born: Epoch(7), nonce: 0xabc };

    fn open(root: &Path, cluster: u64) -> Folder {
        Folder::open(root, ClusterId(cluster), u64::MAX, false)
    }

    const SIZE: u64 = 4 << 20;

    /// Writes new objects from this one on until there is no room, and returns the space that all files then take.
    fn fill(folder: &Folder, first: u64) -> u64 {
        let mut objects = (first..).map(|nonce| ObjectKey { nonce, ..OBJECT });
        objects.find(|object| folder.write(*object, 0, &vec![1; 252 << 10]).is_err());
        entries_named(folder.path(), is_file_name).map(|path| allocated_bytes(&path.metadata().unwrap())).sum()
    }

    #[test]
    fn siblings_share_the_size_and_keep_each_others_files() {
        let root = tempfile::tempdir().unwrap();
        let key = |nonce| ObjectKey { kind: Kind::State, born: Epoch(1), nonce };
        let (first, most) = (Folder::open(root.path(), ClusterId(1), 1 << 20, false), vec![1; 600 << 10]);
        let second = first.sibling();
        second.write(key(1), 0, &most).unwrap();
        assert!(first.write(key(2), 0, &most).is_err());
        for folder in [&second, &first] {
            folder.survey(&BTreeMap::new(), true);
        }
        assert!(first.write(key(2), 0, &most).is_err() && first.unused().is_empty());
        drop(second);
        first.survey(&BTreeMap::new(), true);
        assert!(first.write(key(2), 0, &most).is_ok() && first.unused().len() == 1);
    }

    #[test]
    fn cache_passes_its_size_by_no_unwanted_parts_of_files() {
        for may_trim in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let folder = Folder::open(root.path(), ClusterId(1), SIZE, false);
            assert!(fill(&folder, 0) <= SIZE);
            let part = |&object: &ObjectKey| (object, vec![Extent { object, offset: 0, len: 150_000 }]);
            let wanted = folder.files().keys().map(part).collect();
            folder.survey(&wanted, may_trim);
            assert!(fill(&folder, 100) <= SIZE);
        }
    }

    #[test]
    fn cache_passes_its_size_by_no_last_pages_of_files_nor_by_the_folder_itself() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), ClusterId(1), SIZE, false);
        let mut objects = (0..).map(|nonce| ObjectKey { nonce, ..OBJECT });
        objects.find(|object| folder.write(*object, 0, &vec![1; (60 << 10) + 1]).is_err());
        let paths = entries_named(folder.path(), is_file_name).chain([folder.path().to_owned()]);
        let taken: u64 = paths.map(|path| allocated_bytes(&path.metadata().unwrap())).sum();
        assert!(taken <= SIZE, "it takes {taken} bytes");
    }

    #[test]
    fn cache_passes_its_size_by_no_files_of_an_earlier_life() {
        let root = tempfile::tempdir().unwrap();
        let open = || Folder::open(root.path(), ClusterId(1), SIZE, false);
        fill(&open(), 0);
        let folder = open();
        assert!(fill(&folder, 100) <= SIZE);
        let object = ObjectKey { nonce: 0, ..OBJECT };
        let extent = Extent { object, offset: 0, len: 252 << 10 };
        folder.survey(&[(object, vec![extent])].into(), true);
        assert!(fill(&folder, 200) <= SIZE);
        assert!(!folder.path().join(file_name(ObjectKey { nonce: 1, ..OBJECT })).exists());
        assert!(folder.file(object).is_some_and(|file| file.has(extent)));
    }

    #[test]
    fn only_the_files_of_stopped_clusters_are_removed() {
        let root = tempfile::tempdir().unwrap();
        let (stopped, running) = (open(root.path(), 1), open(root.path(), 2));
        let [stopped_file, running_file] = [&stopped, &running].map(|it| it.path().join(file_name(OBJECT)));
        let foreign = [
            root.path().join("cluster-prod/state/0000000000000007-0000000000000abc"),
            root.path().join("cluster-prod").join(file_name(OBJECT)),
            root.path().join("cluster-0000000000000009/notes.txt"),
            root.path().join("elsewhere").join(file_name(OBJECT)),
            running.path().join("notes.txt"),
            root.path().join("cluster-0000000000000008").join(BOOKMARK),
        ];
        for path in foreign.iter().chain([&stopped_file, &running_file]) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "data").unwrap();
        }
        std::os::unix::fs::symlink(root.path().join("elsewhere"), root.path().join("cluster-000000000000000a"))
            .unwrap();
        drop(stopped);

        let _newcomer = open(root.path(), 3);
        for path in &foreign {
            assert!(path.exists(), "{} was removed", path.display());
        }
        assert!(!stopped_file.parent().unwrap().exists());
        assert_eq!(running.unused(), BTreeSet::from([running_file]));
    }
}
