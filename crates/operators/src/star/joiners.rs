//! Chooses the worker that joins each batch of a star's rows, and so runs the star's readers on it.
//!
//! Facts wait for the dimensions' responses anyway, so sending them to another worker takes no further stage. Most stay
//! where they were read or replayed. In a large cluster there are two exceptions:
//! - The readers cost a worker about as much for one row as for some hundreds, and every worker replays a few facts in every
//!   epoch. So small batches are *pooled*: those of several workers are joined by one of them.
//! - One worker may hold far more than its share of a key's facts, such as all those from before the key was found to be hot.
//!   The whole cluster would wait while it joins them. So a large replay is *dealt* to the other workers.

use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{BATCH_ROWS_MAX, Batch};

use crate::Outbox;

/// Small batches are pooled so that they make about this many rows.
const POOLED_ROWS: usize = 256;
/// But those of no more workers than this. Most of the saving has been made by then.
const POOLED_WORKERS_MAX: usize = 16;
/// A star gets about so many batches in an epoch. If there are many more, they count as large however small each is.
const USUAL_BATCHES: usize = 8;
/// A thread joins this many of its own rows in an epoch. Each further so many go to the next worker.
const DEALT_ROWS: usize = 2 * BATCH_ROWS_MAX;
/// In a smaller cluster no worker has so many times its share that packing and sending the rows would pay.
const DEALING_WORKERS_MIN: usize = 16;

/// The [`super::StarJoin`] sends the facts where this says, and each [`super::DimensionIndex`] the responses for their keys.
/// Each has one of its own. They agree because they read one stream, and so are given the same batches in the same order.
#[derive(Default)]
pub struct Joiners {
    epoch: Epoch,
    /// The rows of that epoch so far, or since a batch of another epoch came between.
    rows: usize,
}

impl Joiners {
    /// A vnode of the thread that is to join the next batch.
    pub fn choose(&mut self, facts: &Batch, outbox: &Outbox) -> Vnode {
        if self.epoch != outbox.epoch() {
            *self = Joiners { epoch: outbox.epoch(), rows: 0 };
        }
        let distance = self.rows / DEALT_ROWS;
        let size = facts.len().max(self.rows / USUAL_BATCHES).max(1);
        self.rows += facts.len();
        let pooled = (POOLED_ROWS / size).clamp(1, POOLED_WORKERS_MAX.min(outbox.workers()));
        if distance > 0 && outbox.workers() >= DEALING_WORKERS_MIN {
            return outbox.distant_vnode(distance);
        }
        // Stars mostly differ in their number of columns, which thus spreads them over the workers.
        outbox.pooling_vnode(1 << pooled.ilog2(), facts.columns.len() as u64)
    }
}
