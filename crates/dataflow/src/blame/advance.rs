//! Tells whether a long stage is working through its rows.
//!
//! It is if it reads more of them, or if a function has been applied to more. So a stage does not advance while it is in one
//! call of a function, nor for long while it makes rows out of nothing, as `generate_series` does.

use super::Reads;

/// A stage that has computed more values than this for each row that it has read is making rows of its own.
const VALUES_PER_ROW_MAX: u64 = 1024;

pub struct Advance {
    /// What counts as read. In a later round the records that come are made by the operators, and may never end.
    count: fn(&Reads) -> u64,
    /// What had been read that does not count.
    read_before: u64,
    read: u64,
    values: u64,
}

impl Advance {
    /// A stage begins on this thread. `round` is that of its step.
    pub fn new(round: u32, reads: &Reads) -> Advance {
        freshet_limits::take_computed();
        match round {
            0 => Advance { count: Reads::items, read_before: 0, read: reads.items(), values: 0 },
            _ => Advance { count: Reads::rows, read_before: reads.rows(), read: 0, values: 0 },
        }
    }

    /// Whether it has advanced since the last call.
    pub fn review(&mut self, reads: &Reads) -> bool {
        let before = (self.read, self.values);
        self.read = (self.count)(reads) - self.read_before;
        self.values += freshet_limits::take_computed() as u64;
        (self.read, self.values) != before && self.values <= self.read.saturating_mul(VALUES_PER_ROW_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_advances_only_in_proportion_to_what_it_has_read() {
        let advances = |round, rows, records| {
            let reads = Reads::default();
            let mut advance = Advance::new(round, &reads);
            assert!(!advance.review(&reads));
            reads.add_rows(rows, 0);
            reads.add_items(records, 0);
            let goes_on = |_: &u32| {
                freshet_limits::note_computed(1024);
                advance.review(&reads)
            };
            (0..1000).filter(goes_on).count()
        };
        assert_eq!([advances(0, 5000, 0), advances(0, 0, 5000), advances(3, 5000, 0)], [1000; 3]);
        assert_eq!([advances(0, 2, 0), advances(3, 0, 5000)], [2, 0]);
    }
}
