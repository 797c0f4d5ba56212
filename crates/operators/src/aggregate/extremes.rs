//! What some rows change in a minimum or maximum of numbers or times.
//!
//! Each value is known by its *rank*, an integer that is in the order of its encoded bytes. Only those that are sent are encoded.

use freshet_plan::Type;
use freshet_rows::{Field, varint};

use super::grouping::Groups;
use super::values::write_bag;
use crate::counts;
use crate::heap::SPARE_VALUES;
use crate::heap::page::{Stem, write_listed};

/// Fewer values are not worth a page of their own.
const PAGE_VALUES_MIN: usize = 24;
const LISTED_PAGE_VALUES_MAX: usize = 512;
/// So many of a group's values are looked at. If none is retracted and few repeat, as with times, the rest are not netted.
const SAMPLE_VALUES: usize = 64;

/// A rank and its count.
type Entry = (i64, i64);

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

/// The bytes of the value that has a rank, and how many they are. It undoes [`crate::select::ordinals`].
#[inline(always)]
fn encode(field: Field, rank: i64) -> ([u8; 9], usize) {
    let ordinal = rank ^ -i64::from(field.descending);
    match field.ty {
        Type::Float4 | Type::Float8 => {
            field.encode_float(f64::from_bits((ordinal ^ ((ordinal >> 63) & i64::MAX)) as u64))
        }
        _ => field.encode_integer(ordinal),
    }
}

/// Writes the value that has a rank, after its length.
#[inline(always)]
pub fn write_value(field: Field, rank: i64, out: &mut Vec<u8>) {
    let (bytes, len) = encode(field, rank);
    out.push(len as u8);
    varint::put_prefix(out, bytes, len);
}

/// One call's changes, by group.
pub struct Extremes {
    field: Field,
    entries: Vec<Entry>,
    starts: Vec<u32>,
}

impl Extremes {
    pub fn new(groups: &Groups, field: Field, ranks: &[i64], weights: &[i64]) -> Self {
        let (mut least, mut greatest) = (i64::MAX, i64::MIN);
        for rank in ranks {
            (least, greatest) = (least.min(*rank), greatest.max(*rank));
        }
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
            return Self { field, entries, starts };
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
        Self { field, entries, starts }
    }

    /// Writes a group's least changes, and pages with the rest of them if they are many.
    #[inline]
    pub fn write(&mut self, group: usize, [changes, pages]: &mut [Vec<u8>; 2], out: &mut Vec<u8>) {
        let (field, entries) =
            (self.field, &mut self.entries[self.starts[group] as usize..self.starts[group + 1] as usize]);
        let len = net(entries);
        let entries = &mut entries[..len];
        changes.clear();
        pages.clear();
        if len < PAGE_VALUES_MIN {
            write_entries(field, entries, changes);
        } else {
            // The least stay out of the pages, or the receiver would have to read those to find them.
            let (listed, paged) = split_least(entries);
            write_entries(field, listed, changes);
            write_pages(field, paged, pages);
        }
        write_bag(changes, pages, out);
    }
}

/// Moves the [`SPARE_VALUES`] least of more entries to the front. Most entries take one comparison that is rightly predicted.
fn split_least(entries: &mut [Entry]) -> (&[Entry], &[Entry]) {
    if entries[0] > entries[entries.len() - 1] {
        entries.reverse();
    }
    let (least, others) = entries.split_at_mut(SPARE_VALUES);
    least.sort_unstable();
    for other in others.iter_mut() {
        if other.0 < least[SPARE_VALUES - 1].0 {
            std::mem::swap(other, &mut least[SPARE_VALUES - 1]);
            least.sort_unstable();
        }
    }
    (least, others)
}

/// Adds up the counts of equal ranks where that pays. Moves what is left to the front, and returns how much that is.
#[inline]
fn net(entries: &mut [Entry]) -> usize {
    let mut len = entries.len().min(1);
    if entries.len() <= SPARE_VALUES {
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

fn net_by_hash(entries: &mut [Entry]) -> usize {
    let bits = entries.len().ilog2() + 2;
    let (mut slots, mut len) = (vec![u32::MAX; 1 << bits], 0);
    for at in 0..entries.len() {
        let (rank, count) = entries[at];
        let mut slot = super::grouping::home(rank as u64, bits);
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

/// As [`freshet_rows::Changes`].
#[inline]
fn write_entries(field: Field, entries: &[Entry], out: &mut Vec<u8>) {
    for (rank, count) in entries {
        write_value(field, *rank, out);
        varint::put_signed(out, *count);
    }
}

/// Writes each page after its length.
fn write_pages(field: Field, entries: &[Entry], out: &mut Vec<u8>) {
    let (mut least, mut greatest, mut are_single) = (i64::MAX, i64::MIN, true);
    for (rank, count) in entries {
        (least, greatest) = (least.min(*rank), greatest.max(*rank));
        are_single &= count.unsigned_abs() == 1;
    }
    let ((first, first_len), (last, last_len)) = (encode(field, least), encode(field, greatest));
    // Between values of one length and sign, the bytes count up just as the ranks do.
    if let Some(stem) = Stem::of(&first[..first_len], &last[..last_len]).filter(|_| are_single)
        && let offset = stem.ending(&first[..first_len]).wrapping_sub(least as u64)
        && offset == stem.ending(&last[..last_len]).wrapping_sub(greatest as u64)
    {
        let mut endings = vec![0; entries.len() + 1];
        for sign in [1, -1] {
            let mut len = 0;
            for (rank, count) in entries {
                endings[len] = offset.wrapping_add(*rank as u64);
                len += usize::from(*count == i64::from(sign));
            }
            stem.write_packed(&endings[..len], sign, out);
            if len == entries.len() {
                break;
            }
        }
        return;
    }
    let mut page = Vec::new();
    for entries in entries.chunks(LISTED_PAGE_VALUES_MAX) {
        let (least, len) = encode(field, entries.iter().map(|entry| entry.0).min().expect("a chunk is not empty"));
        write_listed(&least[..len], &mut page, |page| write_entries(field, entries, page));
        varint::put_bytes(out, &page);
    }
}
