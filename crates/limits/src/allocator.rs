//! Counts the bytes that each thread allocates and frees.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    /// The bytes that this thread has allocated, minus those that it has freed. Only the difference between two
    /// readings is meaningful, since a thread may free what another allocated.
    static BALANCE: Cell<isize> = const { Cell::new(0) };
}

/// Wraps the process's allocator, and counts each thread's allocations. If it is not installed, a supervisor sees only
/// the allocations that are announced with [`crate::before_allocating`].
pub struct CountingAllocator<A>(pub A);

/// The bytes that this thread has allocated and not freed. Only the difference between two readings is meaningful.
#[inline]
pub fn held_bytes() -> isize {
    BALANCE.get()
}

/// Adds to [`held_bytes`] without allocating. With it, a buffer's spare capacity can count when it is filled, and not when
/// it is reserved.
#[inline]
pub fn adjust_held_bytes(bytes: isize) {
    count(bytes);
}

#[inline]
fn count(bytes: isize) {
    BALANCE.set(BALANCE.get().wrapping_add(bytes));
}

// SAFETY: every call is passed on unchanged. The counter has no destructor and never allocates.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { self.0.realloc(pointer, layout, size) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { self.0.dealloc(pointer, layout) }
    }
}
