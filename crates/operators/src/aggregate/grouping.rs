//! Numbers the groups of one view's rows, from the dictionaries that all views share.
//!
//! A row's codes are the digits of one number, its slot. While there are few slots they are the groups, or index a
//! table of them, and no row is hashed.

use hashbrown::HashMap;

/// The table takes four bytes a slot, and only those that are used are touched.
const SLOTS_MAX: u64 = 1 << 18;

/// With so many rows for each slot, unused slots cost less than it would to leave them out.
const ROWS_A_SLOT_MIN: u64 = 8;

const UNUSED: u32 = u32::MAX;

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
    /// All unused between calls.
    table: Vec<u32>,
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
            return self.used(rows, slots, bound as usize);
        }
        let mut examples = vec![0; bound as usize];
        slots.iter().zip(rows).for_each(|(slot, row)| examples[*slot as usize] = *row);
        Groups { of_row: slots, examples }
    }

    /// Numbers just the slots that are used. It has no branch, as whether a slot is new could not be predicted.
    fn used(&mut self, rows: &[u32], mut slots: Vec<u32>, bound: usize) -> Groups {
        self.table.resize(self.table.len().max(bound), UNUSED);
        let (mut firsts, mut len) = (vec![(0, 0); rows.len().min(bound) + 1], 0);
        for (slot, row) in slots.iter_mut().zip(rows) {
            let group = &mut self.table[*slot as usize];
            firsts[len as usize] = (*slot, *row);
            *group = len.min(*group);
            len += u32::from(*group == len);
            *slot = *group;
        }
        firsts.truncate(len as usize);
        firsts.iter().for_each(|(slot, _)| self.table[*slot as usize] = UNUSED);
        Groups { of_row: slots, examples: firsts.iter().map(|(_, row)| *row).collect() }
    }
}
