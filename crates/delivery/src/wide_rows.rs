//! Bounds the memory that subscribers hold for rows which are too wide for a chunk.
//!
//! A subscriber that encodes rows for itself holds one chunk of JSON, and a chunk has at least one whole row. So a thousand
//! subscribers of a view with a row of ten megabytes would hold ten gigabytes. They take turns instead.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Budget;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// A chunk of up to this size needs no turn.
const NARROW_BYTES_MAX: usize = 128 << 10;
/// The JSON of all wider chunks may take this much. It comes out of what a process may use beyond its `--memory`. A chunk
/// that needs more than that goes alone.
const ROOM_BYTES: usize = 32 << 20;
/// JSON takes at most about this many bytes for each byte of a row, as in `\u0001`.
pub(crate) const JSON_FACTOR_MAX: usize = 6;
/// How often a subscriber that waits asks stalled ones to make room.
const REMINDER_INTERVAL: Duration = Duration::from_millis(250);

/// One permit for each byte of [`ROOM_BYTES`].
static ROOM: Semaphore = Semaphore::const_new(ROOM_BYTES);

/// The right to hold one chunk of JSON. Its holder must give that chunk up before it waits for another turn.
pub(crate) struct Turn(Option<SemaphorePermit<'static>>);

/// A chunk that ends its turn when it is dropped.
struct Chunk {
    json: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Turn {
    /// Waits until rows of this size may be encoded. Meanwhile it has the stalled readers of `budget` cut off.
    pub async fn wait(row_bytes: usize, budget: &Budget) -> Turn {
        if row_bytes <= NARROW_BYTES_MAX {
            return Turn(None);
        }
        let wait = async {
            let mut permit = pin!(ROOM.acquire_many((row_bytes * JSON_FACTOR_MAX).min(ROOM_BYTES) as u32));
            loop {
                match timeout(REMINDER_INTERVAL, &mut permit).await {
                    Ok(permit) => return Turn(Some(permit.expect("the semaphore is never closed"))),
                    Err(_) => budget.report_shortage(),
                }
            }
        };
        // It is boxed to keep the future of every other subscriber small.
        Box::pin(wait).await
    }

    /// Makes room in `json` for wide rows of this size at once. Growing it in steps would hold two copies for a moment.
    pub fn reserve(&self, row_bytes: usize, json: &mut Vec<u8>) {
        if self.is_wide() {
            json.reserve(row_bytes * JSON_FACTOR_MAX + NARROW_BYTES_MAX);
        }
    }

    /// Whether it takes room that others may be waiting for.
    pub fn is_wide(&self) -> bool {
        self.0.is_some()
    }

    /// Keeps as much of the room as the JSON has turned out to need, until the result is dropped.
    pub fn hold(self, mut json: Vec<u8>) -> Bytes {
        let Some(mut permit) = self.0 else { return json.into() };
        // A chunk that has all the room is not copied. The pages that it has not used take no memory.
        if json.len() < ROOM_BYTES {
            json.shrink_to_fit();
        }
        drop(permit.split(permit.num_permits().saturating_sub(json.len())));
        Bytes::from_owner(Chunk { json, _permit: permit })
    }
}
