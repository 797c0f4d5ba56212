//! A Rust client of the public HTTP interface. It depends on none of the engine's crates.
//!
//! - [`Client`] runs SQL and reads the status, through whichever gateway answers.
//! - [`Producer`] numbers its batches, so that it is always safe to send one again.
//! - [`Subscription`] follows views across lost connections, and [`Replica`] applies its messages to a local copy.

mod client;
mod error;
mod exact;
mod message;
pub mod patience;
mod pipeline;
mod producer;
mod replica;
mod status;
mod subscription;
mod token;

pub use client::{Client, Rows};
pub use error::{Error, Refusal};
pub use message::{Column, Delta, Heading, Kind, Message, Row, Snapshot, ViewError};
pub use pipeline::Pipeline;
pub use producer::{Ack, Batch, Format, Producer};
pub use replica::{Breach, Replica, View};
pub use reqwest::Url;
pub use status::{
    Backfill, Decision, FailingView, PathStep, Placement, Plan, PoolStatus, Rebalance, SlowEpoch, SourceLag, Status,
    Stop, TeamPlacement, Usage, WorkerStatus,
};
pub use subscription::Subscription;
pub use token::Token;

/// A position in the stream. A view at an epoch is its query over the batches of all epochs up to it.
pub type Epoch = u64;
