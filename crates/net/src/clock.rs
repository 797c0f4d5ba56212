use std::time::{SystemTime, UNIX_EPOCH};

use freshet_protocol::Timestamp;
use tokio::time::Instant;

/// The time of day. It stamps epochs and measures lag, and may be wrong or jump: timeouts use [`Instant`] instead.
#[derive(Clone, Copy, Debug)]
pub enum Clock {
    System,
    /// Reads `origin` at `at`, and follows tokio's clock from there.
    Simulated {
        origin: Timestamp,
        at: Instant,
    },
}

impl Clock {
    pub fn now(&self) -> Timestamp {
        match *self {
            Clock::System => Timestamp(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
            Clock::Simulated { origin, at } => origin + at.elapsed(),
        }
    }
}
