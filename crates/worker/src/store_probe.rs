//! Decides when a process tests its own access to the store, for [`freshet_protocol::control::Vitals::store_probe_ms`].
//!
//! A worker that has been put out asks nothing more of the store, and so would seem cured. The probe shows when it is.

use std::time::Duration;

use tokio::time::Instant;

/// A probe begins once the store has kept a seat waiting for this long.
const WAIT_MIN: Duration = Duration::from_secs(1);
/// After one has been served, the next waits this long, so that probes add little to the load of a slow store.
const PAUSE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) enum StoreProbe {
    #[default]
    Unneeded,
    Open(Instant),
    Served(Instant),
}

impl StoreProbe {
    /// Takes a seat's present wait for the store, and gives the time at which the open probe began.
    pub fn observe(&mut self, now: Instant, waited: Duration) -> Option<Instant> {
        match *self {
            StoreProbe::Open(began) => Some(began),
            StoreProbe::Served(at) if now - at < PAUSE => None,
            _ if waited <= WAIT_MIN => None,
            _ => {
                *self = StoreProbe::Open(now);
                Some(now)
            }
        }
    }
}
