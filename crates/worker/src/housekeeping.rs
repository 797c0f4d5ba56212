//! Decides when the engine measures and trims its state.
//!
//! That visits every operator, and takes some milliseconds in which no stage runs. Every stage waits for every member. So if
//! each member chose its own moment, then among hundreds one would be at it during every stage. Instead, they all do it after
//! the same epochs, which they tell by the epochs' own time. Only a member that may soon run out of memory does not wait.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_protocol::Timestamp;
use freshet_protocol::control::Identity;
use freshet_protocol::trace::LOADS_INTERVAL;
use tokio::time::Instant;

use crate::jobs::Chore;

/// The state is measured after the first epoch of each period of this length.
const PERIOD: Duration = Duration::from_millis(500);
/// But at least this often, although no such epoch has finished.
const INTERVAL_MAX: Duration = Duration::from_millis(1000);
/// And this often while no epoch is open, since it then holds nobody up.
const IDLE_INTERVAL_MAX: Duration = Duration::from_millis(600);
/// A worker that is less busy than this fills its memory slowly.
const AT_EASE_BUSY: f32 = 0.3;
/// No thread fills this much within [`INTERVAL_MAX`], however busy it is.
const AMPLE_BYTES_PER_THREAD: u64 = 1 << 30;

/// Whether a worker, whose seats hold so many bytes, is far from its memory budget. If not, it measures its state at each heartbeat.
pub fn is_at_ease(worker: &Identity, busy: f32, held_bytes: u64) -> bool {
    let free_bytes = worker.memory_budget.saturating_sub(held_bytes);
    free_bytes >= AMPLE_BYTES_PER_THREAD * u64::from(worker.threads)
        || busy < AT_EASE_BUSY && held_bytes < worker.memory_budget / 4
}

/// When the chores were last queued.
pub struct Housekeeping {
    metered: Instant,
    /// The number of the [`PERIOD`] that the last finished epoch was in.
    period: i64,
    is_at_ease: bool,
    /// When the engine is next to be asked what its vnodes cost.
    loads_due: Instant,
}

impl Housekeeping {
    pub fn new(now: Instant) -> Housekeeping {
        Housekeeping { metered: now, period: 0, is_at_ease: true, loads_due: now + LOADS_INTERVAL }
    }

    /// An epoch with this time has finished.
    pub fn after_epoch(&mut self, now: Instant, time: Timestamp, chores: &mut VecDeque<Chore>) {
        let period = time.0.div_euclid(PERIOD.as_micros() as i64);
        if std::mem::replace(&mut self.period, period) != period && self.is_at_ease {
            self.queue(now, chores);
        }
    }

    /// `is_at_ease` is as the function [`is_at_ease`] says. `is_idle` means that no epoch is open.
    pub fn at_heartbeat(&mut self, now: Instant, is_at_ease: bool, is_idle: bool, chores: &mut VecDeque<Chore>) {
        self.is_at_ease = is_at_ease;
        let interval_max = if is_idle { IDLE_INTERVAL_MAX } else { INTERVAL_MAX };
        if !is_at_ease || now - self.metered >= interval_max {
            self.queue(now, chores);
        }
    }

    fn queue(&mut self, now: Instant, chores: &mut VecDeque<Chore>) {
        self.metered = now;
        if !chores.iter().any(|chore| matches!(chore, Chore::Meter)) {
            chores.push_back(Chore::Meter);
        }
        if now >= self.loads_due && !chores.iter().any(|chore| matches!(chore, Chore::Loads)) {
            // The leader takes each report for one interval, so a late one does not put off the next.
            self.loads_due = (self.loads_due + LOADS_INTERVAL).max(now);
            chores.push_back(Chore::Loads);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epochs after which a worker measures its state, if one finishes every 100 ms from `start` on.
    fn metered_after(start: Instant, is_at_ease: bool) -> Vec<u32> {
        let mut housekeeping = Housekeeping::new(start);
        let is_metered = |epoch: &u32| {
            let (now, mut chores) = (start + Duration::from_millis(100) * *epoch, VecDeque::new());
            housekeeping.after_epoch(now, Timestamp(i64::from(*epoch) * 100_000), &mut chores);
            if epoch % 2 == 1 {
                housekeeping.at_heartbeat(now, is_at_ease, false, &mut chores);
            }
            !chores.is_empty()
        };
        (1..=15).filter(is_metered).collect()
    }

    #[test]
    fn members_measure_after_the_same_epochs_unless_memory_is_short() {
        let now = Instant::now();
        assert_eq!(metered_after(now, true), [5, 10, 15]);
        assert_eq!(metered_after(now + Duration::from_millis(333), true), [5, 10, 15]);
        assert_eq!(metered_after(now, false), [1, 3, 5, 7, 9, 11, 13, 15]);
    }
}
