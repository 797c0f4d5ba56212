//! Sums up a table's changes, so that a checkpoint holds one record for a key that changed in every epoch, and none
//! for a row that came and went.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use freshet_protocol::Vnode;

use crate::journal::Change;
use crate::key::PREFETCH_KEYS;
use crate::memory::prefetch;
use crate::order::compare;
use crate::record::{Reader, Record};

struct Sum<'a> {
    vnode: Vnode,
    hash: u64,
    record: Record<'a>,
    /// What a map's key had before its first change.
    before: Option<&'a [u8]>,
}

/// What two records must have in common to be summed.
#[inline]
fn subject(vnode: Vnode, record: Record<'_>) -> (u16, &[u8], &[u8]) {
    match record {
        Record::Set { key, .. } => (vnode.0, key, &[]),
        Record::Add { key, row, .. } => (vnode.0, key, row),
    }
}

/// Sums, found by their subjects. A large table's do not fit in the processor's cache, so each probe is announced.
struct Sums<'a> {
    sums: Vec<Sum<'a>>,
    /// Probed linearly, and at most half full. Each has the upper half of a hash, and one more than a sum's position or zero.
    buckets: Vec<[u32; 2]>,
}

impl<'a> Sums<'a> {
    #[inline]
    fn home(&self, hash: u64) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    /// The bucket that has this subject, or else the free one where it belongs.
    #[inline]
    fn find(&self, wanted: &Sum) -> usize {
        let (mut at, (vnode, key, row)) = (self.home(wanted.hash), subject(wanted.vnode, wanted.record));
        while let [tag, place @ (1..)] = self.buckets[at] {
            if tag == (wanted.hash >> 32) as u32 {
                let sum = &self.sums[place as usize - 1];
                let other = subject(sum.vnode, sum.record);
                if other.0 == vnode && compare(other.1, key).is_eq() && compare(other.2, row).is_eq() {
                    break;
                }
            }
            at = (at + 1) & (self.buckets.len() - 1);
        }
        at
    }

    #[inline]
    fn point(&mut self, at: usize, position: usize) {
        let place = u32::try_from(position + 1).expect("a journal fits in memory");
        self.buckets[at] = [(self.sums[position].hash >> 32) as u32, place];
    }

    fn reserve(&mut self, more: usize) {
        if 2 * (self.sums.len() + more) > self.buckets.len() {
            self.buckets = vec![[0; 2]; (2 * (self.sums.len() + more)).next_power_of_two()];
            for position in 0..self.sums.len() {
                self.point(self.find(&self.sums[position]), position);
            }
        }
    }

    #[inline]
    fn add(&mut self, next: Sum<'a>) {
        let at = self.find(&next);
        let Some(position) = self.buckets[at][1].checked_sub(1) else {
            self.sums.push(next);
            return self.point(at, self.sums.len() - 1);
        };
        match (&mut self.sums[position as usize].record, next.record) {
            (Record::Add { count, .. }, Record::Add { count: more, .. }) => *count = count.wrapping_add(more),
            (sum, record) => *sum = record,
        }
    }
}

/// The fewest records that have the effect of these changes, in the order in which their subjects first changed.
pub(crate) fn net<'a>(
    mut changes: impl Iterator<Item = Change<'a>>,
    expected: usize,
) -> impl Iterator<Item = (Vnode, Record<'a>)> {
    let (mut sums, mut announced) = (Sums { sums: Vec::with_capacity(expected), buckets: Vec::new() }, Vec::new());
    sums.reserve(expected / 2);
    loop {
        for Change { vnode, forward, inverse } in changes.by_ref().take(PREFETCH_KEYS) {
            let record = Record::read(&mut Reader(forward)).expect("the journal holds records");
            let before = if let Record::Set { value, .. } = inverse { value } else { None };
            announced.push(Sum { vnode, hash: FixedState::default().hash_one(subject(vnode, record)), record, before });
        }
        let is_last = announced.len() < PREFETCH_KEYS;
        sums.reserve(announced.len());
        for next in &announced {
            prefetch(sums.buckets.as_ptr().wrapping_add(sums.home(next.hash)));
        }
        for next in announced.drain(..) {
            sums.add(next);
        }
        if is_last {
            break;
        }
    }
    let has_effect = |sum: &Sum| match sum.record {
        Record::Set { value, .. } => value != sum.before,
        Record::Add { count, .. } => count != 0,
    };
    sums.sums.into_iter().filter(has_effect).map(|sum| (sum.vnode, sum.record))
}
