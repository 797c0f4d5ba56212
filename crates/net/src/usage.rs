//! The CPU time and memory that this process uses, as the operating system reports them.

use std::time::Duration;

use freshet_protocol::status::Usage;
use freshet_store::Store;

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which is valid.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The CPU time that all of this process's threads have used.
pub fn process_cpu_time() -> Duration {
    cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID)
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    cpu_time(libc::CLOCK_THREAD_CPUTIME_ID)
}

/// The process's resident memory. `None` where there is no `/proc`.
pub fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * setting(libc::_SC_PAGESIZE))
}

fn setting(name: libc::c_int) -> u64 {
    // SAFETY: the call has no preconditions.
    unsafe { libc::sysconf(name) as u64 }
}

/// The machine's memory in bytes, or the container's limit if that is less.
pub fn machine_memory() -> u64 {
    let container = std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|max| max.trim().parse().ok());
    (setting(libc::_SC_PHYS_PAGES) * setting(libc::_SC_PAGESIZE)).min(container.unwrap_or(u64::MAX))
}

/// This process's CPU time, resident memory and store requests, for the status.
pub fn process_usage(store: &Store) -> Usage {
    Usage {
        cpu_ms: process_cpu_time().as_millis() as u64,
        memory_bytes: resident_bytes().unwrap_or(0),
        ..store.usage()
    }
}
