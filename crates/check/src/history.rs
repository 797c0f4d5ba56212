//! The record of what one process sent and received. Times are in milliseconds on that process's monotonic clock, so
//! they can't be compared between processes.

use freshet_client::{Ack, Epoch, Message, Placement, Rows, Status};
use serde::{Deserialize, Serialize};

use crate::{Change, Options};

/// Everything that one process recorded in one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub options: Options,
    /// Each producer's batches, in the order of their `seq`.
    pub producers: Vec<Vec<Sent>>,
    pub streams: Vec<Stream>,
    pub reads: Vec<Read>,
    pub looks: Vec<Look>,
    pub ended_ms: u64,
}

/// One batch, with the answers to every time that it was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub producer: u64,
    pub seq: u64,
    pub change: Change,
    /// The regular attempts, up to and including the first that was acknowledged.
    pub attempts: Vec<Attempt>,
    /// The answer when the batch was sent again after its acknowledgement, while it was still the producer's newest.
    pub repeat: Option<Answer>,
    /// The answer when the batch was sent again after the producer's next batch.
    pub stale_repeat: Option<Answer>,
    /// The answer when the batch was first sent with an invalid last row, under its own `seq`.
    pub spoiled: Option<Answer>,
    /// The answer when the batch was first sent under a `seq` that is far too high.
    pub skipping: Option<Answer>,
}

/// One attempt to send a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub began_ms: u64,
    pub ended_ms: u64,
    pub answer: Answer,
}

/// The outcome of sending a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Ack(Ack),
    /// The batch was refused, with this HTTP status.
    Refused(u16),
    Overloaded,
    /// There was no reply, or a 503, so the batch may or may not have been applied.
    Unknown,
}

/// One subscriber's or poller's messages, over all its connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub name: String,
    /// Whether the subscriber read as fast as it could, so that any delay was the cluster's.
    pub prompt: bool,
    /// Whether the subscriber was meant to go on until it had received the results of all of its process's batches.
    pub lasting: bool,
    pub messages: Vec<Received>,
    /// Why the subscriber gave up: a request was refused, or a message could not be read.
    pub failure: Option<String>,
}

/// A message, and when it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Received {
    pub at_ms: u64,
    pub message: Message,
}

/// A `SELECT *` from one of the views. Attempts that found the cluster unavailable are not recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub view: usize,
    pub min_epoch: Epoch,
    pub reply: Result<Rows, String>,
}

/// One poll of the status. It has the placement too, if that has changed since the previous poll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    pub at_ms: u64,
    pub status: Status,
    pub placement: Option<Placement>,
}

impl Sent {
    /// The batch's acknowledgement, if it got one.
    pub fn ack(&self) -> Option<Ack> {
        match &self.attempts.last()?.answer {
            Answer::Ack(ack) => Some(ack.clone()),
            _ => None,
        }
    }
}
