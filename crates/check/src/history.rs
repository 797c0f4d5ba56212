//! What one process sent and got. Times are milliseconds on its own monotonic clock, and mean nothing elsewhere.

use freshet_client::{Ack, Epoch, Message, Placement, Rows, Status};
use serde::{Deserialize, Serialize};

use crate::{Change, Options};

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub producer: u64,
    pub seq: u64,
    pub change: Change,
    /// Up to the first acknowledgement.
    pub attempts: Vec<Attempt>,
    /// Sent again after that, while it was the producer's newest batch.
    pub repeat: Option<Answer>,
    /// Sent again after the producer's next batch.
    pub stale_repeat: Option<Answer>,
    /// Sent beforehand with a bad last row, under its own `seq`.
    pub spoiled: Option<Answer>,
    /// Sent beforehand under a `seq` far ahead.
    pub skipping: Option<Answer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub began_ms: u64,
    pub ended_ms: u64,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Ack(Ack),
    /// With the HTTP status.
    Refused(u16),
    Overloaded,
    Unknown,
}

/// One subscriber's or poller's messages, over all its connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub name: String,
    /// It reads as fast as it can, so its delays are the cluster's.
    pub prompt: bool,
    /// It was meant to go on until it held all that its process had sent.
    pub lasting: bool,
    pub messages: Vec<Received>,
    /// The request that was refused, or the message that could not be read.
    pub failure: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Received {
    pub at_ms: u64,
    pub message: Message,
}

/// A `SELECT *` from one of the views, unless the cluster was unavailable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub view: usize,
    pub min_epoch: Epoch,
    pub reply: Result<Rows, String>,
}

/// The status, and the placement if it has changed since the last look.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look {
    pub at_ms: u64,
    pub status: Status,
    pub placement: Option<Placement>,
}

impl Sent {
    pub fn ack(&self) -> Option<Ack> {
        match self.attempts.last()?.answer {
            Answer::Ack(ack) => Some(ack),
            _ => None,
        }
    }
}
