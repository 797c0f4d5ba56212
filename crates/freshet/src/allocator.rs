//! Keeps a node's resident memory within `--memory` and 200 MiB more.
//!
//! The allocator holds on to freed pages for seconds, asks for huge pages, and gives memory back only in ranges of
//! their size. All of that saves CPU time. But in a worker that spills, which frees and allocates hundreds of megabytes
//! a second, it nearly doubled the resident size. So these habits are turned off when the process reaches its budget,
//! and not before.
//!
//! What still does not fit in a worker, such as the copies of one very large epoch, is allocated in a swap file on the cache's disk.

use std::ffi::c_long;
use std::sync::Arc;
use std::time::Duration;

use freshet_limits::Swap;
use freshet_worker::DiskCache;
use libmimalloc_sys as mimalloc;

/// How often the resident memory is checked if there is no swap file.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How far the heap may exceed the budget before allocations go to the swap file.
const HEAP_SLACK_BYTES: u64 = 96 << 20;
/// How far the resident size may exceed the budget. It also counts the code and the swap file's mapped pages.
const RESIDENT_SLACK_BYTES: u64 = 150 << 20;
/// The options that make the allocator frugal, and their values.
const FRUGAL_OPTIONS: [(mimalloc::mi_option_t, c_long); 5] = [
    // Free pages go back to the kernel after 10 ms,
    (mimalloc::mi_option_purge_delay, 10),
    (mimalloc::mi_option_arena_purge_mult, 1),
    // in ranges from 64 KiB up, and not only as whole huge pages.
    (mimalloc::mi_option_arena_purge_min_size, 64),
    // A thread looks for its free pages ten times as often, and searches longer for a page that is nearly full.
    (mimalloc::mi_option_generic_collect, 1000),
    (mimalloc::mi_option_page_max_candidates, 16),
];

/// Starts a thread that watches the process's memory from now on.
pub fn keep_within(budget: u64, cache: Arc<DiskCache>, may_swap: bool) -> std::io::Result<()> {
    let [heap_bytes, resident_bytes] = [HEAP_SLACK_BYTES, RESIDENT_SLACK_BYTES].map(|it| budget.saturating_add(it));
    let make_swap = || {
        let swap = cache.anonymous_file().and_then(|file| Swap::new(file, heap_bytes, resident_bytes));
        swap.inspect_err(|error| {
            tracing::warn!(%error, "can't make a swap file under --cache, so a very large epoch may stop its views");
        })
    };
    let mut swap = if may_swap { make_swap().ok() } else { None };
    let (mut is_frugal, mut has_swapped) = (false, false);
    let watch = move || {
        loop {
            if !is_frugal && freshet_net::resident_bytes().is_some_and(|resident| resident >= budget) {
                is_frugal = true;
                become_frugal();
            }
            if !has_swapped && freshet_limits::swap_bytes() > 0 {
                has_swapped = true;
                tracing::info!(
                    "using the swap file for the first time; with more --memory, large epochs would be faster"
                );
            }
            std::thread::sleep(swap.as_mut().map_or(CHECK_INTERVAL, |swap| swap.tend(cache.room())));
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Starts a thread that makes the allocator frugal once the resident size reaches `bytes`. It is for a node without a
/// swap file.
pub fn become_frugal_at(bytes: u64) -> std::io::Result<()> {
    let watch = move || {
        while freshet_net::resident_bytes().is_none_or(|resident| resident < bytes) {
            std::thread::sleep(CHECK_INTERVAL);
        }
        become_frugal();
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn become_frugal() {
    for (option, value) in FRUGAL_OPTIONS {
        // SAFETY: these options are plain numbers, which the allocator reads anew whenever it needs them.
        unsafe { mimalloc::mi_option_set(option, value) };
    }
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "can't turn off huge pages, so the process may stay above --memory");
    }
}
