//! The time of day as the cluster keeps it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_net::Clock;
use freshet_protocol::Timestamp;

/// This machine's clock, put forward while sealed time is ahead of it. Otherwise a lag would read as none.
#[derive(Clone)]
pub(crate) struct ClusterClock {
    own: Clock,
    ahead_micros: Arc<AtomicU64>,
}

impl ClusterClock {
    pub fn new(own: Clock) -> ClusterClock {
        ClusterClock { own, ahead_micros: Arc::default() }
    }

    pub fn now(&self) -> Timestamp {
        self.own.now() + Duration::from_micros(self.ahead_micros.load(Relaxed))
    }

    /// The newest epoch has just been announced, with this time.
    pub fn heard(&self, sealed: Timestamp) {
        self.ahead_micros.store(sealed.since(self.own.now()).as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_epoch_from_the_future_ages_all_the_same() {
        let clock = ClusterClock::new(Clock::Simulated { origin: Timestamp(0), at: tokio::time::Instant::now() });
        let (sealed, stall) = (Timestamp(0) + Duration::from_secs(3600), Duration::from_secs(7));
        clock.heard(sealed);
        tokio::time::sleep(stall).await;
        assert_eq!(clock.now().since(sealed), stall);
    }
}
