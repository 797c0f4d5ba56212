//! Each operator is run on random changes, and compared at every epoch with its definition.

mod cluster;
mod data;
mod join;
mod top;
mod window;
