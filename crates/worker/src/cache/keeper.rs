//! The cache's own thread. It downloads the runs that the worker wants, newest first, and lets go of the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use freshet_protocol::{Epoch, Extent, ObjectKey};

use super::folder::{PAGE_BYTES, remove_if_unused, widen};
use super::{DiskCache, IS_BACKGROUND};

/// With nothing to download, the disk is looked at this often.
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// One round downloads about this much, which is in memory meanwhile, in ranges of at most this size.
const ROUND_BYTES: u64 = 24 << 20;
const RANGE_BYTES_MAX: u32 = 1 << 20;
/// Files that no node uses are looked for this often, and removed when they are found twice running. In between, a
/// dead neighbour's runs can be taken over by its successors.
const SWEEP_INTERVAL: Duration = Duration::from_secs(15);
/// Mirrors grow only while this share of the cache is free, and are given up when half as much is.
const MIRROR_FREE_SHARE: u64 = 4;

/// What a worker wants on its disk.
#[derive(Default)]
pub struct Wanted {
    /// The runs of its own vnodes and of its preloaded vnodes.
    pub own: Vec<Extent>,
    /// The runs of the vnodes that it would inherit.
    pub mirrored: Vec<Extent>,
    /// Objects that were born in or after this epoch are its own new runs, which no checkpoint names yet.
    pub writing_since: Option<Epoch>,
    /// Whether this is all that it needs. Until then a file is removed only for lack of room, since it may turn out to be wanted.
    pub is_complete: bool,
}

impl Wanted {
    fn is_being_written(&self, object: ObjectKey) -> bool {
        self.writing_since.is_some_and(|since| object.born >= since)
    }
}

struct Keeper {
    is_mirroring: bool,
    /// The wanted extents that are known to be on the disk.
    present: BTreeMap<ObjectKey, BTreeSet<Extent>>,
    /// As of the last sweep.
    unused: BTreeSet<PathBuf>,
    swept: Instant,
    /// When written pages were last dropped from the page cache.
    evicted: Instant,
}

/// Runs until the cache is dropped.
pub fn run(cache: &Weak<DiskCache>) {
    IS_BACKGROUND.set(true);
    let mut keeper = Keeper {
        is_mirroring: true,
        present: BTreeMap::new(),
        unused: BTreeSet::new(),
        swept: Instant::now(),
        evicted: Instant::now(),
    };
    while let Some(cache) = cache.upgrade() {
        let (wanted, version) = {
            let shared = cache.shared();
            (Arc::clone(&shared.wanted), shared.version)
        };
        if keeper.evicted.elapsed() >= SURVEY_INTERVAL {
            cache.folder.evict_written();
            keeper.evicted = Instant::now();
        }
        if !keeper.round(&cache, &wanted, version) {
            drop(cache.changed.wait_timeout_while(cache.shared(), SURVEY_INTERVAL, |shared| shared.version == version));
        }
    }
}

fn bytes_of(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| u64::from(extent.len)).sum()
}

/// What is left of these extents without the `cold` ones, which are in order.
fn without(extents: &[Extent], cold: &[Extent]) -> Vec<Extent> {
    let mut left = Vec::new();
    for extent in extents {
        let (mut start, end) = (extent.offset, extent.offset + u64::from(extent.len));
        let first = cold.partition_point(|it| (it.object, it.offset) < (extent.object, start));
        let holes = cold[first..].iter().take_while(|it| it.object == extent.object && it.offset < end);
        for (hole, len) in holes.map(|it| (it.offset, it.len)).chain([(end, 0)]) {
            left.extend((start < hole).then(|| Extent { offset: start, len: (hole - start) as u32, ..*extent }));
            start = hole + u64::from(len);
        }
    }
    left
}

/// Whether runs of this size leave little room for new ones.
fn crowd(bytes: u64, capacity: u64) -> bool {
    bytes > capacity - capacity / 4
}

