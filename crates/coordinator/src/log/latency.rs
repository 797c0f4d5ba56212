//! How long a coordinator's requests to the store lately took, so that the one with the better access can lead.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// A mean is taken of so many requests in a row.
const WINDOW: usize = 12;
/// A standby makes so many in a few seconds, which is longer than a leader takes to make a window's worth.
const SAMPLES: usize = 64;
/// A longer request counts as this, so that one hiccup does not make a slow store.
const SAMPLE_MAX: Duration = Duration::from_millis(300);

#[derive(Clone, Default)]
pub struct Latency(Arc<Mutex<VecDeque<Duration>>>);

impl Latency {
    fn samples(&self) -> MutexGuard<'_, VecDeque<Duration>> {
        self.0.lock().expect("sampling does not panic")
    }

    pub async fn time<T>(&self, request: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let answer = request.await;
        let mut samples = self.samples();
        samples.push_front(began.elapsed().min(SAMPLE_MAX));
        samples.truncate(SAMPLES);
        answer
    }

    /// The mean of each window, newest first.
    fn means(&self) -> Vec<Duration> {
        self.samples().make_contiguous().windows(WINDOW).map(|it| it.iter().sum::<Duration>() / WINDOW as u32).collect()
    }

    /// `None` until there have been enough requests to tell.
    pub fn latest(&self) -> Option<Duration> {
        self.means().first().copied()
    }

    /// When a store has been slow for all, a standby sees the end of that before the leader does. This outlasts the gap.
    pub fn worst(&self) -> Option<Duration> {
        self.means().into_iter().max()
    }
}
