//! Moves the arena's pages between memory and the swap file.
//!
//! The arena is private memory, and the file is never mapped. A page that is not in memory has no access rights, so touching
//! it raises `SIGSEGV`. The handler reads it into a buffer, compares it with the checksum that was kept in memory when it was
//! written, and only then moves the buffer into its place. So no byte from the disk is ever seen unverified.
//!
//! Pages are read one by one, or in runs if they are touched in order. They are locked, evicted and discarded in *blocks*.
//!
//! The handler may run on any thread and at any access to the arena. So no code here allocates, and none touches a page
//! that is not in memory or waits for a second lock while it holds that of a block.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};
use std::{io, mem, ptr, slice};

use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::stall::DiskCalls;
use super::thrashing;

/// It has fewer blocks than [`RUNS_MAX`], so that all of it can be resident. Otherwise thrashing might never end.
const ARENA_BYTES_MAX: usize = 8 << 30;
/// Under a limit on the address space, the arena is halved until it leaves as much again for the heap, down to this size.
const ARENA_BYTES_MIN: usize = 128 << 20;
pub const PAGE_BYTES: usize = 8 << 10;
const BLOCK_PAGES: usize = u64::BITS as usize;
pub const BLOCK_BYTES: usize = BLOCK_PAGES * PAGE_BYTES;
/// Each run of pages that is brought in can add two mappings, and Linux allows a process 65,530.
const RUNS_MAX: usize = 20_000;
const _: () = assert!(ARENA_BYTES_MAX / BLOCK_BYTES < RUNS_MAX);
/// With this much memory to spare, a whole block is brought in at once. That also makes fewer runs, if those are scarce.
const AMPLE_BYTES: usize = 16 << 20;
/// A favored thread leaves eviction to the others, unless they are this far behind.
const FAVOR_BYTES: usize = 4 << 20;
/// About what the kernel takes to deliver a signal and return from it, which the handler can't measure.
const SIGNAL_TIME: Duration = Duration::from_micros(10);
/// A thread that has lost a page ends the process itself, unless somebody else has done so within this many seconds.
const LOSS_SECONDS: u32 = 5;

/// No pointer is within [`ARENA_BYTES_MAX`] of this.
const UNMAPPED: usize = 1 << 63;

static PAGER: OnceLock<Pager> = OnceLock::new();

thread_local! {
    /// See [`super::Swap::favor_this_thread`].
    pub static IS_FAVORED: Cell<bool> = const { Cell::new(false) };
}

pub struct Pager {
    file: File,
    pub disk_calls: DiskCalls,
    /// Its address, which is [`UNMAPPED`] until it is first used. So a limit on the address space matters only then.
    arena: AtomicUsize,
    arena_bytes: AtomicUsize,
    /// The address of an array with a `Mutex<Block>` for each block, of which the first `block_count` are initialized.
    blocks: AtomicUsize,
    block_count: AtomicUsize,
    /// The next block that eviction looks at.
    clock_hand: AtomicUsize,
    /// Unknown to clients, so that they can't choose rows whose checksums collide.
    seed: u64,
    /// The sums over all blocks.
    pub resident_bytes: AtomicUsize,
    pub disk_bytes: AtomicUsize,
    runs: AtomicUsize,
    pub resident_bytes_max: AtomicUsize,
    pub disk_bytes_max: AtomicUsize,
    /// The faults that have read the file, and the pages that were used for the first time, since these were last taken.
    pub misses: AtomicUsize,
    pub new_pages: AtomicUsize,
    /// How many threads are in the handler.
    faulting: AtomicUsize,
    /// Each is set when that happens, and cleared by whoever tends the swap file.
    pub has_evicted: AtomicBool,
    pub has_failed_to_write: AtomicBool,
    /// A page could not be brought back, so the process can't go on.
    pub has_lost_page: AtomicBool,
    /// Is told on each thread how much of its CPU time has gone into paging.
    note_time: fn(Duration),
    /// For the faults that are not the arena's, such as a stack overflow.
    previous_handler: libc::sigaction,
}

