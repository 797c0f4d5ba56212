//! Shares of the gateway's cores and memory, so that one kind of request can't starve another.

use std::sync::Arc;

use freshet_limits::{Budget, Claim, Exhausted};
use tokio::sync::Semaphore;

use crate::{Error, Kind, Result};

/// The least `--memory` with which the largest batch still fits.
pub const MEMORY_BYTES_MIN: usize = 256 << 20;

/// The text that a request may hold for free. So however full the budget is, a `DROP` or a small query gets through.
const FREE_TEXT_BYTES: usize = 16 * 1024;

/// How `--memory` is divided. The shares are fixed, so that readers can't take what ingestion needs.
#[derive(Clone)]
pub struct Memory {
    /// Of each of the uplink's two buffers. A batch takes up to [`crate::ingest::WORKING_FACTOR`] times its room.
    pub ingest_buffer_bytes: usize,
    /// The largest message that is taken from a source. It is copied a few times on its way to a batch.
    pub source_message_bytes: usize,
    /// Recent changes, snapshots, deltas and live queries. Readers who are behind get a quarter as much again.
    pub delivery: Budget,
    /// What planning and running statements allocates, and results that have yet to be read.
    pub statements: Budget,
    /// SQL that waits to be run, prepared statements, large plans of live queries, and long heads of requests.
    pub text: Budget,
}

impl Memory {
    pub fn divide(bytes: usize) -> Memory {
        Memory {
            ingest_buffer_bytes: bytes / 16,
            source_message_bytes: bytes / 4,
            delivery: Budget::new(bytes / 8 * 3),
            statements: Budget::new(bytes / 4),
            text: Budget::new(bytes / 16),
        }
    }
}

/// Makes a claim on [`Memory::text`] cover so many bytes. It does not wait.
pub fn hold_text(claim: &mut Claim, bytes: usize) -> Result<()> {
    let refused = |_| Error::overloaded("this gateway holds too much SQL that waits to be run");
    claim.resize(bytes.saturating_sub(FREE_TEXT_BYTES)).map_err(refused)
}

/// For a claim on [`Memory::statements`].
impl From<Exhausted> for Error {
    fn from(why: Exhausted) -> Error {
        match why {
            Exhausted::ForNow => Error::overloaded("other statements hold this gateway's memory"),
            Exhausted::ForGood => {
                let message = "the statement needs more memory than this gateway has for statements";
                Error { sqlstate: "54000", ..Error::new(Kind::Invalid, "program_limit_exceeded", message) }
                    .hint("Ask for less, make it a materialized view, or give the gateway more --memory.")
            }
        }
    }
}

/// A number of threads, away from those that serve sockets, for work whose cost is bounded by the size of its input.
/// Statements, whose cost is not, have [`crate::sql::StatementThreads`].
pub struct Cores(Arc<Semaphore>);

impl Cores {
    pub fn new(threads: usize) -> Cores {
        Cores(Semaphore::new(threads).into())
    }

    /// A panic fails only its request.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let core = self.0.clone().acquire_owned().await;
        let outcome = tokio::task::spawn_blocking(move || (work(), core).0).await;
        outcome.unwrap_or_else(|error| Err(Error::internal(error)))
    }
}
