//! `freshet check`: records what real clients send to a cluster and receive from it, and checks that against each
//! promise.
//!
//! [`record`] runs producers, subscribers and readers on tables of its own, so it can share a cluster with other work.
//! It only produces a [`History`]. [`judge`] then takes the histories of all the machines that took part, and needs no
//! cluster. Histories are related to each other only through epochs, and never through time, so the machines' clocks
//! need not agree.

mod clients;
mod history;
mod judge;
mod model;

pub use clients::{Options, record, set_up, tear_down};
pub use history::{Answer, Attempt, History, Look, Read, Received, Sent, Stream};
pub use judge::{Finding, Promise, Stall, Verdict, judge};
pub use model::{Change, Model, VIEWS};
