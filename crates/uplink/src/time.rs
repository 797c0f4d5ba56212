//! The time of day as the cluster keeps it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_net::Clock;
use freshet_protocol::Timestamp;
use tokio::time::Instant;

/// This machine's clock is wrong if it is further ahead of the leader's word than this. Up to here the leader's messages
/// may just be slow, and a lag must not hide that.
const DELAY_MAX: Duration = Duration::from_secs(30);
/// The cluster's time passes at least at this rate. So a message that seems to say otherwise has been held up.
const RATE_MIN: f64 = 0.9;

/// The cluster's time, by the leader's last word and this machine's clock. It errs towards later, so that a lag never
/// reads as less than it is.
#[derive(Clone)]
pub(crate) struct ClusterClock {
    pub own: Clock,
    heard: Arc<Mutex<Option<Heard>>>,
}

#[derive(Clone, Copy)]
struct Heard {
    /// What the cluster's time was at least, and when.
    time: Timestamp,
    at: Instant,
    /// Whether a leader has told the present time. Until then it is only that of an epoch, which may be from a backup.
    is_present: bool,
}

impl ClusterClock {
    pub fn new(own: Clock) -> ClusterClock {
        ClusterClock { own, heard: Arc::default() }
    }

    pub fn now(&self) -> Timestamp {
        let own = self.own.now();
        let Some(heard) = *self.heard.lock().unwrap() else { return own };
        let told = heard.time + heard.at.elapsed();
        if heard.is_present && own.since(told) > DELAY_MAX { told } else { own.max(told) }
    }

    /// The leader has said that the cluster's time is this now.
    pub fn heard(&self, time: Timestamp) {
        self.note(time, true);
    }

    /// An epoch was sealed at this time, however long ago.
    pub fn heard_of_epoch(&self, time: Timestamp) {
        self.note(time, false);
    }

    fn note(&self, time: Timestamp, is_present: bool) {
        let (mut heard, at) = (self.heard.lock().unwrap(), Instant::now());
        let least = heard.map_or(time, |earlier| earlier.time + (at - earlier.at).mul_f64(RATE_MIN));
        let is_present = is_present || heard.is_some_and(|earlier| earlier.is_present);
        *heard = Some(Heard { time: time.max(least), at, is_present });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_epoch_of_an_old_backup_is_old_before_the_leader_knows_the_time() {
        let (sealed, day) = (Timestamp(0), Duration::from_secs(86_400));
        let clock = ClusterClock::new(Clock::Simulated { origin: sealed + day, at: Instant::now() });
        clock.heard_of_epoch(sealed);
        assert_eq!(clock.now().since(sealed), day);
    }

    #[tokio::test(start_paused = true)]
    async fn an_epoch_ages_alike_whatever_this_machines_clock_says() {
        let (sealed, stall) = (Timestamp(0) + Duration::from_secs(3600), Duration::from_secs(70));
        for origin in [Timestamp(0), sealed, sealed + Duration::from_secs(3600)] {
            let clock = ClusterClock::new(Clock::Simulated { origin, at: Instant::now() });
            clock.heard(sealed);
            tokio::time::sleep(stall).await;
            assert_eq!(clock.now().since(sealed), stall);
            clock.heard(sealed + Duration::from_secs(1));
            assert!(clock.now().since(sealed) >= stall.mul_f64(RATE_MIN), "a message that was held up");
        }
    }
}
