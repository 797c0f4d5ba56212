use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds since 1970, UTC: the time of an epoch, or a row's event time. Timeouts never use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

/// The most that one epoch adds to the age of earlier epochs' changes. Epochs are usually much closer together.
const EPOCH_AGE_MAX: Duration = Duration::from_secs(2);

impl Timestamp {
    /// How much older a view's changes have become since the epoch with the time `earlier`, which was `epochs` epochs ago.
    ///
    /// An epoch's time jumps when a leader takes over whose clock is ahead. That must not use up the time for which
    /// subscribers can resume, so add this up epoch by epoch in place of using [`Timestamp::since`].
    pub fn aging_since(self, earlier: Timestamp, epochs: u64) -> Duration {
        self.since(earlier).min(EPOCH_AGE_MAX * u32::try_from(epochs).unwrap_or(u32::MAX))
    }

    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

fn micros(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(micros(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(micros(duration)))
    }
}
