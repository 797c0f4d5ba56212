//! Shares of the gateway's cores and memory, so that one kind of request can't starve another.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Error, Result};

/// What a request may hold of a [`Budget`] for free. So however full that is, a `DROP` or a small query gets through.
const FREE_KIB: usize = 16;

/// A number of threads for work that may take long, away from those that serve sockets.
pub(crate) struct Cores(Arc<Semaphore>);

impl Cores {
    /// One in so many of the machine's, and at least two.
    pub fn share(one_in: usize) -> Cores {
        Cores(
            Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| cores.get() / one_in).max(2)).into(),
        )
    }

    /// A panic fails only its request.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let core = self.0.clone().acquire_owned().await;
        let outcome = tokio::task::spawn_blocking(move || (work(), core).0).await;
        outcome.unwrap_or_else(|error| Err(Error::internal(error)))
    }
}

/// Bytes that all requests of a kind may hold together. Nobody waits for them, since two who did could deadlock.
pub(crate) struct Budget {
    kib: Arc<Semaphore>,
    of: &'static str,
}

/// Given back when it is dropped.
pub(crate) struct Claim<'a> {
    budget: &'a Budget,
    held: OwnedSemaphorePermit,
}

impl Budget {
    pub fn new(bytes: usize, of: &'static str) -> Budget {
        Budget { kib: Semaphore::new(bytes / 1024).into(), of }
    }

    pub fn claim(&self) -> Claim<'_> {
        Claim { budget: self, held: self.kib.clone().try_acquire_many_owned(0).expect("the semaphore is never closed") }
    }
}

impl Claim<'_> {
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        let more = (bytes / 1024).saturating_sub(FREE_KIB + self.held.num_permits());
        let more = self.budget.kib.clone().try_acquire_many_owned(more.try_into().unwrap_or(u32::MAX));
        self.held
            .merge(more.map_err(|_| Error::overloaded(format!("this gateway holds too much {}", self.budget.of)))?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_budget_refuses_all_but_small_claims_until_one_is_dropped() {
        let budget = Budget::new(1 << 20, "test");
        let (mut first, mut second) = (budget.claim(), budget.claim());
        assert!(first.grow_to(1 << 19).is_ok() && first.grow_to((1 << 20) + FREE_KIB * 1024).is_ok());
        assert!(second.grow_to(FREE_KIB * 1024).is_ok() && second.grow_to(1 << 19).is_err());
        drop(first);
        assert!(second.grow_to(1 << 19).is_ok());
    }
}
