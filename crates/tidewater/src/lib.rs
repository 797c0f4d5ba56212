//! Tidewater, the reference workload, which models a freight company's trucks, port gates and shipments.
//!
//! Every event is a pure function of a seed and its sequence number. So any producer can generate any part of the
//! stream, and a checker can generate it again. Start at [`Fleet`] for the events, and at [`Mix`] for the SQL. The
//! engine must never depend on this crate, except in its tests.

mod batches;
mod bi;
pub mod columns;
mod dimensions;
mod encode;
mod fleet;
mod mix;
mod random;
pub mod standard;

pub use batches::{Share, Table};
pub use encode::{to_arrow, to_csv, to_ndjson};
pub use fleet::{CARGO, Event, Fleet, KINDS, Move, Ping, REGIONS, STATUSES, Shipment, sizes, time};
pub use mix::{Mix, View};
