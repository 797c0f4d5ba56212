//! The key of a state object says which member of which generation wrote it.
//!
//! A checkpoint has only objects of the checkpoint before it, and objects that its own generation has written. So an object
//! that no checkpoint has is garbage once its generation has ended, or its author has moved on, whatever other replicas do.
//!
//! Keys are part of the state, and can't get new fields. So a nonce consists of the last bits of the generation, those of the
//! rank, and a count. Authors may thus share their nonces, and those of formats 2 and 3 are random. That is harmless, since
//! a nonce is only ever a reason to keep an object.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Generation, Rank};

const RANK_BITS: u32 = 12;
const COUNT_BITS: u32 = 36;
const GENERATION_SHIFT: u32 = RANK_BITS + COUNT_BITS;

/// One member of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Author {
    pub generation: Generation,
    pub rank: Rank,
}

/// What a part of a checkpoint promises: of the objects that it lacks, its author's later parts have none with a lower nonce.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub author: Author,
    pub first_nonce: u64,
}

impl Author {
    /// All that its objects may have.
    pub fn nonces(self) -> RangeInclusive<u64> {
        let rank = u64::from(self.rank.0) % (1 << RANK_BITS);
        let first = (self.generation.0 << GENERATION_SHIFT) | (rank << COUNT_BITS);
        first..=first | ((1 << COUNT_BITS) - 1)
    }

    /// Where it begins to count. That is random, since a store that is put back from a copy numbers its generations again.
    pub fn first_nonce(self, random: u64) -> u64 {
        self.nonces().start() + random % (1 << (COUNT_BITS - 1))
    }
}

/// Whether a generation after `known`, and up to `newest`, may have written an object with this nonce.
pub fn may_be_later(nonce: u64, known: Generation, newest: Generation) -> bool {
    let distance = nonce.wrapping_sub(known.next().0 << GENERATION_SHIFT) >> GENERATION_SHIFT;
    distance < newest.0 - known.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_generations_are_recognized_where_their_bits_wrap_around() {
        for known in [0, 7, 65_533, 65_535, 65_536, 1 << 40] {
            let is_later = |ahead: u64| {
                let nonces = Author { generation: Generation(known + ahead), rank: Rank(u16::MAX) }.nonces();
                [nonces.start(), nonces.end()].map(|it| may_be_later(*it, Generation(known), Generation(known + 3)))
            };
            assert_eq!([0, 1, 3, 4].map(is_later), [false, true, true, false].map(|it| [it; 2]));
        }
        assert!(may_be_later(0, Generation(0), Generation(1 << 16)));
    }
}
