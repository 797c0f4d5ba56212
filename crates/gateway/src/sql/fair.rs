//! Permits that all clients' statements draw on, given out so that no few clients can keep the others waiting.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// How many of the spare permits one client may hold.
const SPARES_EACH: usize = 2;

pub(crate) struct Permits {
    common: Arc<Semaphore>,
    /// For when the common ones are all taken.
    spare: Arc<Semaphore>,
}

/// One client's place at one kind of [`Permits`].
pub(crate) struct Share {
    /// Only its holder waits for a common permit, so the clients get them in rotation, however many each asks for.
    queue: Mutex<()>,
    spares: Arc<Semaphore>,
}

pub(crate) struct Permit {
    _permit: OwnedSemaphorePermit,
    _spare: Option<OwnedSemaphorePermit>,
}

impl Default for Share {
    fn default() -> Share {
        Share { queue: Mutex::default(), spares: Semaphore::new(SPARES_EACH).into() }
    }
}

impl Permits {
    pub fn new(common: usize, spare: usize) -> Permits {
        Permits { common: Semaphore::new(common).into(), spare: Semaphore::new(spare).into() }
    }

    pub fn try_take(&self, share: &Share) -> Option<Permit> {
        let take = |permits: &Arc<Semaphore>| permits.clone().try_acquire_owned().ok();
        let common = take(&self.common).map(|_permit| Permit { _permit, _spare: None });
        common.or_else(|| Some(Permit { _spare: Some(take(&share.spares)?), _permit: take(&self.spare)? }))
    }

    pub async fn take(&self, share: &Share) -> Permit {
        let take = async |permits: &Arc<Semaphore>| permits.clone().acquire_owned().await.expect("it is never closed");
        let common = async {
            let _first_in_queue = share.queue.lock().await;
            Permit { _permit: take(&self.common).await, _spare: None }
        };
        let spare = async { Permit { _spare: Some(take(&share.spares).await), _permit: take(&self.spare).await } };
        tokio::select! {
            biased;
            permit = common => permit,
            permit = spare => permit,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_few_clients_can_not_take_all_permits() {
        let (permits, shares) = (Permits::new(10, 3 * SPARES_EACH), [(); 3].map(|()| Share::default()));
        let all = |share| Vec::from_iter(std::iter::from_fn(|| permits.try_take(share)));
        let held = [all(&shares[0]), all(&shares[1])];
        assert_eq!(held.each_ref().map(Vec::len), [10 + SPARES_EACH, SPARES_EACH]);
        assert!(permits.take(&shares[0]).now_or_never().is_none());
        assert!(permits.take(&shares[2]).now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_client_waits_for_only_one_request_of_another() {
        let (permits, greedy, modest) = (Permits::new(1, 0), Share::default(), Share::default());
        let held = permits.take(&greedy).await;
        let mut waiting = [&greedy, &greedy, &greedy, &modest].map(|share| Box::pin(permits.take(share)));
        for request in &mut waiting {
            assert!(poll!(request).is_pending());
        }
        drop(held);
        assert!(poll!(&mut waiting[0]).is_ready());
        assert!(poll!(&mut waiting[1]).is_pending());
        assert!(poll!(&mut waiting[3]).is_ready());
    }
}
