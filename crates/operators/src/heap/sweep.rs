//! Frees the waste in a large heap, at a cost in each epoch that follows what the epoch has filed.
//!
//! A *sweep* goes through the pages in *rounds*, from the least value to the greatest, a *slice* at a time. It nets each slice and
//! files it again in order. Values that lie beyond the next page's least are *carried*: they get pages ahead of the sweep, which
//! therefore meets them again beside whatever cancels them. So pages that overlap are merged as in an external sort. Other pages are
//! only read, and so are all those of a heap that has hardly any waste.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use freshet_rows::{Changes, varint};
use freshet_state::{Index, Key, Rows};

use super::ROW_BYTES;
use crate::sizes::Size;

/// Netting a slice takes up to 3 ms.
const SLICE_BYTES: Size = Size::new(if cfg!(test) { 16 << 10 } else { 128 << 10 });
/// A heap of up to so many slices is netted at once.
const SLICES_AT_ONCE: usize = 8;
/// The sweep passes so many bytes for each one that is filed. So a heap's waste stays in proportion to its values.
const PACE: usize = 2;
/// Bytes that are carried or freed count for this many times less. So the sweep is the quicker, the more there is to net.
const DISCOUNT: usize = 4;
/// Values that repeat are found in a sample of so many, by this much less than their whole hashes.
const SAMPLED_VALUES: usize = 32;
const HASH_SHIFT: u32 = 24;
/// Those, or a slice with one retraction in so many entries, have the pages sorted, for the rest of this round and all of the next.
const RETRACTED_ONE_IN: usize = 4;

/// How one kind of heap writes its pages.
pub trait Form {
    type Value<'a>: Copy + Ord;
    /// Each change gets a page of its own, so the index has netted it for good.
    const WRITES_SINGLY: bool;

    /// The front of a page, by which it sorts, and the least value, which that stands for.
    fn least(page: &[u8]) -> (&[u8], Self::Value<'_>);

    /// The changes of so many copies of each of these pages.
    fn read<'a>(pages: &Changes, buffer: &'a mut Changes) -> Vec<(Self::Value<'a>, i64)>;

    fn hash(value: Self::Value<'_>) -> u64;

    /// Leaves them in order.
    fn net(entries: &mut Vec<(Self::Value<'_>, i64)>);

    /// Makes pages of changes that are in order, and files so many copies of each.
    fn write(entries: &[(Self::Value<'_>, i64)], file: impl FnMut(&[u8], i64));
}

/// Whether these pages are too many to be netted at once.
pub fn is_large(pages: Rows) -> bool {
    pages.size() > SLICES_AT_ONCE * SLICE_BYTES.get()
}

#[derive(Default)]
pub struct Sweep {
    /// The next slice begins with the first page that does not sort before this.
    from: Vec<u8>,
    /// In how many rounds, with this one, all slices are sorted.
    sorting_rounds: u64,
    /// Whether it has ever found waste.
    pub has_netted: bool,
    /// The least hashes that this round has read, each with its number of entries.
    sample: BTreeMap<u64, u64>,
}

impl Sweep {
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (from, sorting_rounds) = (varint::take_bytes(bytes)?.to_vec(), varint::take(bytes)?);
        let has_netted = varint::take(bytes)? != 0;
        let sample = (0..varint::take(bytes)?).map(|_| varint::take(bytes).zip(varint::take(bytes)));
        Some(Self { from, sorting_rounds, has_netted, sample: sample.collect::<Option<_>>()? })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        varint::put_bytes(out, &self.from);
        let numbers = [self.sorting_rounds, self.has_netted.into(), self.sample.len() as u64];
        let sample = self.sample.iter().flat_map(|(hash, entries)| [*hash, *entries]);
        numbers.into_iter().chain(sample).for_each(|number| varint::put(out, number));
    }

    /// Adds a slice's values to the sample, and says whether the round has met each value twice, at the mean.
    fn finds_repeats(&mut self, hashes: impl Iterator<Item = u64>) -> bool {
        let mut hash_max = u64::MAX;
        for hash in hashes.map(|hash| hash >> HASH_SHIFT) {
            if hash <= hash_max {
                *self.sample.entry(hash).or_default() += 1;
                if self.sample.len() > SAMPLED_VALUES {
                    hash_max = self.sample.pop_last().expect("it has so many").0.saturating_sub(1);
                }
            }
        }
        self.sample.values().sum::<u64>() >= 2 * self.sample.len().max(1) as u64
    }

    /// For a form that is written singly: whether no other page is left.
    pub fn has_netted_all(&self) -> bool {
        self.has_netted && self.sorting_rounds == 0
    }

    /// Goes on until no bytes are owed, or the round ends. `credit` is how many bytes may be filed before the next call.
    pub fn advance<F: Form>(&mut self, index: &mut Index, key: Key, credit: &mut i64) {
        while *credit < 0 {
            let passed_bytes = self.net_slice::<F>(index, key);
            if self.from.is_empty() {
                (*credit, self.sorting_rounds) = (0, self.sorting_rounds.saturating_sub(1));
                self.sample.clear();
            }
            *credit += passed_bytes.div_ceil(PACE) as i64;
        }
    }

    /// Moves on to the page after the slice, or else to the start. Returns the bytes that the slice counts for.
    fn net_slice<F: Form>(&mut self, index: &mut Index, key: Key) -> usize {
        let (from, mut taken, mut next, mut bytes) = (std::mem::take(&mut self.from), Changes::default(), None, 0);
        for (position, (page, copies)) in index.rows(key).range(Included(&from), Unbounded).enumerate() {
            if bytes >= SLICE_BYTES.get() && position > 1 {
                next = Some(page.to_vec());
                break;
            }
            taken.push(page, copies);
            bytes += page.len();
        }
        freshet_limits::note_stored_rows(bytes / ROW_BYTES);
        let (front, next) = next.as_deref().map(F::least).unzip();
        self.from.extend_from_slice(front.unwrap_or_default());

        let mut buffer = Changes::default();
        let mut entries = F::read(&taken, &mut buffer);
        let (read, is_complete) = (entries.len(), |value| next.is_none_or(|next| value < next));
        if RETRACTED_ONE_IN * entries.iter().filter(|entry| entry.1 < 0).count() > read
            || self.sorting_rounds == 0 && self.finds_repeats(entries.iter().map(|entry| F::hash(entry.0)))
        {
            self.sorting_rounds = 2;
        }
        let is_netted = if F::WRITES_SINGLY {
            read == taken.iter().count()
        } else {
            entries.is_sorted_by(|a, b| a.0 < b.0) && entries.last().is_none_or(|last| is_complete(last.0))
        };
        if is_netted || self.sorting_rounds == 0 {
            return bytes;
        }
        taken.iter().for_each(|(page, copies)| index.append(key, page, -copies));
        self.has_netted = true;
        F::net(&mut entries);
        let (complete, carried) = entries.split_at(entries.partition_point(|entry| is_complete(entry.0)));
        for entries in [complete, carried] {
            F::write(entries, |page, copies| index.append(key, page, copies));
        }
        let kept_bytes = if F::WRITES_SINGLY { bytes } else { bytes * complete.len() / read };
        kept_bytes + (bytes - kept_bytes).div_ceil(DISCOUNT)
    }
}
