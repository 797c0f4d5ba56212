//! Numbers the groups of one view's rows, from the dictionaries that all views share.
//!
//! A row's codes are the digits of one number, its slot. While there are few slots they are the groups, or index a
//! table of them, and no row is hashed.

use std::cell::Cell;

use hashbrown::HashMap;

/// The table takes four bytes a slot, and only those that are used are touched.
const SLOTS_MAX: u64 = 1 << 18;

/// With so many rows for each slot, unused slots cost less than it would to leave them out.
const ROWS_A_SLOT_MIN: u64 = 8;

const UNUSED: u32 = u32::MAX;

thread_local! {
    /// The group of each slot. All are unused between calls, so one table serves all operators of a thread. No budget counts
    /// it. A call takes it out, so that one which is interrupted leaves nothing behind.
    static TABLE: Cell<Vec<u32>> = const { Cell::new(Vec::new()) };
}

/// Rows of a chunk, each in one of `len` groups.
#[derive(Clone, Copy)]
pub struct Grouped<'a> {
    pub rows: &'a [u32],
    pub groups: &'a [u32],
    pub len: usize,
}

impl Grouped<'_> {
    #[inline]
    pub fn pairs(self) -> impl Iterator<Item = (usize, usize)> {
        self.rows.iter().zip(self.groups).map(|(row, group)| (*row as usize, *group as usize))
    }

    /// The rows and groups of those that are kept.
    pub fn filter(self, keep: impl Fn(usize) -> bool) -> (Vec<u32>, Vec<u32>) {
        let (mut rows, mut groups) = (vec![0; self.rows.len()], vec![0; self.rows.len()]);
        let mut kept = 0;
        for (row, group) in self.pairs() {
            (rows[kept], groups[kept]) = (row as u32, group as u32);
            kept += usize::from(keep(row));
        }
        rows.truncate(kept);
        groups.truncate(kept);
        (rows, groups)
    }
}

pub struct Groups {
    /// For each row that was given.
    pub of_row: Vec<u32>,
    /// One row of each group. Any row, if the group has none.
    pub examples: Vec<u32>,
}

#[derive(Default)]
pub struct Grouper {
    hashed: HashMap<u64, u32>,
}

impl Grouper {
    /// Two rows are in one group just if all their digits are equal. Each has a value for every row of the chunk, and a radix.
    pub fn group<'a>(&mut self, rows: &[u32], mut digits: impl Iterator<Item = (&'a [u32], usize)>) -> Groups {
        let Some((first, radix)) = digits.next() else {
            return Groups { of_row: vec![0; rows.len()], examples: vec![0] };
        };
        let mut slots: Vec<u32> = rows.iter().map(|row| first[*row as usize]).collect();
        let mut bound = radix as u64;
        for (codes, radix) in digits {
            let (digits, radix) = (rows.iter().map(|row| codes[*row as usize]), radix as u64);
            if bound * radix <= SLOTS_MAX {
                slots.iter_mut().zip(digits).for_each(|(slot, digit)| *slot = *slot * radix as u32 + digit);
                bound *= radix;
                continue;
            }
            for (slot, digit) in slots.iter_mut().zip(digits) {
                let next = self.hashed.len() as u32;
                *slot = *self.hashed.entry(u64::from(*slot) << 32 | u64::from(digit)).or_insert(next);
            }
            bound = self.hashed.len() as u64;
            self.hashed.clear();
        }
        if bound * ROWS_A_SLOT_MIN > rows.len() as u64 {
            return Self::used(rows, slots, bound as usize);
        }
        let mut examples = vec![0; bound as usize];
        slots.iter().zip(rows).for_each(|(slot, row)| examples[*slot as usize] = *row);
        Groups { of_row: slots, examples }
    }

    /// Numbers just the slots that are used. It has no branch, as whether a slot is new could not be predicted.
    fn used(rows: &[u32], mut slots: Vec<u32>, bound: usize) -> Groups {
        let mut table = TABLE.take();
        table.resize(table.len().max(bound), UNUSED);
        let (mut firsts, mut len) = (vec![(0, 0); rows.len().min(bound) + 1], 0);
        for (slot, row) in slots.iter_mut().zip(rows) {
            let group = &mut table[*slot as usize];
            firsts[len as usize] = (*slot, *row);
            *group = len.min(*group);
            len += u32::from(*group == len);
            *slot = *group;
        }
        firsts.truncate(len as usize);
        firsts.iter().for_each(|(slot, _)| table[*slot as usize] = UNUSED);
        TABLE.set(table);
        Groups { of_row: slots, examples: firsts.iter().map(|(_, row)| *row).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_worker_falls_behind_for_no_table_that_each_operator_keeps() {
        let codes = [7, 200_000, 7];
        let table_after_new_operator = || {
            let groups = Grouper::default().group(&[0, 1, 2], [(&codes[..], 200_001)].into_iter());
            assert_eq!(groups.of_row, [0, 1, 0]);
            let table = TABLE.take();
            let place = (table.as_ptr(), table.len());
            TABLE.set(table);
            place
        };
        let first = table_after_new_operator();
        assert_eq!((table_after_new_operator(), first.1), (first, 200_001));
    }
}
