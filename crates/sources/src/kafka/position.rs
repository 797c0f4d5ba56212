//! How far a partition has been read, and how Freshet's log records that in two marks.
//!
//! An offset alone does not say what was read: a partition that loses its end gives the same offsets to other records.
//! So a position also has a digest of the last record, which is compared with the broker's before reading goes on.

use freshet_kafka::Record;
use sha2::{Digest, Sha256};

/// A witness's mark has its distance from the position in these low bits, and its digest above them.
const DISTANCE_BITS: u32 = 16;
const DIGEST_BITS: u32 = 46;
/// In place of a witness, this mark says that the partition was found truncated. It is never read again.
const TRUNCATED: u64 = 1 << (DISTANCE_BITS + DIGEST_BITS);
/// And this one stands for [`Progress::Unread`].
const UNREAD: u64 = TRUNCATED + 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Position {
    /// The next offset to read.
    pub offset: u64,
    /// The last record before that offset, if it is known.
    pub last: Option<Witness>,
}

/// What is kept of a record, to recognize it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Witness {
    pub offset: u64,
    digest: u64,
}

impl Witness {
    pub fn of(record: &Record) -> Witness {
        let digest = Sha256::new_with_prefix(record.timestamp.to_be_bytes());
        let digest = digest.chain_update(record.bytes().unwrap_or_default()).finalize();
        let digest = u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        Witness { offset: record.offset, digest: digest >> (64 - DIGEST_BITS) }
    }
}

/// What the log says of a partition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Progress {
    /// No gateway has seen the partition yet.
    Unseen,
    /// It is to be read from its oldest record. It ended at this offset when it was first seen, so it owes those from there on.
    Unread(u64),
    At(Position),
    /// The partition has lost records that were read. It had been read up to this offset.
    Truncated(u64),
}

impl Progress {
    pub fn to_marks(self) -> [u64; 2] {
        match self {
            Progress::Unseen => [0, 0],
            Progress::Unread(end) => [end + 1, UNREAD],
            Progress::Truncated(offset) => [offset + 1, TRUNCATED],
            Progress::At(Position { offset, last }) => {
                let near = last.filter(|last| offset - last.offset < 1 << DISTANCE_BITS);
                [offset + 1, near.map_or(0, |last| last.digest << DISTANCE_BITS | (offset - last.offset))]
            }
        }
    }

    /// The marks may have been read on both sides of another gateway's batch. The result is then meaningless, but
    /// harmless, since the log refuses this gateway's next batch.
    pub fn from_marks([position, witness]: [u64; 2]) -> Progress {
        let Some(offset) = position.checked_sub(1) else { return Progress::Unseen };
        if witness == TRUNCATED {
            return Progress::Truncated(offset);
        }
        if witness == UNREAD {
            return Progress::Unread(offset);
        }
        let (digest, distance) = (witness >> DISTANCE_BITS, witness & ((1 << DISTANCE_BITS) - 1));
        let last = offset.checked_sub(distance).filter(|_| distance > 0).map(|offset| Witness { offset, digest });
        Progress::At(Position { offset, last })
    }
}
