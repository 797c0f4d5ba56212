//! Hands out ranges of a file that is mapped into memory.
//!
//! - A range has its disk space reserved before it is handed out, so that writing to it can't meet a full disk.
//! - The bookkeeping allocates only the nodes of B-trees. They are too small to be swapped, so it never re-enters itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

/// The address space that the file is mapped to, and so the most that it can hold.
pub const MAPPED_BYTES: usize = 1 << 40;
/// Ranges begin and end at multiples of this.
pub const ALIGNMENT: usize = 128;
/// Disk space is reserved and given back in blocks of this size.
const BLOCK_BYTES: usize = 1 << 20;
/// The modes of `fallocate` that do so.
const RESERVE: libc::c_int = 0;
const RELEASE: libc::c_int = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;

pub struct SwapFile {
    file: File,
    /// The free ranges as start and length, and again as length and start. No two touch.
    free_by_start: BTreeMap<usize, usize>,
    free_by_length: BTreeSet<(usize, usize)>,
    /// The blocks that have disk space, and how many bytes of each are handed out.
    blocks: BTreeMap<usize, usize>,
    /// The sum of those.
    used_bytes: usize,
    /// The most disk space that it may take.
    pub disk_bytes_max: usize,
    /// The system has refused disk space or the mapping since this was last cleared, as it does beyond a quota.
    pub was_refused: bool,
}

/// The blocks that a range touches, and how many of its bytes are in each.
fn blocks_of(range: Range<usize>) -> impl Iterator<Item = (usize, usize)> + Clone {
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES))
        .map(move |block| (block, range.end.min((block + 1) * BLOCK_BYTES) - range.start.max(block * BLOCK_BYTES)))
}

impl SwapFile {
    /// Fails if the file system can't reserve disk space and give it back, or if the file has a name.
    pub fn new(file: File) -> io::Result<Self> {
        // A network file system keeps a hidden name for a file that was removed while it is open.
        if file.metadata()?.nlink() > 0 {
            return Err(io::Error::other("the file has a name, so other processes could write to it"));
        }
        let file = Self {
            file,
            free_by_start: [(0, MAPPED_BYTES)].into(),
            free_by_length: [(MAPPED_BYTES, 0)].into(),
            blocks: BTreeMap::new(),
            used_bytes: 0,
            disk_bytes_max: 0,
            was_refused: false,
        };
        // A disk that is full at the moment may have room later.
        for mode in [RESERVE, RELEASE] {
            if let Err(error) = file.fallocate(mode, 0)
                && error.kind() != io::ErrorKind::StorageFull
            {
                return Err(error);
            }
        }
        Ok(file)
    }

    /// Fails if the kernel could not write one of the file's pages to the disk. It neither starts nor waits for writes.
    pub fn check_writes(&self) -> io::Result<()> {
        // The range is past the file's end. An error is reported whichever page it was in.
        let (file, offset) = (self.file.as_raw_fd(), MAPPED_BYTES as libc::off64_t);
        // SAFETY: the call changes no contents.
        if unsafe { libc::sync_file_range(file, offset, 1, libc::SYNC_FILE_RANGE_WAIT_BEFORE) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        // Any other error says that the call is not available here.
        if matches!(error.raw_os_error(), Some(libc::EIO | libc::ENOSPC | libc::EDQUOT)) { Err(error) } else { Ok(()) }
    }

    /// Maps the file, and returns its address.
    pub fn map(&mut self) -> Option<usize> {
        let (access, file) = (libc::PROT_READ | libc::PROT_WRITE, self.file.as_raw_fd());
        // SAFETY: the kernel chooses addresses that are not in use.
        let address = unsafe { libc::mmap(std::ptr::null_mut(), MAPPED_BYTES, access, libc::MAP_SHARED, file, 0) };
        if address == libc::MAP_FAILED {
            self.was_refused = true;
            return None;
        }
        // Otherwise the kernel maps 2 MiB at each touch, and a random write costs 80 µs in place of 4.
        // SAFETY: the advice changes no contents.
        unsafe { libc::madvise(address, MAPPED_BYTES, libc::MADV_RANDOM) };
        Some(address as usize)
    }

    /// The disk space that it takes.
    pub fn disk_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }

    /// The size of the ranges that are handed out.
    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Returns the start of a range of this length, unless the disk has no room for it.
    pub fn allocate(&mut self, bytes: usize) -> Option<usize> {
        let &(_, start) = self.free_by_length.range((bytes, 0)..).next()?;
        self.allocate_at(start, bytes).then_some(start)
    }

