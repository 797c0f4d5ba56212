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

/// The cores to which this process's control group is limited, in either version of that interface.
pub fn cpu_quota() -> Option<f32> {
    let read = |name: &str| std::fs::read_to_string(format!("/sys/fs/cgroup{name}")).ok();
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or_default();
    let version_1 = || Some(read("/cpu/cpu.cfs_quota_us")? + &read("/cpu/cpu.cfs_period_us")?);
    quota_cores(&read(&format!("{group}/cpu.max")).or_else(|| read("/cpu.max")).or_else(version_1)?)
}

/// `limit` is the quota and its period. Without a limit the quota is `max` or -1.
fn quota_cores(limit: &str) -> Option<f32> {
    let mut micros = limit.split_whitespace().map(|number| number.parse::<u32>().ok());
    Some(micros.next()?? as f32 / micros.next()?? as f32)
}

/// The machine's CPU time so far, in ticks: what its host has withheld from it, what it has used, and what it has left idle.
pub fn machine_ticks() -> Option<[u64; 3]> {
    ticks_of(
        std::io::BufRead::lines(std::io::BufReader::new(std::fs::File::open("/proc/stat").ok()?))
            .next()?
            .ok()?
            .as_str(),
    )
}

fn ticks_of(line: &str) -> Option<[u64; 3]> {
    let ticks = Vec::from_iter(line.split_whitespace().skip(1).map_while(|ticks| ticks.parse::<u64>().ok()));
    let &[user, nice, system, idle, disk, interrupts, soft_interrupts, stolen] = ticks.first_chunk()?;
    Some([stolen, user + nice + system + interrupts + soft_interrupts, idle + disk])
}

/// This process's CPU time, resident memory and store requests, for the status.
pub fn process_usage(store: &Store) -> Usage {
    Usage {
        cpu_ms: process_cpu_time().as_millis() as u64,
        memory_bytes: resident_bytes().unwrap_or(0),
        ..store.usage()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stolen_time_is_told_from_used_and_idle_time() {
        assert_eq!(super::ticks_of("cpu  224 1 1911 127765 381 2 152 1476 0 0"), Some([1476, 2290, 128_146]));
        assert_eq!(super::ticks_of("cpu  224 0 1911 127765"), None);
    }

    #[test]
    fn a_quota_is_read_in_both_versions() {
        let limits = ["25000 100000\n", "200000\n100000\n", "max 100000\n", "-1\n100000\n"];
        assert_eq!(limits.map(super::quota_cores), [Some(0.25), Some(2.0), None, None]);
    }
}