impl Keeper {
    /// Says whether there is more to do at once.
    fn round(&mut self, cache: &DiskCache, wanted: &Wanted, version: u64) -> bool {
        let (cold, capacity) = {
            let shared = cache.shared();
            (Arc::clone(&shared.cold), shared.capacity)
        };
        let own_bytes = bytes_of(&wanted.own);
        let warm = without(&wanted.own, if crowd(own_bytes, capacity) { &cold.extents } else { &[] });
        let mirrored = if self.is_mirroring { &wanted.mirrored[..] } else { &[] };
        let mut by_object: BTreeMap<ObjectKey, Vec<Extent>> = BTreeMap::new();
        for extent in warm.iter().chain(mirrored).filter(|extent| !wanted.is_being_written(extent.object)) {
            by_object.entry(extent.object).or_default().push(*extent);
        }
        for extents in by_object.values_mut() {
            extents.sort_unstable();
        }
        self.release(cache, wanted, &by_object);
        let mut survey = |may_trim| {
            for object in cache.folder.survey(&by_object, may_trim) {
                self.present.remove(&object);
            }
            self.missing(cache, &warm)
        };
        let mut own = survey(wanted.is_complete);
        if !wanted.is_complete && bytes_of(&own) > cache.folder.room() {
            // What may turn out to be wanted gives way to what is.
            own = survey(true);
        }
        let capacity = cache.folder.bytes() + cache.folder.room();
        let spare = cache.folder.room().saturating_sub(bytes_of(&own));
        let may_mirror_more = spare > capacity / MIRROR_FREE_SHARE;
        if self.is_mirroring && spare < capacity / MIRROR_FREE_SHARE / 2 {
            self.is_mirroring = false;
            return true;
        }
        // Only with room for all mirrors, or they would be downloaded and given up by turns.
        self.is_mirroring |= spare.saturating_sub(bytes_of(&wanted.mirrored)) > capacity / MIRROR_FREE_SHARE;

        let outcome = self.download(cache, &own);
        let is_done = outcome.as_ref().map_or(true, |taken| *taken == own.len());
        let has_failed = outcome.is_err();
        let obstacle = match outcome {
            Err(Obstacle::Disk(error)) => Some(cache.folder.check().err().unwrap_or(error)),
            // A worker that has been relieved of its runs must not seem cured for that.
            _ if cache.error().is_some() => cache.folder.check().err(),
            _ => None,
        };
        let is_lack_of_room =
            |error: &std::io::Error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        let fits_without_backlogs =
            cold.share > 0.0 && !crowd((own_bytes as f64 * (1.0 - cold.share)) as u64, capacity);
        let obstacle = obstacle.filter(|error| !(fits_without_backlogs && is_lack_of_room(error)));
        let mut shared = cache.shared();
        if let Some(error) = obstacle.as_ref().filter(|_| !shared.is_full && shared.error.is_none()) {
            tracing::warn!(path = %cache.folder.path().display(), %error, "can't write the state to the cache");
        }
        shared.is_full = obstacle.as_ref().is_some_and(is_lack_of_room);
        shared.error = obstacle.filter(|error| !is_lack_of_room(error)).map(|error| error.to_string());
        (shared.is_half_full, shared.capacity) = (own_bytes > capacity / 2, capacity);
        if is_done {
            shared.copied_version = version;
        }
        drop(shared);
        if !own.is_empty() {
            return !has_failed;
        }
        let mirrored = self.missing(cache, mirrored);
        !mirrored.is_empty() && may_mirror_more && self.download(cache, &mirrored).is_ok()
    }

    /// Those of these extents that are not on the disk, newest first.
    fn missing(&mut self, cache: &DiskCache, extents: &[Extent]) -> Vec<Extent> {
        let mut missing = Vec::new();
        for &extent in extents {
            let present = self.present.entry(extent.object).or_default();
            if present.contains(&extent) {
                continue;
            }
            if cache.folder.file(extent.object).is_some_and(|file| file.has(extent)) {
                present.insert(extent);
            } else {
                missing.push(extent);
            }
        }
        missing.sort_unstable_by_key(|extent| (Reverse(extent.object.born), *extent));
        missing
    }

    /// Lets go of the files that are not wanted.
    fn release(&mut self, cache: &DiskCache, wanted: &Wanted, by_object: &BTreeMap<ObjectKey, Vec<Extent>>) {
        let keep = |object: ObjectKey| by_object.contains_key(&object) || wanted.is_being_written(object);
        self.present.retain(|object, _| keep(*object));
        let released = cache.folder.release(keep);
        if !wanted.is_complete {
            return cache.folder.leave_over(released);
        }
        for path in &released {
            remove_if_unused(path);
        }
        if self.swept.elapsed() >= SWEEP_INTERVAL {
            let unused = cache.folder.unused();
            for path in unused.intersection(&self.unused) {
                remove_if_unused(path);
            }
            self.unused = unused;
            self.swept = Instant::now();
        }
    }

    /// Downloads the first of these extents, as many as one round may, and returns how many.
    fn download(&mut self, cache: &DiskCache, missing: &[Extent]) -> Result<usize, Obstacle> {
        let (mut ranges, mut bytes, mut taken) = (Vec::new(), 0, 0);
        for extent in missing.iter().map(|extent| widen(*extent, PAGE_BYTES)) {
            if bytes >= ROUND_BYTES {
                break;
            }
            if bytes + u64::from(extent.len) > cache.folder.room() {
                if taken == 0 {
                    return Err(Obstacle::Disk(ErrorKind::StorageFull.into()));
                }
                break;
            }
            ranges.extend((0..extent.len).step_by(RANGE_BYTES_MAX as usize).map(|start| Extent {
                offset: extent.offset + u64::from(start),
                len: (extent.len - start).min(RANGE_BYTES_MAX),
                ..extent
            }));
            bytes += u64::from(extent.len);
            taken += 1;
        }
        if ranges.is_empty() {
            return Ok(taken);
        }
        let read = cache.download(&ranges).or(Err(Obstacle::Store))?;
        for (range, bytes) in ranges.iter().zip(read) {
            cache.folder.write(range.object, range.offset, &bytes).map_err(Obstacle::Disk)?;
        }
        for extent in &missing[..taken] {
            self.present.entry(extent.object).or_default().insert(*extent);
        }
        Ok(taken)
    }
}

/// Why a download failed.
enum Obstacle {
    /// An object is missing. Most likely it was merged away, and the worker is about to want others.
    Store,
    Disk(std::io::Error),
}