    /// Takes so many bytes from the front of the free range that begins at `start`, if there is one that has them.
    pub fn allocate_at(&mut self, start: usize, bytes: usize) -> bool {
        let Some(&length) = self.free_by_start.get(&start).filter(|length| **length >= bytes) else { return false };
        if !self.reserve(start..start + bytes) {
            return false;
        }
        self.used_bytes += bytes;
        self.remove_free(start, length);
        if length > bytes {
            self.add_free(start + bytes, length - bytes);
        }
        for (block, used) in blocks_of(start..start + bytes) {
            *self.blocks.entry(block).or_default() += used;
        }
        true
    }

    /// Takes back a range that was handed out, or the end of one.
    pub fn free(&mut self, mut start: usize, mut bytes: usize) {
        self.used_bytes -= bytes;
        for (block, used) in blocks_of(start..start + bytes) {
            self.blocks.entry(block).and_modify(|all| *all -= used);
        }
        if let Some(&after) = self.free_by_start.get(&(start + bytes)) {
            self.remove_free(start + bytes, after);
            bytes += after;
        }
        if let Some((&earlier, &length)) = self.free_by_start.range(..start).next_back()
            && earlier + length == start
        {
            self.remove_free(earlier, length);
            (start, bytes) = (earlier, bytes + length);
        }
        self.add_free(start, bytes);
    }

    /// Gives back the disk space of the first unused block from `first` on, and returns that block's number.
    pub fn release_block(&mut self, first: usize) -> Option<usize> {
        let (&block, _) = self.blocks.range(first..).find(|(_, used)| **used == 0)?;
        // If this fails, the space stays taken until the block is used and released again.
        _ = self.fallocate(RELEASE, block);
        self.blocks.remove(&block);
        Some(block)
    }

    /// Sees to it that a range has disk space. If that fails, what it has reserved stays as unused blocks.
    fn reserve(&mut self, range: Range<usize>) -> bool {
        let blocks = blocks_of(range).map(|(block, _)| block);
        let missing = blocks.clone().filter(|block| !self.blocks.contains_key(block)).count();
        if missing > 0 && self.disk_bytes() + missing * BLOCK_BYTES > self.disk_bytes_max {
            return false;
        }
        for block in blocks {
            if !self.blocks.contains_key(&block) {
                if self.fallocate(RESERVE, block).is_err() {
                    self.was_refused = true;
                    return false;
                }
                self.blocks.insert(block, 0);
            }
        }
        true
    }

    fn fallocate(&self, mode: libc::c_int, block: usize) -> io::Result<()> {
        let (offset, length) = ((block * BLOCK_BYTES) as libc::off_t, BLOCK_BYTES as libc::off_t);
        // SAFETY: no part of the block is handed out, so nothing refers to the contents that this may change.
        let outcome = unsafe { libc::fallocate(self.file.as_raw_fd(), mode, offset, length) };
        if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    fn add_free(&mut self, start: usize, length: usize) {
        self.free_by_start.insert(start, length);
        self.free_by_length.insert((length, start));
    }

    fn remove_free(&mut self, start: usize, length: usize) {
        self.free_by_start.remove(&start);
        self.free_by_length.remove(&(length, start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_refused_if_others_could_reach_it_or_its_space_can_not_be_reserved() {
        let named = tempfile::NamedTempFile::new().unwrap();
        assert!(SwapFile::new(named.reopen().unwrap()).is_err());
        let read_only = File::open(named.path()).unwrap();
        drop(named);
        assert!(SwapFile::new(read_only).is_err());
        SwapFile::new(tempfile::tempfile().unwrap()).unwrap().check_writes().unwrap();
    }

    #[test]
    fn ranges_never_overlap_and_all_disk_space_comes_back() {
        let mut file = SwapFile::new(tempfile::tempfile().unwrap()).unwrap();
        file.disk_bytes_max = 16 * BLOCK_BYTES;
        let (mut held, mut random, mut refusals) = (Vec::<Range<usize>>::new(), 1_usize, 0);
        for _ in 0..5000 {
            random = random.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
            let bytes = (ALIGNMENT * (1 + (random >> 60))) << ((random >> 32) % 11);
            match file.allocate(bytes) {
                Some(start) => {
                    assert!(held.iter().all(|other| other.end <= start || start + bytes <= other.start));
                    held.push(start..start + bytes);
                }
                None => {
                    refusals += 1;
                    let range = held.swap_remove((random >> 16) % held.len());
                    file.free(range.start, range.len());
                    file.release_block(0);
                }
            }
            assert_eq!(file.used_bytes(), held.iter().map(Range::len).sum::<usize>());
            assert!(file.disk_bytes() <= file.disk_bytes_max);
            assert!(held.iter().flat_map(|range| blocks_of(range.clone())).all(|(block, _)| file.blocks[&block] > 0));
        }
        assert!(refusals > 0);
        held.into_iter().for_each(|range| file.free(range.start, range.len()));
        while file.release_block(0).is_some() {}
        assert_eq!((file.disk_bytes(), file.free_by_start), (0, [(0, MAPPED_BYTES)].into()));
    }
}
