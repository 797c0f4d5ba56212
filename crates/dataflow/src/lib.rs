//! Runs the catalog's graph over one worker's vnodes, an epoch and a stage at a time.
//!
//! A row's way: `source` reads it from a slice; `run` pushes it through the `circuit` until it meets the sending half
//! of an operator; the worker exchanges the payloads; the next stage receives them; and in the end a `bag` keeps the
//! view's rows, `history` its recent changes, and the `ledger` its `errors`. `answer` reads those three.
//! The vnodes are divided into `lanes`, and `stages` into tasks for the threads of the `crew`.
//! `blame` finds the views or the table that keep an epoch from finishing.
//!
//! [`Dataflow`] is the engine of a worker, [`OneShot`] runs a single query, and [`local`] is a cluster for tests.

mod answer;
mod attribution;
mod backlog;
mod bag;
mod blame;
mod call_order;
mod circuit;
mod claimed;
mod clock;
mod crew;
mod digest;
mod engine;
mod errors;
mod expiring;
mod frontiers;
mod full_disk;
mod gate;
mod history;
mod keyed;
mod lane;
mod lanes;
mod late;
mod lean_catalog;
mod ledger;
mod loading;
pub mod local;
mod lookup;
mod meter;
mod one_shot;
mod overdue;
mod restore;
mod run;
mod saving;
mod shared_sources;
mod source;
mod stages;
mod streamed;
mod unfinished;
mod versions;

pub use blame::{catch_aborts, excuse_cpu_time};
pub use clock::simulate_clock;
pub use crew::{Pool, wake_promptly};
pub use engine::Dataflow;
pub use errors::describe_error;
pub use freshet_operators::sizes::Sizes;
pub use loading::prepare;
pub use one_shot::{Incremental, OneShot};
pub use source::without_late_rows;
pub use streamed::{Pipeline, Streamed};
