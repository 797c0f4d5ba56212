//! A subscriber's timeouts. They are chosen so that a subscriber tries another gateway within 3 s of its own falling
//! silent.

use std::time::Duration;

/// The time limit for opening a connection.
pub const CONNECT_WAIT_MAX: Duration = Duration::from_secs(2);
/// A gateway sends some message every second. After this much silence, the connection is considered lost.
pub const SILENCE_MAX: Duration = Duration::from_secs(2);
/// The time limit for the first message, which may have to wait for a snapshot, or for the gateway to reach `after`.
pub const FIRST_MESSAGE_WAIT_MAX: Duration = Duration::from_secs(10);
/// A gateway says nothing until a subscription's live queries have started, and hanging up cancels that work. So the wait
/// for the first message grows until it is this long.
pub const START_WAIT_MAX: Duration = Duration::from_secs(160);

/// A random pause of up to a second, to wait before reconnecting.
///
/// All subscribers of a gateway lose it at the same moment. If they reconnected together, the burst would cause packet
/// loss, and TCP repeats a lost connection request only after a second.
pub fn reconnect_pause() -> Duration {
    Duration::from_millis(rand::random_range(20..1000))
}
