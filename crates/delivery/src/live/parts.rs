//! Divides an epoch's changes, for a live query that needs too many of them to copy at once.

use std::sync::Arc;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_rows::{Changes, varint};
use tokio::time::{Instant, sleep};

use super::instance::Halt;
use super::memory::{RETRY_PAUSE, ROOM_WAIT_MAX};
use crate::channel::OVERDRAFT_FOR_DELTAS_BYTES;
use crate::{Delta, Shared, compute};

/// A part ends with the change that takes it past this.
const PART_BYTES: usize = 512 << 10;
/// About what a query takes to select from a part, and to apply that.
const WORKING_BYTES: usize = 8 * PART_BYTES;

/// All changes of a query's source in one epoch.
pub(super) struct WholeEpoch {
    pub changes: Bytes,
    /// It has their claim on memory, if they were read from the workers for the occasion.
    pub _loaded: Option<Arc<Delta>>,
}

/// Gives the changes whose counts have one sign, and then the others.
pub(super) struct Parts {
    whole: WholeEpoch,
    /// The signs that are yet to be finished, from the last to the first.
    signs: Vec<i64>,
    offset: usize,
}

impl Parts {
    pub fn new(whole: WholeEpoch, first_sign: i64) -> Parts {
        Parts { whole, signs: vec![-first_sign, first_sign], offset: 0 }
    }

    /// Some changes of one sign, with the memory to work on them. `None` after the last.
    pub async fn next(&mut self, shared: &Shared) -> Result<Option<(Bytes, [Claim; 2])>, Halt> {
        let memory = claim_for_part(shared).await?;
        while let Some(&sign) = self.signs.last() {
            let rest = self.whole.changes.slice(self.offset..);
            let (part, passed) = compute(rest.len(), move || first_part(&rest, sign)).await;
            if !part.is_empty() {
                self.offset += passed;
                return Ok(Some((part.into_bytes(), memory)));
            }
            self.signs.pop();
            self.offset = 0;
        }
        Ok(None)
    }
}

/// The epoch itself may have taken the budget, so parts use its overdraft. They leave the deltas' share of that to one part at
/// a time. A query gives up if there is no room even so, since it may itself hold the memory that it is waiting for.
async fn claim_for_part(shared: &Shared) -> Result<[Claim; 2], Halt> {
    let (memory, mut alone_since) = (&shared.memory, Instant::now());
    loop {
        let is_alone = shared.live.parts_memory.claimed() == 0;
        if memory.can_overdraw_by(WORKING_BYTES + if is_alone { 0 } else { OVERDRAFT_FOR_DELTAS_BYTES }) {
            let mut claims = [&memory.main, &shared.live.parts_memory].map(|budget| budget.claim());
            claims.iter_mut().for_each(|claim| claim.force(WORKING_BYTES));
            return Ok(claims);
        }
        if !is_alone {
            alone_since = Instant::now();
        } else if alone_since.elapsed() >= ROOM_WAIT_MAX {
            return Err(Halt::Lost);
        }
        memory.main.report_shortage();
        sleep(RETRY_PAUSE).await;
    }
}

/// The first changes that have this sign, and how many bytes were passed to find them.
fn first_part(changes: &[u8], sign: i64) -> (Changes, usize) {
    let (mut part, mut rest) = (Changes::default(), changes);
    while part.as_bytes().len() < PART_BYTES
        && let Some((row, count)) = varint::take_bytes(&mut rest).zip(varint::take_signed(&mut rest))
    {
        if count.signum() == sign {
            part.push(row, count);
        }
    }
    (part, changes.len() - rest.len())
}
