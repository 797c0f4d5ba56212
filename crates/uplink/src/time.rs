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
    /// What the cluster's time was at least, and when.
    heard: Arc<Mutex<Option<(Timestamp, Instant)>>>,
}

impl ClusterClock {
    pub fn new(own: Clock) -> ClusterClock {
        ClusterClock { own, heard: Arc::default() }
    }

    pub fn now(&self) -> Timestamp {
        let (own, heard) = (self.own.now(), *self.heard.lock().unwrap());
        let told = heard.map_or(own, |(time, at)| time + at.elapsed());
        if own.since(told) > DELAY_MAX { told } else { own.max(told) }
    }

    /// The leader has said that the cluster's time has reached this.
    pub fn heard(&self, time: Timestamp) {
        let (mut heard, now) = (self.heard.lock().unwrap(), Instant::now());
        let least = heard.map_or(time, |(earlier, at)| earlier + (now - at).mul_f64(RATE_MIN));
        *heard = Some((time.max(least), now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
