//! What the operating system has charged this process.

use std::time::Duration;

use freshet_protocol::status::Usage;
use freshet_store::Store;

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which is valid.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn thread_cpu_time() -> Duration {
    cpu_time(libc::CLOCK_THREAD_CPUTIME_ID)
}

/// `None` where there is no `/proc`.
fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: the call has no preconditions.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}

pub fn process_usage(store: &Store) -> Usage {
    Usage {
        cpu_ms: cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID).as_millis() as u64,
        memory_bytes: resident_bytes().unwrap_or(0),
        ..store.usage()
    }
}
