//! The `freshet` binary from outside: real processes, real sockets and real stores.

mod bench;
mod broker;
mod clients;
mod commands;
mod console;
mod durability;
mod faults;
mod kafka;
mod operations;
mod readme;
mod refusals;
mod s3;
mod support;
