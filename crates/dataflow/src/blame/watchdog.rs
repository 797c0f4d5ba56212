//! Watches the lanes from the worker's own thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use freshet_protocol::engine::{Halt, Inspection, Watchdog};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::stop::{Culprit, Evidence, Occupation, Suspect};

use super::{Limits, Probe, Site, lock};
use crate::circuit::{ENDLESS, broken, bug};

/// A culprit that has taken this much CPU time in one epoch is reported as a suspect.
pub(super) const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// At most this much is charged for the time between two inspections. After a longer gap it is unknown where it went.
const SAMPLE_MAX: Duration = Duration::from_millis(100);
/// But at least one part in so many is, whatever has been excused. Otherwise a view could spin for ever on swapped memory.
const CHARGED_PARTS_MIN: u32 = 64;
/// A lane that was interrupted is given up once it has computed for this long without coming to an interruption point.
const INTERRUPTION_WAIT_MAX: Duration = Duration::from_secs(3);
/// Between two interruption points, an operator may spend the limit, and this much on each item that the epoch has read.
const STUCK_NANOS_PER_ITEM: u64 = 10_000;
/// In a fork it may spend so many times that.
const FORK_STUCK_FACTOR: u32 = 10;

impl Limits {
    /// A lane that computes for this long without an interruption point is given up, since no generation could begin meanwhile.
    fn stuck_max(&self, probe: &Probe) -> Duration {
        let time = self.cpu.saturating_add(Duration::from_nanos(probe.reads.items() * STUCK_NANOS_PER_ITEM));
        time.saturating_mul(if self.is_fork.load(Relaxed) { FORK_STUCK_FACTOR } else { 1 })
    }
}

pub struct LaneWatchdog {
    limits: Arc<Limits>,
    lanes: Vec<Watched>,
    /// The lanes that are working take turns in giving the [`Inspection::occupation`].
    inspections: usize,
}

struct Watched {
    probe: Arc<Probe>,
    /// If the lane was running at the last inspection: its thread's clock, and what that read.
    last: Option<(libc::clockid_t, Duration)>,
}

/// The clock that counts the calling thread's CPU time, by a name that other threads can use.
pub(super) fn own_cpu_clock() -> libc::clockid_t {
    let mut clock = 0;
    // SAFETY: the thread is alive, and the call only writes to `clock`.
    unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
    clock
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    read(libc::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, and fails without harm if the clock's thread has ended.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// How much of the CPU time between two inspections the views answer for.
fn chargeable(used: Duration, excused: Duration) -> Duration {
    used.saturating_sub(excused).max(used / CHARGED_PARTS_MIN).min(SAMPLE_MAX)
}

impl LaneWatchdog {
    pub fn new(limits: Arc<Limits>, probes: impl Iterator<Item = Arc<Probe>>) -> Self {
        Self { limits, lanes: probes.map(|probe| Watched { probe, last: None }).collect(), inspections: 0 }
    }

    fn occupation(&mut self) -> Option<Occupation> {
        self.inspections += 1;
        let working = || self.lanes.iter().map(|lane| &lane.probe).filter(|probe| probe.is_working());
        let probe = working().nth(self.inspections.checked_rem(working().count())?)?;
        let exploding = probe.exploding.load(Relaxed).checked_sub(1);
        let site = exploding.map(|vertex| Site { vertex, outputs: Vec::new() }).or_else(|| probe.site())?;
        let wiring = lock(&probe.details).wiring.clone();
        // The lane may have begun on another circuit meanwhile.
        wiring.has(&site).then(|| Occupation { culprit: wiring.culprit(&site), is_explosion: exploding.is_some() })
    }
}

impl Watched {
    /// Hands the lane the CPU time that it has used since the last call. Returns how much it has not charged to a site,
    /// which is for how long it has come to no interruption point.
    fn sample(&mut self) -> Duration {
        let clock = self.probe.clock.load(Relaxed);
        let now = (clock != 0).then(|| (clock, read(clock)));
        let excused = Duration::from_nanos(self.probe.excused_nanos.swap(0, Relaxed));
        match (std::mem::replace(&mut self.last, now), now) {
            (Some((earlier_clock, earlier)), Some((clock, now))) if earlier_clock == clock => {
                let used = chargeable(now.saturating_sub(earlier), excused).as_nanos() as u64;
                self.probe.cpu_nanos.fetch_add(used, Relaxed);
                Duration::from_nanos(self.probe.uncharged.fetch_add(used, Relaxed) + used)
            }
            _ => Duration::ZERO,
        }
    }
}

impl Watchdog for LaneWatchdog {
    fn interrupt(&mut self) {
        self.limits.interrupted.store(true, Relaxed);
    }

    fn beware(&mut self, is_wary: bool) {
        self.limits.is_wary.store(is_wary, Relaxed);
    }

    fn inspect(&mut self) -> Inspection {
        let suspect = lock(&self.limits.suspect).take();
        let has_advanced = self.limits.has_advanced.swap(false, Relaxed);
        let mut inspection = Inspection { suspect, occupation: self.occupation(), has_advanced, lost: None };
        for lane in &mut self.lanes {
            let is_reviewing = lane.probe.is_reviewing.load(Acquire);
            let (stuck_for, probe) = (lane.sample(), &lane.probe);
            let has_aborted = probe.aborted.load(Relaxed);
            if (is_reviewing || stuck_for < SUSPECT_AFTER) && !has_aborted {
                continue;
            }
            let site = probe.site();
            let (epoch, wiring) = {
                let details = lock(&probe.details);
                (details.epoch, details.wiring.clone())
            };
            let culprit = site.map(|site| wiring.culprit(&site));
            let is_interrupted = self.limits.interrupted.load(Relaxed);
            match culprit {
                Some(culprit) if has_aborted => inspection.lost = Some(bug(culprit)),
                None if has_aborted => inspection.lost = Some(Halt::Interrupted),
                Some(Culprit::Views(_)) if is_interrupted && stuck_for > INTERRUPTION_WAIT_MAX => {
                    inspection.lost.get_or_insert(Halt::Interrupted);
                }
                Some(Culprit::Views(views)) if stuck_for > self.limits.stuck_max(probe) => {
                    let is_fork = self.limits.is_fork.load(Relaxed);
                    inspection.lost = Some(if is_fork {
                        broken(views, ENDLESS)
                    } else {
                        Halt::Costly(Fork { views, cause: ForkCause::Cpu })
                    });
                }
                Some(culprit) => {
                    inspection.suspect.get_or_insert(Suspect { epoch, culprit, evidence: Evidence::Running });
                }
                None => {}
            }
        }
        inspection
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn swapping_is_not_charged_to_views_but_does_not_hide_one_that_spins() {
        let millis =
            |used, excused| chargeable(Duration::from_millis(used), Duration::from_millis(excused)).as_millis();
        assert_eq!([millis(64, 0), millis(64, 60), millis(64, 70)], [64, 4, 1]);
    }
}
