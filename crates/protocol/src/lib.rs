//! The vocabulary of a Freshet cluster: its names, what it stores, and what its nodes say to each other.
//!
//! Everything here is plain data. Rows, state and the catalog pass through as opaque bytes, so that the protocol
//! crates build, and can be simulated, without Arrow.

mod admission;
pub mod author;
pub mod backlog;
pub mod bundle;
pub mod control;
pub mod disowned;
pub mod engine;
pub mod fork;
pub mod gateway;
mod ids;
pub mod index;
pub mod kept;
mod numbering;
mod objects;
pub mod peer;
pub mod relay;
pub mod replay;
pub mod results;
pub mod row_filters;
pub mod runs;
pub mod status;
pub mod step;
pub mod stop;
pub mod team;
mod time;
pub mod trace;
pub mod version;
mod view_set;
pub mod work;

pub use admission::{Admission, Witness};
pub use ids::*;
pub use numbering::{Numbering, RESTORE_LEAP_MIN};
pub use objects::*;
pub use team::{DEFAULT_TEAM, TeamId};
pub use time::*;
pub use view_set::ViewSet;

use serde::{Deserialize, Serialize};

/// Over any long stretch, writes alone cause no more epochs than this. So a count of epochs is no measure of time.
pub const EPOCHS_A_SECOND_MAX: u64 = 500;

/// Everything that one node can send to another, by who is talking to whom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Worker to coordinator.
    Report(control::Report),
    /// Coordinator to worker.
    Order(Term, control::Order),
    /// Gateway to coordinator.
    Request(gateway::Request),
    /// Coordinator to gateway.
    Notice(Term, gateway::Notice),
    /// Worker to worker.
    Exchange(peer::Envelope),
    /// Gateway to worker.
    Query(results::Query),
    /// Worker to gateway.
    Answer(results::Answer),
    /// Gateway to worker, for another worker that the gateway can't reach.
    QueryFor(Address, results::Query),
    /// Worker to gateway: that other worker's answer.
    AnswerFrom(Address, results::Answer),
    /// Between two coordinators. A standby's connection to the leader is there for its end to be noticed, and to tell
    /// the leader when it has been replaced. The leader sends this back.
    Vigil,
    /// Leader to standby, while the cluster rests: the log ends before the entry with this number.
    Resting(u64),
    /// Standby to leader, after a [`Message::Vigil`]: a problem of its own for the status, which lasts as the connection does.
    StandbyProblem(String),
    /// Coordinator to the leader that it has replaced: its term, and the number of that term's first log entry.
    Succeeded(Term, u64),
    /// Coordinator to the address that a worker advertises, with that worker's incarnation. Only it sends this back.
    Knock(u64),
    /// Worker or gateway to coordinator, first on each connection, and again after a [`Admission::Challenge`].
    Witness(Witness),
    /// Coordinator to a worker or gateway that it has not admitted.
    Admission(Admission),
    /// Leader to standby: send a [`Message::Knock`] to this worker, whom the leader does not hear.
    KnockFor(Address, u64),
    /// Standby to leader: the worker of this incarnation has answered that knock.
    Reached(u64),
}
