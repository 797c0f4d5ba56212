//! Numbers the groups of one view's rows, from the dictionaries that all views share.
//!
//! A row's codes are the digits of one number, its slot. While there are few slots they are the groups, or index a
//! table of them, and no row is hashed.

use std::cell::{Cell, Ref};
use std::hash::BuildHasher;
use std::ops::{AddAssign, Mul};

use foldhash::fast::FixedState;
use freshet_rows::varint;
use smallvec::SmallVec;

use crate::select::{Coding, Dictionary, Part, Term, gather};

/// The table takes four bytes a slot, and only those that are used are touched.
const SLOTS_MAX: usize = 1 << 18;

/// With so many rows for each slot, unused slots cost less than it would to leave them out.
const ROWS_A_SLOT_MIN: usize = 8;

const UNUSED: u32 = u32::MAX;

thread_local! {
    /// The group of each slot. All are unused between calls, so one table serves all operators of a thread. No budget counts
    /// it. A call takes it out, so that one which is interrupted leaves nothing behind.
    static TABLE: Cell<Vec<u32>> = const { Cell::new(Vec::new()) };
}

/// Some terms of a view's rows: for each term the rows' codes, and its dictionary.
pub struct Coded<'a>(pub Vec<(Vec<u32>, Ref<'a, Dictionary>)>);

impl<'a> Coded<'a> {
    /// Adds the terms' values to their dictionaries. That must be done before any `Coded` holds one of those.
    pub fn prepare(parts: &[Part], terms: &[(Term, Coding)]) {
        for part in parts {
            terms.iter().for_each(|(term, coding)| _ = part.chunk.codes(*term, *coding));
        }
    }

