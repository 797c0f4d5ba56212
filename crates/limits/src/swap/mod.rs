//! Keeps a process within its memory by allocating the excess in a file.
//!
//! It is swap space that belongs to one process. While the heap is full, [`SwappingAllocator`] serves all but the smallest
//! allocations from a mapped file. The kernel can write those pages out whenever it needs the memory, and the process
//! unmaps them when it has too many. The code that uses them notices nothing but the page faults.
//!
//! This is for peaks that pass, such as all the copies of one very large epoch. Nothing is moved back, so an allocation
//! stays in the file until it is freed.

mod file;

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use self::file::{ALIGNMENT, MAPPED_BYTES, SwapFile};

/// Smaller allocations always come from the heap. They are mostly bookkeeping, which should not wait for a disk.
const SWAPPED_BYTES_MIN: usize = 512;
/// Whether the heap is full is worked out anew each time that a thread has allocated or freed this much.
const REVIEW_BYTES: usize = 1 << 20;
/// Pages of the file are not unmapped before this many bytes of them have been touched, or no work would get done.
const MAPPED_BYTES_MIN: usize = 16 << 20;
/// How often [`Swap::tend`] wants to be called while the file is in use and the process is near its limit, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(3);
const IDLE_INTERVAL: Duration = Duration::from_millis(25);
const NEAR_LIMIT_BYTES: usize = 128 << 20;
/// How often unused disk space is given back, and for how long at most each time.
const RELEASE_INTERVAL: Duration = Duration::from_millis(50);
const RELEASE_TIME_MAX: Duration = Duration::from_millis(10);
/// A heap that is only a little too large, but for good, would have its busiest pages unmapped all the time. So its limit
/// rises by up to this much, at this pace, while it is full and the file holds no more than a small excess. A sudden peak
/// gets none of that, since it needs the room for pages that are unmapped late.
const HEAP_GROWTH_BYTES_MAX: f64 = (20 << 20) as f64;
const HEAP_GROWTH_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
const SMALL_EXCESS_BYTES_MAX: usize = 96 << 20;

/// After the system has refused the file more space, it counts as full for this long.
const REFUSAL_MEMORY: Duration = Duration::from_secs(1);

/// Stands for the file's address until it is mapped. No pointer is within [`MAPPED_BYTES`] of it.
const UNMAPPED: usize = 1 << 63;

static FILE: Mutex<Option<SwapFile>> = Mutex::new(None);
static FILE_ADDRESS: AtomicUsize = AtomicUsize::new(UNMAPPED);
/// The sum of these is the heap's allocations of at least [`SWAPPED_BYTES_MIN`]. Threads seldom share a counter.
static HEAP_BYTES: [Counter; 32] = [const { Counter(AtomicIsize::new(0)) }; 32];
/// What that sum may be: the limit, less all else that the heap was last seen to take.
static HEAP_BYTES_MAX: AtomicIsize = AtomicIsize::new(isize::MAX);
static IS_HEAP_FULL: AtomicBool = AtomicBool::new(false);
/// For [`swap_bytes`] and [`swap_capacity`], which must not wait for the file's lock.
static SWAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static SWAP_CAPACITY: AtomicUsize = AtomicUsize::new(0);

#[repr(align(64))]
struct Counter(AtomicIsize);

fn file() -> MutexGuard<'static, Option<SwapFile>> {
    FILE.lock().unwrap_or_else(PoisonError::into_inner)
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
    }
}

fn review_heap() {
    let is_full = heap_bytes() > HEAP_BYTES_MAX.load(Relaxed);
    if is_full != IS_HEAP_FULL.load(Relaxed) {
        IS_HEAP_FULL.store(is_full, Relaxed);
    }
}

#[inline]
fn fits_heap(bytes: usize) -> bool {
    if bytes < REVIEW_BYTES {
        return !IS_HEAP_FULL.load(Relaxed);
    }
    heap_bytes().saturating_add_unsigned(bytes) <= HEAP_BYTES_MAX.load(Relaxed)
}

/// Where in the file an allocation is, if it is there.
#[inline]
fn offset_of(pointer: *mut u8) -> Option<usize> {
    Some((pointer as usize).wrapping_sub(FILE_ADDRESS.load(Acquire))).filter(|offset| *offset < MAPPED_BYTES)
}

