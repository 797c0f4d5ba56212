//! Tokio's watch channel, but its receivers are woken in the order in which they began to wait.
//!
//! Tokio puts each waiter on one of eight lists at random, and its stable interface takes no seed. A simulation would then
//! differ from run to run. So use this channel wherever several futures may wait at once.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

pub use tokio::sync::watch::Ref;
use tokio::sync::watch::error::RecvError;
use tokio::sync::{Notify, watch};

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

#[derive(Default)]
pub struct Sender<T> {
    value: watch::Sender<T>,
    /// It is dropped after `value`, so those whom it wakes find the channel closed.
    waiters: WakeOnDrop,
}

#[derive(Default)]
struct WakeOnDrop(Arc<Notify>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        Sender { value: watch::Sender::new(value), waiters: WakeOnDrop::default() }
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { value: self.value.subscribe(), waiters: self.waiters.0.clone() }
    }

    pub fn receiver_count(&self) -> usize {
        self.value.receiver_count()
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let is_modified = self.value.send_if_modified(modify);
        if is_modified {
            self.waiters.0.notify_waiters();
        }
        is_modified
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.value.send_modify(modify);
        self.waiters.0.notify_waiters();
    }

    pub fn send_replace(&self, value: T) -> T {
        let former = self.value.send_replace(value);
        self.waiters.0.notify_waiters();
        former
    }
}

/// The methods that do not wait are those of Tokio's receiver.
pub struct Receiver<T> {
    value: watch::Receiver<T>,
    waiters: Arc<Notify>,
}

impl<T> Receiver<T> {
    /// Waits for a value that it has not seen, and marks that as seen. It fails if the sender is gone and left none.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            // From its creation on, this future hears of every `notify_waiters`, so no change slips past the check.
            let woken = self.waiters.notified();
            if self.value.has_changed().unwrap_or(true) {
                break;
            }
            woken.await;
        }
        self.value.changed().await
    }

    pub async fn wait_for(&mut self, mut will_do: impl FnMut(&T) -> bool) -> Result<(), RecvError> {
        while !will_do(&self.value.borrow_and_update()) {
            self.changed().await?;
        }
        Ok(())
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Receiver { value: self.value.clone(), waiters: self.waiters.clone() }
    }
}

impl<T> Deref for Receiver<T> {
    type Target = watch::Receiver<T>;

    fn deref(&self) -> &Self::Target {
        &self.value
    }
}

impl<T> DerefMut for Receiver<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.value
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn waiters_are_woken_in_order() {
        let sender = Sender::new(0);
        let wait = |number| {
            let mut receiver = sender.subscribe();
            async move { receiver.changed().await.map(|()| number).unwrap() }
        };
        let mut waiters = FuturesUnordered::from_iter((0..20).map(wait));
        assert_eq!(waiters.next().now_or_never(), None);
        sender.send_replace(1);
        assert_eq!(waiters.collect::<Vec<_>>().await, Vec::from_iter(0..20));
    }

    #[test]
    fn no_change_and_no_end_is_missed_across_threads() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for _ in 0..200 {
            let (sender, mut receiver) = channel(0);
            std::thread::spawn(move || (0..100).for_each(|_| sender.send_modify(|count| *count += 1)));
            runtime.block_on(async {
                receiver.wait_for(|count| *count == 100).await.unwrap();
                receiver.changed().await.unwrap_err();
            });
        }
    }
}
