use std::time::{SystemTime, UNIX_EPOCH};

use freshet_protocol::Timestamp;
use tokio::time::Instant;

/// A source of wall-clock time, for stamping epochs and measuring lag. It may be wrong or jump, so timeouts use
/// [`Instant`] instead.
#[derive(Clone, Copy, Debug)]
pub enum Clock {
    /// The operating system's clock.
    System,
    /// A clock that showed `origin` at the instant `at`, and has followed tokio's clock since.
    Simulated { origin: Timestamp, at: Instant },
}

impl Clock {
    /// The current time.
    pub fn now(&self) -> Timestamp {
        match *self {
            Clock::System => Timestamp(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
            Clock::Simulated { origin, at } => origin + at.elapsed(),
        }
    }
}
