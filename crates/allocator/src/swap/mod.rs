//! Keeps a process within its memory by allocating the excess in a file.
//!
//! It is swap space that belongs to one process, and that does not trust its disk. While the heap is full,
//! [`SwappingAllocator`] serves all but the smallest allocations from an *arena*, whose pages `pager` writes out and verifies
//! as they come back. The code that uses them notices nothing but the delay.
//!
//! This is for peaks that pass, such as all the copies of one very large epoch. What outlives the peak stays in the arena,
//! but its pages return to memory.

mod pager;
mod ranges;
mod stall;
#[cfg(all(target_env = "gnu", not(target_feature = "crt-static")))]
mod system_calls;
mod thrashing;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use self::pager::{BLOCK_BYTES, PAGE_BYTES, Pager};
use self::ranges::Ranges;
use self::thrashing::Thrashing;

/// Smaller allocations always come from the heap. They are mostly bookkeeping, which should not wait for a disk.
const SWAPPED_BYTES_MIN: usize = 512;
/// Those up to this size come from a full heap for as long as it has held more before. Its pages then have free blocks, which
/// would otherwise stay resident and unused, and count as overhead, so that it would be given less and less.
const MODEST_BYTES_MAX: usize = 16 << 10;
/// They may take it past its limit by one in so many parts of the memory between the two [`SwapLimits`].
const MODEST_PARTS: u64 = 3;
/// Allocations in the arena begin and end at multiples of this. Those that need more come from the heap, so a buffer that
/// is aligned for direct I/O is never paged.
const ALIGNMENT: usize = 128;
/// Whether the heap is full is worked out anew each time that a thread has allocated or freed this much.
const REVIEW_BYTES: usize = 1 << 20;
/// So much of the arena may be resident however large the heap is, or no work would get done.
const RESIDENT_BYTES_MIN: usize = 24 << 20;
/// Until the next measurement, which may come late on a busy machine, the heap's allocations and the arena may each take one
/// in so many parts of the free memory. The last part is for the heap's overhead.
const FREE_MEMORY_PARTS: usize = 3;
/// The heap's overhead counts as at least one in so many parts of its allocations, up to half of the memory between the two
/// [`SwapLimits`]. Journal 3301 has the measurements.
const OVERHEAD_PARTS: isize = 6;
/// [`Swap::tend`] evicts this much more than it must, so that the threads which miss a page seldom have to.
const EVICTED_AHEAD_BYTES: usize = 6 << 20;
/// How often [`Swap::tend`] wants to be called while the process is near its limit, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
const NEAR_LIMIT_BYTES: usize = 64 << 20;
/// Each such call looks at up to so many blocks to give back what they no longer need, and for this long at most.
const TIDIED_BLOCKS_MAX: usize = 256;
const TIDYING_TIME_MAX: Duration = Duration::from_millis(3);
/// Pages return to memory unasked once none has been evicted for this long.
const CALM: Duration = Duration::from_secs(2);
/// After a write has failed, no other is tried for this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(1);

static RANGES: Mutex<Ranges> = Mutex::new(Ranges::new());
/// The sum of these is the heap's allocations of at least [`SWAPPED_BYTES_MIN`]. Threads seldom share a counter.
static HEAP_BYTES: [Counter; 32] = [const { Counter(AtomicIsize::new(0)) }; 32];
/// What that sum may be: the limit, less all else that the heap was last seen to take.
static HEAP_BYTES_MAX: AtomicIsize = AtomicIsize::new(isize::MAX);
/// The same for allocations of up to [`MODEST_BYTES_MAX`]. It is no less.
static HEAP_BYTES_MAX_FOR_MODEST: AtomicIsize = AtomicIsize::new(isize::MAX);
/// The largest allocation that the heap takes at present.
static ADMITTED_BYTES_MAX: AtomicUsize = AtomicUsize::new(usize::MAX);
/// How often the threads have been asked to give the heap's free memory back to the kernel.
static PURGES: AtomicUsize = AtomicUsize::new(0);
/// Is set once a function of `system_calls` has been called in place of the C library's.
static ARE_SYSTEM_CALLS_WRAPPED: AtomicBool = AtomicBool::new(false);

#[repr(align(64))]
struct Counter(AtomicIsize);

fn ranges() -> MutexGuard<'static, Ranges> {
    RANGES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn heap_bytes() -> isize {
    HEAP_BYTES.iter().map(|counter| counter.0.load(Relaxed)).sum()
}

#[inline]
fn count_heap_bytes(change: isize) {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static COUNTER: usize = THREADS.fetch_add(1, Relaxed) % HEAP_BYTES.len();
    }
    let before = HEAP_BYTES[COUNTER.with(|counter| *counter)].0.fetch_add(change, Relaxed);
    if before.div_euclid(REVIEW_BYTES as isize) != (before + change).div_euclid(REVIEW_BYTES as isize) {
        review_heap();
        purge_if_asked();
    }
}

