//! What the leader measures for the [planner](crate::planner). Nothing here decides anything.

mod load;
mod offered;
mod speeds;
mod vnodes;

use std::time::Duration;

pub use load::{LoadMeter, Sighting};
pub use offered::OfferMeter;
pub use speeds::{Pace, Runner, relative_speeds};
pub use vnodes::VnodeCosts;

/// A mean that forgets. It is the plain mean of all that it has been given until that spans its memory.
#[derive(Clone, Copy, Default)]
struct Average {
    value: f64,
    span: Duration,
}

impl Average {
    fn add(&mut self, latest: f64, elapsed: Duration, memory: Duration) {
        self.span = (self.span + elapsed).min(memory);
        if !elapsed.is_zero() {
            self.value += (latest - self.value) * elapsed.div_duration_f64(self.span).min(1.0);
        }
    }
}
