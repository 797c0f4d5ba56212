//! Packs batches into segments and writes them to the store.
//!
//! A batch is written at once if all earlier ones have their verdicts, or if others wait for its lock. Under load,
//! segments start at a fixed pace and grow instead, which bounds the store's requests a second. Several are in flight,
//! but they come out in the order they went in.
//!
//! A segment stays in the store for as long as any of its rows, so no two tables share one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::gateway::{Batch, Sequence, Write};
use freshet_protocol::work::Slice;
use freshet_protocol::{Epoch, Kind, ObjectKey, TableId};
use freshet_store::{Block, Object, Store};
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::Instant;

use crate::Unanswered;
use crate::requests::{LEADER_WAIT_MAX, Waiter};

/// The longest that a batch lingers, and so at most 50 writes a second for each table, beside one for each epoch and the full segments.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A segment is closed at this size. It may exceed it by one batch.
const SEGMENT_BYTES_FULL: usize = 8 * 1024 * 1024;
/// Enough to keep the pace against a store that takes 300 ms a write. Beyond it, batches wait.
const SEGMENTS_IN_FLIGHT_MAX: usize = 16;
/// The most segments of one [`Shipment`] that are written at once.
const PUTS_MAX: usize = 32;

/// A write whose slices are not stored yet. Each is a block and its number of rows.
pub type UnstoredWrite = Write<(Block, u32)>;

/// A validated batch, not yet stored.
#[derive(Default)]
pub struct Upload {
    /// Its sequence, its marks, and the writes that [`Uplink::stage`](crate::Uplink::stage) has stored already.
    pub batch: Batch,
    /// They follow those of `batch`.
    pub writes: Vec<UnstoredWrite>,
}

impl Upload {
    /// A batch of one write.
    pub fn of(sequence: Option<Sequence>, write: UnstoredWrite) -> Upload {
        Upload { batch: Batch { sequence, ..Batch::default() }, writes: vec![write] }
    }

    /// As stored.
    pub fn bytes(&self) -> usize {
        self.writes.iter().flat_map(|write| &write.slices).map(|(block, _)| block.size()).sum()
    }

    /// The rows that are yet to be stored.
    pub fn rows(&self) -> u64 {
        self.writes.iter().flat_map(|write| &write.slices).map(|(_, rows)| u64::from(*rows)).sum()
    }
}

/// The segments that are written together, one for each table.
pub(crate) struct Shipment {
    store: Store,
    newest: Epoch,
    is_staged: bool,
    segments: BTreeMap<TableId, Object>,
}

impl Shipment {
    pub fn new(store: Store, newest: Epoch, is_staged: bool) -> Shipment {
        Shipment { store, newest, is_staged, segments: BTreeMap::new() }
    }

    fn size(&self) -> u64 {
        self.segments.values().map(Object::size).sum()
    }

    fn segment(&mut self, table: TableId) -> &mut Object {
        self.segments.entry(table).or_insert_with(|| match self.is_staged {
            true => Object::new(ObjectKey {
                kind: Kind::Segment,
                born: Epoch(self.newest.0 + ObjectKey::STAGED_EPOCHS),
                nonce: self.store.nonce() | ObjectKey::STAGED,
            }),
            false => self.store.object(Kind::Segment, self.newest),
        })
    }

    /// Returns once all are durable.
    pub async fn put(self) {
        stream::iter(self.segments.into_values()).for_each_concurrent(PUTS_MAX, |it| self.store.put(it)).await;
    }

    pub fn place(&mut self, Upload { mut batch, writes }: Upload) -> Batch {
        for Write { table, altered, operation, slices, event_times } in writes {
            let place = |(block, rows): (Block, u32)| Slice {
                bytes: block.unpacked_size(),
                extent: self.segment(table).push(block),
                rows,
                bundled: None,
            };
            let slices = slices.into_iter().map(place).collect();
            batch.writes.push(Write { table, altered, operation, slices, event_times });
        }
        batch
    }
}

