//! Finds out whether the process is being stopped and continued too often for [`crate::vitals::Pulse`] to notice.
//!
//! A thread spins for a moment. The time in which it neither ran nor waited for a processor is time in which
//! it was stopped. So a crowded machine does not count, and an idle worker can be measured as well as a busy one.

use std::time::{Duration, Instant};

use freshet_net::thread_cpu_time;

/// Longer than the turns of a process that is stopped at every tick of the pulse, even if its limiter is late.
const SPIN: Duration = Duration::from_millis(10);
/// Spinning costs time, so it is done only after jobs or a spin have lost this share of theirs.
const SUSPICIOUS: f32 = 0.4;
/// A spin that has lost this share has met a stop.
const DISTURBED: f32 = 0.2;
/// Spinning goes on until so many in a row have been undisturbed, since a limiter may miss a turn.
const CLEAN_SPINS: u32 = 10;
/// The waits for a processor between jobs hide the stops within them. So one in so many calls with long waits spins anyway.
const CROWDED_PER_SPIN: u32 = 3;

/// For how long this thread has waited for a processor, if the kernel tells.
fn queue_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics.split(' ').nth(1)?.parse().ok().filter(|nanos| *nanos > 0).map(Duration::from_nanos)
}

/// Where the time of some work went.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub wall: Duration,
    pub cpu: Duration,
    pub queued: Duration,
}

impl Times {
    /// Of the time in which it did not wait for a processor. A stop that begins during such a wait counts as a part of it.
    fn stopped_share(self) -> f32 {
        let unqueued = self.wall.saturating_sub(self.queued);
        unqueued.saturating_sub(self.cpu).div_duration_f32(unqueued.max(SPIN))
    }
}

pub fn spin() -> Option<Times> {
    let (queued, wall, cpu) = (queue_time()?, Instant::now(), thread_cpu_time());
    while thread_cpu_time() - cpu < SPIN {}
    let (wall, cpu) = (wall.elapsed(), thread_cpu_time() - cpu);
    Some(Times { wall, cpu, queued: queue_time()?.saturating_sub(queued) })
}

#[derive(Default)]
pub struct Throttling {
    /// The shares of the latest spins for which the thread was stopped, newest first.
    shares: [f32; 4],
    spins_left: u32,
    /// How often the jobs have waited long for a processor, since the last spin.
    crowded: u32,
}

impl Throttling {
    /// The share of the time for which the process is stopped. `jobs` are those since the last call. It takes two spins in
    /// a row to tell, since one may meet a single pause.
    ///
    /// A spin meets only a few stops, or none if the limiter is late, so its result scatters. The jobs meet many, but may also
    /// wait for a disk. They are believed while half of the latest spins have met stops, and as far as the worst of those goes.
    pub fn measure(&mut self, jobs: Times, spin: impl FnOnce() -> Option<Times>) -> f32 {
        self.crowded += u32::from(jobs.queued > SPIN.max(jobs.wall.mul_f32(DISTURBED)));
        let is_suspicious =
            jobs.stopped_share() > SUSPICIOUS || self.spins_left > 0 || self.crowded == CROWDED_PER_SPIN;
        self.crowded *= u32::from(!is_suspicious);
        let latest = is_suspicious.then(spin).flatten().map_or(0.0, Times::stopped_share);
        self.spins_left = if latest > SUSPICIOUS { CLEAN_SPINS } else { self.spins_left.saturating_sub(1) };
        self.shares.rotate_right(1);
        self.shares[0] = latest;
        let is_confirmed = 2 * self.shares.iter().filter(|share| **share > DISTURBED).count() >= self.shares.len();
        let worst = self.shares.into_iter().fold(0.0, f32::max);
        let of_jobs = if is_confirmed { jobs.stopped_share().min(worst) } else { 0.0 };
        of_jobs.max(latest.min(self.shares[1]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(wall: u64, cpu: u64, queued: u64) -> Times {
        let [wall, cpu, queued] = [wall, cpu, queued].map(Duration::from_millis);
        Times { wall, cpu, queued }
    }

    #[test]
    fn slow_worker_keeps_its_share() {
        let (mut throttling, throttled, idle) = (Throttling::default(), || Some(times(25, 5, 0)), Times::default());
        assert_eq!(throttling.measure(times(500, 100, 0), throttled), 0.0);
        // It has given up its vnodes, and is as slow as before.
        assert!((0..100).all(|_| throttling.measure(idle, throttled) > 0.75));
        let undisturbed = || Some(times(5, 5, 0));
        assert_eq!((throttling.measure(idle, undisturbed), throttling.measure(idle, throttled)), (0.0, 0.0));
        assert!(throttling.measure(idle, throttled) > 0.75);
        assert!((0..CLEAN_SPINS).all(|_| throttling.measure(idle, undisturbed) == 0.0));
        assert_eq!(throttling.measure(idle, || panic!("a worker that is well has no need to spin")), 0.0);
    }

    #[test]
    fn slow_worker_is_relieved_late_no_more_for_a_spin_that_meets_no_stop() {
        let mut throttling = Throttling::default();
        let mut measure = |wall| throttling.measure(times(1000, 200, 50), || Some(times(wall, 10, 0)));
        let is_slow = [42, 10, 18, 34, 10, 42, 10, 10, 10, 90, 10].map(|wall| u8::from(measure(wall) > 0.6));
        assert_eq!(is_slow, [0, 0, 1, 1, 1, 1, 1, 0, 0, 0, 0]);
    }

    #[test]
    fn a_crowded_machine_does_not_hide_that_a_worker_is_stopped() {
        let mut throttling = Throttling::default();
        let shares = [(); 4].map(|()| throttling.measure(times(300, 40, 280), || Some(times(110, 10, 60))));
        assert!(shares[3] > 0.75, "{shares:?}");
    }

    #[test]
    fn slight_stops_do_not_make_the_waits_for_a_disk_count() {
        let mut throttling = Throttling::default();
        assert!((0..10).all(|_| throttling.measure(times(500, 50, 0), || Some(times(13, 10, 0))) < 0.25));
    }

    #[test]
    fn neither_a_crowded_machine_nor_a_slow_disk_counts_as_being_stopped() {
        let mut throttling = Throttling::default();
        assert_eq!(throttling.measure(times(500, 50, 450), || panic!("the time is accounted for")), 0.0);
        assert!((0..10).all(|_| throttling.measure(times(500, 50, 0), || Some(times(50, 5, 45))) == 0.0));
    }
}
