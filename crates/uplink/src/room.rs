//! The bound on batches that a gateway has taken on and that have no verdict yet.
//!
//! While the buffer is full, room that comes free goes to the waiting producer that holds the least. So one that floods
//! the gateway waits, and is refused, before one that sends a batch at a time. Large batches have a buffer
//! of their own, or a few that are slow to arrive would shut out everybody else.
//!
//! A client makes up its producers' names, and holds room while its bytes are slow to come. So the tokens come first: room
//! goes to the one that holds the least, and what one holds beyond half of a buffer does not count against the others. A
//! token that is alone gets the whole buffer, and the total never exceeds it by more than half.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::gateway::token_of;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Unanswered;

/// Of each of the two: three of the largest batches, or two seconds of 2M events a second as Arrow.
const BUFFER_BYTES_MAX: usize = 192 * 1024 * 1024;
/// The buffer of large batches always has room for the largest, and for what encoding may add to it.
const LARGE_BUFFER_BYTES_MIN: usize = 80 * 1024 * 1024;
/// A batch that is larger goes to the second buffer.
const SMALL_BATCH_BYTES_MAX: usize = 8 * 1024 * 1024;
/// What even an empty batch costs, which bounds how many there can be.
const BATCH_BYTES_MIN: usize = 8 * 1024;
/// Up to this long a full buffer shows as a slower acknowledgement, and then as a refusal.
const ADMISSION_WAIT_MAX: Duration = Duration::from_secs(2);
/// For each token. Any more are refused at once.
const WAITERS_MAX: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct Buffers([Arc<Buffer>; 2]);

#[derive(Default)]
struct Buffer(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// [`BUFFER_BYTES_MAX`] unless it is set.
    limit: Option<usize>,
    total: usize,
    held: BTreeMap<Name, usize>,
    /// The producers without a token count as one token, whose name is empty.
    held_by_token: BTreeMap<Name, usize>,
    /// Oldest first.
    waiters: Vec<Waiter>,
}

struct Waiter {
    producer: Name,
    bytes: usize,
    large: Arc<Buffer>,
    grant: oneshot::Sender<Room>,
}

/// One batch's share of the buffer, given back when it is dropped.
pub struct Room {
    buffer: Arc<Buffer>,
    /// The buffer of large batches, which it moves to if it outgrows the other.
    large: Arc<Buffer>,
    producer: Name,
    bytes: usize,
}

impl Buffers {
    pub async fn admit(&self, producer: Name, bytes: usize) -> Result<Room, Unanswered> {
        self.0[usize::from(bytes > SMALL_BATCH_BYTES_MAX)].admit(producer, bytes, self.0[1].clone()).await
    }

    pub fn limit(&self, bytes: usize) {
        self.0[0].ledger().limit = Some(bytes.clamp(SMALL_BATCH_BYTES_MAX, BUFFER_BYTES_MAX));
        self.0[1].ledger().limit = Some(bytes.clamp(LARGE_BUFFER_BYTES_MIN, BUFFER_BYTES_MAX));
    }

    pub fn held(&self) -> usize {
        self.0.iter().map(|buffer| buffer.ledger().total).sum()
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().any(|buffer| buffer.ledger().waiters.iter().any(|waiter| !waiter.grant.is_closed()))
    }
}

impl Buffer {
    async fn admit(self: &Arc<Self>, producer: Name, bytes: usize, large: Arc<Buffer>) -> Result<Room, Unanswered> {
        let (grant, room) = oneshot::channel();
        {
            let mut ledger = self.ledger();
            if ledger.waiters.len() >= WAITERS_MAX {
                ledger.waiters.retain(|waiter| !waiter.grant.is_closed());
            }
            let is_sibling = |waiter: &&Waiter| token(&waiter.producer) == token(&producer);
            if ledger.waiters.len() >= WAITERS_MAX && ledger.waiters.iter().filter(is_sibling).count() >= WAITERS_MAX {
                return Err(Unanswered::Full);
            }
            let bytes = bytes.clamp(BATCH_BYTES_MIN, ledger.capacity());
            ledger.waiters.push(Waiter { producer, bytes, large, grant });
        }
        self.grant();
        timeout(ADMISSION_WAIT_MAX, room).await.ok().and_then(Result::ok).ok_or(Unanswered::Full)
    }

    fn grant(self: &Arc<Self>) {
        // The lock is let go before each send, since a room that nobody takes is dropped, which takes the lock.
        let next = || self.ledger().admit_neediest();
        while let Some(Waiter { producer, bytes, large, grant }) = next() {
            grant.send(Room { buffer: self.clone(), large, producer, bytes }).ok();
        }
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("the ledger's arithmetic does not panic")
    }
}

