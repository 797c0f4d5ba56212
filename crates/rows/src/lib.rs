//! Rows with signed counts: as columns to compute on, and as bytes to hash, order, send and keep.

mod batch;

pub use batch::Batch;
