//! Keeps a node's resident memory within `--memory` and 200 MiB more.
//!
//! The allocator holds on to freed pages for seconds, asks for huge pages, and gives memory back only in ranges of
//! their size. All of that saves CPU time. But in a worker that spills, which frees and allocates hundreds of megabytes
//! a second, it nearly doubled the resident size. So these habits are turned off when the process reaches its budget,
//! and not before. Huge pages are worth a sixth of a worker's time, so they come back whenever there is ample room again.
//!
//! What still does not fit in a worker, such as the copies of one very large epoch, goes to a swap file on the cache's disk.

use std::ffi::c_long;
use std::sync::Arc;
use std::time::Duration;

use freshet_allocator::{Swap, SwapLimits, SwapLost};
use freshet_worker::DiskCache;
use libmimalloc_sys as mimalloc;
use rustix::process::{parent_process_death_signal, set_parent_process_death_signal};

/// How often the resident memory is checked, near the budget.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Further from it, the next check comes when a process that grew this fast would reach it.
const GROWTH_BYTES_PER_MS: u64 = 8 << 20;
/// How far a worker's heap may exceed the budget before it allocates in the swap file's arena.
const HEAP_SLACK_BYTES: u64 = 80 << 20;
/// How far its resident size may exceed the budget. The rest of the 200 MiB is for what it takes between two checks.
const RESIDENT_SLACK_BYTES: u64 = 176 << 20;
/// A worker that its swap file has failed starts afresh with this variable, and then does without one.
pub const NO_SWAP_VARIABLE: &str = "FRESHET_NO_SWAP";
/// The options that make the allocator frugal, and their values.
const FRUGAL_OPTIONS: [(mimalloc::mi_option_t, c_long); 4] = [
    // Free pages go back to the kernel after 10 ms.
    (mimalloc::mi_option_purge_delay, 10),
    (mimalloc::mi_option_arena_purge_mult, 1),
    // A thread looks for its free pages ten times as often, and searches longer for a page that is nearly full.
    (mimalloc::mi_option_generic_collect, 1000),
    (mimalloc::mi_option_page_max_candidates, 16),
];

/// Without huge pages, free memory goes back to the kernel in ranges from this size up.
const PURGED_KIB_MIN: c_long = 64;
/// A frugal gateway gives a block of this size back to the kernel as soon as it is freed.
const GATEWAY_KEPT_KIB_MAX: c_long = 256;
/// Huge pages come back when the resident size is this far below the budget, so a small process does without them for good.
const HUGE_PAGES_ROOM_BYTES: u64 = 256 << 20;
/// How often that is checked.
const HUGE_PAGES_PAUSE: Duration = Duration::from_secs(1);

/// Starts a thread that makes the allocator frugal once the resident size reaches `bytes`.
pub fn become_frugal_at(bytes: u64) -> std::io::Result<()> {
    // SAFETY: the option is a plain number.
    let purged_kib_min = unsafe { mimalloc::mi_option_get(mimalloc::mi_option_arena_purge_min_size) };
    when_resident(bytes, move || {
        become_frugal();
        while let Some(low) = bytes.checked_sub(HUGE_PAGES_ROOM_BYTES) {
            while freshet_net::resident_bytes().unwrap_or(0) > low {
                std::thread::sleep(HUGE_PAGES_PAUSE);
            }
            set_huge_pages(true, purged_kib_min);
            wait_until_resident(bytes);
            avoid_huge_pages();
        }
    })
}

/// As [`become_frugal_at`], but large blocks are not kept at all. The allocator returns delayed ones only in the course of
/// other work, and a gateway's threads may do little else than copy large buffers. They kept over 250 MiB.
///
/// It never uses huge pages. A gateway keeps a little of each epoch for hours, and one such block holds on to a whole page.
pub fn become_frugal_gateway_at(bytes: u64) -> std::io::Result<()> {
    avoid_huge_pages();
    when_resident(bytes, || {
        become_frugal();
        // SAFETY: the option is a plain number, and the other call has no preconditions.
        unsafe {
            mimalloc::mi_option_set(mimalloc::mi_option_arena_purge_immediate_size, GATEWAY_KEPT_KIB_MAX);
            mimalloc::mi_collect(true);
        }
    })
}

