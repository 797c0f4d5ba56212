//! Keeps a node's resident memory within `--memory` and 200 MiB more.
//!
//! The allocator holds on to freed pages for seconds, asks for huge pages, and gives memory back only in ranges of
//! their size. All of that saves CPU time. But in a worker that spills, which frees and allocates hundreds of megabytes
//! a second, it nearly doubled the resident size. So these habits are turned off when the process reaches its budget,
//! and not before.

use std::ffi::c_long;
use std::time::Duration;

use libmimalloc_sys as mimalloc;

/// How often the resident memory is checked.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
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

/// Starts a thread that makes the allocator frugal once the resident size reaches `bytes`.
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
