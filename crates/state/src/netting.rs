//! Sums up a table's changes, so that a checkpoint holds one record for a key that changed in every epoch, and none
//! for a row that came and went.
//!
//! That costs a hash probe for each change, and gains nothing in a table that only grows. So a table whose last netting
//! removed little has its changes copied as they are for the next few checkpoints.

use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::journal::Change;
use crate::key::PREFETCH_KEYS;
use crate::memory::prefetch;
use crate::order::{are_equal, equal};
use crate::record::{Reader, Record, unsigned_len};
use crate::table::Table;

/// What a change takes in a journal, by which their number is guessed.
const TYPICAL_CHANGE_BYTES: usize = 48;
/// Netting pays if it removes one part in so many of the bytes, which then need not be compressed.
const REMOVED_SHARE_MIN: usize = 8;
/// Fewer changes than this say little about the next.
const JUDGED_BYTES_MIN: usize = 4096;
/// Where it has not paid, it is tried again after this many checkpoints.
const UNNETTED_SAVES: u8 = 15;
/// How far ahead the last records of sums are fetched, which lie all over the journal.
const PREFETCHED_SUMS: usize = 8;
/// So many sums stay in the processor's cache with their records.
const CACHED_SUMS_MAX: usize = 2048;

struct Sum<'a> {
    /// The subject's last record.
    record: &'a [u8],
    total: Total<'a>,
    subject_len: u32,
    hash: u32,
    vnode: Vnode,
    /// It has had several changes. A single one is its own sum.
    is_summed: bool,
}

enum Total<'a> {
    /// What a map's key had before its first change.
    Replaced(Option<&'a [u8]>),
    Count(i64),
}

impl<'a> Sum<'a> {
    #[inline]
    fn of(Change { vnode, forward, inverse }: Change<'a>) -> Self {
        let written_len = |bytes: &[u8]| unsigned_len(bytes.len()) + bytes.len();
        let (subject_len, total) = match inverse {
            Record::Set { key, value } => (written_len(key), Total::Replaced(value)),
            Record::Add { key, row, count } => {
                (written_len(key) + written_len(row), Total::Count(count.wrapping_neg()))
            }
        };
        let mut hasher = FixedState::with_seed(vnode.0.into()).build_hasher();
        hasher.write(&forward[1..=subject_len]);
        Sum {
            record: forward,
            total,
            subject_len: subject_len as u32,
            hash: hasher.finish() as u32,
            vnode,
            is_summed: false,
        }
    }

    /// What two records of a vnode must have in common to be summed: the key, and an index's row.
    #[inline]
    fn subject(&self) -> &[u8] {
        &self.record[1..=self.subject_len as usize]
    }

    /// The record that has the effect of all the subject's changes, unless they have none.
    #[inline]
    fn net(&self) -> Option<Record<'a>> {
        match (Record::read(&mut Reader(self.record)), &self.total) {
            (Some(last @ Record::Set { value, .. }), Total::Replaced(before)) => {
                (!are_equal(value, *before)).then_some(last)
            }
            (Some(Record::Add { key, row, .. }), &Total::Count(count)) => {
                (count != 0).then_some(Record::Add { key, row, count })
            }
            _ => unreachable!("a table's journal holds records of one kind"),
        }
    }
}

/// Sums, found by their subjects. Its memory serves one table after another.
#[derive(Default)]
pub(crate) struct Netting<'a> {
    sums: Vec<Sum<'a>>,
    /// Probed linearly, and at most half full. Each has a hash, and one more than a sum's position or zero.
    buckets: Vec<[u32; 2]>,
    /// A large table's buckets do not fit in the processor's cache, so these wait until theirs have been fetched.
    announced: Vec<Sum<'a>>,
}

