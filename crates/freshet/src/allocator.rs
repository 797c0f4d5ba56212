//! Keeps a worker's resident memory near what it really uses, once that matters.
//!
//! The allocator holds on to freed pages for a second, and asks for huge pages, which it can't give back in part. Both
//! save CPU time. But a worker that spills frees and allocates hundreds of megabytes a second, and they nearly doubled
//! its resident size. So each is given up when the process passes its budget by too much, and not before.

use std::ffi::c_long;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// This far above the budget, freed pages are returned after `SHORT_PURGE_DELAY_MS`.
const PURGE_EXCESS_BYTES: u64 = 40 << 20;
const SHORT_PURGE_DELAY_MS: c_long = 10;
/// And this far above it, the process takes no more huge pages.
const HUGE_PAGES_EXCESS_BYTES: u64 = 100 << 20;

/// Ends when there is nothing left to give up.
pub async fn keep_near(budget: u64) {
    until_resident(budget.saturating_add(PURGE_EXCESS_BYTES)).await;
    // SAFETY: the option is a plain number, which the allocator reads anew whenever it schedules a purge.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, SHORT_PURGE_DELAY_MS) };
    until_resident(budget.saturating_add(HUGE_PAGES_EXCESS_BYTES)).await;
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "can't turn off huge pages, so the process may stay above --memory");
    }
}

async fn until_resident(bytes: u64) {
    while freshet_net::resident_bytes().is_none_or(|resident| resident < bytes) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