impl Ledger {
    fn capacity(&self) -> usize {
        self.limit.unwrap_or(BUFFER_BYTES_MAX)
    }

    fn fits(&self, producer: &str, more: usize) -> bool {
        let excused = || {
            let others = self.held_by_token.iter().filter(|(other, _)| &***other != token(producer));
            others.map(|(_, held)| held.saturating_sub(self.capacity() / 2)).max().unwrap_or(0)
        };
        self.total + more <= self.capacity() || self.total + more <= self.capacity() + excused()
    }

    /// Nobody overtakes the neediest, or small batches would starve a large one.
    fn admit_neediest(&mut self) -> Option<Waiter> {
        self.waiters.retain(|waiter| !waiter.grant.is_closed());
        let held = |waiter: &Waiter| (self.held_by_token.get(token(&waiter.producer)), self.held.get(&waiter.producer));
        let (index, waiter) = self.waiters.iter().enumerate().min_by_key(|(_, waiter)| held(waiter))?;
        if !self.fits(&waiter.producer, waiter.bytes) {
            return None;
        }
        let waiter = self.waiters.remove(index);
        self.adjust(&waiter.producer, 0, waiter.bytes);
        Some(waiter)
    }

    fn adjust(&mut self, producer: &Name, from: usize, to: usize) {
        self.total = self.total - from + to;
        for (shares, name) in [(&mut self.held, producer.clone()), (&mut self.held_by_token, token(producer).into())] {
            let held = shares.entry(name.clone()).or_default();
            *held = *held - from + to;
            if *held == 0 {
                shares.remove(&name);
            }
        }
    }
}

fn token(producer: &str) -> &str {
    token_of(producer).unwrap_or_default()
}

impl Room {
    /// For a batch whose size was not known in advance. It does not wait, since two that did could deadlock.
    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Unanswered> {
        if bytes <= self.bytes {
            return Ok(());
        }
        let moves = bytes > SMALL_BATCH_BYTES_MAX && !Arc::ptr_eq(&self.buffer, &self.large);
        let (buffer, held) = if moves { (&self.large, 0) } else { (&self.buffer, self.bytes) };
        let mut ledger = buffer.ledger();
        if bytes > ledger.capacity() || !ledger.fits(&self.producer, bytes - held) {
            return Err(Unanswered::Full);
        }
        ledger.adjust(&self.producer, held, bytes);
        drop(ledger);
        if moves {
            let small = std::mem::replace(&mut self.buffer, self.large.clone());
            small.ledger().adjust(&self.producer, self.bytes, 0);
            small.grant();
        }
        self.bytes = bytes;
        Ok(())
    }

    /// The most that it could grow to if no other batch had any room.
    pub fn bytes_max(&self) -> usize {
        self.large.ledger().capacity()
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.buffer.ledger().adjust(&self.producer, self.bytes, 0);
        self.buffer.grant();
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    const QUARTER: usize = BUFFER_BYTES_MAX / 4;

    #[tokio::test(start_paused = true)]
    async fn empty_uploads_stop_ingestion() {
        let (buffer, mut rooms) = (Buffers::default(), Vec::new());
        let mut admit = async |token: &str| {
            let producer = format!("token:{token}/{}", rooms.len());
            buffer.admit(producer.into(), SMALL_BATCH_BYTES_MAX).await.map(|room| rooms.push(room)).is_ok()
        };
        while admit("weak").await {}
        assert_eq!(buffer.held(), BUFFER_BYTES_MAX);
        while admit("good").await {}
        assert!(!admit("weak").await && !admit("third").await);
        assert_eq!(buffer.held(), BUFFER_BYTES_MAX * 3 / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn room_goes_to_the_producer_that_holds_the_least_and_the_other_is_refused() {
        let buffer = Buffers::default();
        let mut rooms = Vec::new();
        for _ in 0..4 {
            rooms.push(buffer.admit("flood".into(), QUARTER).await.unwrap());
        }
        let mut flood = Box::pin(buffer.admit("flood".into(), QUARTER));
        let mut modest = Box::pin(buffer.admit("modest".into(), QUARTER));
        assert!(poll!(&mut flood).is_pending() && poll!(&mut modest).is_pending());
        assert!(buffer.is_full() && buffer.admit("flood".into(), 1).await.is_ok(), "a small batch has room");
        rooms.pop();
        let mut room = modest.await.unwrap();
        assert_eq!(room.grow_to(QUARTER + 1), Err(Unanswered::Full));
        assert_eq!(flood.await.err(), Some(Unanswered::Full));
        drop((rooms, room));
        assert_eq!(buffer.held(), 0);
    }
}
