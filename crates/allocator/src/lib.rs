//! The global allocator: mimalloc, behind a cache of each thread's most recently freed blocks.
//!
//! An epoch calls thousands of operators, and each allocates and frees a few small buffers. mimalloc hands a freed block
//! out again only once the rest of its page has been used. Among gigabytes of state, each such buffer is therefore new to
//! the processor's caches. Reusing the block that was freed last saves about 8% of a worker's time on varied queries.
//!
//! A small block always has the full size of its class. So any thread may cache it, whichever thread allocated it.
//!
//! A huge block comes from the system's allocator, which maps it by itself. So it grows without being copied, and its memory
//! is returned when it is freed. With mimalloc, a buffer that doubles takes up to three times its contents for a while.
//!
//! [`SwappingAllocator`] wraps it, and keeps a process within a limit by allocating the excess in a file.

mod program;
mod swap;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

pub use program::release_program_pages;
pub use swap::{Swap, SwapLimits, SwapLost, SwappingAllocator};

/// Larger blocks are not cached. Caching those of up to 1 MiB gained nothing more.
const CACHED_BYTES_MAX: usize = 16 * 1024;
/// Every cached block is aligned to this, and its size is a multiple of it.
const ALIGNMENT: usize = 16;
/// A thread keeps this much of each class, within these numbers of blocks. That is at most 3.2 MB over all classes.
const CACHED_CLASS_BYTES: usize = 64 * 1024;
const CACHED_BLOCKS_MIN: usize = 16;
const CACHED_BLOCKS_MAX: usize = 256;
const CLASSES: usize = Class::of_size(CACHED_BYTES_MAX).index + 1;
/// From this size on, the C library always maps a block by itself.
const HUGE_BYTES_MIN: usize = 32 << 20;

/// Use it as the `#[global_allocator]`.
pub struct Allocator;

/// A range of sizes that get blocks of one size. There are four classes for each doubling, as in mimalloc itself.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    /// `None` if such blocks are not cached.
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= CACHED_BYTES_MAX && layout.align() <= ALIGNMENT).then(|| Self::of_size(layout.size()))
    }

    /// The size must not be zero.
    #[inline]
    const fn of_size(size: usize) -> Self {
        // Classes are `1 << shift` bytes apart. Up to 128 bytes, that is the alignment.
        let shift = ((size - 1) | (4 * ALIGNMENT)).ilog2() - 2;
        let steps = (size - 1) >> shift;
        Self { index: 4 * (shift - ALIGNMENT.ilog2()) as usize + steps, bytes: (steps + 1) << shift }
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes, ALIGNMENT).expect("a class is small")
    }
}

#[inline]
fn is_huge(layout: Layout) -> bool {
    layout.size() >= HUGE_BYTES_MIN
}

/// One thread's free blocks of one class, the most recently freed one last.
struct Stack {
    blocks: [Cell<*mut u8>; CACHED_BLOCKS_MAX],
    len: Cell<usize>,
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.len.get().checked_sub(1)?;
        self.len.set(top);
        Some(self.blocks[top].get())
    }

    /// Takes over a free block of this stack's class.
    #[inline]
    fn push(&self, block: *mut u8, class: Class) {
        let len = self.len.get();
        if len >= CACHED_BLOCKS_MIN && (len == CACHED_BLOCKS_MAX || len * class.bytes >= CACHED_CLASS_BYTES) {
            self.release_oldest(len / 2, class);
        }
        self.blocks[self.len.get()].set(block);
        self.len.update(|len| len + 1);
    }

    /// Gives so many blocks back to mimalloc.
    fn release_oldest(&self, count: usize, class: Class) {
        let (released, kept) = self.blocks[..self.len.get()].split_at(count);
        for block in released {
            // SAFETY: a cached block came from mimalloc with its class's layout, and nothing else refers to it.
            unsafe { MiMalloc.dealloc(block.get(), class.layout()) };
        }
        for (to, from) in self.blocks.iter().zip(kept) {
            to.set(from.get());
        }
        self.len.set(kept.len());
    }
}

