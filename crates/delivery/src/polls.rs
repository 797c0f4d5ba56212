//! Remembers, from one call to the next, how long a poller has waited for room.
//!
//! A subscriber whose delta has no room gets it one view at a time after a while, and in the end a snapshot. Each of a
//! poller's calls is a subscription of its own, which may be too short to come to either.

use std::sync::Mutex;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::{Instant, sleep};

use crate::lock;

/// By default the workers have forgotten her changes long before this, so she gets a snapshot in any case.
const ABSENCE_MAX: Duration = Duration::from_secs(120);
/// So many take a few megabytes. The waits of further pollers are counted afresh at each call.
const POLLERS_MAX: usize = 1 << 15;

/// Since when there has been no room for a subscriber's next delta.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoomWait {
    /// For all of it at once.
    pub whole: Option<Instant>,
    /// For even the first of its deferred parts.
    pub part: Option<Instant>,
}

impl RoomWait {
    pub fn is_none(&self) -> bool {
        self.whole.is_none() && self.part.is_none()
    }
}

/// The waits by a hash of what a poller follows and the epoch that she holds, each with when her last call ended.
/// Pollers for whom both are the same wait for the same room.
#[derive(Default)]
pub(crate) struct RoomWaits(Mutex<HashMap<u64, (RoomWait, Instant)>>);

impl RoomWaits {
    /// The wait so far, and when the last call ended.
    pub fn get(&self, poller: u64) -> Option<(RoomWait, Instant)> {
        lock(&self.0).get(&poller).copied()
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.0).is_empty()
    }

    pub fn keep(&self, poller: u64, wait: RoomWait) {
        let mut waits = lock(&self.0);
        if wait.is_none() {
            waits.remove(&poller);
        } else if waits.len() < POLLERS_MAX || waits.contains_key(&poller) {
            waits.insert(poller, (wait, Instant::now()));
        }
    }

    /// Forgets the pollers who have not come back.
    pub async fn sweep(&self) {
        loop {
            sleep(ABSENCE_MAX / 4).await;
            lock(&self.0).retain(|_, (_, left)| left.elapsed() < ABSENCE_MAX);
        }
    }
}
