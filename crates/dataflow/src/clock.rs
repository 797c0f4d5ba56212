//! The clock by which the engine measures its own work. The measurements steer the cluster: they move vnodes, and split teams.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// On the simulated clock, this much passes between two readings.
const SIMULATED_STEP: Duration = Duration::from_micros(10);

thread_local! {
    static SIMULATED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// For a simulation: from now on, the engines on this thread measure the same costs on any machine, at any load.
pub fn simulate_clock() {
    SIMULATED.set(Some(Instant::now()));
}

pub fn now() -> Instant {
    let Some(now) = SIMULATED.get() else { return Instant::now() };
    SIMULATED.set(Some(now + SIMULATED_STEP));
    now
}
