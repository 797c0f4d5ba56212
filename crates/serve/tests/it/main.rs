//! The HTTP interface, against a whole cluster in this process.

mod access;
mod changes;
mod clocks;
mod cluster;
mod connections;
mod constraints;
mod hidden_rows;
mod ingest;
mod instants;
mod limits;
mod live;
mod members;
mod old_batches;
mod one_off;
mod postgres;
mod reads;
mod resting;
mod retained;
mod row_security;
mod schemas;
mod sql;
mod subscribe;
mod time_zones;
mod writes;
