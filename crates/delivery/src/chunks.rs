//! Bounds the JSON that subscribers have encoded for themselves and have not yet taken.
//!
//! Each holds only one chunk, but thousands who stop reading would hold gigabytes. So chunks may take what is free of the
//! budget and a little more. Beyond that the next waits, while stalled readers are cut off.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::{Budget, Claim};
use tokio::sync::Mutex;
use tokio::time::sleep;

/// Chunks have this much however full the budget is. It comes out of what a process may use beyond its `--memory`.
const RESERVE_BYTES: usize = 16 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// It only counts.
static HELD: LazyLock<Budget> = LazyLock::new(|| Budget::new(usize::MAX));
/// Only the first of those who wait looks for room.
static QUEUE: Mutex<()> = Mutex::const_new(());

struct Chunk {
    json: Vec<u8>,
    _claim: Claim,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

/// Waits until a chunk may be encoded. A subscriber must have dropped her last one.
pub(crate) async fn wait_for_room(budget: &Budget) {
    let has_room = || HELD.claimed() < RESERVE_BYTES + budget.capacity().saturating_sub(budget.claimed());
    if has_room() {
        return;
    }
    // It is boxed to keep the future of every other subscriber small.
    Box::pin(async {
        let _first = QUEUE.lock().await;
        while !has_room() {
            budget.report_shortage();
            sleep(RETRY_PAUSE).await;
        }
    })
    .await;
}

/// Counts a chunk until the result is dropped.
pub(crate) fn hold(json: Vec<u8>) -> Bytes {
    let mut claim = HELD.claim();
    claim.force(json.capacity());
    Bytes::from_owner(Chunk { json, _claim: claim })
}