    pub fn new(parts: &[Part<'a>], terms: &[(Term, Coding)]) -> Self {
        let column = |&(term, coding): &(Term, Coding)| {
            let mut codes = Vec::with_capacity(parts.iter().map(|part| part.rows.len()).sum());
            for Part { chunk, rows, .. } in parts {
                gather(chunk.codes(term, coding), chunk.column(term).positions(), rows, &mut codes);
            }
            (codes, parts[0].chunk.dictionary(term, coding))
        };
        Self(terms.iter().map(column).collect())
    }

    /// Each term's codes, and how many there may be.
    pub fn digits(&self) -> impl Iterator<Item = (&[u32], usize)> {
        self.0.iter().map(|(codes, dictionary)| (&codes[..], dictionary.len()))
    }

    /// The bytes of a row's first term.
    pub fn first(&self, row: u32) -> &[u8] {
        let (codes, dictionary) = &self.0[0];
        dictionary.value(codes[row as usize])
    }

    /// Writes one row's values after their length, and returns their entropy.
    #[inline(always)]
    pub fn write(&self, row: u32, out: &mut Vec<u8>) -> u8 {
        let (start, mut entropy) = (out.len(), 0u8);
        out.push(0);
        for (codes, dictionary) in &self.0 {
            entropy = entropy.saturating_add(dictionary.write(codes[row as usize], out));
        }
        varint::close_bytes(out, start);
        entropy
    }

    /// Begins a [record](super::messages) whose key is one row's values.
    #[inline(always)]
    pub fn write_key(&self, row: u32, out: &mut Vec<u8>) {
        let start = out.len();
        out.push(0);
        out[start] = self.write(row, out);
    }
}

pub struct Groups {
    pub of_row: Vec<u32>,
    /// One row of each group. Any row, if the group has none.
    pub examples: Vec<u32>,
}

impl Groups {
    /// Two of so many rows are in one group just if all their digits are equal. Each digit comes with its radix.
    pub fn new<'a>(rows: usize, digits: impl Iterator<Item = (&'a [u32], usize)>) -> Self {
        let digits: SmallVec<[_; 8]> = digits.filter(|(_, radix)| *radix > 1).collect();
        let bound = digits.iter().fold(1usize, |bound, (_, radix)| bound.saturating_mul(*radix));
        if bound > SLOTS_MAX {
            return Self::wide(rows, &digits);
        }
        let Some((&(first, mut place), others)) = digits.split_first() else {
            return Self { of_row: vec![0; rows], examples: vec![0] };
        };
        let mut slots = first.to_vec();
        for (codes, radix) in others {
            add_digit(&mut slots, codes, place as u32);
            place *= radix;
        }
        if bound * ROWS_A_SLOT_MIN > rows {
            return Self::used(slots, bound);
        }
        let mut examples = vec![0; bound];
        for (row, slot) in slots.iter().enumerate() {
            examples[*slot as usize] = row as u32;
        }
        Self { of_row: slots, examples }
    }

    /// As [`Groups::new`], for too many slots to have a table of them.
    fn wide(rows: usize, digits: &[(&[u32], usize)]) -> Self {
        let (mut slots, mut bound) = (vec![0u64; rows], 1u64);
        for &(codes, radix) in digits {
            if bound.checked_mul(radix as u64).is_none() {
                let groups = Self::hashed(&slots);
                (bound, slots) = (groups.len() as u64, groups.of_row.into_iter().map(u64::from).collect());
            }
            add_digit(&mut slots, codes, bound);
            bound *= radix as u64;
        }
        Self::hashed(&slots)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.examples.len()
    }

    pub fn digits(&self) -> (&[u32], usize) {
        (&self.of_row, self.len())
    }

    /// Numbers just the slots that are used. It has no branch, as whether a slot is new could not be predicted.
    fn used(mut slots: Vec<u32>, bound: usize) -> Self {
        let mut table = TABLE.take();
        table.resize(table.len().max(bound), UNUSED);
        let (mut firsts, mut len) = (vec![[0; 2]; slots.len().min(bound) + 1], 0);
        for (row, own) in slots.iter_mut().enumerate() {
            let group = &mut table[*own as usize];
            firsts[len as usize] = [row as u32, *own];
            let is_new = *group == UNUSED;
            *group = len.min(*group);
            len += u32::from(is_new);
            *own = *group;
        }
        let free = |&[row, slot]: &[u32; 2]| {
            table[slot as usize] = UNUSED;
            row
        };
        let examples = firsts[..len as usize].iter().map(free).collect();
        TABLE.set(table);
        Self { of_row: slots, examples }
    }

    /// As [`Groups::used`], with a hash table. It branches only on collisions, which are few.
    fn hashed(slots: &[u64]) -> Self {
        let bits = slots.len().ilog2() + 3;
        let mut table = vec![UNUSED; 1 << bits];
        let (mut of_row, mut examples, mut len) = (vec![0; slots.len()], vec![0; slots.len() + 1], 0);
        for (row, (own, slot)) in of_row.iter_mut().zip(slots).enumerate() {
            examples[len as usize] = row as u32;
            let mut at = home(*slot, bits);
            // An unused place stands for the next group, whose example is this very row.
            while slots[examples[len.min(table[at]) as usize] as usize] != *slot {
                at = (at + 1) & (table.len() - 1);
            }
            *own = len.min(table[at]);
            table[at] = *own;
            len += u32::from(*own == len);
        }
        examples.truncate(len as usize);
        Self { of_row, examples }
    }
}

/// Where a probe for a number starts, in a table with two to the power of `bits` places.
#[inline(always)]
pub fn home(number: u64, bits: u32) -> usize {
    (FixedState::default().hash_one(number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
fn add_digit<T: Copy + From<u32> + AddAssign + Mul<Output = T>>(slots: &mut [T], codes: &[u32], place: T) {
    for (slot, code) in slots.iter_mut().zip(codes) {
        *slot += T::from(*code) * place;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_worker_falls_behind_for_no_table_that_each_operator_keeps() {
        let codes = [7, 200_000, 7];
        let table_after_new_operator = || {
            assert_eq!(Groups::new(3, [(&codes[..], 200_001)].into_iter()).of_row, [0, 1, 0]);
            let table = TABLE.take();
            let place = (table.as_ptr(), table.len());
            TABLE.set(table);
            place
        };
        let first = table_after_new_operator();
        assert_eq!((table_after_new_operator(), first.1), (first, 200_001));
    }

    #[test]
    fn digits_may_need_more_than_64_bits() {
        let (first, same, last) = ([1, 2, 1, 1], [5; 4], [9, 9, 8, 9]);
        let digits = [&first, &same, &same, &same, &same, &last].map(|codes| (&codes[..], 1 << 16));
        assert_eq!(Groups::new(4, digits.into_iter()).of_row, [0, 1, 2, 0]);
    }
}