fn when_resident(bytes: u64, act: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let watch = move || {
        wait_until_resident(bytes);
        act();
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn wait_until_resident(bytes: u64) {
    while let room @ 1.. = bytes.saturating_sub(freshet_net::resident_bytes().unwrap_or(0)) {
        std::thread::sleep(CHECK_INTERVAL.max(Duration::from_millis(room / GROWTH_BYTES_PER_MS)));
    }
}

/// Starts a thread that has a worker swap what does not fit in `budget`. It calls `on_loss` if the disk spoils any of that.
pub fn swap_beyond(budget: u64, cache: Arc<DiskCache>, on_loss: fn()) -> std::io::Result<()> {
    if std::env::var_os(NO_SWAP_VARIABLE).is_some() {
        tracing::warn!(
            "{NO_SWAP_VARIABLE} is set, as it is after the disk has spoiled the swap file, so a very large epoch may pass --memory"
        );
        return Ok(());
    }
    let limits = SwapLimits {
        heap_bytes: budget.saturating_add(HEAP_SLACK_BYTES),
        resident_bytes: budget.saturating_add(RESIDENT_SLACK_BYTES),
    };
    let swap = cache.anonymous_file().and_then(|file| Swap::new(file, limits, freshet_dataflow::excuse_cpu_time));
    let Ok(mut swap) = swap.inspect_err(|error| {
        tracing::warn!(%error, "can't make a swap file under --cache, so a very large epoch may pass --memory");
    }) else {
        return Ok(());
    };
    cache.report_stalls_of(Swap::stalled_for);
    // The next thread must go on whatever becomes of the swap file, so it does not log.
    let tend = move || loop {
        match swap.tend(cache.room()) {
            Ok(pause) => std::thread::sleep(pause),
            Err(SwapLost) => return on_loss(),
        }
    };
    std::thread::Builder::new().name("swap".into()).spawn(with_death_signal(tend)).map(drop)
}

/// Has another thread get this one's signal for the parent's death, so that a program which it executes keeps that signal.
fn with_death_signal<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let signal = parent_process_death_signal().ok().flatten();
    move || {
        _ = set_parent_process_death_signal(signal);
        work()
    }
}

fn become_frugal() {
    freshet_allocator::release_program_pages();
    for (option, value) in FRUGAL_OPTIONS {
        // SAFETY: these options are plain numbers, which the allocator reads anew whenever it needs them.
        unsafe { mimalloc::mi_option_set(option, value) };
    }
    avoid_huge_pages();
}

fn avoid_huge_pages() {
    set_huge_pages(false, PURGED_KIB_MIN);
}

/// Giving back a part of a huge page splits it, so the least that is given back goes with them.
fn set_huge_pages(are_allowed: bool, purged_kib_min: c_long) {
    // SAFETY: the option is a plain number, which the allocator reads anew whenever it needs it.
    unsafe { mimalloc::mi_option_set(mimalloc::mi_option_arena_purge_min_size, purged_kib_min) };
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!are_allowed) {
        tracing::warn!(%error, "can't turn huge pages on or off, so the process may stay above --memory");
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::Signal;

    use super::*;

    #[test]
    fn the_thread_that_starts_a_worker_afresh_still_dies_with_the_parent() {
        set_parent_process_death_signal(Some(Signal::WINCH)).unwrap();
        let signal = std::thread::spawn(with_death_signal(parent_process_death_signal)).join().unwrap();
        assert_eq!(signal, Ok(Some(Signal::WINCH)));
    }
}
