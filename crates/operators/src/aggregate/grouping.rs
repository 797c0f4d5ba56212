//! Numbers the groups of one view's rows, from the dictionaries that all views share.
//!
//! A row's codes are the digits of one number, its slot. While there are few slots they index a table, and no row is
//! hashed.

use std::rc::Rc;

use hashbrown::HashMap;

use crate::select::Dictionary;

/// The table takes four bytes a slot, and only those that are used are touched.
const SLOTS_MAX: u64 = 1 << 18;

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
}

pub struct Groups {
    /// For each row that was given.
    pub of_row: Vec<u32>,
    /// For each group, the position of one of its rows among those given.
    pub examples: Vec<u32>,
}

#[derive(Default)]
pub struct Grouper {
    /// All unused between calls.
    table: Vec<u32>,
    hashed: HashMap<u64, u32>,
}

impl Grouper {
    /// Splits groups further, until the rows of each have equal values in all the dictionaries.
    pub fn refine(&mut self, coarse: Grouped, dictionaries: &[Rc<Dictionary>]) -> Groups {
        let mut slots: Vec<u64> = coarse.groups.iter().map(|group| u64::from(*group)).collect();
        let mut bound = coarse.len as u64;
        for dictionary in dictionaries {
            let radix = dictionary.values.len() as u64;
            if bound.checked_mul(radix).is_none() {
                let groups = self.number(&slots, bound);
                (slots, bound) = (groups.of_row.into_iter().map(u64::from).collect(), groups.examples.len() as u64);
            }
            let digits = coarse.rows.iter().map(|row| u64::from(dictionary.codes[*row as usize]));
            slots.iter_mut().zip(digits).for_each(|(slot, digit)| *slot = *slot * radix + digit);
            bound *= radix;
        }
        self.number(&slots, bound)
    }

    fn number(&mut self, slots: &[u64], bound: u64) -> Groups {
        let mut examples = Vec::new();
        let mut group = |known: &mut u32, position| {
            if *known == UNUSED {
                *known = examples.len() as u32;
                examples.push(position as u32);
            }
            *known
        };
        let positions = slots.iter().enumerate();
        if bound > SLOTS_MAX {
            let of_row = positions.map(|(at, slot)| group(self.hashed.entry(*slot).or_insert(UNUSED), at)).collect();
            self.hashed.clear();
            return Groups { of_row, examples };
        }
        self.table.resize(self.table.len().max(bound as usize), UNUSED);
        let table = &mut self.table[..];
        let of_row = positions.map(|(at, slot)| group(&mut table[*slot as usize], at)).collect();
        examples.iter().for_each(|position| table[slots[*position as usize] as usize] = UNUSED);
        Groups { of_row, examples }
    }
}
