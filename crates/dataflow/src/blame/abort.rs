//! Keeps the process alive for a moment when an operator aborts, so that the worker can say which one it was.
//!
//! A stack overflow, an allocation that fails and a panic within a panic all end in `SIGABRT`, and none can be caught.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::Probe;

thread_local! {
    /// That of this thread while it runs a task, or null.
    static PROBE: Cell<*const Probe> = const { Cell::new(std::ptr::null()) };
}

/// From now on a thread that aborts while it runs a lane sleeps for ever, and the watchdog reports it. The caller must
/// then end the process. An abort on any other thread ends it at once, as usual.
pub fn catch_aborts() {
    extern "C" fn on_abort(_signal: libc::c_int) {
        // SAFETY: the pointer is set only while `noting` borrows the probe, and that call is further up this stack.
        if let Some(probe) = unsafe { PROBE.get().as_ref() } {
            probe.aborted.store(true, Relaxed);
            loop {
                // SAFETY: `pause` has no preconditions, and may be called in a signal handler.
                unsafe { libc::pause() };
            }
        }
        // SAFETY: both calls may be made in a signal handler. The signal arrives when the handler returns.
        unsafe {
            libc::signal(libc::SIGABRT, libc::SIG_DFL);
            libc::raise(libc::SIGABRT);
        }
    }
    // SAFETY: the handler does only what is allowed in one.
    unsafe { libc::signal(libc::SIGABRT, on_abort as *const () as libc::sighandler_t) };
}

/// Says that this thread has just spent so much CPU time on swapping, for which no view is to be stopped.
/// It may be called in a signal handler.
pub fn excuse_cpu_time(time: Duration) {
    with_probe(|probe| {
        probe.excused_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
        probe.paging_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    });
}

/// Does nothing unless this thread is running a supervised task.
pub(super) fn with_probe(task: impl FnOnce(&Probe)) {
    // SAFETY: the pointer is set only while `noting` borrows the probe, and that call is further up this stack.
    if let Some(probe) = unsafe { PROBE.get().as_ref() } {
        task(probe);
    }
}

/// Has an abort or an excuse during `work` shown on the probe. `work` must catch its own panics.
pub(super) fn noting<T>(probe: &Probe, work: impl FnOnce() -> T) -> T {
    PROBE.set(probe);
    let result = work();
    PROBE.set(std::ptr::null());
    result
}
