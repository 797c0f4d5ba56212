//! Gives a client the JSON of a row that is too wide for a chunk, a piece at a time.
//!
//! A row's JSON may be many times as large as the row. So a thread writes it, and waits whenever the client has not yet
//! taken the last piece. The thread holds a copy of one value, and clients take turns for the room that those copies need.
//! A thread that waits for its client ends its turn if others want one. The next thread passes over what she has got by then.

use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Budget;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};

use crate::snapshot::CHUNK_BYTES_MAX;

/// The wide rows that are being written may have this size together. It comes out of what a process may use beyond its
/// `--memory`. A wider row goes alone.
const ROOM_BYTES: usize = 32 << 20;
/// Each counts as at least this large, which bounds the threads.
const COUNTED_BYTES_MIN: usize = 1 << 20;
/// How often a client that waits asks stalled ones to make room.
const REMINDER_INTERVAL: Duration = Duration::from_millis(250);
/// A turn is no shorter than this, nor than twice the time that it takes to come to its first piece.
const TURN_MIN: Duration = Duration::from_millis(100);

/// The room for the wide rows of the clients who heed one budget's [`Budget::eviction`].
pub struct WideRows {
    /// It has a permit for each byte.
    room: Semaphore,
    waiting: AtomicUsize,
}

/// Counts a client as waiting for room until it is dropped.
struct Waiting(&'static WideRows);

/// The rest of one row's JSON. Dropping it frees its room.
pub struct WideRow {
    rows: &'static WideRows,
    row_bytes: usize,
    budget: Budget,
    /// `None` once the row is finished.
    write: Option<Arc<WriteRow>>,
    given_bytes: usize,
    /// The pieces of her present turn, and the thread that tells whether they have reached the row's end.
    turn: Option<(mpsc::Receiver<Bytes>, JoinHandle<bool>)>,
}

type WriteRow = dyn Fn(&mut RowWriter) -> io::Result<()> + Send + Sync;

/// Where a wide row is written to. It fails once the client has gone, or her turn is over.
pub type RowWriter = BufWriter<Pieces>;

pub struct Pieces {
    rows: &'static WideRows,
    /// `None` once the turn is over.
    sender: Option<mpsc::Sender<Bytes>>,
    /// How much more to pass over, since the client has it already.
    known_bytes: usize,
    began: Instant,
    /// The turn may be ended from then on. It is set at the first piece.
    due: Option<Instant>,
}

impl Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.known_bytes > 0 {
            let passed = bytes.len().min(self.known_bytes);
            self.known_bytes -= passed;
            return Ok(passed);
        }
        let sender = self.sender.take().ok_or(io::ErrorKind::BrokenPipe)?;
        let due = *self.due.get_or_insert_with(|| self.began + TURN_MIN.max(2 * self.began.elapsed()));
        let piece = &bytes[..bytes.len().min(CHUNK_BYTES_MAX)];
        loop {
            if sender.capacity() == 0 && Instant::now() >= due && self.rows.waiting.load(Relaxed) > 0 {
                return Err(io::ErrorKind::TimedOut.into());
            }
            if let Ok(place) = Handle::current().block_on(timeout(TURN_MIN, sender.reserve())) {
                place.map_err(|_| io::ErrorKind::BrokenPipe)?.send(Bytes::copy_from_slice(piece));
                break;
            }
        }
        self.sender = Some(sender);
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl WideRows {
    /// A row of up to this size is encoded whole.
    pub const NARROW_BYTES_MAX: usize = 128 << 10;

    #[expect(clippy::new_without_default, reason = "it is for statics")]
    pub const fn new() -> WideRows {
        WideRows { room: Semaphore::const_new(ROOM_BYTES), waiting: AtomicUsize::new(0) }
    }

    /// For a row of this size. `write` is called in each of its turns, and must always write the same. While it waits for
    /// one, it has the stalled readers of `budget` cut off.
    pub fn begin(
        &'static self,
        row_bytes: usize,
        budget: &Budget,
        write: impl Fn(&mut RowWriter) -> io::Result<()> + Send + Sync + 'static,
    ) -> WideRow {
        let (budget, write) = (budget.clone(), Arc::new(write));
        WideRow { rows: self, row_bytes, budget, write: Some(write), given_bytes: 0, turn: None }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

impl WideRow {
    /// The next piece, or `None` after the last. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Bytes> {
        while let Some(write) = self.write.clone() {
            let Some((pieces, writer)) = &mut self.turn else {
                // It is boxed to keep the future of every other subscriber small.
                Box::pin(self.begin_turn(write)).await;
                continue;
            };
            if let Some(piece) = pieces.recv().await {
                self.given_bytes += piece.len();
                return Some(piece);
            }
            // A row whose writer has panicked must not pass for whole.
            if crate::joined(writer.await).await {
                self.write = None;
            }
            self.turn = None;
        }
        None
    }

    async fn begin_turn(&mut self, write: Arc<WriteRow>) {
        let rows = self.rows;
        rows.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(rows);
        let mut room = pin!(rows.room.acquire_many(self.row_bytes.clamp(COUNTED_BYTES_MIN, ROOM_BYTES) as u32));
        let room = loop {
            match timeout(REMINDER_INTERVAL, &mut room).await {
                Ok(room) => break room.expect("the semaphore is never closed"),
                Err(_) => self.budget.report_shortage(),
            }
        };
        let (sender, pieces) = mpsc::channel(1);
        let out =
            Pieces { rows, sender: Some(sender), known_bytes: self.given_bytes, began: Instant::now(), due: None };
        let writer = spawn_blocking(move || {
            let (mut out, _room) = (BufWriter::with_capacity(CHUNK_BYTES_MAX, out), room);
            let is_finished = write(&mut out).and_then(|()| out.flush()).is_ok();
            assert!(is_finished || out.get_ref().sender.is_none(), "only the end of its turn fails a writer");
            is_finished
        });
        self.turn = Some((pieces, writer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_reader_of_a_wide_row_keeps_nobody_waiting() {
        static ROWS: WideRows = WideRows::new();
        let text = Bytes::from_iter((0..100_000u32).flat_map(u32::to_le_bytes));
        let mut readers = [text.clone(), text.clone()]
            .map(|text| (ROWS.begin(ROOM_BYTES, &Budget::new(0), move |out| out.write_all(&text)), Vec::new()));
        let take_turns = async {
            while readers.iter().any(|(row, _)| row.write.is_some()) {
                for (row, got) in &mut readers {
                    got.extend(row.next().await.unwrap_or_default());
                }
            }
        };
        timeout(Duration::from_secs(120), take_turns).await.expect("each gets a piece while the other takes none");
        assert!(readers.iter().all(|(_, got)| *got == text));
    }
}
