//! Counts the events in a backlog, to tell whether netting some epochs would leave any out.

use std::collections::BTreeMap;

use freshet_rows::Changes;

use super::{BacklogError, BacklogReader, key_writer};

/// One written row changes no more rows than this: it leaves one group, and enters another. Others never count as undone.
const FIRST_ROWS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub events: u128,
    /// The events that are inserts or updates.
    pub new_rows: u128,
    pub inserts: u128,
    /// The new rows that came with the first epoch and went with the last, or went with the first and are back with the last.
    pub undone_rows: u128,
    /// Those of them whose keys came and went with them.
    pub undone_inserts: u128,
}

/// What one epoch does to one key. Only a view without a key has several copies, and those are equal.
#[derive(Default)]
struct Change<'a> {
    went: (&'a [u8], u128),
    came: (&'a [u8], u128),
}

impl BacklogReader<'_> {
    /// Reads all of its epochs.
    pub async fn tally(mut self) -> Result<Tally, BacklogError> {
        let (mut tally, first, last) = (Tally::default(), self.unread.after.next(), self.upto);
        let write_key = key_writer(self.view);
        // For each row of the first epoch and whether it came: its copies, and how many of those were no updates.
        let mut of_first = BTreeMap::<(Vec<u8>, bool), (u128, u128)>::new();
        while let Some(piece) = self.next().await? {
            let mut by_key = BTreeMap::<Vec<u8>, Change>::new();
            for (row, count) in piece.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)) {
                let mut key = Vec::new();
                write_key(row, &mut key);
                let change = by_key.entry(key).or_default();
                let side = if count < 0 { &mut change.went } else { &mut change.came };
                *side = (row, side.1 + u128::from(count.unsigned_abs()));
            }
            for Change { went: (old, went), came: (new, came) } in by_key.into_values() {
                let (inserts, deletes) = (came.saturating_sub(went), went.saturating_sub(came));
                tally.events += went.max(came);
                tally.new_rows += came;
                tally.inserts += inserts;
                let sides = [(old, false, went, deletes), (new, true, came, inserts)];
                for (row, has_come, copies, keys) in sides.into_iter().filter(|(_, _, copies, _)| *copies > 0) {
                    if piece.span.upto == first && of_first.len() < FIRST_ROWS_MAX {
                        of_first.insert((row.to_vec(), has_come), (copies, keys));
                    } else if piece.span.upto == last
                        && let Some((first_copies, first_keys)) = of_first.remove(&(row.to_vec(), !has_come))
                    {
                        tally.undone_rows += copies.min(first_copies);
                        tally.undone_inserts += keys.min(first_keys);
                    }
                }
            }
        }
        Ok(tally)
    }
}
