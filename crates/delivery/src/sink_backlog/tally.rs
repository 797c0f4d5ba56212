//! Counts the events in a backlog, to tell whether netting some epochs would leave any out.

use std::collections::BTreeMap;

use freshet_rows::Changes;
use freshet_rows::lookup::NULL;

use super::{BacklogError, BacklogReader, key_writer, layout_of};

/// Beyond this size, the rows that may have failed are not remembered, and so count as sound ones.
const FAILED_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub events: u128,
    /// The events that are inserts or updates.
    pub new_rows: u128,
    pub inserts: u128,
    /// The new rows that have a NULL, came with the first epoch, and went with the last. If those are the epochs in which an error
    /// began and ended, that is the trace of the rows that failed, since an expression that fails gives NULL.
    /// So are the rows that went with the first epoch, and are back unchanged with the last.
    pub failed_rows: u128,
    /// Those of the former whose keys came and went with them.
    pub failed_inserts: u128,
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
        let (layout, columns, write_key) = (layout_of(self.view), self.view.columns.len(), key_writer(self.view));
        let has_null = |row: &[u8]| (0..columns).any(|column| layout.field(row, column) == NULL);
        let (mut suspects, mut suspect_bytes) = (BTreeMap::<Vec<u8>, (u128, u128)>::new(), 0);
        let mut hidden = BTreeMap::<Vec<u8>, u128>::new();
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
                if piece.span.upto == first && went > 0 && suspect_bytes < FAILED_BYTES_MAX {
                    hidden.insert(old.to_vec(), went);
                    suspect_bytes += old.len() + size_of::<(Vec<u8>, u128)>();
                } else if let Some(copies) = hidden.get(new).filter(|_| piece.span.upto == last) {
                    tally.failed_rows += came.min(*copies);
                }
                if piece.span.upto == first && came > 0 && has_null(new) && suspect_bytes < FAILED_BYTES_MAX {
                    suspects.insert(new.to_vec(), (came, inserts));
                    suspect_bytes += new.len() + size_of::<(Vec<u8>, u128, u128)>();
                } else if let Some((copies, inserts)) = suspects.get(old).filter(|_| piece.span.upto == last) {
                    tally.failed_rows += went.min(*copies);
                    tally.failed_inserts += deletes.min(*inserts);
                }
            }
        }
        Ok(tally)
    }
}
