//! Notices a disk that has hung under the swap file, or is so slow that it might as well have.
//!
//! The threads that wait for it are in a signal handler, and can't report that themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// A stall ends when the disk has finished so many calls. A spinning disk takes about a second for them.
const CALLS_PER_STALL: usize = 100;

#[derive(Default)]
pub struct DiskCalls {
    begun: AtomicUsize,
    finished: AtomicUsize,
    /// Since when each look has found a call unfinished, and how many had finished by then.
    stall: Mutex<Option<(Instant, usize)>>,
}

impl DiskCalls {
    /// It may be used in a signal handler.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Relaxed);
        let result = call();
        self.finished.fetch_add(1, Relaxed);
        result
    }

    /// For how long the disk has been waited for, and has done next to nothing. It must be asked several times a second.
    pub fn stalled_for(&self, now: Instant) -> Duration {
        let mut stall = self.stall.lock().unwrap_or_else(PoisonError::into_inner);
        let finished = self.finished.load(Relaxed);
        let lasting = stall.filter(|(_, before)| finished - before < CALLS_PER_STALL);
        *stall = (self.begun.load(Relaxed) > finished).then(|| lasting.unwrap_or((now, finished)));
        stall.map_or(Duration::ZERO, |(since, _)| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stall after ten seconds in which one call is unfinished, and so many others finish in each.
    fn stalled_seconds(calls_per_second: usize) -> u64 {
        let (calls, start) = (DiskCalls::default(), Instant::now());
        let look = |second| {
            (0..calls_per_second).for_each(|_| calls.during(|| ()));
            calls.stalled_for(start + Duration::from_secs(second))
        };
        let stall = calls.during(|| (0..=10).map(look).max());
        assert_eq!(look(11), Duration::ZERO);
        stall.unwrap().as_secs()
    }

    #[test]
    fn hung_swap_file_and_slow_swap_file_are_told_from_a_busy_one() {
        assert_eq!([0, 2, 200].map(stalled_seconds), [10, 10, 0]);
    }
}
