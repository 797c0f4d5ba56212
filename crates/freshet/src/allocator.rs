//! Keeps a worker's resident memory near what it really uses, once that matters.
//!
//! The allocator holds on to freed pages for a second, and asks for huge pages, which it can't give back in part. Both
//! save CPU time. But a worker that spills frees and allocates hundreds of megabytes a second, and they nearly doubled
//! its resident size. So both are given up when the process reaches its budget, and not before.

use std::ffi::c_long;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const SHORT_PURGE_DELAY_MS: c_long = 10;

/// Waits until the process's resident memory reaches the budget, and then makes the allocator frugal for good.
pub async fn keep_near(budget: u64) {
    while freshet_net::resident_bytes().is_none_or(|resident| resident < budget) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    // SAFETY: the option is a plain number, which the allocator reads anew whenever it schedules a purge.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, SHORT_PURGE_DELAY_MS) };
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "can't turn off huge pages, so the process may stay above --memory");
    }
}
