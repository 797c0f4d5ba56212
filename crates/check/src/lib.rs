//! `freshet check`: records what real clients send to a cluster and get back, and judges that against each promise.
//!
//! [`record`] runs producers, subscribers and readers on tables of its own, so it can share a cluster with other work.
//! It judges nothing, and only writes a [`History`]. [`judge`] takes the histories of all the machines that took part
//! and needs no cluster. Histories are related only through epochs, never through time, so clocks may be far apart.

mod clients;
mod history;
mod judge;
mod model;

pub use clients::{Options, record, set_up, tear_down};
pub use history::{Answer, Attempt, History, Look, Read, Received, Sent, Stream};
pub use judge::{Finding, Promise, Stall, Verdict, judge};
pub use model::{Change, Model, VIEWS};
