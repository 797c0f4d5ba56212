//! Fetches partitions ahead of their reader, with one task and one connection for each leader.
//!
//! A partition is never resumed on another connection or under another leader, which may have other records at the same
//! offsets. It is *interrupted* instead, and the caller decides where to start it again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::batch::{Item, Unpacker, offset_after};
use crate::client::{ANSWER_WAIT_MAX, Client, failure};
use crate::connection::{Connection, within};
use crate::messages::{FETCH, Fetched, OFFSET_OUT_OF_RANGE, Wanted};
use crate::{Error, Result};

/// How long a broker holds back the answer to a fetch while it has no records.
const FETCH_WAIT: Duration = Duration::from_millis(100);
/// How long the answer to a fetch may take to begin, and again to end. A broker delays it to enforce a quota.
const FETCH_WAIT_MAX: Duration = Duration::from_secs(60);
/// The least time for a fetch that brings nothing, in case the broker does not wait.
const IDLE_FETCH_TIME_MIN: Duration = Duration::from_millis(10);
/// What is charged to the room for each partition that an answer may mention.
const PART_BYTES: usize = 256;

pub struct Fetcher {
    shared: Arc<Shared>,
    parts: mpsc::UnboundedReceiver<Part>,
    tasks: BTreeMap<i32, AbortOnDropHandle<()>>,
    /// The number of the last start.
    starts: u64,
    /// The part that is being delivered, and those of its items that have been unpacked.
    current: Option<Part>,
    items: std::vec::IntoIter<Item>,
}

struct Shared {
    client: Arc<Client>,
    cursors: Mutex<BTreeMap<i32, Cursor>>,
    /// Since when each partition's fetches have failed, and the last reason.
    failures: Mutex<BTreeMap<i32, (Instant, String)>>,
    /// What the newest answer has said of each partition.
    ends: Mutex<BTreeMap<i32, End>>,
    started: Notify,
    parts: mpsc::UnboundedSender<Part>,
    /// The bytes of answers that may wait for the reader. A larger answer takes all of them.
    room: Arc<Semaphore>,
    room_bytes: usize,
}

/// All committed records that a partition had at some moment are before this offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct End {
    pub offset: u64,
    pub as_of: Instant,
}

/// A partition that is being fetched.
#[derive(Clone, Copy)]
struct Cursor {
    wanted: Wanted,
    /// The number of its start, which tells its parts from those of an earlier one.
    start: u64,
    /// When it last moved. A broker fills its answer in the order of the request, so the oldest goes first.
    moved_at: Instant,
    has_told_end: bool,
    has_failed: bool,
}

/// What one answer has brought of one partition.
struct Part {
    partition: i32,
    start: u64,
    /// An error here can't be cured by fetching again.
    unpacker: Result<Unpacker>,
    _room: Arc<OwnedSemaphorePermit>,
}

impl Fetcher {
    /// It fetches about `ahead_bytes` and then pauses, which is how backpressure reaches the topic.
    pub fn new(client: Arc<Client>, ahead_bytes: usize) -> Fetcher {
        let (sender, parts) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            client,
            cursors: Mutex::default(),
            failures: Mutex::default(),
            ends: Mutex::default(),
            started: Notify::new(),
            parts: sender,
            room: Arc::new(Semaphore::new(ahead_bytes)),
            room_bytes: ahead_bytes,
        });
        Fetcher { shared, parts, tasks: BTreeMap::new(), starts: 0, current: None, items: Vec::new().into_iter() }
    }

    /// Fetches a partition from this offset on. Nothing is delivered that was fetched for an earlier start.
    pub fn start(&mut self, partition: i32, offset: u64) {
        self.starts += 1;
        let leader = self.shared.client.leader(partition);
        let (wanted, moved_at) = (Wanted { partition, leader, offset }, Instant::now());
        let cursor = Cursor { wanted, start: self.starts, moved_at, has_told_end: false, has_failed: false };
        self.shared.cursors.lock().unwrap().insert(partition, cursor);
        let spawn = || AbortOnDropHandle::new(tokio::spawn(self.shared.clone().follow(leader.broker)));
        self.tasks.entry(leader.broker).or_insert_with(spawn);
        self.shared.started.notify_waiters();
    }

    /// Nothing of the partition is delivered until it is started again.
    pub fn stop(&mut self, partition: i32) {
        self.shared.cursors.lock().unwrap().remove(&partition);
    }

    /// Stops and returns the partitions whose fetch has failed, or whose leader has changed by the client's newest
    /// metadata.
    pub fn take_interrupted(&mut self) -> Vec<i32> {
        let metadata = self.shared.client.known();
        self.tasks.retain(|broker, _| metadata.partitions.values().any(|leader| leader.broker == *broker));
        let is_interrupted = |partition: &i32, cursor: &mut Cursor| {
            cursor.has_failed || metadata.partitions.get(partition) != Some(&cursor.wanted.leader)
        };
        self.shared.cursors.lock().unwrap().extract_if(.., is_interrupted).map(|(partition, _)| partition).collect()
    }

    /// The partitions whose fetches have all failed for this long, each with the last reason.
    pub fn failures(&self, lasting: Duration) -> Vec<(i32, String)> {
        let failures = self.shared.failures.lock().unwrap();
        let old = failures.iter().filter(|(_, (since, _))| since.elapsed() > lasting);
        old.map(|(partition, (_, why))| (*partition, why.clone())).collect()
    }

    /// The ends of the partitions that have been fetched since the last call.
    pub fn take_ends(&self) -> BTreeMap<i32, End> {
        std::mem::take(&mut self.shared.ends.lock().unwrap())
    }

    /// The next item and its partition. Waits until the deadline if nothing has been fetched. After an error, or if
    /// this call is cancelled, the fetcher must be dropped.
    pub async fn receive(&mut self, deadline: Instant) -> Result<Option<(i32, Item)>> {
        loop {
            if let Some(Part { partition, start, .. }) = self.current
                && self.shared.cursors.lock().unwrap().get(&partition).is_some_and(|cursor| cursor.start == start)
            {
                if let Some(item) = self.items.next() {
                    return Ok(Some((partition, item)));
                }
                let part = self.current.take().expect("it was just looked at");
                let failed = |error| Error::Other(format!("partition {partition}: {error}"));
                let mut unpacker = part.unpacker.map_err(failed)?;
                if !unpacker.is_done() {
                    let unpacked = spawn_blocking(move || unpacker.next_piece().map(|items| (items, unpacker))).await;
                    let (items, unpacker) = unpacked.map_err(std::io::Error::from)?.map_err(failed)?;
                    (self.current, self.items) = (Some(Part { unpacker: Ok(unpacker), ..part }), items.into_iter());
                }
                continue;
            }
            // The next answer may need this part's room.
            (self.current, self.items) = (None, Vec::new().into_iter());
            let Ok(part) = timeout_at(deadline, self.parts.recv()).await else { return Ok(None) };
            self.current = part;
        }
    }
}