impl<'a> Netting<'a> {
    /// Gives `write` records that have the effect of what the steps in `(after, upto]` did to the wanted vnodes.
    pub fn describe(
        &mut self,
        table: &'a Table,
        (after, upto): (Step, Step),
        is_wanted: impl Fn(Vnode) -> bool,
        mut write: impl FnMut(Vnode, &[u8]),
    ) {
        let journal_bytes = table.journal.bytes_between(after, upto);
        if journal_bytes == 0 {
            return;
        }
        let unnetted_saves = table.unnetted_saves.load(Relaxed);
        if unnetted_saves == 0 {
            self.rehash(journal_bytes / TYPICAL_CHANGE_BYTES / 2);
        }
        let (mut gross_bytes, mut net_bytes, mut written) = (0, 0, Vec::new());
        for changes in table.journal.steps_between(after, upto) {
            for change in changes {
                if !is_wanted(change.vnode) {
                    continue;
                }
                if unnetted_saves > 0 {
                    write(change.vnode, change.forward);
                    continue;
                }
                gross_bytes += change.forward.len();
                self.announce(Sum::of(change));
            }
        }
        self.add_announced();
        for (at, sum) in self.sums.iter().enumerate() {
            self.sums.get(at + PREFETCHED_SUMS).inspect(|later| prefetch(later.record.as_ptr()));
            let record = match sum.is_summed.then(|| sum.net()) {
                Some(None) => continue,
                None | Some(Some(Record::Set { .. })) => sum.record,
                Some(Some(record)) => {
                    written.clear();
                    record.write(&mut written);
                    &written
                }
            };
            net_bytes += record.len();
            write(sum.vnode, record);
        }
        self.sums.clear();
        let has_paid = gross_bytes < JUDGED_BYTES_MIN || net_bytes <= gross_bytes - gross_bytes / REMOVED_SHARE_MIN;
        let next = unnetted_saves.checked_sub(1).unwrap_or(if has_paid { 0 } else { UNNETTED_SAVES });
        table.unnetted_saves.store(next, Relaxed);
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    #[inline]
    fn announce(&mut self, next: Sum<'a>) {
        prefetch(self.buckets.as_ptr().wrapping_add(self.home(next.hash)));
        self.announced.push(next);
        if self.announced.len() == PREFETCH_KEYS {
            self.add_announced();
        }
    }

    fn add_announced(&mut self) {
        if 2 * (self.sums.len() + self.announced.len()) > self.buckets.len() {
            self.rehash(self.sums.len() + self.announced.len());
        }
        let mut announced = std::mem::take(&mut self.announced);
        let first_sum = |next: &Sum| (self.buckets[self.home(next.hash)][1] as usize).wrapping_sub(1);
        let unfetched = if self.sums.len() > CACHED_SUMS_MAX { &announced[..] } else { &[] };
        unfetched.iter().for_each(|next| prefetch(self.sums.as_ptr().wrapping_add(first_sum(next))));
        unfetched
            .iter()
            .filter_map(|next| self.sums.get(first_sum(next)))
            .for_each(|sum| prefetch(sum.record.as_ptr()));
        for next in announced.drain(..) {
            self.add(next);
        }
        self.announced = announced;
    }

    /// Makes buckets for so many sums.
    fn rehash(&mut self, sums: usize) {
        self.buckets.clear();
        self.buckets.resize((2 * sums).next_power_of_two(), [0; 2]);
        for (sum, place) in self.sums.iter().zip(1..) {
            let at = self.find(sum.hash, |_| false);
            self.buckets[at] = [sum.hash, place];
        }
    }

    /// The bucket of the sum that is meant, or else the free one where it belongs.
    #[inline]
    fn find(&self, hash: u32, is_meant: impl Fn(&Sum) -> bool) -> usize {
        let mut at = self.home(hash);
        while let [other, place @ (1..)] = self.buckets[at]
            && !(other == hash && is_meant(&self.sums[place as usize - 1]))
        {
            at = (at + 1) & (self.buckets.len() - 1);
        }
        at
    }

    #[inline]
    fn add(&mut self, next: Sum<'a>) {
        let at = self.find(next.hash, |sum| sum.vnode == next.vnode && equal(sum.subject(), next.subject()));
        let Some(position) = self.buckets[at][1].checked_sub(1) else {
            self.buckets[at] = [next.hash, u32::try_from(self.sums.len() + 1).expect("a journal fits in memory")];
            return self.sums.push(next);
        };
        let sum = &mut self.sums[position as usize];
        (sum.record, sum.is_summed) = (next.record, true);
        if let (Total::Count(count), Total::Count(more)) = (&mut sum.total, next.total) {
            *count = count.wrapping_add(more);
        }
    }
}
