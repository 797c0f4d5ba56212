//! Fuzzers. Each makes one case from one seed, so a finding is replayed by its number.
//!
//! - [`queries`] keeps random views under random writes and faults, and compares every epoch with PostgreSQL.
//! - [`expressions`] compares scalar functions with PostgreSQL at the edges of their domains.
//! - [`shapes`] compares spatial functions with PostGIS.
//! - [`decoders`] gives damaged bytes to everything that reads bytes from outside its process.
//!
//! Beside them, [`workloads`] runs queries written by hand, for their answers and their costs.

pub mod campaign;
mod cells;
pub mod decoders;
pub mod expressions;
pub mod postgres;
pub mod queries;
pub mod shapes;
pub mod workloads;
