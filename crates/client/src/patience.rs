//! How long a subscriber waits. A gateway that falls silent is left, and another tried, within 3 s.

use std::time::Duration;

pub const CONNECT_WAIT_MAX: Duration = Duration::from_secs(2);
/// A gateway sends something every second. One that is silent for this long is taken for lost.
pub const SILENCE_MAX: Duration = Duration::from_secs(2);
/// The first message may wait for a snapshot, or for the gateway to reach `after`.
pub const FIRST_MESSAGE_WAIT_MAX: Duration = Duration::from_secs(10);

/// All the subscribers of a gateway lose it at the same moment. If they came back together, their packets would crowd
/// out each other's and everybody else's, and a lost request to connect is repeated only after a second.
pub fn reconnect_pause() -> Duration {
    Duration::from_millis(rand::random_range(20..1000))
}
