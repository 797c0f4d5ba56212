//! Divides an epoch's changes, for a live query that needs too many of them to copy at once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_rows::{Changes, varint};
use tokio::time::{Instant, sleep};

use super::instance::Halt;
use super::memory::{BLAMELESS_BYTES_MAX, RETRY_PAUSE, ROOM_WAIT_MAX};
use crate::channel::{Memory, OVERDRAFT_FOR_DELTAS_BYTES};
use crate::{Delta, Shared, compute, lock};

/// A part ends with the change that takes it past this.
const PART_BYTES: usize = 512 << 10;
/// About what a query takes to select from a part, and to apply that.
pub(super) const WORKING_BYTES: usize = 8 * PART_BYTES;
/// Recent changes, such as those that a step has made, are let go within this time, if their subscribers are prompt.
const RELEASE_TIME: Duration = Duration::from_secs(6);
/// A step waits no longer than this for the others, however many there are.
const STEP_WAIT_MAX: Duration = Duration::from_secs(30);

/// All changes of a query's source in one epoch.
pub(super) struct WholeEpoch {
    pub changes: Bytes,
    /// The size of those that the query needs.
    pub selected_bytes: usize,
    /// It has their claim on memory, if they were read from the workers for the occasion.
    pub _loaded: Option<Arc<Delta>>,
}

/// The steps in which queries take in a [`WholeEpoch`].
#[derive(Default)]
pub(super) struct LargeSteps(Mutex<Activity>);

#[derive(Default)]
struct Activity {
    under_way: usize,
    /// When the last one ended that had made many changes.
    ended: Option<Instant>,
    /// When one last looked for room in vain.
    waited: Option<Instant>,
}

/// One of the [`LargeSteps`], with the memory for the changes that it makes.
pub(super) struct LargeStep<'a> {
    steps: &'a LargeSteps,
    memory: Claim,
}

impl LargeSteps {
    pub fn are_under_way(&self) -> bool {
        lock(&self.0).under_way > 0
    }

    pub fn are_waiting(&self) -> bool {
        lock(&self.0).waited.is_some_and(|waited| waited.elapsed() < RELEASE_TIME)
    }

    /// Claims so many bytes in advance. Steps that do not fit together take turns, since each would otherwise get halfway.
    /// If no room comes, it begins without a claim, since it may need less than it expects.
    pub async fn begin(&self, memory: &Memory, bytes: usize) -> LargeStep<'_> {
        let (mut claim, began) = (memory.main.claim(), Instant::now());
        loop {
            {
                let mut activity = lock(&self.0);
                let is_alone = activity.under_way == 0;
                let spare = if is_alone { WORKING_BYTES } else { OVERDRAFT_FOR_DELTAS_BYTES };
                let fits = memory.can_overdraw_by(bytes + spare);
                let may_get_room =
                    !is_alone || activity.ended.map_or(began, |it| it.max(began)).elapsed() < RELEASE_TIME;
                if fits || bytes <= BLAMELESS_BYTES_MAX || !may_get_room || began.elapsed() >= STEP_WAIT_MAX {
                    claim.force(if fits { bytes } else { 0 });
                    activity.under_way += 1;
                    return LargeStep { steps: self, memory: claim };
                }
                activity.waited = Some(Instant::now());
            }
            memory.main.report_shortage();
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl LargeStep<'_> {
    /// Makes its claim cover at least so many bytes.
    pub fn cover(&mut self, bytes: usize) {
        self.memory.force(self.memory.bytes().max(bytes));
    }
}

impl Drop for LargeStep<'_> {
    fn drop(&mut self) {
        let mut activity = lock(&self.steps.0);
        activity.under_way -= 1;
        if self.memory.bytes() > BLAMELESS_BYTES_MAX {
            activity.ended = Some(Instant::now());
        }
    }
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

#[cfg(test)]
mod tests {
    use freshet_limits::Budget;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_gateway_restarts_live_query() {
        let (steps, memory) = (LargeSteps::default(), Memory::new(Budget::new(96 << 20)));
        let (mut rows_and_epoch, mut changes) = (memory.main.claim(), memory.main.claim());
        rows_and_epoch.force(104 << 20);
        let first = steps.begin(&memory, 40 << 20).await;
        let mut second = std::pin::pin!(steps.begin(&memory, 40 << 20));
        assert!(timeout(2 * RELEASE_TIME, &mut second).await.is_err(), "both would get halfway");
        drop(first);
        changes.force(40 << 20);
        assert!(timeout(RELEASE_TIME / 2, &mut second).await.is_err(), "the first one's subscriber has yet to read");
        drop(changes);
        assert_eq!(second.await.memory.bytes(), 40 << 20);
    }
}
