//! Finds out whether this process can use the store at all, apart from how its real requests fare.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::{Error, ObjectStoreExt, PutMode};
use tokio::time::{sleep, timeout};

use crate::Store;
use crate::identity::IDENTITY;
use crate::open::{PROBE, PROBE_BYTES};

/// A new attempt begins this often, so that a path that has mended is soon noticed.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

impl Store {
    /// Waits until the store has served one small read and one small write.
    ///
    /// They do not count as successes for [`Store::trouble`]. A full directory serves them, as it does the log.
    pub async fn until_accessible(&self) {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(timeout(ATTEMPT_TIMEOUT, self.is_accessible()));
            let mut pause = std::pin::pin!(sleep(ATTEMPT_INTERVAL));
            loop {
                tokio::select! {
                    biased;
                    Some(outcome) = attempts.next() => if outcome == Ok(true) { return },
                    () = &mut pause => break,
                }
            }
        }
    }

    async fn is_accessible(&self) -> bool {
        let is_readable = match self.0.backend.head(&IDENTITY.into()).await {
            Ok(_) => true,
            Err(Error::NotFound { .. }) => self.0.identity.get().is_none(),
            Err(_) => false,
        };
        let write = async || self.0.backend.put_opts(&PROBE.into(), PROBE_BYTES.into(), PutMode::Create.into()).await;
        is_readable && matches!(write().await, Ok(_) | Err(Error::AlreadyExists { .. }))
    }
}
