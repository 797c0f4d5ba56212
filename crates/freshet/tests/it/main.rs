//! The `freshet` binary from outside: real processes, real sockets and real stores.

mod avro;
mod backup;
mod bench;
mod broker;
mod clients;
mod commands;
mod console;
mod durability;
mod faults;
mod kafka;
mod live;
mod loaded;
mod operations;
mod parquet;
mod policies;
mod pools;
mod readme;
mod refusals;
mod replication;
mod runaways;
mod s3;
mod spilling;
mod support;
mod tutorial;
mod upgrade;
