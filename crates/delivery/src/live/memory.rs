//! Decides whether a live query that needs more memory gets it, waits for it, or is too costly.
//!
//! The budget is shared with the views' changes and snapshots, which fill it now and then. That is no query's fault, so it
//! waits, or starts afresh. It is too costly only if it is large itself: beyond one query's share, or among the large ones
//! when the live queries alone need more than the whole budget.

use std::sync::Arc;
use std::time::Duration;

use freshet_limits::Claim;
use tokio::time::{Instant, sleep};

use crate::{Shared, lock};

/// One query may hold one in so many of the budget's bytes.
const MEMORY_SHARE: usize = 2;
/// A query is never large with up to the first of these sizes, and always with more than the second. In between, it
/// depends on how many queries there are.
const SMALL_BYTES_MAX: usize = 64 << 10;
pub(super) const BLAMELESS_BYTES_MAX: usize = 4 << 20;
/// The live queries have this much whatever else the budget holds. Small ones may also overdraw it by this much.
const RESERVE_BYTES: usize = 8 << 20;
/// Long enough for stalled readers to be cut off.
pub(super) const ROOM_WAIT_MAX: Duration = Duration::from_secs(3);
/// A query that is not to blame waits this long if even the overdraft is full.
const OVERDRAFT_WAIT_MAX: Duration = Duration::from_secs(30);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Why a query does not get the memory.
#[derive(Debug, PartialEq)]
pub(super) enum Denied {
    /// It needs more than it may have.
    TooCostly,
    /// Changes, snapshots and messages have held the memory for too long. It must let go of its own, and try again.
    Crowded,
}

/// A lack of memory that a query has waited for in vain. Those that come soon after it need not wait again.
#[derive(Clone, Copy)]
pub(super) struct Shortage {
    began: Instant,
    overdrawn: Instant,
}

/// A live query's claim on the gateway's memory.
pub(super) struct QueryMemory {
    shared: Arc<Shared>,
    held: Claim,
    wanted: Claim,
    /// The query has run, so the size of its rows is known.
    is_established: bool,
}

impl QueryMemory {
    pub fn new(shared: &Arc<Shared>, is_established: bool) -> QueryMemory {
        let (held, wanted) = (shared.memory.main.claim(), shared.live.wanted_memory.claim());
        QueryMemory { shared: shared.clone(), held, wanted, is_established }
    }

    pub fn bytes(&self) -> usize {
        self.held.bytes()
    }

    /// The most that one query may hold.
    pub fn bytes_max(&self) -> usize {
        self.held.budget().capacity() / MEMORY_SHARE
    }

    /// Notes that it has the size of the query's rows, which this claim counts.
    pub fn establish(&mut self, rows: &mut Claim) {
        self.is_established = true;
        rows.force(self.bytes());
    }

    /// For memory that is already allocated.
    pub fn force(&mut self, bytes: usize) {
        self.held.force(bytes);
        self.wanted.force(bytes);
    }

    /// Waits for room. A query that is to blame for the shortage waits only for `patience`. Any other overdraws the budget in
    /// the end, since that may be full of results and changes which are let go only when the waiting queries have gone on.
    /// Once the queries have half of the budget, the large ones keep within the overdraft.
    pub async fn resize(&mut self, bytes: usize, patience: Duration) -> Result<(), Denied> {
        if bytes > self.bytes_max() {
            return Err(Denied::TooCostly);
        }
        self.wanted.force(bytes);
        let (mut began, mut blamed_since) = (None, None);
        while self.held.resize(bytes).is_err() {
            let main = self.held.budget();
            let is_slight = main.claimed() + bytes - self.bytes() <= main.capacity() + RESERVE_BYTES;
            if self.wanted.budget().claimed() <= RESERVE_BYTES || is_slight && !self.is_large() {
                self.held.force(bytes);
                break;
            }
            if !self.is_to_blame() {
                blamed_since = None;
                let fits_overdraft = self.shared.memory.can_overdraw_by(bytes - self.bytes());
                let mut shortage = lock(&self.shared.live.shortage);
                let ongoing = shortage.filter(|it| it.overdrawn.elapsed() < ROOM_WAIT_MAX);
                let began = *began.get_or_insert(ongoing.map_or_else(Instant::now, |it| it.began));
                if began.elapsed() >= if fits_overdraft { ROOM_WAIT_MAX } else { OVERDRAFT_WAIT_MAX } {
                    if !fits_overdraft && self.wanted.budget().claimed() > self.bytes_max() && self.is_large() {
                        return Err(Denied::Crowded);
                    }
                    *shortage = Some(Shortage { began, overdrawn: Instant::now() });
                    self.held.force(bytes);
                    break;
                }
            } else if blamed_since.get_or_insert_with(Instant::now).elapsed() >= patience {
                return Err(Denied::TooCostly);
            }
            Box::pin(sleep(RETRY_PAUSE)).await;
        }
        Ok(())
    }

    /// Whether a shortage of memory is due to the live queries, and this is one of the large ones. One that has run is
    /// judged by the queries' rows alone, and not by what they need for a moment.
    pub fn is_to_blame(&self) -> bool {
        let queries = if self.is_established { &self.shared.live.rows_memory } else { self.wanted.budget() };
        queries.claimed() > self.held.budget().capacity() && self.is_large()
    }

    fn is_large(&self) -> bool {
        let equal_share = self.bytes_max() / self.shared.live.len().max(1);
        self.wanted.bytes() > equal_share.clamp(SMALL_BYTES_MAX, BLAMELESS_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;
    use std::task::{Context, Poll};

    use freshet_limits::Budget;
    use freshet_net::{Clock, Event, Network, Transport};
    use freshet_protocol::{Message, Peer, Timestamp};
    use freshet_store::Store;

    use super::*;

    struct Silence;

    impl Transport for Silence {
        fn send(&mut self, _: &Peer, _: Message) {}

        fn close(&mut self, _: &Peer) {}

        fn poll_event(&mut self, _: &mut Context<'_>) -> Poll<Event> {
            Poll::Pending
        }
    }

    #[tokio::test(start_paused = true)]
    async fn live_query_is_ended_for_others() {
        let store = Store::over(Arc::new(object_store::memory::InMemory::new()), 0);
        let clock = Clock::Simulated { origin: Timestamp(0), at: Instant::now() };
        let (uplink, _) = freshet_uplink::connect("g".into(), store, Network::over(Silence), clock);
        let shared = crate::start(uplink, NonZeroU32::MAX, Budget::new(96 << 20)).0.0;
        let [mut first, mut second, mut third] = [(); 3].map(|()| QueryMemory::new(&shared, false));
        let mut changes = shared.memory.main.claim();
        first.force(30 << 20);
        second.force(30 << 20);

        changes.force(60 << 20);
        assert_eq!(second.resize(31 << 20, ROOM_WAIT_MAX).await, Ok(()));
        changes.force(100 << 20);
        assert_eq!(second.resize(32 << 20, ROOM_WAIT_MAX).await, Err(Denied::Crowded));
        changes.force(0);
        assert_eq!(third.resize(40 << 20, ROOM_WAIT_MAX).await, Err(Denied::TooCostly));

        drop(third);
        let (mut restarting, mut rows) = (QueryMemory::new(&shared, true), shared.live.rows_memory.claim());
        rows.force(75 << 20);
        assert_eq!(restarting.resize(40 << 20, ROOM_WAIT_MAX).await, Ok(()), "the rows of all queries fit");
        rows.force(100 << 20);
        assert_eq!(restarting.resize(41 << 20, ROOM_WAIT_MAX).await, Err(Denied::TooCostly));
    }
}