struct Cache([Stack; CLASSES]);

impl Drop for Cache {
    fn drop(&mut self) {
        let mut size = 1;
        for stack in &self.0 {
            let class = Class::of_size(size);
            stack.release_oldest(stack.len.get(), class);
            size = class.bytes + 1;
        }
    }
}

thread_local! {
    /// While a thread ends, this may be gone already. Its blocks then go straight to mimalloc.
    static CACHE: Cache = const {
        Cache([const { Stack { blocks: [const { Cell::new(ptr::null_mut()) }; _], len: Cell::new(0) } }; _])
    };
}

// SAFETY: every block is at least as large and as aligned as was asked for, and its size tells where it came from. It is in at most one
// cache, and only while it is free. The standard library's thread-local storage never calls the global allocator.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else {
            return unsafe { if is_huge(layout) { System.alloc(layout) } else { MiMalloc.alloc(layout) } };
        };
        match CACHE.try_with(|cache| cache.0[class.index].pop()) {
            Ok(Some(block)) => block,
            _ => unsafe { MiMalloc.alloc(class.layout()) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe {
                if is_huge(layout) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
            };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe {
                if is_huge(layout) { System.dealloc(block, layout) } else { MiMalloc.dealloc(block, layout) }
            };
        };
        if CACHE.try_with(|cache| cache.0[class.index].push(block, class)).is_err() {
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size is valid for this alignment.
        let resized = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(resized)) {
            _ if is_huge(layout) && is_huge(resized) => unsafe {
                // The blocks that it has outgrown are free, but mimalloc returns their memory only when it is called again.
                libmimalloc_sys::mi_collect(true);
                System.realloc(block, layout, size)
            },
            (None, None) if !is_huge(layout) && !is_huge(resized) => unsafe { MiMalloc.realloc(block, layout, size) },
            (Some(old), Some(new)) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(resized);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn classes_are_numbered_without_gaps_and_hold_their_sizes() {
        let mut previous = Class { index: 0, bytes: ALIGNMENT };
        for size in 1..=CACHED_BYTES_MAX {
            let class = Class::of_size(size);
            assert!(class.bytes >= size && class.bytes.is_multiple_of(ALIGNMENT), "{size}");
            assert!(class == previous || (class.index == previous.index + 1 && size == previous.bytes + 1), "{size}");
            previous = class;
        }
        assert_eq!(previous.index + 1, CLASSES);
    }

    #[test]
    fn a_block_that_is_used_again_is_zeroed_on_request() {
        let first = vec![7u8; 100];
        let address = first.as_ptr();
        drop(std::hint::black_box(first));
        let second = std::hint::black_box(vec![0u8; 99]);
        assert_eq!(second.as_ptr(), address);
        assert!(second.iter().all(|byte| *byte == 0));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_huge_buffer_takes_little_more_than_its_contents_while_it_grows() {
        let mut buffer = Vec::new();
        for part in 0..=256 {
            buffer.resize(buffer.len() + (1 << 20), part as u8);
        }
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
        assert!(peak.unwrap().parse::<usize>().unwrap() >> 10 < 400, "{status}");
        for mebibytes in [257, 40, 1] {
            buffer.truncate(mebibytes << 20);
            buffer.shrink_to_fit();
            assert!(buffer.chunks(1 << 20).enumerate().all(|(part, bytes)| bytes.last() == Some(&(part as u8))));
        }
    }

    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_change_threads() {
        let mut buffers: Vec<Vec<u8>> = vec![Vec::new(); 200];
        for round in 1..40 {
            let resize = move || {
                for (number, buffer) in buffers.iter_mut().enumerate() {
                    assert!(buffer.iter().all(|byte| *byte == number as u8));
                    buffer.resize((number * 7919 * round) % (1 << (round % 17)), number as u8);
                    buffer.shrink_to_fit();
                }
                buffers
            };
            buffers = std::thread::spawn(resize).join().unwrap();
        }
    }
}
