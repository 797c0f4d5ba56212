//! Keeps a producer's batches in order while they are read and decoded side by side.
//!
//! A producer may send a batch before the last one is acknowledged. If the later one is quicker to decode, the
//! coordinator would see a gap and refuse it. So a batch waits for any with a lower number that is in this gateway.
//! This only saves retries: what applies is the coordinator's decision alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::gateway::Sequence;
use tokio::sync::watch;
use tokio::time::timeout;

/// An earlier batch that takes longer is probably stuck on its way here, and may be being sent again.
const TURN_WAIT_MAX: Duration = Duration::from_secs(1);

/// A producer, a batch's number, and something to tell two attempts at it apart.
type Place = (Name, u64, u64);

#[derive(Default)]
pub(crate) struct Turns {
    taken: watch::Sender<BTreeSet<Place>>,
    attempts: AtomicU64,
}

/// Later batches of the producer wait until it is dropped.
pub(crate) struct Turn(Arc<Turns>, Place);

impl Turns {
    pub fn take(self: &Arc<Self>, sequence: &Sequence) -> Turn {
        let place = (sequence.producer.clone(), sequence.first, self.attempts.fetch_add(1, Relaxed));
        // Nobody waits for a place to be taken, so nobody is woken.
        self.taken.send_if_modified(|taken| !taken.insert(place.clone()));
        Turn(self.clone(), place)
    }
}

impl Turn {
    pub async fn come(&self) {
        let Turn(turns, (producer, number, _)) = self;
        let earlier = (producer.clone(), 0, 0)..(producer.clone(), *number, 0);
        let mut taken = turns.taken.subscribe();
        timeout(TURN_WAIT_MAX, taken.wait_for(|taken| taken.range(earlier.clone()).next().is_none())).await.ok();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (producer, ..) = &self.1;
        self.0.taken.send_if_modified(|taken| {
            taken.remove(&self.1);
            taken.range(&self.1..).next().is_some_and(|(later, ..)| later == producer)
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_batch_waits_only_for_lower_numbers_of_its_own_producer() {
        let turns = Arc::<Turns>::default();
        let take = |producer: &str, seq| turns.take(&Sequence { producer: producer.into(), first: seq, last: seq });
        let (second, first, again, other) = (take("a", 2), take("a", 1), take("a", 1), take("b", 2));
        assert!([&first, &again, &other].iter().all(|turn| turn.come().now_or_never().is_some()));
        let mut waiting = Box::pin(second.come());
        drop(first);
        assert!(futures::poll!(&mut waiting).is_pending());
        drop(again);
        assert!(futures::poll!(&mut waiting).is_ready());
    }
}
