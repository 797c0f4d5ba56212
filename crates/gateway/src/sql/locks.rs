//! The locks with which a write that has met a conflict keeps other writers from its keys while it tries again.
//!
//! No outcome depends on a lock, so any lock may be given up early. Producers wait for it, and so it is neither asked for
//! nor kept while a team that the write reads is behind.

use std::time::Duration;

use freshet_delivery::Route;
use freshet_protocol::gateway::{Keys, Lock, LockId, Verdict};
use freshet_protocol::{Epoch, TableId};
use freshet_uplink::Uplink;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Running;
use super::select::patiently;
use crate::{Error, Gateway, Result};

/// The longest that a write keeps other writers waiting, unless it is an administrator's. It is well below the wait at
/// which the coordinator refuses a batch.
const LIMITED_LOCK_TIME_MAX: Duration = Duration::from_secs(3);
/// A lock is given up when a team takes longer than this to compute an epoch.
const TEAM_LAG_MAX: Duration = Duration::from_secs(1);
/// The same for the default team, which holds producers back by itself once it is so far behind.
const DEFAULT_TEAM_LAG_MAX: Duration = Duration::from_secs(3);

/// Locks that were asked for together. Dropping it releases them.
pub(super) struct LockGuard {
    uplink: Uplink,
    pub id: LockId,
    /// An epoch that has all writes to the locked keys so far.
    pub epoch: Epoch,
    watchdog: Option<AbortOnDropHandle<()>>,
}

impl LockGuard {
    /// For a holder that may go on to read any team: releases the locks by the time that one would count as behind.
    pub fn expiring(mut self) -> LockGuard {
        let (uplink, id) = (self.uplink.clone(), self.id);
        self.watchdog = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(TEAM_LAG_MAX).await;
            uplink.unlock(id);
        })));
        self
    }
}

impl Drop for LockGuard {
    fn drop(&mut self) {
        self.uplink.unlock(self.id);
    }
}

impl Gateway {
    /// An epoch that has every write that any gateway has acknowledged.
    pub(super) async fn newest_epoch(&self) -> Result<Epoch> {
        self.uplink.sync().await.map_err(|_| Error::unavailable("no coordinator answered, and nothing was applied"))?;
        Ok(self.uplink.cluster().sealed_epoch().unwrap_or_default())
    }

    /// Returns once these routes have taken too long over an epoch.
    async fn until_behind(&self, routes: &[Route], mut epoch: Epoch) {
        let is_default = routes.iter().all(|route| route.teams().any(|team| team.is_default()));
        let lag_max = if is_default { DEFAULT_TEAM_LAG_MAX } else { TEAM_LAG_MAX };
        while timeout(lag_max, self.delivery.until_readable(routes, epoch)).await.is_ok() {
            epoch = self.uplink.until(|cluster| cluster.sealed_epoch().filter(|newest| *newest > epoch)).await;
        }
    }
}

impl Running {
    /// Keeps other writers from these keys, for a write that reads by these `routes` and whose last attempt took so long.
    /// The tables must be in ascending order, which rules out a deadlock. `None` if the locks can't be had for now.
    pub(super) async fn lock(
        &self,
        keys: Vec<(TableId, Keys)>,
        routes: Vec<Route>,
        last_attempt: Duration,
    ) -> Result<Option<LockGuard>> {
        let (gateway, is_limited) = (self.gateway().clone(), self.grant().reader().is_some());
        if !is_worth_a_lock(is_limited, last_attempt) {
            return Ok(None);
        }
        let sealed = gateway.uplink.cluster().sealed_epoch().unwrap_or_default();
        let wait = gateway.delivery.until_readable(&routes, sealed);
        patiently(format!("epoch {}", gateway.uplink.public(sealed)), wait).await?;

        let (uplink, id) = (gateway.uplink.clone(), rand::random());
        let mut guard = LockGuard { uplink, id, epoch: sealed, watchdog: None };
        for (table, keys) in keys {
            let Ok(Verdict::Applied(epoch)) = gateway.uplink.lock(Lock { id, table, keys }).await else {
                return Ok(None);
            };
            let (gateway, routes) = (gateway.clone(), routes.clone());
            guard.epoch = epoch;
            guard.watchdog.get_or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(async move {
                    tokio::select! {
                        () = gateway.until_behind(&routes, epoch) => {}
                        () = sleep(LIMITED_LOCK_TIME_MAX), if is_limited => {}
                    }
                    gateway.uplink.unlock(id);
                }))
            });
        }
        Ok(Some(guard))
    }
}

/// Whether a write whose last attempt took so long asks for a lock. One that would expire before the write is done
/// could only turn away another write that is.
fn is_worth_a_lock(is_limited: bool, last_attempt: Duration) -> bool {
    !is_limited || last_attempt <= LIMITED_LOCK_TIME_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_updates_starve_each_other() {
        let (quick, slow) = (LIMITED_LOCK_TIME_MAX / 2, LIMITED_LOCK_TIME_MAX * 2);
        assert!(!is_worth_a_lock(true, slow), "its lock would expire");
        assert!(is_worth_a_lock(true, quick) && is_worth_a_lock(false, slow), "producers would starve it");
    }
}