/// mimalloc gives free memory back only in the course of allocating, and each thread only its own. A full heap is not
/// allocated from, so without this it would stay full of free pages for good.
fn purge_if_asked() {
    thread_local! {
        static DONE: Cell<usize> = const { Cell::new(0) };
    }
    let asked = PURGES.load(Relaxed);
    if DONE.replace(asked) != asked {
        // SAFETY: the call has no preconditions.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}

fn limit_heap([bytes_max, bytes_max_for_modest]: [isize; 2]) {
    HEAP_BYTES_MAX.store(bytes_max, Relaxed);
    HEAP_BYTES_MAX_FOR_MODEST.store(bytes_max_for_modest, Relaxed);
    review_heap();
}

fn review_heap() {
    let admitted = match heap_bytes() {
        bytes if bytes <= HEAP_BYTES_MAX.load(Relaxed) => usize::MAX,
        bytes if bytes <= HEAP_BYTES_MAX_FOR_MODEST.load(Relaxed) => MODEST_BYTES_MAX,
        _ => 0,
    };
    if admitted != ADMITTED_BYTES_MAX.load(Relaxed) {
        ADMITTED_BYTES_MAX.store(admitted, Relaxed);
    }
}

#[inline]
fn fits_heap(bytes: usize) -> bool {
    if bytes < REVIEW_BYTES {
        return bytes <= ADMITTED_BYTES_MAX.load(Relaxed);
    }
    heap_bytes().saturating_add_unsigned(bytes) <= HEAP_BYTES_MAX.load(Relaxed)
}

/// Where in the arena an allocation is, if it is there.
#[inline]
fn offset_of(pointer: *mut u8) -> Option<usize> {
    Pager::get()?.offset_of(pointer as usize)
}

#[cold]
fn allocate_in_arena(layout: Layout) -> Option<*mut u8> {
    purge_if_asked();
    let pager = Pager::get().filter(|_| layout.align() <= ALIGNMENT)?;
    let (mut ranges, bytes) = (ranges(), layout.size().next_multiple_of(ALIGNMENT));
    // SAFETY: the lock is held.
    let arena = unsafe { pager.map_arena(|arena_bytes| ranges.free(0..arena_bytes)) }?;
    let offset = ranges.allocate(bytes)?;
    // SAFETY: the lock is held, and the ranges are within the arena.
    unsafe { pager.extend_to(offset + bytes) };
    Some((arena + offset) as *mut u8)
}

/// Changes the size of an allocation in the arena without moving it. Returns whether that was possible.
#[cold]
fn resize_in_arena(offset: usize, old_bytes: usize, new_bytes: usize) -> bool {
    let Some(pager) = Pager::get() else { return false };
    let [old_end, new_end] = [old_bytes, new_bytes].map(|bytes| offset + bytes.next_multiple_of(ALIGNMENT));
    if new_end < old_end {
        let blocks = new_end.div_ceil(BLOCK_BYTES)..old_end / BLOCK_BYTES;
        if !blocks.is_empty() {
            // SAFETY: these blocks are wholly within what is being freed, and nobody else can be given them yet.
            pager.timed(|| blocks.for_each(|number| unsafe { pager.discard(number) }));
        }
        ranges().free(new_end..old_end);
    } else if new_end > old_end {
        let mut ranges = ranges();
        if !ranges.allocate_at(old_end, new_end - old_end) {
            return false;
        }
        // SAFETY: the lock is held, and the ranges are within the arena.
        unsafe { pager.extend_to(new_end) };
    }
    true
}

/// Wraps the heap's allocator. It passes every call on until there is a [`Swap`], and also whenever the disk is full.
pub struct SwappingAllocator<A>(pub A);

// SAFETY: each allocation is either the inner allocator's, or a range of the arena that has been handed out to nobody else.
// Its address tells which. The arena stays for the life of the process, and a page of it is seen as it was left or not at all.
unsafe impl<A: GlobalAlloc> GlobalAlloc for SwappingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= SWAPPED_BYTES_MIN {
            if !fits_heap(layout.size())
                && let Some(pointer) = allocate_in_arena(layout)
            {
                return pointer;
            }
            count_heap_bytes(layout.size() as isize);
        }
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= SWAPPED_BYTES_MIN {
            if !fits_heap(layout.size())
                && let Some(pointer) = allocate_in_arena(layout)
            {
                unsafe { pointer.write_bytes(0, layout.size()) };
                return pointer;
            }
            count_heap_bytes(layout.size() as isize);
        }
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if layout.size().max(size) < SWAPPED_BYTES_MIN {
            return unsafe { self.0.realloc(pointer, layout, size) };
        }
        let counted = |bytes: usize| if bytes < SWAPPED_BYTES_MIN { 0 } else { bytes as isize };
        match offset_of(pointer) {
            // The heap may have to copy, and then holds both for a moment.
            None if size <= layout.size() || fits_heap(size) => {
                let resized = unsafe { self.0.realloc(pointer, layout, size) };
                if !resized.is_null() {
                    count_heap_bytes(counted(size) - counted(layout.size()));
                }
                resized
            }
            Some(offset) if size >= SWAPPED_BYTES_MIN && resize_in_arena(offset, layout.size(), size) => pointer,
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(pointer, layout.size().min(size));
                    self.dealloc(pointer, layout);
                }
                moved
            },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if layout.size() >= SWAPPED_BYTES_MIN {
            if let Some(offset) = offset_of(pointer) {
                resize_in_arena(offset, layout.size(), 0);
                return;
            }
            count_heap_bytes(-(layout.size() as isize));
        }
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

/// What a process with a [`Swap`] may take.
#[derive(Clone, Copy)]
pub struct SwapLimits {
    /// Beyond this, allocations go to the arena, except as far as they reuse free blocks.
    pub heap_bytes: u64,
    /// Of the whole process, with its code and the arena's resident pages.
    pub resident_bytes: u64,
}

/// The disk has not given a page back as it was written. The thread that needs it waits, and the process must end.
#[derive(Debug)]
pub struct SwapLost;

/// Has the [`SwappingAllocator`] keep the process within its limits, for as long as [`Swap::tend`] is called.
pub struct Swap {
    pager: &'static Pager,
    limits: SwapLimits,
    /// `/proc/self/statm`.
    sizes: File,
    /// The blocks that are yet to be looked at in this round of tidying.
    untidied: Range<usize>,
    /// The most that the heap has held within its limit.
    heap_bytes_held: isize,
    last_eviction: Instant,
    failed_write: Option<Instant>,
    thrashing: Thrashing,
}

impl Swap {
    /// A process has at most one. Each thread that spends CPU time on paging reports it to `note_time`, which is called in
    /// a signal handler and must neither allocate nor touch anything that may have been swapped.
    pub fn new(file: File, limits: SwapLimits, note_time: fn(Duration)) -> io::Result<Swap> {
        let sizes = File::open("/proc/self/statm")?;
        sizes.read_at(&mut [0], 0)?;
        if !ARE_SYSTEM_CALLS_WRAPPED.load(Relaxed) {
            return Err(io::Error::other("the program must be linked dynamically with the GNU C library"));
        }
        let pager = Pager::install(file, note_time)?;
        let now = Instant::now();
        Ok(Swap {
            pager,
            limits,
            sizes,
            untidied: 0..0,
            heap_bytes_held: 0,
            last_eviction: now,
            failed_write: None,
            thrashing: Thrashing::new(now),
        })
    }

    /// Has the calling thread lose as little time as may be, if it mostly copies buffers. It gets a whole block whenever it
    /// misses a page, and other threads make the room for that.
    pub fn favor_this_thread() {
        pager::IS_FAVORED.set(true);
    }

    /// For how long the swap file has been waited for, and has done next to nothing. Ask several times a second, on a thread
    /// other than the one that calls [`Swap::tend`], which waits for the file too.
    pub fn stalled_for() -> Duration {
        Pager::get().map_or(Duration::ZERO, |pager| pager.disk_calls.stalled_for(Instant::now()))
    }

    /// Whether the swap file has any pages.
    pub fn is_in_use() -> bool {
        Pager::get().is_some_and(|pager| pager.disk_bytes.load(Relaxed) > 0)
    }

    /// The process's resident memory: all of it, and the part that is of files such as the program.
    fn resident_bytes(&self) -> Option<(usize, usize)> {
        let mut text = [0; 256];
        let length = self.sizes.read_at(&mut text, 0).ok()?;
        // SAFETY: the call has no preconditions.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let numbers = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        let mut bytes = numbers.map(|pages| Some(pages.parse::<usize>().ok()? * page_bytes));
        Some((bytes.next()??, bytes.next()??))
    }

    /// Measures the process, evicts pages if it is too large, and gives back what is no longer needed. The file may take
    /// `disk_bytes_max` from now on. What does not fit there stays in memory. Returns how soon to call it again.
    pub fn tend(&mut self, disk_bytes_max: u64) -> Result<Duration, SwapLost> {
        let pager = self.pager;
        if pager.has_lost_page.load(Relaxed) {
            limit_heap([isize::MAX; 2]);
            return Err(SwapLost);
        }
        pager.disk_bytes_max.store(disk_bytes_max as usize, Relaxed);
        if pager.has_failed_to_write.load(Relaxed)
            && self.failed_write.get_or_insert_with(Instant::now).elapsed() > FAILURE_MEMORY
        {
            self.failed_write = None;
            pager.has_failed_to_write.store(false, Relaxed);
        }
        if pager.has_evicted.swap(false, Relaxed) {
            self.last_eviction = Instant::now();
        }
        // This thread may be held up between two readings, and then errs on the side of a larger heap.
        let arena_bytes = pager.resident_bytes.load(Relaxed);
        let Some((all_bytes, file_bytes)) = self.resident_bytes() else { return Ok(IDLE_INTERVAL) };
        let other_bytes = all_bytes.saturating_sub(arena_bytes.min(pager.resident_bytes.load(Relaxed)));
        let between_limits = self.limits.resident_bytes.saturating_sub(self.limits.heap_bytes);
        // Small allocations, stacks, and free pages that the heap has not given back. Blocks that are allocated and not yet
        // written hide those, and can become resident all at once. So room is kept for them.
        let overhead_min = (heap_bytes() / OVERHEAD_PARTS).clamp(0, (between_limits / 2) as isize);
        let other_bytes = other_bytes.max(file_bytes.saturating_add_signed(heap_bytes() + overhead_min));
        let overhead = (other_bytes.saturating_sub(file_bytes) as isize - heap_bytes()).max(0);
        let heap_bytes_max = self.limits.heap_bytes.min(isize::MAX as u64) as isize - overhead;
        // The arena leaves the heap some of what that has to spare.
        let spare_bytes = heap_bytes_max.saturating_sub(heap_bytes()).clamp(0, NEAR_LIMIT_BYTES as isize) as usize;
        let room = (self.limits.resident_bytes as usize).saturating_sub(other_bytes + spare_bytes);
        let room = room.max(RESIDENT_BYTES_MIN);
        let growth_bytes = (self.limits.resident_bytes as usize).saturating_sub(all_bytes) / FREE_MEMORY_PARTS;
        // A peak that has put far more than that into the file needs all the resident pages that it can get.
        let is_peak = pager.disk_bytes.load(Relaxed) as u64 / 2 > between_limits;
        let modest_bytes = if is_peak { 0 } else { between_limits / MODEST_PARTS };
        self.heap_bytes_held = self.heap_bytes_held.max(heap_bytes().min(heap_bytes_max));
        let for_modest = self.heap_bytes_held.min(heap_bytes_max.saturating_add_unsigned(modest_bytes as usize));
        let heap_limits = [heap_bytes_max, heap_bytes_max.max(for_modest)]
            .map(|bytes| bytes.min(heap_bytes().saturating_add_unsigned(growth_bytes)));
        limit_heap(if pager.has_disk_room() { heap_limits } else { [isize::MAX; 2] });
        let usage = thrashing::Usage {
            misses: pager.misses.swap(0, Relaxed),
            new_pages: pager.new_pages.swap(0, Relaxed),
            stored_pages: pager.disk_bytes.load(Relaxed) / PAGE_BYTES,
            excess_bytes: arena_bytes.saturating_sub(room),
        };
        let extra_bytes = self.thrashing.extra_bytes(Instant::now(), usage);
        let room = room.min(arena_bytes + growth_bytes.max(RESIDENT_BYTES_MIN));
        pager.resident_bytes_max.store(room.saturating_add(extra_bytes), Relaxed);
        pager.make_room(EVICTED_AHEAD_BYTES);
        self.tidy();
        let is_near_limit = (all_bytes + NEAR_LIMIT_BYTES) as u64 > self.limits.resident_bytes;
        if is_near_limit {
            PURGES.fetch_add(1, Relaxed);
            purge_if_asked();
        }
        Ok(if is_near_limit { BUSY_INTERVAL } else { IDLE_INTERVAL })
    }

    /// Discards some blocks that are no longer allocated, and takes back from the disk what need not be there or may not.
    fn tidy(&mut self) {
        let (pager, began) = (self.pager, Instant::now());
        if self.untidied.is_empty() {
            self.untidied = 0..pager.block_count();
        }
        let is_calm = self.last_eviction.elapsed() > CALM;
        for number in self.untidied.by_ref().take(TIDIED_BLOCKS_MAX).filter(|number| pager.holds_anything(*number)) {
            let ranges = ranges();
            if ranges.is_free(number * BLOCK_BYTES..(number + 1) * BLOCK_BYTES) {
                // SAFETY: nobody has the block, and nobody can be given it while the lock is held.
                unsafe { pager.discard(number) };
            }
            drop(ranges);
            let is_too_large = pager.disk_bytes.load(Relaxed) > pager.disk_bytes_max.load(Relaxed);
            pager.release_disk_space(number, is_too_large || is_calm && pager.has_ample_memory());
            if began.elapsed() > TIDYING_TIME_MAX {
                break;
            }
        }
    }
}
