//! Measures how much of the time the whole process stands still, by how late a frequent timer fires. Time in which its own
//! work has kept the timer waiting is load, and does not count.

use std::time::Duration;

use tokio::time::Instant;

/// Short enough to notice a process that is stopped and continued many times a second.
pub const TICK: Duration = Duration::from_millis(10);
/// While the engine is idle and no tick has lately been late, ticks are this far apart. In a large cluster with little to do,
/// waking up is much of what a worker costs.
const IDLE_TICK: Duration = Duration::from_millis(40);
/// After a late tick, the short ones go on for this long.
const WATCHFUL_FOR: Duration = Duration::from_secs(1);
/// A timer is this late without anything being wrong.
const JITTER: Duration = Duration::from_millis(5);

pub struct Pulse {
    due: Instant,
    last: Instant,
    watchful_until: Instant,
    since: Instant,
    frozen: Duration,
}

impl Pulse {
    pub fn new(now: Instant) -> Pulse {
        Pulse { due: now, last: now, watchful_until: now, since: now, frozen: Duration::ZERO }
    }

    /// When the next tick should come.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Gives the time that was lost since the last tick. A running job is inspected at each tick, so it keeps them short.
    /// The process `ran` at least so long since the last one.
    pub fn tick(&mut self, now: Instant, is_job_running: bool, ran: Duration) -> Duration {
        let late = now.saturating_duration_since(self.due);
        let lost = if late > JITTER { late } else { Duration::ZERO };
        self.frozen += lost.min((now - std::mem::replace(&mut self.last, now)).saturating_sub(ran));
        if late > TICK {
            self.watchful_until = now + WATCHFUL_FOR;
        }
        self.due = now + if is_job_running || now < self.watchful_until { TICK } else { IDLE_TICK };
        lost
    }

    /// Makes the next tick a long one. On a crowded machine, short ticks of seats without work only crowd it further.
    pub fn relax(&mut self, now: Instant) {
        self.due = now + IDLE_TICK;
    }

    pub fn window(&self, now: Instant) -> Duration {
        now - self.since
    }

    /// The share of the window that was lost. Starts the next.
    pub fn take_frozen(&mut self, now: Instant) -> f32 {
        let window = now - std::mem::replace(&mut self.since, now);
        std::mem::take(&mut self.frozen).div_duration_f32(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_is_too_busy_for_its_timer_does_not_stand_still() {
        let frozen_share = |ran| {
            let mut pulse = Pulse::new(Instant::now());
            let late = pulse.due() + Duration::from_millis(100);
            assert_eq!(pulse.tick(late, true, Duration::from_millis(ran)), Duration::from_millis(100));
            pulse.take_frozen(late)
        };
        assert_eq!([0, 50, 100].map(frozen_share), [1.0, 0.5, 0.0]);
    }
}
