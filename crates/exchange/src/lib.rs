//! The shuffle: carries each stage's payloads from every worker to every other, directly or through relays, with
//! credit-based flow control.
//!
//! An [`Exchange`] is a pure state machine: frames go in and come out, and it knows nothing of sockets, time or rows.
//! - A stage with little data costs one frame on each link, which carries the data, the barrier and any grants
//!   together.
//! - Hubs relay only small payloads, where the route has shortcuts for the large ones.
//! - A stage's *due* epoch is the oldest that this worker has sent and not yet taken. It is assembled as its bytes
//!   arrive. All other bytes from peers stay within the [`Budget`], however many peers there are.
//! - It can't deadlock. Each stage has its own channel on each link, which carries epochs in order and has credit that
//!   no other channel can use. So the bytes of a stage's oldest epoch wait only for the next hop, and after the last
//!   hop for nothing.
//!
//! Frames between two workers must arrive in order, and none may be lost. If one is lost, the generation must end.

mod credit;
mod exchange;
mod frame;
mod parcel;
mod route;
mod routing;
mod shuffle;

use freshet_protocol::{Epoch, Stage};

pub use crate::credit::Budget;
pub use crate::exchange::Exchange;
pub use crate::route::Route;
pub use crate::routing::Routing;
pub use crate::shuffle::Arrivals;

/// A peer broke the protocol. Its frame had no effect, and the generation can't continue without that frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExchangeError {
    #[error("a frame can't be decoded; check that all workers run the same version")]
    Malformed,
    #[error("a frame does not follow this generation's route; check that all workers run the same version")]
    Misrouted,
    #[error("a frame for stage {stage} of epoch {epoch} is out of order")]
    OutOfOrder { epoch: Epoch, stage: Stage },
    #[error("a frame has {bytes} bytes, but its sender has credit for {available}")]
    CreditExceeded { bytes: u64, available: u64 },
}
