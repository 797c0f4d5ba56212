//! What bounds the state of a plan.
//!
//! One analysis finds the columns that have a [`Frontier`](freshet_plan::Frontier). The workers use it to forget what no later
//! row can need, the binder to close windows, and [`StateBounds`] to tell users which views grow.

mod frontiers;
mod graph;
mod growth;
mod joins;
mod monotonic;
mod spatial;

pub use self::spatial::{BEFORE_PERIOD_ENDS, BOXES_MEET, SPATIAL_PREDICATES, Surroundings, period_end, spatial_sides};
pub use frontiers::Frontiers;
pub use graph::GraphFrontiers;
pub use growth::{Bound, StateBounds, ViewState};
pub use monotonic::{rises_with, value_at};
