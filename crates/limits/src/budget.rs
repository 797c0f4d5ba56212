//! Bytes that many holders share.
//!
//! Much of what a gateway holds is held for a client that has yet to read it. So a budget that runs short says so, and
//! those who have waited a while for their client then hang up and give their bytes back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A reader that has taken nothing for this long may be cut off when others need its memory.
const STALL_MIN: Duration = Duration::from_millis(1500);
/// How long [`Claim::resize_patiently`] waits: long enough for stalled readers to be cut off.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A number of bytes. Its clones share them.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Account>);

#[derive(Debug)]
struct Account {
    capacity: usize,
    claimed: AtomicUsize,
    shortage: Notify,
}

/// A part of a [`Budget`], which is given back when it is dropped.
#[derive(Debug)]
pub struct Claim {
    budget: Budget,
    bytes: usize,
}

/// Why a claim can't grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exhausted {
    /// Others hold too much of the budget at the moment.
    ForNow,
    /// It would be larger than the whole budget.
    ForGood,
}

impl Budget {
    /// A budget of which nothing is claimed.
    pub fn new(capacity: usize) -> Budget {
        Budget(Arc::new(Account { capacity, claimed: AtomicUsize::new(0), shortage: Notify::new() }))
    }

    /// The bytes that may be claimed in all.
    pub fn capacity(&self) -> usize {
        self.0.capacity
    }

    /// The bytes that are claimed now. Forced claims can take this past the capacity.
    pub fn claimed(&self) -> usize {
        self.0.claimed.load(Relaxed)
    }

    /// A claim of no bytes.
    pub fn claim(&self) -> Claim {
        Claim { budget: self.clone(), bytes: 0 }
    }

    /// Asks stalled readers to give their memory back.
    pub fn report_shortage(&self) {
        self.0.shortage.notify_waiters();
    }

    /// Race this against a write to a client for whom memory is held. If it wins, hang up on that client.
    pub async fn eviction(&self) {
        sleep(STALL_MIN).await;
        self.0.shortage.notified().await;
    }
}

impl Claim {
    /// What it is a part of.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes its size, unless that takes more than is free. Shrinking always works.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let Account { capacity, claimed, .. } = &*self.budget.0;
        if bytes <= self.bytes {
            self.force(bytes);
            return Ok(());
        }
        if bytes > *capacity {
            return Err(Exhausted::ForGood);
        }
        let more = bytes - self.bytes;
        if claimed.fetch_update(Relaxed, Relaxed, |all| Some(all + more).filter(|all| all <= capacity)).is_err() {
            self.budget.report_shortage();
            return Err(Exhausted::ForNow);
        }
        self.bytes = bytes;
        Ok(())
    }

    /// As [`Claim::resize`], but waits a few seconds for room. Only the time limit keeps two who wait from a deadlock.
    pub async fn resize_patiently(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let deadline = Instant::now() + ROOM_WAIT_MAX;
        loop {
            match self.resize(bytes) {
                Err(Exhausted::ForNow) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Changes its size although that may overdraw the budget. It is for memory that is already held.
    pub fn force(&mut self, bytes: usize) {
        let Account { capacity, claimed, .. } = &*self.budget.0;
        if bytes < self.bytes {
            claimed.fetch_sub(self.bytes - bytes, Relaxed);
        } else if bytes > self.bytes {
            let more = bytes - self.bytes;
            if claimed.fetch_add(more, Relaxed) + more > *capacity {
                self.budget.report_shortage();
            }
        }
        self.bytes = bytes;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.force(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stalled_holder_makes_way_for_one_who_waits() {
        let budget = Budget::new(100);
        let (mut stalled, mut waiting) = (budget.claim(), budget.claim());
        assert_eq!((stalled.resize(101), stalled.resize(80)), (Err(Exhausted::ForGood), Ok(())));
        assert_eq!(waiting.resize_patiently(30).await, Err(Exhausted::ForNow));
        let stall = async {
            budget.eviction().await;
            drop(stalled);
        };
        assert_eq!(tokio::join!(stall, waiting.resize_patiently(30)).1, Ok(()));
        assert_eq!(budget.claimed(), 30);
    }
}
