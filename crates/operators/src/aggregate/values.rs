//! What some rows change in the bags of one call: each group's distinct values, with their net counts.

use freshet_rows::varint;

use super::grouping::{Coded, Groups};
use crate::counts;
use crate::select::sort_by_bucket;

/// Columns can share their values, so the records may be far larger than the input. Beyond this size a supervisor is asked.
const UNSUPERVISED_BYTES_MAX: usize = 64 << 20;

pub struct Values<'a> {
    fields: Coded<'a>,
    /// For each distinct pair of a group and a value, a row that has it and its count. They are in the order of the groups.
    entries: Vec<(u32, i64)>,
    starts: Vec<u32>,
}

impl<'a> Values<'a> {
    pub fn new(groups: &Groups, fields: Coded<'a>, weights: &[i64]) -> Self {
        let pairs = Groups::new(weights.len(), [groups.digits()].into_iter().chain(fields.digits()));
        let mut sums = vec![0; pairs.len()];
        for (pair, weight) in pairs.of_row.iter().zip(weights) {
            sums[*pair as usize] = counts::add(sums[*pair as usize], *weight);
        }
        let changed: Vec<(u32, i64)> = pairs.examples.into_iter().zip(sums).filter(|(_, sum)| *sum != 0).collect();
        let group_of: Vec<u32> = changed.iter().map(|(row, _)| groups.of_row[*row as usize]).collect();
        let (order, starts) = sort_by_bucket(&group_of, groups.len());
        Self { fields, entries: order.iter().map(|at| changed[*at as usize]).collect(), starts }
    }

    fn of(&self, group: usize) -> &[(u32, i64)] {
        &self.entries[self.starts[group] as usize..self.starts[group + 1] as usize]
    }

    /// Writes the least of a group's values, which have one field, or no bytes.
    pub fn write_least(&self, group: usize, out: &mut Vec<u8>) {
        let values = self.of(group).iter().map(|(row, _)| self.fields.first(*row));
        varint::put_bytes(out, values.min().unwrap_or_default());
    }

    /// Writes no bytes, or a group's [`freshet_rows::Changes`] after their length.
    pub fn write(&self, group: usize, out: &mut Vec<u8>) {
        if self.of(group).is_empty() {
            return out.push(0);
        }
        let write_changes = |out: &mut Vec<u8>| {
            for (row, count) in self.of(group) {
                if out.len() > UNSUPERVISED_BYTES_MAX {
                    freshet_limits::interruption_point();
                }
                self.fields.write(*row, out);
                varint::put_signed(out, *count);
            }
        };
        varint::put_written(out, |out| varint::put_written(out, write_changes));
    }
}
