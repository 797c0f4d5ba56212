//! Estimates how long a crash would take to replay the epochs since the last checkpoint.
//!
//! That time is all that a checkpoint buys. The further apart they are, the more changes cancel each other and are never
//! written. So one is put off for as long as the replay stays short.

use std::time::Duration;

use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use tokio::time::Instant;

/// A lost worker may cost 2 s. It takes one of those to be sure that a silent one is lost, and loading needs time too.
const REPLAY_MAX: Duration = Duration::from_millis(500);
/// Nobody waits for the replay of a twin. Its length is only the time for which a second fault would not be hidden.
const TWIN_REPLAY_MAX: Duration = Duration::from_millis(1500);
/// A new generation has caught up once its oldest open epoch is younger than this. One that is overloaded may never do so, and
/// its chains must not grow for longer than the second time.
const CAUGHT_UP_AGE: Duration = Duration::from_millis(500);
const CATCHING_UP_MAX: Duration = Duration::from_secs(20);

pub struct ReplayCost {
    /// For how long the busiest member has computed since the last checkpoint was ordered.
    work: Duration,
    observed: Instant,
    /// When the generation began, until it has caught up.
    catching_up: Option<Instant>,
}

impl ReplayCost {
    /// For a new leader, which has not seen what the unsaved epochs took.
    pub fn unknown(now: Instant) -> ReplayCost {
        ReplayCost { work: TWIN_REPLAY_MAX, observed: now, catching_up: None }
    }

    /// The busiest member has computed for this share of the time since the last call.
    pub fn observe(&mut self, now: Instant, busy: f32) {
        self.work += (now - std::mem::replace(&mut self.observed, now)).mul_f32(busy.clamp(0.0, 1.0));
    }

    pub fn begin_generation(&mut self, now: Instant) {
        self.catching_up = Some(now);
    }

    /// Whether a new generation is still working off its backlog. Rewrites are put off until it has.
    pub fn is_catching_up(&mut self, now: Instant, backlog_age: Duration) -> bool {
        let is_over = |took: Duration| took > CATCHING_UP_MAX || took > CAUGHT_UP_AGE && backlog_age < CAUGHT_UP_AGE;
        self.catching_up.take_if(|began| is_over(now - *began));
        self.catching_up.is_some()
    }

    /// A checkpoint or a relay has been ordered. Returns the work that it covers.
    pub fn reset(&mut self) -> Duration {
        std::mem::take(&mut self.work)
    }

    /// Idle workers replay no faster than their reads and barriers allow, so an epoch's `latency` counts too.
    pub fn is_low(&self, epochs: u64, latency: Duration, has_twin: bool) -> bool {
        self.work.max(latency.mul_f64(epochs as f64 / BEGUN_EPOCHS_MAX as f64))
            < if has_twin { TWIN_REPLAY_MAX } else { REPLAY_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many epochs of 100 ms a checkpoint can wait no longer.
    fn epochs_until_due(busy: f32, latency_ms: u64) -> u32 {
        let start = Instant::now();
        let mut cost = ReplayCost::unknown(start);
        assert!(!cost.is_low(0, Duration::ZERO, true));
        cost.reset();
        let is_due = |&epoch: &u32| {
            cost.observe(start + Duration::from_millis(100) * epoch, busy);
            !cost.is_low(epoch.into(), Duration::from_millis(latency_ms), false)
        };
        (1..1000).find(is_due).unwrap()
    }

    #[test]
    fn a_checkpoint_waits_for_half_a_second_of_work_or_of_barriers() {
        assert_eq!([0.9, 0.3, 0.11].map(|busy| epochs_until_due(busy, 20)), [6, 17, 46]);
        assert_eq!(epochs_until_due(0.01, 400), 8);
    }
}
