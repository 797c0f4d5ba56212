use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds since 1970, UTC: the time of an epoch, or a row's event time. Timeouts never use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

/// The most that one epoch adds to the age of earlier epochs' changes. Epochs are usually much closer together.
const EPOCH_AGE_MAX: Duration = Duration::from_secs(2);

/// Two clocks agree if they are this close. It covers a message's delay, and the pause at a change of leader.
const TOLERANCE: Duration = Duration::from_secs(5);

impl Timestamp {
    pub fn distance(self, other: Timestamp) -> Duration {
        self.since(other).max(other.since(self))
    }

    /// Whether two clocks that show these times are taken for alike.
    pub fn agrees_with(self, other: Timestamp) -> bool {
        self.distance(other) <= TOLERANCE
    }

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

/// A jump of the cluster's time, in which no time may have passed: all clocks were set forward, or the cluster was down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    /// The time of the first epoch after it.
    pub to: Timestamp,
    pub length: Duration,
}

impl Timestamp {
    /// The time that was this long ago, not counting the leaps, which are in order. Retention goes by this, so that
    /// setting a clock expires nothing. It never decreases as `self` grows.
    pub fn ago(self, age: Duration, leaps: &[Leap]) -> Timestamp {
        let past = leaps.iter().rev().filter(|leap| leap.to <= self);
        past.fold(self - age, |then, leap| if then < leap.to { then - leap.length } else { then })
    }
}

/// The moment at which something will have reached an age.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deadline {
    pub since: Timestamp,
    pub age: Duration,
}

impl Deadline {
    /// As for a retention, the leaps do not count.
    pub fn has_passed(self, now: Timestamp, leaps: &[Leap]) -> bool {
        self.since <= now.ago(self.age, leaps)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_ages_nothing() {
        let (at, seconds) = (|second| Timestamp(0) + Duration::from_secs(second), Duration::from_secs);
        let leaps = [Leap { to: at(1100), length: seconds(1000) }, Leap { to: at(3110), length: seconds(2000) }];
        for (now, then) in [(99, 69), (1100, 70), (1109, 79), (3110, 80), (3129, 99), (3130, 1100), (3140, 3110)] {
            assert_eq!(at(now).ago(seconds(30), &leaps), at(then), "at {now}");
        }
    }
}
