//! Carries each level's payloads from every worker to every other, directly or through relays, paced by credits.
//!
//! An [`Exchange`] is a pure state machine: frames go in and come out, and it knows nothing of sockets, time or rows.
//! - A level that has little to say costs one frame on each link, which is data, barrier and grants in one.
//! - The *due* epoch of a level, the oldest that this worker has sent and not taken, is assembled as its bytes come.
//!   All other bytes from peers stay within the [`Budget`], however many peers there are.
//! - It can't deadlock. Each level has its own channel on each link, which carries epochs in order and has credit that
//!   no other can use. So bytes of a level's oldest epoch wait only for the next hop, and after the last for nothing.
//!
//! Frames between two workers must arrive in order, and none may be lost. If one is, the generation is over.

mod credit;
mod exchange;
mod frame;
mod grid;
mod parcel;
mod route;
mod routing;
mod shuffle;

use freshet_protocol::{Epoch, Level};

pub use crate::credit::Budget;
pub use crate::exchange::Exchange;
pub use crate::route::Route;
pub use crate::routing::Routing;
pub use crate::shuffle::Arrivals;

/// A peer broke the protocol. Its frame had no effect, and the generation can't go on without it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExchangeError {
    #[error("a frame can't be decoded; check that all workers run the same version")]
    Malformed,
    #[error("a frame does not follow this generation's route; check that all workers run the same version")]
    Misrouted,
    #[error("a frame for level {level} of epoch {epoch} is out of order")]
    OutOfOrder { epoch: Epoch, level: Level },
    #[error("a frame has {bytes} bytes, but its sender has credit for {available}")]
    CreditExceeded { bytes: u64, available: u64 },
}
