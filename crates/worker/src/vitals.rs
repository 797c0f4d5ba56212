//! Measures how much of the time the whole process stands still, by how late a frequent timer fires.

use std::time::Duration;

use tokio::time::Instant;

/// Short enough to notice a process that is stopped and continued many times a second.
pub const TICK: Duration = Duration::from_millis(10);
/// A timer is this late without anything being wrong.
const JITTER: Duration = Duration::from_millis(5);

pub struct Pulse {
    last: Instant,
    since: Instant,
    frozen: Duration,
}

impl Pulse {
    pub fn new(now: Instant) -> Pulse {
        Pulse { last: now, since: now, frozen: Duration::ZERO }
    }

    /// Gives the time that was lost since the last tick.
    pub fn tick(&mut self, now: Instant) -> Duration {
        let late = (now - std::mem::replace(&mut self.last, now)).saturating_sub(TICK);
        let lost = if late > JITTER { late } else { Duration::ZERO };
        self.frozen += lost;
        lost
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
