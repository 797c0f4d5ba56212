//! Bounds the time that swapping takes.
//!
//! Work that goes over its pages in order reads each a few times. Work that jumps about in more pages than fit, such as a
//! large hash table, misses at nearly every step, and would hold up its pool for many minutes. So misses are allowed in proportion
//! to the pages that are used. Beyond that, the limit on resident pages rises until the work gets on.

use std::time::{Duration, Instant};

/// About what a miss takes if the kernel has the page in its cache.
const MISS_TIME: Duration = Duration::from_micros(40);
/// So many misses are allowed at once, and so many more for each page and each second.
const MISSES_AT_ONCE: f64 = 200_000.0;
const MISSES_PER_PAGE: f64 = 6.0;
const MISSES_PER_SECOND: f64 = 2000.0;
/// So many other threads can be served beside one without slowing it much.
const UNHINDERED_THREADS: usize = 3;
/// The limit rises by half of what it has risen so far, but at least by this much. It may do so again after so many misses.
const RISE_BYTES_MIN: usize = 16 << 20;
const MISSES_PER_RISE: f64 = 20_000.0;
/// Once misses are rare again, it sinks at this pace.
const SINKING_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

pub struct Thrashing {
    misses_left: f64,
    extra_bytes: usize,
    reviewed: Instant,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Since the last review.
    pub misses: usize,
    pub new_pages: usize,
    pub stored_pages: usize,
    /// How far the resident pages are past their ordinary limit.
    pub excess_bytes: usize,
}

/// For how many misses a wait for the disk counts. So thrashing lasts no longer on a slow disk than on a fast one.
pub fn misses_in(wait: Duration) -> usize {
    (wait.as_micros() / MISS_TIME.as_micros()) as usize
}

/// For how many misses one counts while so many other threads are being served. They all wait for each other in the kernel,
/// which changes a process's mappings one at a time.
pub fn misses_beside(others: usize) -> usize {
    others.saturating_sub(UNHINDERED_THREADS).max(1)
}

impl Thrashing {
    pub fn new(now: Instant) -> Self {
        Self { misses_left: MISSES_AT_ONCE, extra_bytes: 0, reviewed: now }
    }

    /// How far the resident pages may pass their ordinary limit from now on.
    pub fn extra_bytes(&mut self, now: Instant, usage: Usage) -> usize {
        let seconds = (now - std::mem::replace(&mut self.reviewed, now)).as_secs_f64();
        let earned = usage.new_pages as f64 * MISSES_PER_PAGE + seconds * MISSES_PER_SECOND;
        let most = MISSES_AT_ONCE + (usage.stored_pages + usage.new_pages) as f64 * MISSES_PER_PAGE;
        self.misses_left = (self.misses_left + earned).min(most) - usage.misses as f64;
        if self.misses_left < 0.0 {
            self.misses_left = MISSES_PER_RISE;
            // While runs of pages are scarce, the resident ones stay short of their limit.
            let risen = self.extra_bytes.max(usage.excess_bytes);
            self.extra_bytes = risen + RISE_BYTES_MIN.max(risen / 2);
        } else if self.misses_left > 2.0 * MISSES_PER_RISE {
            self.extra_bytes = self.extra_bytes.saturating_sub((seconds * SINKING_BYTES_PER_SECOND) as usize);
        }
        if usage.stored_pages == 0 && usage.excess_bytes == 0 {
            (self.misses_left, self.extra_bytes) = (MISSES_AT_ONCE, 0);
        }
        self.extra_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGES: usize = 100_000;

    #[test]
    fn the_limit_rises_only_while_the_same_pages_are_missed_again_and_again() {
        let (mut now, mut excess_bytes) = (Instant::now(), 0);
        let mut thrashing = Thrashing::new(now);
        let mut play = |seconds, misses, new_pages| {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                excess_bytes =
                    thrashing.extra_bytes(now, Usage { misses, new_pages, stored_pages: PAGES, excess_bytes });
            }
            excess_bytes
        };
        assert_eq!(play(100, 30_000, PAGES / 10), 0);
        assert_eq!(play(25, 30_000, 0), 0);
        assert!(play(12, 30_000, 0) > 256 << 20);
        assert_eq!(play(600, 0, 0), 0);
    }

    #[test]
    fn thrashing_ends_as_soon_on_a_slow_disk() {
        for miss in [100, 1000, 10_000].map(Duration::from_micros) {
            let began = Instant::now();
            let mut thrashing = Thrashing::new(began);
            let usage = Usage { misses: 1 + misses_in(miss), stored_pages: PAGES, ..Usage::default() };
            let mut times = (1..).map(|number| miss * number).take_while(|time| time.as_secs() < 30);
            assert!(times.any(|time| thrashing.extra_bytes(began + time, usage) > 0), "{miss:?}");
        }
    }

    #[test]
    fn the_limit_goes_on_rising_although_it_is_not_quite_used() {
        let now = Instant::now();
        let mut thrashing = Thrashing::new(now);
        let usage = Usage { misses: 30_000, stored_pages: PAGES, ..Usage::default() };
        assert!((0..20).any(|_| thrashing.extra_bytes(now, usage) > 256 << 20));
    }

    #[test]
    fn swapping_runaway_holds_up_pool_no_longer_for_having_many_threads() {
        let rises = |others| {
            let usage = Usage { misses: 50_000 * misses_beside(others), stored_pages: PAGES, ..Usage::default() };
            let now = Instant::now();
            Thrashing::new(now).extra_bytes(now, usage) > 0
        };
        assert!(!rises(0) && !rises(UNHINDERED_THREADS) && rises(31));
    }
}
