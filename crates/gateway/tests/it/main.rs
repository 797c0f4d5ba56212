//! The HTTP interface, against a whole cluster in this process.

mod cluster;
mod connections;
mod ingest;
mod sql;
mod subscribe;
