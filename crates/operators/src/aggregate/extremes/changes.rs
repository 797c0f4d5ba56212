//! What some rows change in a minimum or maximum of numbers or times.
//!
//! A group's part of a record is [`OF_RANKS`], a list after its length, and any number of pages, each after its length. The owner
//! files those without reading them.

use freshet_rows::varint;

use super::heap::{HEAD_VALUES_MIN, PAGE_VALUES_MAX};
use super::{Entry, OF_RANKS, list};
use crate::aggregate::group::take_bytes;
use crate::aggregate::grouping::{Groups, home};
use crate::counts;
use crate::select::bounds;

/// Fewer values are not worth a page of their own.
const PAGE_VALUES_MIN: usize = 40;
/// Up to so many values are netted by comparing each with each.
const COMPARED_VALUES_MAX: usize = 8;
/// So many of a group's values are looked at. If none is retracted and few repeat, as with times, the rest are not netted.
const SAMPLE_VALUES: usize = 64;

/// One group's part of a record, if it has ranks.
#[derive(Clone, Copy)]
pub struct Ranks<'a> {
    pub(super) listed: &'a [u8],
    pages: &'a [u8],
}

impl<'a> Ranks<'a> {
    /// Whether a part has ranks, and not encoded values.
    #[inline]
    pub fn are_in(part: &[u8]) -> bool {
        part.first() == Some(&OF_RANKS)
    }

    /// The part's only change, if it has just one.
    #[inline(always)]
    pub(super) fn only(mut self) -> Option<Entry> {
        let first = (self.pages.is_empty() && !self.listed.is_empty()).then(|| list::take(0, &mut self.listed))?;
        self.listed.is_empty().then_some(first)
    }

    /// `None` if the part has encoded values.
    #[inline]
    pub fn read(part: &'a [u8]) -> Option<Self> {
        let mut pages = part.strip_prefix(&[OF_RANKS])?;
        Some(Self { listed: take_bytes(&mut pages), pages })
    }

    #[inline]
    pub(super) fn pages(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || varint::take_bytes(&mut self.pages))
    }

    pub fn visit(self, mut visit: impl FnMut(Entry)) {
        list::visit(0, self.listed, &mut visit);
        self.pages().for_each(|page| list::visit_page(page, &mut visit));
    }
}

/// The least rank of each group among the rows whose weight is not zero.
pub fn least(groups: &Groups, ranks: &[i64], weights: &[i64]) -> Vec<Option<i64>> {
    let mut least = vec![(i64::MAX, 0); groups.len()];
    for ((group, rank), weight) in groups.of_row.iter().zip(ranks).zip(weights) {
        let (least, any) = &mut least[*group as usize];
        *least = (*least).min(std::hint::select_unpredictable(*weight == 0, i64::MAX, *rank));
        *any |= weight;
    }
    least.into_iter().map(|(least, any)| (any != 0).then_some(least)).collect()
}

/// One call's changes, by group.
pub struct Extremes {
    entries: Vec<Entry>,
    starts: Vec<u32>,
}

impl Extremes {
    pub fn new(groups: &Groups, ranks: &[i64], weights: &[i64]) -> Self {
        let (least, greatest) = bounds(ranks);
        if greatest.abs_diff(least) < (2 * ranks.len() / groups.len()) as u64 {
            // With few groups and few values, counting each pair in a table is quicker than sorting the rows.
            let span = greatest.abs_diff(least) as usize + 1;
            let mut table = vec![0; groups.len() * span];
            for ((group, rank), weight) in groups.of_row.iter().zip(ranks).zip(weights) {
                let count = &mut table[*group as usize * span + (rank - least) as usize];
                *count = counts::add(*count, *weight);
            }
            let (mut entries, mut starts) = (Vec::new(), vec![0]);
            for counts in table.chunks(span) {
                entries.extend((least..=greatest).zip(counts.iter().copied()).filter(|(_, count)| *count != 0));
                starts.push(entries.len() as u32);
            }
            return Self { entries, starts };
        }
        // The rows that count for nothing go to a bucket after the last group.
        let bucket =
            |group: u32, weight: i64| std::hint::select_unpredictable(weight == 0, groups.len(), group as usize);
        let (mut starts, mut entries) = (vec![0u32; groups.len() + 3], vec![(0, 0); ranks.len()]);
        for (group, weight) in groups.of_row.iter().zip(weights) {
            starts[bucket(*group, *weight) + 2] += 1;
        }
        for bucket in 2..starts.len() {
            starts[bucket] += starts[bucket - 1];
        }
        for ((group, rank), weight) in groups.of_row.iter().zip(ranks).zip(weights) {
            let next = &mut starts[bucket(*group, *weight) + 1];
            entries[*next as usize] = (*rank, *weight);
            *next += 1;
        }
        Self { entries, starts }
    }

