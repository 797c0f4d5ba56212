//! Shares the threads for live queries' heavy work among the readers.
//!
//! The steps that have begun take turns of a few milliseconds. A reader may have only a few of them, however many queries
//! she has, so she can slow the others down but not hold them up.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::lock;

/// How many steps run at once. It leaves the other cores to those who write to subscribers.
const RUNNING_MAX: usize = 4;
/// A step that has begun keeps its thread while it waits for its next turn.
const BEGUN_MAX: usize = 128;
const TURN: Duration = Duration::from_millis(10);
/// A step that has waited this long for a turn runs without. The others may be in calls that can't be interrupted.
const TURN_WAIT_MAX: Duration = Duration::from_millis(500);

/// Limits the steps that one reader has begun.
pub(super) type Share = Arc<Semaphore>;

pub(super) struct Threads {
    running: Arc<Semaphore>,
    begun: Arc<Semaphore>,
    by_reader: Mutex<HashMap<String, Weak<Semaphore>>>,
    /// For the queries that several readers follow, which must not wait behind the other queries of one of them.
    pub common: Share,
}

/// The right to run one step.
pub(super) struct Turns {
    running: Option<OwnedSemaphorePermit>,
    _begun: [OwnedSemaphorePermit; 2],
    /// When this turn began.
    began: Instant,
    /// The length of the earlier turns.
    earlier: Duration,
}

impl Default for Threads {
    fn default() -> Threads {
        let [running, begun, common] = [RUNNING_MAX, BEGUN_MAX, RUNNING_MAX].map(|most| Semaphore::new(most).into());
        Threads { running, begun, by_reader: Mutex::default(), common }
    }
}

impl Threads {
    pub fn share_of(&self, reader: &str) -> Share {
        let mut shares = lock(&self.by_reader);
        shares.get(reader).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(RUNNING_MAX));
            shares.insert(reader.to_owned(), Arc::downgrade(&share));
            share
        })
    }

    pub fn forget_absent_readers(&self) {
        lock(&self.by_reader).retain(|_, share| share.strong_count() > 0);
    }

    /// Waits for a step's first turn.
    pub async fn begin(&self, share: Share) -> Turns {
        let _begun = [acquire(share).await, acquire(self.begun.clone()).await];
        let running = next_turn(self.running.clone()).await;
        Turns { running, _begun, began: Instant::now(), earlier: Duration::ZERO }
    }
}

impl Turns {
    /// If the turn is over, blocks this thread until the steps that are waiting have had theirs.
    pub fn give_way(&mut self) {
        let length = self.began.elapsed();
        if let Some(running) = self.running.take_if(|_| length >= TURN).map(|it| it.semaphore().clone()) {
            self.running = Handle::current().block_on(next_turn(running));
            (self.began, self.earlier) = (Instant::now(), self.earlier + length);
        }
    }

    /// The length of all its turns.
    pub fn spent(&self) -> Duration {
        self.earlier + self.began.elapsed()
    }
}

async fn next_turn(running: Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
    tokio::time::timeout(TURN_WAIT_MAX, acquire(running)).await.ok()
}

pub(super) async fn acquire(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.acquire_owned().await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steps_that_never_give_way_hold_up_only_their_own_reader() {
        let threads = Threads::default();
        let begin = |reader| tokio::time::timeout(10 * TURN_WAIT_MAX, threads.begin(threads.share_of(reader)));
        let _stuck = futures::future::join_all([(); RUNNING_MAX].map(|()| begin("eve"))).await;
        assert!(begin("eve").await.is_err());
        assert!(begin("bob").await.is_ok());
    }

    #[tokio::test]
    async fn live_queries_starve_others() {
        let (threads, is_over) = (Arc::new(Threads::default()), Arc::new(AtomicBool::new(false)));
        let (has_begun, mut begun) = tokio::sync::mpsc::channel(2 * BEGUN_MAX);
        for _ in 0..2 * BEGUN_MAX {
            let (threads, is_over, has_begun) = (threads.clone(), is_over.clone(), has_begun.clone());
            tokio::spawn(async move {
                let mut turns = threads.begin(threads.share_of("eve")).await;
                has_begun.send(()).await.ok();
                tokio::task::spawn_blocking(move || {
                    while !is_over.load(SeqCst) {
                        std::thread::sleep(TURN);
                        turns.give_way();
                    }
                });
            });
        }
        for _ in 0..RUNNING_MAX {
            begun.recv().await;
        }
        let other = tokio::time::timeout(Duration::from_secs(60), threads.begin(threads.share_of("bob"))).await;
        let begun_meanwhile = begun.len();
        is_over.store(true, SeqCst);
        assert!(other.is_ok(), "none of her steps has ended, and he gets a turn all the same");
        assert_eq!(begun_meanwhile, 0);
    }
}
