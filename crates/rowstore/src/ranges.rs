//! Finds the rows whose value, such as a time, is in a range.
//!
//! Rows that are added together are sorted, and cut into short runs. Each run is one row of an index, filed by how widely
//! its values are spread and then by the least of them. So a search knows, for each width, how far back a run may begin.

use std::ops::Bound::{Included, Unbounded};
use std::ops::RangeInclusive;

use freshet_rows::varint;
use freshet_state::{Index, Key};

use crate::RowId;

const RUN_ROWS_MAX: usize = 32;

/// An index that holds runs of values with their ids.
pub struct Ranges<'a>(pub Index<'a>);

impl Ranges<'_> {
    /// Adds rows if `sign` is 1. If it is -1, it removes rows that were added in one call. It never reads the disk.
    pub fn add(&mut self, key: Key, rows: &mut [(u64, RowId)], sign: i64) {
        rows.sort_unstable();
        let mut bytes = Vec::new();
        for run in rows.chunks(RUN_ROWS_MAX) {
            let (mut value, mut id) = (run[0].0, 0);
            let width_bits = (u64::BITS - (run[run.len() - 1].0 - value).leading_zeros()).next_multiple_of(2);
            bytes.clear();
            bytes.push(width_bits as u8);
            bytes.extend_from_slice(&value.to_be_bytes());
            for (next_value, RowId(next_id)) in run {
                varint::put(&mut bytes, next_value - std::mem::replace(&mut value, *next_value));
                varint::put_signed(&mut bytes, next_id.wrapping_sub(std::mem::replace(&mut id, *next_id)) as i64);
            }
            self.0.append(key, &bytes, sign);
        }
    }

    /// Visits the rows in each of these ranges, with the number of that range. The ranges must ascend, and not overlap.
    pub fn visit(&self, key: Key, ranges: &[RangeInclusive<u64>], mut visit: impl FnMut(RowId, usize)) {
        let (runs, mut width_bits) = (self.0.rows(key), 0);
        let first_from = |width_bits: u8| runs.range(Included(&[width_bits]), Unbounded).next();
        while let Some((first, _)) = first_from(width_bits) {
            width_bits = first[0];
            let width = u64::MAX.checked_shr(u64::BITS - u32::from(width_bits)).unwrap_or(0);
            for adjacent in ranges.chunk_by(|a, b| a.end() + 1 == *b.start()) {
                let range = *adjacent[0].start()..=*adjacent[adjacent.len() - 1].end();
                let mut from = [width_bits; 9];
                from[1..].copy_from_slice(&range.start().saturating_sub(width).to_be_bytes());
                for (run, _) in runs.range(Included(&from), Unbounded) {
                    let (least, mut rest) = run[1..].split_first_chunk().expect("a run has its least value");
                    let (mut value, mut id) = (u64::from_be_bytes(*least), 0u64);
                    if run[0] != width_bits || value > *range.end() {
                        break;
                    }
                    let mut number = ranges.partition_point(|range| *range.end() < value);
                    while let Some((gap, step)) = varint::take(&mut rest).zip(varint::take_signed(&mut rest)) {
                        (value, id) = (value + gap, id.wrapping_add_signed(step));
                        if range.contains(&value) {
                            while *ranges[number].end() < value {
                                number += 1;
                            }
                            visit(RowId(id), number);
                        }
                    }
                }
            }
            width_bits += 1;
        }
    }
}