    /// Writes a group's least changes, and pages with the rest of them if they are many.
    #[inline]
    pub fn write(&mut self, group: usize, out: &mut Vec<u8>) {
        let entries = &mut self.entries[self.starts[group] as usize..self.starts[group + 1] as usize];
        let (listed, paged) = match net(entries) {
            0 => return out.push(0),
            len @ ..PAGE_VALUES_MIN => (&entries[..len], &[][..]),
            // The least stay out of the pages, or the owner would have to read those to find them.
            len => split_least(&mut entries[..len]),
        };
        varint::put_written(out, |out| {
            out.push(OF_RANKS);
            varint::put_written(out, |out| list::write(0, listed, out));
            for entries in paged.chunks(PAGE_VALUES_MAX) {
                let least = entries.iter().fold(i64::MAX, |least, entry| least.min(entry.0));
                varint::put_written(out, |out| {
                    list::begin_page(least, out);
                    list::write(least, entries, out);
                });
            }
        });
    }
}

/// Moves the [`HEAD_VALUES_MIN`] least of more entries to the front. Most entries take one comparison that is rightly predicted.
fn split_least(entries: &mut [Entry]) -> (&[Entry], &[Entry]) {
    if entries[0] > entries[entries.len() - 1] {
        entries.reverse();
    }
    let (least, others) = entries.split_at_mut(HEAD_VALUES_MIN);
    least.sort_unstable();
    for other in others.iter_mut() {
        if other.0 < least[HEAD_VALUES_MIN - 1].0 {
            std::mem::swap(other, &mut least[HEAD_VALUES_MIN - 1]);
            least.sort_unstable();
        }
    }
    (least, others)
}

/// Adds up the counts of equal ranks where that pays. Moves what is left to the front, and returns how much that is.
#[inline]
fn net(entries: &mut [Entry]) -> usize {
    let mut len = entries.len().min(1);
    if entries.len() <= COMPARED_VALUES_MAX {
        for at in 1..entries.len() {
            let (rank, count) = entries[at];
            match entries[..len].iter_mut().find(|entry| entry.0 == rank) {
                Some(entry) => entry.1 = counts::add(entry.1, count),
                None => (entries[len], len) = ((rank, count), len + 1),
            }
        }
    } else {
        let is_unique = |mut sample: [Entry; SAMPLE_VALUES]| 16 * net_by_hash(&mut sample) > 15 * SAMPLE_VALUES;
        if entries
            .first_chunk()
            .is_some_and(|sample| is_unique(*sample) && entries.iter().all(|it| it.1 == sample[0].1))
        {
            return entries.len();
        }
        len = net_by_hash(entries);
    }
    let mut kept = 0;
    for at in 0..len {
        entries[kept] = entries[at];
        kept += usize::from(entries[at].1 != 0);
    }
    kept
}

/// Adds up the counts of equal ranks, moves those sums to the front, and returns how many they are.
pub(super) fn net_by_hash(entries: &mut [Entry]) -> usize {
    let bits = entries.len().ilog2() + 2;
    let (mut slots, mut len) = (vec![u32::MAX; 1 << bits], 0);
    for at in 0..entries.len() {
        let (rank, count) = entries[at];
        let mut slot = home(rank as u64, bits);
        while entries.get(slots[slot] as usize).is_some_and(|entry| entry.0 != rank) {
            slot = (slot + 1) & (slots.len() - 1);
        }
        match entries.get_mut(slots[slot] as usize) {
            Some(entry) => entry.1 = counts::add(entry.1, count),
            None => (slots[slot], entries[len], len) = (len as u32, (rank, count), len + 1),
        }
    }
    len
}