struct Block {
    /// A bit for each page that is in memory.
    resident: u64,
    /// A bit for each page that the file has, with its checksum. A page that has neither bit is all zeros.
    stored: u64,
    checksums: [u128; BLOCK_PAGES],
    /// How many runs have been brought in since it was last evicted.
    runs: usize,
    /// Something has been brought in since the clock's hand last passed.
    is_recent: bool,
    has_disk_space: bool,
}

/// The bits of these pages, of which there must be at least one.
fn bits_of(pages: Range<usize>) -> u64 {
    (u64::MAX >> (BLOCK_PAGES - pages.len())) << pages.start
}

/// The runs of pages whose bits are set.
fn runs_of(mut bits: u64) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        let pages = start..start + (bits >> start).trailing_ones() as usize;
        bits &= !bits_of(pages.clone());
        Some(pages)
    })
}

/// Maps zeros, at `address` if the flags say so.
///
/// # Safety
/// Nothing may need what was mapped there.
unsafe fn map(address: usize, bytes: usize, access: c_int, flags: c_int) -> io::Result<usize> {
    let flags = flags | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let mapped = unsafe { libc::mmap(address as *mut c_void, bytes, access, flags, -1, 0) };
    if mapped == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(mapped as usize) }
}

fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// How often this thread has had to wait in the kernel.
fn thread_sleeps() -> libc::c_long {
    // SAFETY: zeros are a valid value, and the call only writes to `usage`.
    let mut usage: libc::rusage = unsafe { mem::zeroed() };
    unsafe { libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage) };
    usage.ru_nvcsw
}

extern "C" fn on_fault(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    let Some(pager) = PAGER.get() else { return };
    // SAFETY: the kernel passes valid details, and `errno` is this thread's own.
    let (address, errno) = unsafe { ((*info).si_addr() as usize, *libc::__errno_location()) };
    let offset = address.wrapping_sub(pager.arena());
    if offset < pager.block_count() * BLOCK_BYTES {
        let others = pager.faulting.fetch_add(1, Relaxed);
        pager.timed(|| pager.serve_fault(offset, others));
        pager.faulting.fetch_sub(1, Relaxed);
        // SAFETY: as above.
        unsafe { *libc::__errno_location() = errno };
    } else if pager.previous_handler.sa_flags & libc::SA_SIGINFO != 0 {
        type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
        // SAFETY: that flag says that the handler has this type.
        let handler = unsafe { mem::transmute::<usize, Handler>(pager.previous_handler.sa_sigaction) };
        handler(signal, info, context);
    } else {
        // SAFETY: the action is valid. It takes the fault when that happens again.
        unsafe { libc::sigaction(signal, &raw const pager.previous_handler, ptr::null_mut()) };
    }
}