#[cold]
fn allocate_in_file(layout: Layout) -> Option<*mut u8> {
    let mut file = file();
    let file = file.as_mut().filter(|_| layout.align() <= ALIGNMENT)?;
    if FILE_ADDRESS.load(Acquire) == UNMAPPED {
        FILE_ADDRESS.store(file.map()?, Release);
    }
    let offset = file.allocate(layout.size().next_multiple_of(ALIGNMENT))?;
    Some((FILE_ADDRESS.load(Acquire) + offset) as *mut u8)
}

/// Changes the size of an allocation in the file without moving it. Returns whether that was possible.
#[cold]
fn resize_in_file(offset: usize, old_bytes: usize, new_bytes: usize) -> bool {
    let (old, new) = (old_bytes.next_multiple_of(ALIGNMENT), new_bytes.next_multiple_of(ALIGNMENT));
    let mut file = file();
    let Some(file) = file.as_mut() else { return false };
    if new < old {
        file.free(offset + new, old - new);
    }
    new <= old || file.allocate_at(offset + old, new - old)
}

/// Wraps the heap's allocator. It passes every call on until there is a [`Swap`], and also whenever the disk is full.
pub struct SwappingAllocator<A>(pub A);

// SAFETY: each allocation is either the inner allocator's, or a range of the mapped file that `SwapFile` has handed out to
// nobody else. Its address tells which. The file stays open and mapped for the life of the process.
unsafe impl<A: GlobalAlloc> GlobalAlloc for SwappingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= SWAPPED_BYTES_MIN {
            if !fits_heap(layout.size())
                && let Some(pointer) = allocate_in_file(layout)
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
                && let Some(pointer) = allocate_in_file(layout)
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
            None if size < SWAPPED_BYTES_MIN || fits_heap(size) => {
                count_heap_bytes(counted(size) - counted(layout.size()));
                unsafe { self.0.realloc(pointer, layout, size) }
            }
            Some(offset) if size >= SWAPPED_BYTES_MIN && resize_in_file(offset, layout.size(), size) => pointer,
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
                resize_in_file(offset, layout.size(), 0);
                return;
            }
            count_heap_bytes(-(layout.size() as isize));
        }
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

/// The size of the allocations that are in the swap file.
pub fn swap_bytes() -> u64 {
    SWAP_BYTES.load(Relaxed) as u64
}

/// The disk space that the swap file may take in all. It is 0 in a process without a [`Swap`].
pub fn swap_capacity() -> u64 {
    SWAP_CAPACITY.load(Relaxed) as u64
}

/// Ends the process if the disk has failed to take a page of the swap file.
///
/// The kernel treats such a page as written. Once it has evicted the page, the process reads old contents without any
/// error. So call this before vouching for anything that was computed. It costs nothing until the file is first used.
pub fn check_swap_file() {
    if FILE_ADDRESS.load(Acquire) == UNMAPPED {
        return;
    }
    // The kernel reports an error only once, so the lock is held until the process has ended. Nothing here allocates.
    let file = file();
    if file.as_ref().is_some_and(|file| file.check_writes().is_err()) {
        let message = b"error: a write to the swap file under --cache has failed, so memory can't be trusted\n";
        // SAFETY: the bytes are valid, and neither call has other preconditions.
        unsafe {
            libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
            libc::_exit(libc::EXIT_FAILURE);
        }
    }
}

/// Has the [`SwappingAllocator`] keep the process within its limits, for as long as [`Swap::tend`] is called.
pub struct Swap {
    heap_bytes_max: usize,
    resident_bytes_max: usize,
    /// The resident pages of other files, such as the program's, when the swap file was last empty.
    other_file_bytes: usize,
    released: Instant,
    /// When the system last refused the file more space.
    refused: Option<Instant>,
    /// How far the heap's limit has risen, and when that was worked out.
    heap_growth_bytes: f64,
    grown: Instant,
}

/// The process's resident memory.
struct Resident {
    heap_bytes: usize,
    file_bytes: usize,
}

impl Resident {
    fn read() -> Option<Resident> {
        let numbers = std::fs::read_to_string("/proc/self/statm").ok()?;
        // SAFETY: the call has no preconditions.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let mut bytes = numbers.split(' ').skip(1).map(|pages| Some(pages.parse::<usize>().ok()? * page_bytes));
        let (all_bytes, file_bytes) = (bytes.next()??, bytes.next()??);
        Some(Resident { heap_bytes: all_bytes.saturating_sub(file_bytes), file_bytes })
    }
}

