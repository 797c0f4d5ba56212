//! Measures how long the local disk keeps its readers waiting, so that a worker with a bad one can be relieved.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Earlier reads count half after this long.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// Fewer recent blocks than this say nothing about the disk.
const BLOCKS_MIN: f32 = 20.0;

#[derive(Default)]
pub struct Waits(Mutex<Tally>);

#[derive(Default)]
struct Tally {
    /// When each unfinished call began.
    unfinished: Vec<Instant>,
    /// Gives the same for the calls that do not pass through here, as an age.
    other_calls: Option<fn() -> Duration>,
    /// These three fade with time.
    waited_seconds: f32,
    blocks: f32,
    elapsed_seconds: f32,
    reported: Option<Instant>,
}

/// How the disk has lately done.
pub struct Report {
    /// The age of the oldest unfinished call.
    pub longest: Duration,
    /// The share of the time in which it was waited for.
    pub share: f32,
    /// The mean wait for a block, counting those that were in the page cache.
    pub per_block: Option<Duration>,
}

/// Ends a wait even if the call unwinds, as it does when an epoch is interrupted.
struct Wait<'a>(&'a Waits, Instant);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let mut tally = self.0.tally();
        let own = tally.unfinished.iter().position(|since| *since == self.1).expect("it was listed");
        tally.unfinished.swap_remove(own);
        tally.waited_seconds += self.1.elapsed().as_secs_f32();
    }
}

impl Waits {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().expect("bookkeeping can't panic")
    }

    /// Runs a call that may wait for the disk. `blocks` are those that it is the first to ask for.
    pub fn during<T>(&self, blocks: usize, call: impl FnOnce() -> T) -> T {
        let wait = Wait(self, Instant::now());
        {
            let mut tally = self.tally();
            tally.unfinished.push(wait.1);
            tally.blocks += blocks as f32;
        }
        call()
    }

    pub fn include(&self, other_calls: fn() -> Duration) {
        self.tally().other_calls = Some(other_calls);
    }

    pub fn report(&self, now: Instant) -> Report {
        let mut tally = self.tally();
        let elapsed = now - tally.reported.replace(now).unwrap_or(now);
        tally.elapsed_seconds += elapsed.as_secs_f32();
        let Tally { waited_seconds, blocks, elapsed_seconds, .. } = *tally;
        let kept = 0.5_f32.powf(elapsed.div_duration_f32(HALF_LIFE));
        (tally.waited_seconds, tally.blocks) = (waited_seconds * kept, blocks * kept);
        tally.elapsed_seconds *= kept;
        let ages = tally.unfinished.iter().map(|since| now - *since).chain(tally.other_calls.map(|age| age()));
        Report {
            longest: ages.max().unwrap_or_default(),
            share: (waited_seconds / elapsed_seconds.max(HALF_LIFE.as_secs_f32())).min(1.0),
            per_block: (blocks >= BLOCKS_MIN).then(|| Duration::from_secs_f32(waited_seconds / blocks)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_reported_until_it_ends() {
        let (waits, minute) = (Waits::default(), Duration::from_secs(60));
        waits.during(1, || assert!(waits.report(Instant::now() + minute).longest >= minute));
        assert_eq!(waits.report(Instant::now() + minute).longest, Duration::ZERO);
    }

    #[test]
    fn hung_swap_file_is_reported() {
        let waits = Waits::default();
        waits.include(|| Duration::from_secs(9));
        assert_eq!(waits.report(Instant::now()).longest, Duration::from_secs(9));
    }
}
