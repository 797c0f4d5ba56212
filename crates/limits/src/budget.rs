//! A memory budget that many holders share.
//!
//! Much of a gateway's memory holds replies that clients have not read yet. So when a budget runs short, it notifies
//! its holders. A holder whose client has stalled then closes the connection, and gives its bytes back.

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
/// Owners who hold no more than this fraction of a budget may together overdraw it by as much.
const MODEST_SHARE: usize = 4;

/// A number of bytes from which [`Claim`]s are made. Clones refer to the same budget.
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
    owner: Option<Owner>,
    /// See [`Claim::part_of`].
    task: Option<Owner>,
}

/// Counts the claims of one client, or of one task, on one budget. Clones refer to the same count.
#[derive(Clone, Debug, Default)]
pub struct Owner(Arc<AtomicUsize>);

/// Why a claim can't grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exhausted {
    /// Others hold too much of the budget at the moment.
    ForNow,
    /// The claim, or all those of its task, would be larger than the whole budget, so waiting can't help.
    ForGood,
}

impl Budget {
    /// A budget of `capacity` bytes, of which none are claimed.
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

    /// Starts an empty claim, which [`Claim::resize`] can grow.
    pub fn claim(&self) -> Claim {
        Claim { budget: self.clone(), bytes: 0, owner: None, task: None }
    }

    /// As [`Budget::claim`], but while the owner holds little, the claim can grow even if another has filled the budget.
    pub fn claim_for(&self, owner: &Owner) -> Claim {
        Claim { budget: self.clone(), bytes: 0, owner: Some(owner.clone()), task: None }
    }

    /// Asks stalled readers to give their memory back.
    pub fn report_shortage(&self) {
        self.0.shortage.notify_waiters();
    }

    /// Completes at the first shortage that occurs after `STALL_MIN` has passed. Race it against a write to a client
    /// for which memory is held, and disconnect that client if this finishes first.
    pub async fn eviction(&self) {
        sleep(STALL_MIN).await;
        self.0.shortage.notified().await;
    }
}

impl Claim {
    /// Counts an empty claim with the others that one task holds at the same time, for which it would wait in vain.
    #[must_use]
    pub fn part_of(mut self, task: &Owner) -> Claim {
        assert_eq!(self.bytes, 0, "the task has not counted those bytes");
        self.task = Some(task.clone());
        self
    }

    /// The budget that this claim is part of.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// The claim's size in bytes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes the claim's size, unless the budget has too little room. Shrinking always succeeds.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let Account { capacity, claimed, .. } = &*self.budget.0;
        if bytes <= self.bytes {
            self.force(bytes);
            return Ok(());
        }
        let more = bytes - self.bytes;
        if self.task.as_ref().map_or(bytes, |Owner(held)| held.load(Relaxed).saturating_add(more)) > *capacity {
            return Err(Exhausted::ForGood);
        }
        let share = capacity / MODEST_SHARE;
        let is_modest = self.owner.as_ref().is_some_and(|Owner(held)| held.load(Relaxed) + more <= share);
        let limit = capacity.saturating_add(if is_modest { share } else { 0 });
        let before = claimed.fetch_update(Relaxed, Relaxed, |all| Some(all + more).filter(|all| *all <= limit));
        if !before.is_ok_and(|before| before + more <= *capacity) {
            self.budget.report_shortage();
        }
        before.map_err(|_| Exhausted::ForNow)?;
        self.note_size(bytes);
        Ok(())
    }

    /// Like [`Claim::resize`], but waits up to `ROOM_WAIT_MAX` for room. Two holders may each be waiting for the
    /// other's bytes, and only that time limit resolves such a deadlock.
    pub async fn resize_patiently(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let deadline = Instant::now() + ROOM_WAIT_MAX;
        loop {
            match self.resize(bytes) {
                Err(Exhausted::ForNow) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Changes the claim's size even if that overdraws the budget. Use it for memory that is already allocated.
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
        self.note_size(bytes);
    }

    fn note_size(&mut self, bytes: usize) {
        for Owner(held) in self.owner.iter().chain(&self.task) {
            held.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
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

    #[test]
    fn one_token_takes_statements_memory() {
        let (budget, greedy, other) = (Budget::new(100), Owner::default(), Owner::default());
        let mut claims = [&greedy, &greedy, &other, &other].map(|owner| budget.claim_for(owner));
        assert_eq!((claims[0].resize(100), claims[1].resize(1)), (Ok(()), Err(Exhausted::ForNow)));
        assert_eq!((claims[2].resize(25), claims[3].resize(1)), (Ok(()), Err(Exhausted::ForNow)));
        claims[2].force(5);
        assert_eq!(claims[3].resize(20), Ok(()));
        assert_eq!(budget.claim_for(&Owner::default()).resize(1), Err(Exhausted::ForNow));
    }

    #[test]
    fn lone_select_is_told_to_retry() {
        let (budget, task) = (Budget::new(100), Owner::default());
        let [mut read, mut computed] = [(); 2].map(|()| budget.claim().part_of(&task));
        let mut other = budget.claim();
        assert_eq!((read.resize(60), other.resize(30)), (Ok(()), Ok(())));
        assert_eq!([40, 41].map(|bytes| computed.resize(bytes)), [Err(Exhausted::ForNow), Err(Exhausted::ForGood)]);
        drop(read);
        assert_eq!(computed.resize(70), Ok(()));
    }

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
