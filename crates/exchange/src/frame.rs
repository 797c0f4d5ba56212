//! The exchange's encoding: a small header, then the bytes of its pieces back to back.

use bytes::Bytes;
use freshet_protocol::{Epoch, Rank, Stage};
use serde::{Deserialize, Serialize};

use crate::ExchangeError;

/// The most payload bytes in one frame, so that other traffic on the connection never waits long behind it.
pub const FRAME_BYTES_MAX: u64 = 1024 * 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub grants: Vec<Grant>,
    pub cargo: Option<Cargo>,
}

/// Credit: the frame's receiver may send up to `limit` payload bytes in total on one channel.
#[derive(Debug, Serialize, Deserialize)]
pub struct Grant {
    pub stage: Stage,
    pub hop: u8,
    pub limit: u64,
}

/// Describes a frame's data, which is part of what crosses one link for one stage of one epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cargo {
    pub epoch: Epoch,
    pub stage: Stage,
    pub hop: u8,
    pub labels: Vec<Label>,
    pub rest: Rest,
}

/// What follows a frame's data on its channel, in the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    /// Nothing follows: the frame is the epoch's barrier.
    Barrier,
    /// At least this many bytes follow, and the sender asks for the credit to send them.
    Backlog(u64),
}

/// Describes a run of bytes from the payload that `origin` has for `destination`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label {
    pub origin: Rank,
    pub destination: Rank,
    pub len: u32,
    /// As [`crate::parcel::Piece::is_notice`].
    pub is_notice: bool,
}

pub fn encode(header: &Header, pieces: &[Bytes]) -> Bytes {
    let mut frame = postcard::to_stdvec(header).expect("a header is plain data");
    frame.reserve_exact(pieces.iter().map(Bytes::len).sum());
    for piece in pieces.iter() {
        frame.extend_from_slice(piece);
    }
    frame.into()
}

/// The header, and a body that is exactly as long as its labels say.
pub fn decode(frame: &Bytes) -> Result<(Header, Bytes), ExchangeError> {
    let (header, body) = postcard::take_from_bytes::<Header>(frame).map_err(|_| ExchangeError::Malformed)?;
    let labels = || header.cargo.iter().flat_map(|cargo| &cargo.labels);
    let labelled: u64 = labels().map(|label| u64::from(label.len)).sum();
    if labelled != body.len() as u64 || labels().any(|label| label.len == 0) {
        return Err(ExchangeError::Malformed);
    }
    Ok((header, frame.slice(frame.len() - body.len()..)))
}
