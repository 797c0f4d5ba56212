//! Remembers the rows that have missed a record, because it went to the table of errors.
//!
//! Debezium leaves out a large value that an update did not change, and the row then keeps the one that it has. That is the
//! wrong one if a refused record had changed it. The table of errors can't tell, since users empty it. So marks in the log do.

use std::collections::HashMap;

use sha2::{Digest, Sha256};

/// Each takes two marks, which the coordinators keep in memory.
const ROWS_MAX: usize = 4096;

/// All sets of columns have a bit for each of the first 64.
#[derive(Clone, Debug, Default)]
pub(super) struct Missed {
    /// Digests of rows' keys, each with the columns that may be outdated. An entry without any is free.
    entries: Vec<[u64; 2]>,
    /// The columns that may be outdated in any row, since a record found no entry, or did not tell its row. Only the user
    /// can say that they are up to date again.
    pub everywhere: u64,
    places: HashMap<u64, usize>,
    free: Vec<usize>,
}

impl Missed {
    pub fn new(entries: Vec<[u64; 2]>, everywhere: u64) -> Missed {
        let (free, used): (Vec<_>, Vec<_>) = (0..entries.len()).partition(|at| entries[*at][1] == 0);
        Missed { places: used.into_iter().map(|at| (entries[at][0], at)).collect(), entries, everywhere, free }
    }

    pub fn entries(&self) -> &[[u64; 2]] {
        &self.entries
    }

    pub fn has_rows(&self) -> bool {
        !self.places.is_empty()
    }

    /// Whether it pays to ask which of so many more rows the table has at all.
    pub fn is_crowded_by(&self, more: usize) -> bool {
        self.places.len() + more > ROWS_MAX / 2
    }

    /// The columns of this key's row that may be outdated.
    pub fn columns(&self, key: &[u8]) -> u64 {
        self.places.get(&digest(key)).map_or(0, |at| self.entries[*at][1])
    }

    /// Notes that a refused record may have changed these columns.
    pub fn add(&mut self, key: &[u8], columns: u64) {
        let digest = digest(key);
        if let Some(at) = self.places.get(&digest) {
            self.entries[*at][1] |= columns;
        } else if let Some(at) = self.free.pop().or(Some(self.entries.len()).filter(|end| *end < ROWS_MAX)) {
            self.entries.resize(self.entries.len().max(at + 1), [0; 2]);
            self.entries[at] = [digest, columns];
            self.places.insert(digest, at);
        } else {
            self.everywhere |= columns;
        }
    }

    /// Notes that the row is up to date again, or gone.
    pub fn clear(&mut self, key: &[u8]) {
        if self.has_rows()
            && let Some(at) = self.places.remove(&digest(key))
        {
            self.entries[at][1] = 0;
            self.free.push(at);
        }
    }
}

fn digest(key: &[u8]) -> u64 {
    u64::from_be_bytes(*Sha256::digest(key).first_chunk().expect("a digest has 32 bytes")) >> 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_row_is_forgotten_for_lack_of_room() {
        let mut missed = Missed::default();
        (0..ROWS_MAX).for_each(|key| missed.add(&key.to_be_bytes(), 2));
        missed.clear(&7usize.to_be_bytes());
        let mut missed = Missed::new(missed.entries, missed.everywhere);
        missed.add(b"fits", 4);
        missed.add(&8usize.to_be_bytes(), 4);
        assert_eq!([7usize, 8, 9].map(|key| missed.columns(&key.to_be_bytes())), [0, 6, 2]);
        assert_eq!((missed.columns(b"fits"), missed.everywhere), (4, 0));
        missed.add(b"does not", 8);
        assert_eq!((missed.entries.len(), missed.everywhere), (ROWS_MAX, 8));
    }
}
