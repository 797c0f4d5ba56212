//! An allocator that notes the most that each thread has held. An untouched huge block would otherwise go unnoticed here,
//! and abort a process that has less address space.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use freshet_limits::{CountingAllocator, held_bytes};
use mimalloc::MiMalloc;

thread_local! {
    static PEAK: Cell<isize> = const { Cell::new(0) };
}

/// The most bytes that the work has held at once.
pub(super) fn peak_bytes<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let (before, outer) = (held_bytes(), PEAK.replace(held_bytes()));
    let result = work();
    (result, (PEAK.replace(PEAK.get().max(outer)) - before) as usize)
}

struct Watched(CountingAllocator<MiMalloc>);

#[global_allocator]
static ALLOCATOR: Watched = Watched(CountingAllocator(MiMalloc));

fn note(block: *mut u8) -> *mut u8 {
    PEAK.set(PEAK.get().max(held_bytes()));
    block
}

// SAFETY: every call goes to mimalloc as it came.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(unsafe { self.0.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note(unsafe { self.0.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        note(unsafe { self.0.realloc(block, layout, size) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { self.0.dealloc(block, layout) }
    }
}