impl Shared {
    /// Fetches whatever partitions were started under this leader.
    async fn follow(self: Arc<Self>, broker: i32) {
        let mut connection = None;
        let is_here = |cursor: &Cursor| cursor.wanted.leader.broker == broker && !cursor.has_failed;
        loop {
            let started = self.started.notified();
            let mut asked: Vec<_> = self.cursors.lock().unwrap().values().copied().filter(is_here).collect();
            if asked.is_empty() {
                started.await;
                continue;
            }
            asked.sort_by_key(|cursor| cursor.moved_at);
            let began = Instant::now();
            match self.fetch(broker, &mut connection, &asked).await {
                Ok(true) => {}
                Ok(false) => sleep_until(began + IDLE_FETCH_TIME_MIN).await,
                Err(error) => {
                    connection = None;
                    let mut cursors = self.cursors.lock().unwrap();
                    cursors.values_mut().filter(|cursor| is_here(cursor)).for_each(|cursor| self.fail(cursor, &error));
                }
            }
        }
    }

    fn fail(&self, cursor: &mut Cursor, error: &Error) {
        cursor.has_failed = true;
        let mut failures = self.failures.lock().unwrap();
        failures.entry(cursor.wanted.partition).or_insert((Instant::now(), String::new())).1 = error.to_string();
    }

    /// Makes one request. Returns whether any partition has moved.
    async fn fetch(&self, broker: i32, connection: &mut Option<Connection>, asked: &[Cursor]) -> Result<bool> {
        let Client { topic, security, bytes_max, .. } = &*self.client;
        let connection = match connection {
            Some(connection) => connection,
            None => {
                let address = self.client.address(broker)?;
                let opened = within(ANSWER_WAIT_MAX, Connection::open(&address, security)).await;
                connection.insert(opened.map_err(|error| failure(&address, error))?)
            }
        };
        let (version, wanted) = (connection.version(&FETCH)?, Vec::from_iter(asked.iter().map(|cursor| cursor.wanted)));
        // A few answers fit into the room, so that one can be under way while another is read.
        let share = self.room_bytes.min(*bytes_max) / 4;
        let request = |body: &mut _| Fetched::request(body, version, topic, &wanted, FETCH_WAIT, share);
        let as_of = Instant::now();
        let bytes = within(FETCH_WAIT_MAX, connection.send(&FETCH, version, request, *bytes_max)).await?;
        let charge = (bytes + asked.len() * PART_BYTES).min(self.room_bytes) as u32;
        let room = Arc::new(self.room.clone().acquire_many_owned(charge).await.expect("it is never closed"));
        let answer = within(FETCH_WAIT_MAX, connection.receive(&FETCH, version, bytes)).await?;
        let mut answers = Fetched::parse(answer, version, asked.len())?;

        let (mut cursors, mut has_moved) = (self.cursors.lock().unwrap(), false);
        for &Cursor { wanted: Wanted { partition, offset, .. }, start, .. } in asked {
            let cursor = cursors.get_mut(&partition).filter(|cursor| cursor.start == start);
            let (Some(cursor), Some(answer)) = (cursor, answers.remove(&partition)) else { continue };
            let unpacker = match answer.and_then(|fetched| Ok((offset_after(&fetched.batches, offset)?, fetched))) {
                Ok((next, fetched)) => {
                    self.failures.lock().unwrap().remove(&partition);
                    // A broker that is behind this client does not know the end.
                    if fetched.end >= offset {
                        self.ends.lock().unwrap().insert(partition, End { offset: fetched.written, as_of });
                    }
                    let is_at_end = if next > offset { next >= fetched.end } else { next == fetched.end };
                    if next > offset {
                        (cursor.wanted.offset, cursor.moved_at, has_moved) = (next, Instant::now(), true);
                    } else if cursor.has_told_end || !is_at_end {
                        continue;
                    }
                    cursor.has_told_end = is_at_end;
                    Ok(Unpacker::new(fetched, offset, is_at_end.then_some(next), *bytes_max))
                }
                Err(error) => {
                    self.fail(cursor, &error);
                    if !matches!(error, Error::Refused(OFFSET_OUT_OF_RANGE)) {
                        continue;
                    }
                    Err(error)
                }
            };
            _ = self.parts.send(Part { partition, start, unpacker, _room: room.clone() });
        }
        Ok(has_moved)
    }
}
