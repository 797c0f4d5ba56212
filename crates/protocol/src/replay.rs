//! Tells whether a batch that comes under a used number is the one that was stored under it.
//!
//! A producer's *running hash* after a batch covers that batch and all before it. The log keeps only a few of them, so an
//! old batch can't be judged when it comes again. But its sender carries the running hash on from batch to batch, and
//! nothing is stored behind a hash that is not the log's.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So many of a producer's first batches can be judged one by one, and so many of its newest. Each takes eight bytes for as
/// long as the cluster lives.
const JUDGED_BATCHES: usize = 64;

/// What a numbered batch shows of itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    pub digest: u64,
    /// The running hash before it, if its sender has told one.
    pub after: Option<u64>,
}

impl Proof {
    /// The running hash after the batch. Stored hashes depend on it, so it must never change.
    fn hash(self, before: u64) -> u64 {
        xxh3_64_with_seed(&self.digest.to_le_bytes(), before)
    }
}

/// How a batch compares with what is stored under its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Likeness {
    /// The number was unused, and the batch has been applied.
    New,
    Same,
    /// It is too old to be judged now. A later batch with the running hash will prove it, or fail.
    Pending,
    /// It is too old to be judged, and the running hash before it is not known.
    Unknown,
    /// It differs, or one before it does.
    Other,
}

/// The verdict on a batch with a [`Proof`], whose number is used or next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub likeness: Likeness,
    /// The running hash after that number. While it is pending, it is the sender's.
    pub hash: Option<u64>,
}

/// A batch that an epoch has applied, with the running hash after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashedBatch {
    pub producer: Arc<str>,
    pub seq: u64,
    pub hash: u64,
}

/// The running hashes that the log keeps of one producer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hashes {
    /// So many batches came before the first with a hash, as under an earlier format. The running hash after them is 0.
    unhashed: u64,
    /// After each of the first [`JUDGED_BATCHES`] with a hash, once it is no longer recent. A program that shares another's
    /// name begins there, perhaps with the same opening batch, or with several in flight.
    first: Vec<u64>,
    /// After each of the newest [`JUDGED_BATCHES`], and the one before them. The newest comes first.
    recent: VecDeque<u64>,
    /// The number of the newest batch.
    last: u64,
}

impl Hashes {
    /// Those of a producer that has stored so many batches without any.
    pub fn after_unhashed(unhashed: u64) -> Hashes {
        Hashes { unhashed, first: Vec::new(), recent: VecDeque::new(), last: unhashed }
    }

    pub fn push(&mut self, seq: u64, hash: u64) {
        if seq != self.last + 1 {
            *self = Hashes::after_unhashed(seq - 1);
        }
        if self.recent.len() > JUDGED_BATCHES
            && let Some(oldest) = self.recent.pop_back()
            && self.first.len() < JUDGED_BATCHES
        {
            self.first.push(oldest);
        }
        self.recent.reserve_exact(1);
        self.recent.push_front(hash);
        self.last = seq;
    }

    fn after(&self, seq: u64) -> Option<u64> {
        let age = usize::try_from(self.last.checked_sub(seq)?).ok()?;
        match usize::try_from(seq.checked_sub(self.unhashed)?).ok()? {
            0 => Some(0),
            count => self.first.get(count - 1).or(self.recent.get(age)).copied(),
        }
    }

    /// Judges a batch whose number is used, or is the next. If it is [`Likeness::New`], it may be applied.
    pub fn compare(&self, seq: u64, proof: Proof) -> Comparison {
        if seq <= self.unhashed {
            return Comparison { likeness: Likeness::Unknown, hash: None };
        }
        let (before, stored) = (self.after(seq - 1), self.after(seq));
        let follows_others = proof.after.zip(before).is_some_and(|(told, before)| told != before);
        let own = proof.after.or(before).map(|before| proof.hash(before));
        let (likeness, hash) = match (own, stored) {
            _ if follows_others => (Likeness::Other, stored),
            (None, _) => (Likeness::Unknown, stored),
            (Some(_), None) if seq > self.last => (Likeness::New, own),
            (Some(_), None) => (Likeness::Pending, own),
            _ if own == stored => (Likeness::Same, own),
            _ => (Likeness::Other, stored),
        };
        Comparison { likeness, hash }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends batches with these digests from a number on, as a client does, until one fails. Gives what each was found to be.
    fn run(log: &mut Hashes, start: u64, mut after: Option<u64>, digests: &[u64]) -> Vec<Likeness> {
        let mut found = Vec::new();
        for (seq, &digest) in (start..).zip(digests) {
            let Comparison { likeness, hash } = log.compare(seq, Proof { digest, after });
            found.push(likeness);
            match likeness {
                Likeness::New => log.push(seq, hash.unwrap()),
                Likeness::Same | Likeness::Pending => {}
                Likeness::Unknown | Likeness::Other => break,
            }
            after = hash;
        }
        found
    }

    #[test]
    fn a_replay_stores_something_only_if_all_its_earlier_batches_are_the_stored_ones() {
        for (unhashed, length) in [(0, 1), (0, 2), (0, 65), (0, 66), (0, 129), (0, 130), (0, 200), (7, 1), (7, 200)] {
            let (mut stored, digests) = (Hashes::after_unhashed(unhashed), vec![5; length + 1]);
            assert_eq!(run(&mut stored, unhashed + 1, None, &digests[..length]), vec![Likeness::New; length]);
            assert!(stored.recent.len() <= JUDGED_BATCHES + 1 && stored.first.len() <= JUDGED_BATCHES);
            let replay = |digests: &[u64]| run(&mut stored.clone(), unhashed + 1, None, digests);
            assert!(replay(&digests).ends_with(&[Likeness::Same, Likeness::New]));
            for at in 0..length {
                let mut others = digests.clone();
                others[at] = 6;
                let found = replay(&others);
                assert_eq!(found.last(), Some(&Likeness::Other), "{at} of {length}");
                assert!(!found.contains(&Likeness::New) && !found[at..].contains(&Likeness::Same), "{at} of {length}");
                assert!(
                    found.len() == at + 1 || at >= JUDGED_BATCHES && at < length - JUDGED_BATCHES,
                    "{at} of {length}"
                );
            }
        }
    }

    #[test]
    fn a_replay_that_starts_at_an_old_batch_needs_the_hash_before_it() {
        let (mut log, digests) = (Hashes::after_unhashed(0), Vec::from_iter(1..=201));
        run(&mut log, 1, None, &digests[..110]);
        let saved = log.after(110);
        run(&mut log, 111, saved, &digests[110..200]);
        let end =
            |start: u64, after| run(&mut log.clone(), start, after, &digests[start as usize - 1..]).pop().unwrap();
        assert_eq!([end(111, None), end(136, None)], [Likeness::Unknown; 2]);
        assert_eq!([end(111, saved), end(137, None), end(201, None)], [Likeness::New; 3]);
        assert_eq!([end(112, saved), end(201, saved)], [Likeness::Other; 2]);
    }

    #[test]
    fn batches_without_a_hash_prove_nothing() {
        let mut log = Hashes::after_unhashed(2);
        assert_eq!([1, 2].map(|start| run(&mut log, start, Some(0), &[1, 2, 3])), [[Likeness::Unknown]; 2]);
    }
}
