//! Lets one lane at a time go on with a stage that has outgrown its memory, or whose state is in the swap file.
//!
//! What such a stage allocates goes to the swap file. Many lanes would evict each other's pages, and wait for each other in
//! the kernel. A runaway would also grow on every lane before any of them had seen enough of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_protocol::engine::Halt;

use super::{Limits, Probe, thread_cpu_time};

/// How often a lane that waits looks whether it may go on.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A lane needs the turn once it has spent this long on paging, between two charges of its CPU time.
pub(super) const PAGING_NANOS_MAX: u64 = 500_000;

#[derive(Default)]
pub struct Turns {
    is_taken: AtomicBool,
    cpu_nanos: AtomicU64,
}

/// A lane keeps it until its run ends. No lane waits for another in any other way, so each gets it in the end.
pub struct Turn {
    limits: Arc<Limits>,
    /// By the thread's CPU clock.
    began: Duration,
}

impl Turn {
    /// Waits for the turn. It gives none if the stage fits in its room, and the lane hardly pages.
    pub fn wait_if_needed(limits: &Arc<Limits>, probe: &Probe) -> Result<Option<Turn>, Halt> {
        let is_paging = probe.paging_nanos.load(Relaxed) > PAGING_NANOS_MAX;
        while is_paging || limits.allocated.load(Relaxed).max(0) as u64 > limits.memory_room.load(Relaxed) {
            if limits.interrupted.load(Relaxed) {
                return Err(Halt::Interrupted);
            } else if !limits.turns.is_taken.swap(true, Relaxed) {
                return Ok(Some(Turn { limits: limits.clone(), began: thread_cpu_time() }));
            }
            probe.is_waiting.store(true, Relaxed);
            std::thread::sleep(POLL_INTERVAL);
            probe.is_waiting.store(false, Relaxed);
        }
        Ok(None)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let turns = &self.limits.turns;
        turns.cpu_nanos.fetch_add(thread_cpu_time().saturating_sub(self.began).as_nanos() as u64, Relaxed);
        turns.is_taken.store(false, Relaxed);
    }
}

impl Limits {
    /// The CPU time of the turns since the last call. Having waited for it is no sign of a slow processor.
    pub fn take_cpu_time_in_turns(&self) -> Duration {
        Duration::from_nanos(self.turns.cpu_nanos.swap(0, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::super::watchdog::own_cpu_clock;
    use super::*;

    #[test]
    fn swapping_runaway_holds_up_pool_no_longer_since_one_lane_goes_on_at_a_time() {
        let limits = Arc::new(Limits::new(Duration::ZERO, 32));
        let gets_turn_after = |event: &mut dyn FnMut()| {
            limits.allocated.store(101, Relaxed);
            std::thread::scope(|scope| {
                let lane =
                    scope.spawn(|| Turn::wait_if_needed(&limits, &Probe::default()).ok().map(|turn| turn.is_some()));
                std::thread::sleep(2 * POLL_INTERVAL);
                assert!(!lane.is_finished());
                event();
                lane.join().unwrap()
            })
        };
        limits.begin_stage(100, false, false);
        assert!(matches!(Turn::wait_if_needed(&limits, &Probe::default()), Ok(None)));
        limits.allocated.store(101, Relaxed);
        let mut first = Turn::wait_if_needed(&limits, &Probe::default()).ok();
        assert_eq!(gets_turn_after(&mut || limits.allocated.store(100, Relaxed)), Some(false));
        assert_eq!(gets_turn_after(&mut || limits.interrupted.store(true, Relaxed)), None);
        limits.interrupted.store(false, Relaxed);
        assert_eq!(gets_turn_after(&mut || first = None), Some(true));
    }

    /// A step is small enough for its room, however much of the state that it touches has been swapped out.
    #[test]
    fn threaded_flush_passes_memory_never_since_a_lane_that_pages_takes_the_turn() {
        let (limits, probe) = (Arc::new(Limits::new(Duration::ZERO, 32)), Probe::default());
        limits.begin_stage(100, false, false);
        probe.paging_nanos.store(2 * PAGING_NANOS_MAX, Relaxed);
        assert!(matches!(Turn::wait_if_needed(&limits, &probe), Ok(Some(_))));
    }

    /// Lanes that wait in other views' operators used to outvote the one that was stuck on a dropped view.
    #[test]
    fn drop_waits_for_lanes_that_take_turns_no_more_since_only_the_one_whose_turn_it_is_is_working() {
        let (limits, probes) = (Arc::new(Limits::new(Duration::ZERO, 2)), [Probe::default(), Probe::default()]);
        probes.iter().for_each(|probe| probe.clock.store(own_cpu_clock(), Relaxed));
        limits.allocated.store(1, Relaxed);
        let turn = Turn::wait_if_needed(&limits, &probes[0]);
        std::thread::scope(|scope| {
            scope.spawn(|| Turn::wait_if_needed(&limits, &probes[1]).is_ok());
            let is_seen_to_wait = (0..10_000).any(|_| {
                std::thread::sleep(Duration::from_millis(1));
                !probes[1].is_working()
            });
            drop(turn);
            assert!(is_seen_to_wait && probes[0].is_working());
        });
        assert!(probes[1].is_working());
    }

    #[test]
    fn the_time_of_all_turns_is_added_up() {
        let (limits, turn_time) = (Arc::new(Limits::new(Duration::ZERO, 2)), Duration::from_millis(1));
        limits.allocated.store(1, Relaxed);
        for _ in 0..2 {
            let (_turn, began) = (Turn::wait_if_needed(&limits, &Probe::default()), thread_cpu_time());
            while thread_cpu_time() < began + turn_time {}
        }
        assert!(limits.take_cpu_time_in_turns() >= 2 * turn_time);
        assert_eq!(limits.take_cpu_time_in_turns(), Duration::ZERO);
    }
}
