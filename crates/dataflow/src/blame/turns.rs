//! Lets one thread at a time go on with a stage that has outgrown its memory, or whose state is in the swap file.
//!
//! What such a stage allocates goes to the swap file. Many threads would evict each other's pages, and wait for each other in
//! the kernel. A runaway would also grow on every lane before any of them had seen enough of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_protocol::engine::Halt;

use super::{Limits, Probe};
use crate::crew::waiting;

/// How often a lane that waits looks whether it may go on.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A lane needs the turn once it has spent this long on paging, between two charges of its CPU time.
pub(super) const PAGING_NANOS_MAX: u64 = 500_000;

/// A thread keeps it until its task ends. One that the holder may be waiting for never waits for the turn, so each gets it in the end.
pub struct Turn(Arc<Limits>);

impl Turn {
    /// Waits for the turn. It gives none if the stage fits in its room, and the lane hardly pages.
    pub fn wait_if_needed(limits: &Arc<Limits>, probe: &Probe) -> Result<Option<Turn>, Halt> {
        let is_paging = probe.paging_nanos.load(Relaxed) > PAGING_NANOS_MAX;
        while is_paging || limits.allocated.load(Relaxed).max(0) as u64 > limits.memory_room.load(Relaxed) {
            if limits.interrupted.load(Relaxed) {
                return Err(Halt::Interrupted);
            } else if !limits.is_turn_taken.swap(true, Relaxed) {
                return Ok(Some(Turn(limits.clone())));
            } else if probe.is_in_the_way.load(Relaxed) {
                break;
            }
            probe.is_waiting.store(true, Relaxed);
            waiting(|| std::thread::sleep(POLL_INTERVAL));
            probe.is_waiting.store(false, Relaxed);
        }
        Ok(None)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.is_turn_taken.store(false, Relaxed);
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
    fn a_thread_that_has_locked_a_shared_lane_does_not_wait_for_the_turn() {
        let (limits, probe) = (Arc::new(Limits::new(Duration::ZERO, 2)), Probe::default());
        limits.allocated.store(1, Relaxed);
        let _turn = Turn::wait_if_needed(&limits, &Probe::default());
        assert!(matches!(probe.in_the_way(|| Turn::wait_if_needed(&limits, &probe)), Ok(None)));
    }
}
