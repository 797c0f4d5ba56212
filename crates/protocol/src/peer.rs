//! Between workers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Generation, Rank};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub generation: Generation,
    pub from: Rank,
    /// An address may lead to another worker than the one that advertised it, so the receiver checks this.
    pub to: Rank,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Data, barriers and credits, in the exchange's own encoding. Frames are numbered from 0 for each pair of
    /// workers, so that one lost with a broken connection is noticed. `heard` is how many the sender has had of the receiver.
    Frame { number: u64, heard: u64, bytes: Bytes },
    /// Asked of a peer that has gone quiet, to tell a slow one from a cut link.
    Ping,
    /// `frames` is how many the answerer has sent to the asker.
    Pong { frames: u64 },
}