impl Swap {
    /// The heap may take `heap_bytes_max`, and the process with the mapped pages of `swap_file` `resident_bytes_max`.
    /// It fails if the file has a name, or if its file system can't reserve space. A process has at most one `Swap`.
    pub fn new(swap_file: File, heap_bytes_max: u64, resident_bytes_max: u64) -> io::Result<Swap> {
        let swap_file = SwapFile::new(swap_file)?;
        let is_first = {
            let mut file = file();
            let is_first = file.is_none();
            file.get_or_insert(swap_file);
            is_first
        };
        assert!(is_first, "this process has a swap file already");
        Ok(Swap {
            heap_bytes_max: heap_bytes_max.min(isize::MAX as u64) as usize,
            resident_bytes_max: resident_bytes_max as usize,
            other_file_bytes: 0,
            released: Instant::now(),
            heap_growth_bytes: 0.0,
            grown: Instant::now(),
            refused: None,
        })
    }

    /// Measures the process, unmaps pages if it is too large, and gives unused disk space back. The file may take up to
    /// `disk_bytes_max` from now on. Returns how soon to call it again.
    pub fn tend(&mut self, disk_bytes_max: u64) -> Duration {
        check_swap_file();
        let (disk_bytes, used_bytes) = file().as_mut().map_or((0, 0), |file| {
            file.disk_bytes_max = disk_bytes_max as usize;
            if std::mem::take(&mut file.was_refused) {
                self.refused = Some(Instant::now());
            }
            (file.disk_bytes(), file.used_bytes())
        });
        SWAP_BYTES.store(used_bytes, Relaxed);
        let is_full = self.refused.is_some_and(|refused| refused.elapsed() < REFUSAL_MEMORY);
        SWAP_CAPACITY.store(if is_full { disk_bytes } else { disk_bytes.max(disk_bytes_max as usize) }, Relaxed);
        let Some(resident) = Resident::read() else { return IDLE_INTERVAL };
        // Small allocations, stacks, and free pages that the heap has not given back.
        let overhead = (resident.heap_bytes as isize - heap_bytes()).max(0);
        HEAP_BYTES_MAX.store(self.heap_limit(resident.heap_bytes, used_bytes) - overhead, Relaxed);
        review_heap();
        if disk_bytes == 0 {
            self.other_file_bytes = resident.file_bytes;
            return IDLE_INTERVAL;
        }
        if resident.heap_bytes + resident.file_bytes > self.resident_bytes_max
            && resident.file_bytes > self.other_file_bytes + MAPPED_BYTES_MIN
        {
            let address = FILE_ADDRESS.load(Acquire) as *mut libc::c_void;
            // SAFETY: the mapping is shared, so its contents stay in the file and the next access finds them there.
            unsafe { libc::madvise(address, MAPPED_BYTES, libc::MADV_DONTNEED) };
        }
        if self.released.elapsed() > RELEASE_INTERVAL {
            self.release_unused_blocks();
        }
        let is_near_limit = resident.heap_bytes + resident.file_bytes + NEAR_LIMIT_BYTES > self.resident_bytes_max;
        if is_near_limit { BUSY_INTERVAL } else { IDLE_INTERVAL }
    }

    /// The most that the heap may take for now, given its size and the bytes that are allocated in the file.
    fn heap_limit(&mut self, heap_bytes: usize, swapped_bytes: usize) -> isize {
        let elapsed = std::mem::replace(&mut self.grown, Instant::now()).elapsed();
        let step = elapsed.as_secs_f64() * HEAP_GROWTH_BYTES_PER_SECOND;
        let is_lasting = heap_bytes >= self.heap_bytes_max && swapped_bytes <= SMALL_EXCESS_BYTES_MAX;
        let growth = self.heap_growth_bytes + if is_lasting { step } else { -step };
        self.heap_growth_bytes = growth.clamp(0.0, HEAP_GROWTH_BYTES_MAX);
        (self.heap_bytes_max as isize).saturating_add(self.heap_growth_bytes as isize)
    }

    /// The lock is taken for one block at a time, since threads that allocate wait for it.
    fn release_unused_blocks(&mut self) {
        let (began, mut next) = (Instant::now(), 0);
        while began.elapsed() < RELEASE_TIME_MAX {
            let released = file().as_mut().and_then(|file| file.release_block(next));
            let Some(block) = released else { break };
            next = block + 1;
        }
        self.released = Instant::now();
    }
}