pub(crate) struct Segments {
    store: Store,
    waiting: VecDeque<(Upload, Waiter, Instant)>,
    waiting_bytes: usize,
    next_start: Instant,
    in_flight: FuturesOrdered<BoxFuture<'static, Vec<(Batch, Waiter)>>>,
}

impl Segments {
    pub fn new(store: Store) -> Segments {
        let (waiting, in_flight) = Default::default();
        Segments { store, waiting, waiting_bytes: 0, next_start: Instant::now(), in_flight }
    }

    pub fn push(&mut self, upload: Upload, waiter: Waiter, now: Instant) {
        if upload.batch.read.is_some_and(|read| read.lock.is_some()) {
            self.next_start = now;
        }
        self.waiting_bytes += upload.bytes();
        self.waiting.push_back((upload, waiter, now));
    }

    /// When [`Segments::start`] will next have something to do.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty() && self.in_flight.len() < SEGMENTS_IN_FLIGHT_MAX).then_some(self.next_start)
    }

    /// Starts the writes that are due.
    pub fn start(&mut self, born: Epoch, now: Instant, has_open_offer: impl FnOnce() -> bool) {
        if !self.waiting.is_empty() && self.in_flight.is_empty() && !has_open_offer() {
            self.next_start = now;
        }
        while self.deadline().is_some_and(|due| due <= now || self.waiting_bytes >= SEGMENT_BYTES_FULL) {
            let (mut shipment, mut batches) = (Shipment::new(self.store.clone(), born, false), Vec::new());
            while shipment.size() < SEGMENT_BYTES_FULL as u64
                && let Some((upload, waiter, _)) = self.waiting.pop_front()
            {
                self.waiting_bytes -= upload.bytes();
                if !waiter.reply.is_closed() {
                    batches.push((shipment.place(upload), waiter));
                }
            }
            let write = async move {
                if shipment.size() == 0 {
                    return batches;
                }
                // Later segments wait for this one, so it is given up once nobody else does.
                let abandoned = async {
                    for (_, waiter) in &mut batches {
                        waiter.reply.closed().await;
                    }
                };
                tokio::select! {
                    biased;
                    () = shipment.put() => batches,
                    () = abandoned => Vec::new(),
                }
            };
            self.in_flight.push_back(write.boxed());
            self.next_start = now + SEGMENT_INTERVAL.max(self.store.pace());
        }
    }

    /// The batches of the oldest segment, once it is durable. `None` if there is none in flight. Safe to cancel.
    pub async fn durable(&mut self) -> Option<Vec<(Batch, Waiter)>> {
        self.in_flight.next().await
    }

    /// Turns away the batches that have waited too long for there to be a leader.
    pub fn expire(&mut self, now: Instant) {
        while let Some((upload, waiter, _)) = self.waiting.pop_front_if(|(_, _, since)| now > *since + LEADER_WAIT_MAX)
        {
            self.waiting_bytes -= upload.bytes();
            waiter.tell(Err(Unanswered::NoLeader));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::work::Operation;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::sync::oneshot;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_upload_wedges_gateway() {
        let stalled = ThrottleConfig { wait_put_per_call: Duration::from_secs(1_000_000), ..ThrottleConfig::default() };
        let mut segments = Segments::new(Store::over(Arc::new(ThrottledStore::new(InMemory::new(), stalled)), 0));
        let (table, altered, slices) = (Default::default(), Default::default(), vec![(Block::pack(b"rows"), 1)]);
        let write = Write { table, altered, operation: Operation::Insert, slices, event_times: Default::default() };
        let (reply, producer) = oneshot::channel();
        segments.push(Upload::of(None, write), Waiter { reply, room: None }, Instant::now());
        segments.start(Epoch(1), Instant::now(), || false);
        assert!(timeout(Duration::from_secs(60), segments.durable()).await.is_err());

        drop(producer);
        let offered = timeout(Duration::from_secs(1), segments.durable()).await.expect("the upload is given up");
        assert!(offered.is_some_and(|batches| batches.is_empty()));
    }
}
