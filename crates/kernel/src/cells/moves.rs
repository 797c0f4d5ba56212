//! Moves the cells of edited keys: it joins them to the old row and to the new one.
//!
//! Cells may be dropped between any two steps. So a key's move only together with its copies in all shards, within one step.

use arrow::array::ArrayRef;
use freshet_operators::sizes::Size;
use freshet_operators::{Emit, OverBudget};
use freshet_rowstore::{decode, unread};

use super::heavy::{KeyId, ShareId};
use super::table::{Moved, OtherKeys, Versions};
use super::{Cells, Reader};
use crate::shape::Shape;
use crate::watch::Concerns;

/// Cells are moved in batches of so many rows.
const MOVED_ROWS_MAX: Size = Size::new(32 * 1024);

/// The cells that some edits move.
pub struct Moves {
    /// A reader, a heavy key, and the position of that key's old version. They are in that order.
    list: Vec<(usize, KeyId, usize)>,
    /// The kernel's columns, and the keys on other paths, as in [`Versions`].
    versions: Vec<ArrayRef>,
    others: Vec<OtherKeys>,
    /// About the most records that they can make.
    pub records: usize,
}

impl Cells {
    /// Finds the cells that can stand for the facts of some edits, and takes their readers out of the `concerns`.
    pub fn plan_moves(
        &mut self,
        (shape, path): (&Shape, usize),
        (shares, versions): (&[ShareId], &[&[u8]]),
        concerns: &mut Concerns,
    ) -> Moves {
        let heavy = shares.iter().enumerate().filter(|(_, share)| **share != 0);
        let mut edits = Vec::from_iter(heavy.map(|(at, share)| (self.heavy[path].key_of(*share), *share, 2 * at)));
        edits.sort_unstable();
        let is_whole = |edits: &&[(KeyId, ShareId, usize)]| {
            edits.len() == self.heavy[path].keys[edits[0].0 as usize].shares
                && edits
                    .is_sorted_by(|(_, a, at), (_, b, other)| a < b && versions[*at..][..2] == versions[*other..][..2])
        };
        let by_key = Vec::from_iter(edits.chunk_by(|a, b| a.0 == b.0).filter(is_whole));

        let (mut others, mut records, mut readers) = (vec![OtherKeys::default(); shape.paths.len()], 0, Vec::new());
        for &(key, _, first) in by_key.iter().map(|edits| &edits[0]) {
            readers
                .push_mut(concerns.of_values(first / 2).among(&self.heavy[path].keys[key as usize].readers.0))
                .retain(|reader| {
                    let table = self.readers[reader].table.as_ref().expect("a reader has cells if it has heavy keys");
                    let can_move = table.paths.iter().all(|other| *other == path || self.heavy[*other].agree());
                    records += if can_move { 2 * table.survey((path, key), &mut others) } else { 0 };
                    can_move
                });
        }

        let len = others.iter().map(OtherKeys::len).fold(2 * by_key.len(), usize::max);
        let mut moves = Moves { list: Vec::new(), versions: vec![unread(len); shape.width], others, records };
        for (at, own) in shape.paths.iter().enumerate().filter(|(at, _)| *at == path || !moves.others[*at].is_empty()) {
            let mut rows: Vec<&[u8]> = if at == path {
                by_key.iter().flat_map(|edits| &versions[edits[0].2..][..2]).copied().collect()
            } else {
                moves.others[at].iter().map(|key| &self.heavy[at].keys[*key as usize].row[..]).collect()
            };
            rows.resize(len, &[]);
            for (value, column) in own.copied.iter().zip(decode(&own.types, rows, |_| true)) {
                moves.versions[own.first_column + value] = column;
            }
        }

        let (mut coded, mut fitting) = (self.terms.over(&moves.versions, len), vec![None; self.readers.len()]);
        let rows_of = |at: usize| if at == path { 2 * by_key.len() } else { moves.others[at].len() };
        for ((edits, mut moved), old) in by_key.iter().zip(readers).zip((0..).step_by(2)) {
            let mut fits =
                |reader: usize| self.readers[reader].table.as_ref().is_some_and(|it| it.fits(&mut coded, rows_of));
            moved.retain(|reader| *fitting[reader].get_or_insert_with(|| fits(reader)));
            let spared = self.heavy[path].keys[edits[0].0 as usize].facts.max(0);
            super::promotion::credit(&mut self.readers, path, &moved, spared);
            moves.list.extend(moved.iter().map(|reader| (reader, edits[0].0, old)));
            for &(_, share, set) in *edits {
                let held = moved.among(self.heavy[path].holders.get(2 * share as usize));
                (set..set + 2).for_each(|set| held.remove_from(concerns.sets.get_mut(set)));
            }
        }
        moves.list.sort_unstable();
        moves
    }

    pub fn emit_moves(&mut self, path: usize, moves: &Moves, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let coded = self.terms.over(&moves.versions, moves.versions[0].len());
        let versions = &mut Versions { path, coded, others: &moves.others };
        for moves in moves.list.chunk_by(|a, b| a.0 == b.0) {
            let (reader, mut moved) = (moves[0].0, Moved::default());
            let Reader { table: Some(table), .. } = &mut self.readers[reader] else {
                unreachable!("no cells are dropped between the plan and the move")
            };
            for &(_, key, old) in moves {
                for version in old..old + 2 {
                    let mut from = 0;
                    while let Some(next) = table.join(
                        key,
                        (versions, version),
                        (from, MOVED_ROWS_MAX.get()),
                        &mut moved,
                        &mut self.scratch,
                    ) {
                        out.emit(0, table.batch(reader, std::mem::take(&mut moved), versions))?;
                        from = next;
                    }
                }
            }
            if moved.len() > 0 {
                out.emit(0, table.batch(reader, moved, versions))?;
            }
        }
        Ok(())
    }
}
