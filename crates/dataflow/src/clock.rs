//! The clock by which the engine measures its own work. The measurements steer the cluster: they size epochs, and move vnodes.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static SIMULATED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// For a simulation: from now on, `step` passes between two readings on this thread. So its engines measure the same costs
/// on any machine, at any load.
pub fn simulate_clock(step: Duration) {
    SIMULATED.set(Some((Instant::now(), step)));
}

pub fn now() -> Instant {
    let Some((now, step)) = SIMULATED.get() else { return Instant::now() };
    SIMULATED.set(Some((now + step, step)));
    now
}
