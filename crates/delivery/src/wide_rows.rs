//! Gives a client the JSON of a row that is too wide for a chunk, a piece at a time.
//!
//! A row's JSON may be many times as large as the row. So a thread writes it, and waits whenever the client has not yet
//! taken the last piece. The thread holds a copy of one value, and clients take turns for the room that those copies need.

use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Budget;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use crate::snapshot::CHUNK_BYTES_MAX;

/// The wide rows that are being written may have this size together. It comes out of what a process may use beyond its
/// `--memory`. A wider row goes alone.
const ROOM_BYTES: usize = 32 << 20;
/// Each counts as at least this large, which bounds the threads.
const COUNTED_BYTES_MIN: usize = 1 << 20;
/// How often a client that waits asks stalled ones to make room.
const REMINDER_INTERVAL: Duration = Duration::from_millis(250);

/// The room for the wide rows of the clients who heed one budget's [`Budget::eviction`]. It has a permit for each byte.
pub struct WideRows(Semaphore);

/// The rest of one row's JSON. Dropping it frees its room.
pub struct WideRow {
    pieces: mpsc::Receiver<Bytes>,
    /// `None` once it has been joined.
    writer: Option<JoinHandle<()>>,
}

/// Where a wide row is written to. It fails once the client has gone.
pub type RowWriter = BufWriter<Pieces>;

pub struct Pieces(mpsc::Sender<Bytes>);

impl Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(CHUNK_BYTES_MAX)];
        self.0.blocking_send(Bytes::copy_from_slice(piece)).map_err(|_| io::ErrorKind::BrokenPipe)?;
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
        WideRows(Semaphore::const_new(ROOM_BYTES))
    }

    /// Waits for room for a row of this size, and starts writing it. Meanwhile it has the stalled readers of `budget` cut
    /// off. A client must have finished one row before it begins another.
    pub async fn begin(
        &'static self,
        row_bytes: usize,
        budget: &Budget,
        write: impl FnOnce(&mut RowWriter) -> io::Result<()> + Send + 'static,
    ) -> WideRow {
        let mut room = pin!(self.0.acquire_many(row_bytes.clamp(COUNTED_BYTES_MIN, ROOM_BYTES) as u32));
        let room = loop {
            match timeout(REMINDER_INTERVAL, &mut room).await {
                Ok(room) => break room.expect("the semaphore is never closed"),
                Err(_) => budget.report_shortage(),
            }
        };
        let (sender, pieces) = mpsc::channel(1);
        let writer = spawn_blocking(move || {
            let mut out = BufWriter::with_capacity(CHUNK_BYTES_MAX, Pieces(sender));
            write(&mut out).and_then(|()| out.flush()).ok();
            drop(room);
        });
        WideRow { pieces, writer: Some(writer) }
    }
}

impl WideRow {
    /// The next piece, or `None` after the last. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Bytes> {
        if let Some(piece) = self.pieces.recv().await {
            return Some(piece);
        }
        // A row whose writer has panicked must not pass for whole.
        crate::joined(self.writer.as_mut()?.await).await;
        self.writer = None;
        None
    }
}