impl Pager {
    /// The process's pager, if it has one.
    #[inline]
    pub fn get() -> Option<&'static Pager> {
        PAGER.get()
    }

    pub fn install(file: File, note_time: fn(Duration)) -> io::Result<&'static Pager> {
        // SAFETY: the call has no preconditions.
        if unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize > PAGE_BYTES {
            return Err(io::Error::other("this system's pages are too large"));
        }
        // SAFETY: zeros are a valid action, and the call only writes to `previous_handler`.
        let [mut handler, mut previous_handler]: [libc::sigaction; 2] = unsafe { mem::zeroed() };
        unsafe { libc::sigaction(libc::SIGSEGV, ptr::null(), &raw mut previous_handler) };
        let pager = Pager {
            file,
            disk_calls: DiskCalls::default(),
            arena: UNMAPPED.into(),
            arena_bytes: 0.into(),
            blocks: UNMAPPED.into(),
            block_count: 0.into(),
            clock_hand: 0.into(),
            seed: RandomState::new().hash_one(0),
            resident_bytes: 0.into(),
            disk_bytes: 0.into(),
            runs: 0.into(),
            resident_bytes_max: 0.into(),
            disk_bytes_max: 0.into(),
            misses: 0.into(),
            new_pages: 0.into(),
            faulting: 0.into(),
            has_evicted: false.into(),
            has_failed_to_write: false.into(),
            has_lost_page: false.into(),
            note_time,
            previous_handler,
        };
        PAGER.set(pager).map_err(|_| io::Error::other("this process has a swap file already"))?;
        handler.sa_sigaction = on_fault as *const () as libc::sighandler_t;
        handler.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        // SAFETY: the handler does only what is safe at the points where the arena is touched.
        if unsafe { libc::sigaction(libc::SIGSEGV, &raw const handler, ptr::null_mut()) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(PAGER.get().expect("it has just been set"))
    }

    #[inline]
    fn arena(&self) -> usize {
        self.arena.load(Acquire)
    }

    /// Returns the arena's address, unless the system refuses the address space. The call that maps it tells `on_mapped` its size.
    ///
    /// # Safety
    /// No other thread may call it at the same time.
    pub unsafe fn map_arena(&self, on_mapped: impl FnOnce(usize)) -> Option<usize> {
        // SAFETY: the kernel chooses addresses that are not in use.
        let reserve = |bytes, access| unsafe { map(0, bytes, access, 0) }.ok();
        if self.blocks.load(Relaxed) == UNMAPPED {
            let bytes = ARENA_BYTES_MAX / BLOCK_BYTES * size_of::<Mutex<Block>>();
            self.blocks.store(reserve(bytes, libc::PROT_READ | libc::PROT_WRITE)?, Relaxed);
        }
        if self.arena() == UNMAPPED {
            let mut sizes = (ARENA_BYTES_MIN.ilog2()..=ARENA_BYTES_MAX.ilog2()).rev().map(|bits| 1 << bits);
            let (arena, bytes) = sizes.find_map(|bytes| Some((reserve(2 * bytes, libc::PROT_NONE)?, bytes)))?;
            // SAFETY: that half has just been mapped, and is not used.
            unsafe { libc::munmap((arena + bytes) as *mut c_void, bytes) };
            self.arena_bytes.store(bytes, Relaxed);
            self.arena.store(arena, Release);
            on_mapped(bytes);
        }
        Some(self.arena())
    }

    /// Where in the arena an address is, if it is there.
    #[inline]
    pub fn offset_of(&self, address: usize) -> Option<usize> {
        Some(address.wrapping_sub(self.arena())).filter(|offset| *offset < self.arena_bytes.load(Relaxed))
    }

    pub fn block_count(&self) -> usize {
        self.block_count.load(Acquire)
    }

    /// Makes the arena usable up to this offset.
    ///
    /// # Safety
    /// No other thread may call it at the same time, and the arena must be mapped and have that offset.
    pub unsafe fn extend_to(&self, end: usize) {
        for number in self.block_count()..end.div_ceil(BLOCK_BYTES) {
            let block =
                Block { resident: 0, stored: 0, checksums: [0; _], runs: 0, is_recent: false, has_disk_space: false };
            unsafe { (self.blocks.load(Relaxed) as *mut Mutex<Block>).add(number).write(Mutex::new(block)) };
            self.block_count.store(number + 1, Release);
        }
    }

    fn block(&self, number: usize) -> &Mutex<Block> {
        assert!(number < self.block_count());
        // SAFETY: so many are initialized, and they are never unmapped.
        unsafe { &*(self.blocks.load(Relaxed) as *const Mutex<Block>).add(number) }
    }

    fn lock(&self, number: usize) -> MutexGuard<'_, Block> {
        self.block(number).lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn timed(&self, work: impl FnOnce()) {
        let began = thread_cpu_time();
        work();
        (self.note_time)(thread_cpu_time().saturating_sub(began) + SIGNAL_TIME);
    }

    /// Whether there is memory for much more than is resident.
    pub fn has_ample_memory(&self) -> bool {
        self.resident_bytes.load(Relaxed) + AMPLE_BYTES <= self.resident_bytes_max.load(Relaxed)
    }

    fn is_over_limits(&self, spare_bytes: usize) -> bool {
        self.resident_bytes.load(Relaxed) + spare_bytes > self.resident_bytes_max.load(Relaxed)
            || self.runs.load(Relaxed) > RUNS_MAX
    }

    /// `others` is the number of other threads that are being served.
    fn serve_fault(&self, offset: usize, others: usize) {
        let (number, page) = (offset / BLOCK_BYTES, offset % BLOCK_BYTES / PAGE_BYTES);
        let is_favored = IS_FAVORED.get();
        let excess_bytes = self.resident_bytes.load(Relaxed).saturating_sub(self.resident_bytes_max.load(Relaxed));
        let may_leave_eviction = is_favored && excess_bytes < FAVOR_BYTES && self.runs.load(Relaxed) <= RUNS_MAX;
        let has_room = may_leave_eviction || self.make_room(0);
        let earlier_block = (page == 0 && number > 0).then(|| self.lock(number - 1).resident);
        let mut block = self.lock(number);
        if block.resident & (1 << page) != 0 {
            // Another thread has brought it in, or has failed to evict it.
            return;
        }
        let wanted = if is_favored || !has_room || self.has_ample_memory() {
            u64::MAX
        } else {
            // Those who read in order get as many pages again as they have just passed.
            let passed = earlier_block.unwrap_or(block.resident.unbounded_shl((BLOCK_PAGES - page) as u32));
            bits_of(page..BLOCK_PAGES.min(page + (passed.leading_ones() as usize).max(1)))
        };
        if block.stored & (1 << page) != 0 {
            self.misses.fetch_add(thrashing::misses_beside(others), Relaxed);
        }
        self.new_pages.fetch_add((wanted & !block.resident & !block.stored).count_ones() as usize, Relaxed);
        if !self.bring_in(number, &mut block, wanted) {
            drop(block);
            self.has_lost_page.store(true, Relaxed);
            // SAFETY: both calls may be made in a signal handler.
            unsafe {
                libc::sleep(LOSS_SECONDS);
                libc::_exit(libc::EXIT_FAILURE);
            }
        }
    }

    /// Makes these pages resident. Returns false if one can't be read as it was written, and it then stays inaccessible.
    fn bring_in(&self, number: usize, block: &mut Block, wanted: u64) -> bool {
        runs_of(wanted & !block.resident).all(|pages| {
            let (offset, bytes) = (number * BLOCK_BYTES + pages.start * PAGE_BYTES, pages.len() * PAGE_BYTES);
            // SAFETY: the kernel chooses addresses that are not in use.
            let buffer = unsafe { map(0, bytes, libc::PROT_READ | libc::PROT_WRITE, libc::MAP_POPULATE) };
            let Ok(buffer) = buffer else { return false };
            let in_buffer = |page: usize| buffer + (page - pages.start) * PAGE_BYTES;
            // SAFETY: these pages are within the buffer, which nobody else knows of.
            let is_intact = runs_of(block.stored & bits_of(pages.clone())).all(|mut stored| unsafe {
                self.counting_wait(|| self.transfer(libc::SYS_pread64, in_buffer(stored.start), number, &stored))
                    && stored.all(|page| self.checksum(in_buffer(page)) == block.checksums[page])
            });
            let (buffer, target) = (buffer as *mut c_void, (self.arena() + offset) as *mut c_void);
            let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            // SAFETY: the pages that it replaces are inaccessible. Other threads see either those or the whole buffer.
            if !is_intact || unsafe { libc::mremap(buffer, bytes, bytes, flags, target) } != target {
                // SAFETY: the buffer is still ours.
                unsafe { libc::munmap(buffer, bytes) };
                return false;
            }
            block.resident |= bits_of(pages);
            (block.runs, block.is_recent) = (block.runs + 1, true);
            self.runs.fetch_add(1, Relaxed);
            self.resident_bytes.fetch_add(bytes, Relaxed);
            true
        })
    }

    /// Counts the time of a read as misses if it has to wait for the disk. Waiting for a processor does not count.
    fn counting_wait(&self, read: impl FnOnce() -> bool) -> bool {
        let (began, sleeps) = (Instant::now(), thread_sleeps());
        let is_read = read();
        if thread_sleeps() != sleeps {
            self.misses.fetch_add(thrashing::misses_in(began.elapsed()), Relaxed);
        }
        is_read
    }

    /// # Safety
    /// The page must be readable, and nobody may be writing to it.
    unsafe fn checksum(&self, address: usize) -> u128 {
        xxh3_128_with_seed(unsafe { slice::from_raw_parts(address as *const u8, PAGE_BYTES) }, self.seed)
    }

    /// Reads or writes these pages of a block in the file, and says whether all were. It bypasses `system_calls`.
    ///
    /// # Safety
    /// So many pages must be at `address`, and for a read nobody else may use them.
    unsafe fn transfer(&self, call: libc::c_long, address: usize, number: usize, pages: &Range<usize>) -> bool {
        let (offset, bytes) = (number * BLOCK_BYTES + pages.start * PAGE_BYTES, pages.len() * PAGE_BYTES);
        let mut done = 0;
        while done < bytes {
            let file = self.file.as_raw_fd();
            match self
                .disk_calls
                .during(|| unsafe { libc::syscall(call, file, address + done, bytes - done, offset + done) })
            {
                count @ 1.. => done += count as usize,
                -1 if io::Error::last_os_error().raw_os_error() == Some(libc::EINTR) => {}
                _ => return false,
            }
        }
        true
    }

    /// Whether the file takes more blocks.
    pub fn has_disk_room(&self) -> bool {
        self.disk_bytes.load(Relaxed) + BLOCK_BYTES <= self.disk_bytes_max.load(Relaxed)
            && !self.has_failed_to_write.load(Relaxed)
    }

    /// Evicts blocks until the resident ones are within the limits by so much, and says whether the disk has allowed that.
    pub fn make_room(&self, spare_bytes: usize) -> bool {
        let count = self.block_count();
        for _ in 0..2 * count {
            if !self.is_over_limits(spare_bytes) {
                break;
            } else if !self.has_disk_room() {
                return false;
            }
            let number = self.clock_hand.fetch_add(1, Relaxed) % count;
            let Ok(mut block) = self.block(number).try_lock() else { continue };
            if block.resident != 0 && !mem::take(&mut block.is_recent) && !self.evict(number, &mut block) {
                self.has_failed_to_write.store(true, Relaxed);
            }
        }
        true
    }

    /// Writes the pages that have changed, and takes all out of memory. If that fails, all stay.
    fn evict(&self, number: usize, block: &mut Block) -> bool {
        let (address, resident) =
            (|page: usize| self.arena() + number * BLOCK_BYTES + page * PAGE_BYTES, block.resident);
        let protect = |access| {
            // SAFETY: the pages are resident. A thread that writes to one meanwhile faults, and waits for the block's lock.
            runs_of(resident).all(|pages| unsafe {
                libc::mprotect(address(pages.start) as *mut c_void, pages.len() * PAGE_BYTES, access) == 0
            })
        };
        let mut write = || {
            let mut changed = 0;
            for page in runs_of(resident).flatten() {
                // SAFETY: the page is resident and read-only.
                let checksum = unsafe { self.checksum(address(page)) };
                let is_same = mem::replace(&mut block.checksums[page], checksum) == checksum;
                changed |= u64::from(!is_same || block.stored & (1 << page) == 0) << page;
            }
            if !mem::replace(&mut block.has_disk_space, true) {
                self.disk_bytes.fetch_add(BLOCK_BYTES, Relaxed);
            }
            // SAFETY: as above.
            let is_written = runs_of(changed)
                .all(|pages| unsafe { self.transfer(libc::SYS_pwrite64, address(pages.start), number, &pages) });
            block.stored = if is_written { block.stored | changed } else { block.stored & !changed };
            is_written
        };
        if protect(libc::PROT_READ) && write() && self.unmap(number, block) {
            self.has_evicted.store(true, Relaxed);
            return true;
        }
        if !protect(libc::PROT_READ | libc::PROT_WRITE) {
            self.has_lost_page.store(true, Relaxed);
        }
        false
    }

    /// Drops the block's resident pages, which must be stored or unused.
    fn unmap(&self, number: usize, block: &mut Block) -> bool {
        // SAFETY: whoever touches one of the pages from now on faults.
        if unsafe { map(self.arena() + number * BLOCK_BYTES, BLOCK_BYTES, libc::PROT_NONE, libc::MAP_FIXED) }.is_err() {
            return false;
        }
        self.resident_bytes.fetch_sub(mem::take(&mut block.resident).count_ones() as usize * PAGE_BYTES, Relaxed);
        self.runs.fetch_sub(mem::take(&mut block.runs), Relaxed);
        true
    }

    /// Whether the block has contents or disk space. One that is locked counts as empty.
    pub fn holds_anything(&self, number: usize) -> bool {
        self.block(number).try_lock().is_ok_and(|block| block.resident != 0 || block.has_disk_space)
    }

    /// Forgets the contents of a block.
    ///
    /// # Safety
    /// Nobody may use any of it until this returns.
    pub unsafe fn discard(&self, number: usize) {
        let mut block = self.lock(number);
        block.stored = 0;
        if block.resident != 0 {
            self.unmap(number, &mut block);
        }
    }

    /// Gives back a block's disk space if it has nothing stored. With `may_bring_in`, what it has is made resident first.
    pub fn release_disk_space(&self, number: usize, may_bring_in: bool) {
        let mut block = self.lock(number);
        if !block.has_disk_space || block.stored != 0 && !(may_bring_in && self.bring_in(number, &mut block, u64::MAX))
        {
            return;
        }
        (block.stored, block.has_disk_space) = (0, false);
        self.disk_bytes.fetch_sub(BLOCK_BYTES, Relaxed);
        let (mode, offset) = (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE, number * BLOCK_BYTES);
        // SAFETY: nothing refers to that part of the file. If the call fails, the space stays taken until it is used again.
        self.disk_calls.during(|| unsafe {
            libc::fallocate(self.file.as_raw_fd(), mode, offset as libc::off_t, BLOCK_BYTES as libc::off_t)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise single pages take the place of each other for ever however much memory is free, or hold up heartbeats.
    #[test]
    fn whole_blocks_come_in_if_memory_is_ample_although_runs_are_scarce_and_for_a_favored_thread() {
        let pager = Pager::install(tempfile::tempfile().unwrap(), |_| ()).unwrap();
        // SAFETY: no other test has a pager.
        unsafe {
            pager.map_arena(drop).unwrap();
            pager.extend_to(2 * BLOCK_BYTES);
        }
        pager.resident_bytes_max.store(usize::MAX, Relaxed);
        pager.runs.store(RUNS_MAX, Relaxed);
        pager.serve_fault(0, 0);
        assert_eq!(pager.resident_bytes.load(Relaxed), BLOCK_BYTES);

        pager.runs.store(1, Relaxed);
        pager.resident_bytes_max.store(0, Relaxed);
        pager.disk_bytes_max.store(usize::MAX, Relaxed);
        IS_FAVORED.set(true);
        pager.serve_fault(BLOCK_BYTES + PAGE_BYTES, 0);
        assert_eq!(pager.resident_bytes.load(Relaxed), 2 * BLOCK_BYTES);
    }
}
