//! What a chunk changes in the heaps of a minimum whose values hardly repeat, as times do.
//!
//! Netting them would gain nothing. So they are only sorted by group, and all but each group's least are packed.

use std::rc::Rc;

use freshet_rows::{Codec, Field, varint};

use super::grouping::Grouped;
use crate::heap::page::Stem;
use crate::select::Column;

/// So many of a chunk's rows are looked at. If over a quarter of them repeat, netting leaves less than packing does.
const SAMPLE_ROWS: usize = 256;
/// Fewer values are not worth a page of their own.
const PAGE_VALUES_MIN: usize = 12;

/// A column of a chunk, made ready for all views that pack it.
pub struct Endings {
    stem: Stem,
    /// For each row. Those of NULLs are arbitrary.
    of_row: Vec<u64>,
}

impl Endings {
    /// `None` if the column is not worth packing, or can't be.
    pub fn new(column: &Column, field: Field, counts: &[i64]) -> Option<Self> {
        let (ordinals, flip) = (column.ordinals()?, -i64::from(field.descending));
        let nulls = column.array().nulls().filter(|nulls| nulls.null_count() > 0);
        let present = || (0..ordinals.len()).filter(|row| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
        let mut sample: Vec<i64> = present().take(SAMPLE_ROWS).map(|row| ordinals[row]).collect();
        let sampled = sample.len();
        sample.sort_unstable();
        sample.dedup();
        if 4 * sample.len() < 3 * sampled || counts.iter().any(|count| count.unsigned_abs() != 1) {
            return None;
        }

        let rank = |row: &usize| ordinals[*row] ^ flip;
        let ends = [present().min_by_key(rank)?, present().max_by_key(rank)?];
        let encode = |row| Codec::new([field]).encode(&[column.array().slice(row, 1)], 1);
        let [least, greatest] = ends.map(encode);
        let stem = Stem::of(least.get(0), greatest.get(0))?;
        // Between values of one length and sign, the bytes count up just as the ordinals do.
        let offset = |bytes, row| stem.ending(bytes).wrapping_sub(rank(row) as u64);
        let offset =
            Some(offset(least.get(0), &ends[0])).filter(|first| *first == offset(greatest.get(0), &ends[1]))?;
        Some(Self {
            of_row: ordinals.iter().map(|ordinal| offset.wrapping_add((ordinal ^ flip) as u64)).collect(),
            stem,
        })
    }
}

/// One call's values, in buckets: for each group those that come, and then those that go.
pub struct Packer {
    endings: Rc<Endings>,
    sorted: Vec<u64>,
    starts: Vec<u32>,
}

impl Packer {
    pub fn new(grouped: Grouped, endings: Rc<Endings>, counts: &[i64]) -> Self {
        let bucket = |row: usize, group: usize| 2 * group + usize::from(counts[row] < 0);
        let mut starts = vec![0u32; 2 * grouped.len + 2];
        grouped.pairs().for_each(|(row, group)| starts[bucket(row, group) + 2] += 1);
        (2..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let mut sorted = vec![0; grouped.rows.len()];
        for (row, group) in grouped.pairs() {
            let next = &mut starts[bucket(row, group) + 1];
            sorted[*next as usize] = endings.of_row[row];
            *next += 1;
        }
        Self { endings, sorted, starts }
    }

    /// As [`super::values::Values::write`] does.
    pub fn write(&mut self, group: usize, [changes, pages]: [&mut Vec<u8>; 2], out: &mut Vec<u8>) {
        let [start, middle, end] = [0, 1, 2].map(|next| self.starts[2 * group + next] as usize);
        if start == end {
            return out.push(0);
        }
        changes.clear();
        pages.clear();
        let stem = &self.endings.stem;
        for (range, sign) in [(start..middle, 1), (middle..end, -1)] {
            let mut endings = &mut self.sorted[range];
            if endings.len() < PAGE_VALUES_MIN {
                endings.iter().for_each(|ending| stem.write_entry(*ending, sign.into(), changes));
                continue;
            }
            // The least stays out of the pages, or the receiver would have to read them to find it.
            let (least, mut copies) = (*endings.iter().min().expect("there are many"), 0);
            let mut from = 0;
            while let Some(at) = endings[from..].iter().position(|ending| *ending == least) {
                from += at;
                endings.swap(from, endings.len() - 1);
                endings.split_off_last_mut();
                copies += i64::from(sign);
            }
            stem.write_entry(least, copies, changes);
            stem.write_packed(endings, sign, pages);
        }
        let listed = varint::len(changes.len() as u64) + changes.len();
        varint::put(out, (listed + pages.len()) as u64);
        varint::put_bytes(out, changes);
        out.extend_from_slice(pages);
    }
}
