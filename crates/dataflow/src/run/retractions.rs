//! Stops a view that has lost a row which it never had, before the epoch is shown.
//!
//! Such a retraction is the trace of an earlier mistake, such as an edit that a kernel has failed to replay. Twins make the
//! same mistake, so nothing else would notice it. It is looked for wherever a count is read and written anyway:
//! - An aggregate or a DISTINCT has a whole change of its input in each step, so its counts are never negative. It has to
//!   look for itself, since it would show a group of -1 rows as an ordinary row.
//! - A view gets its rows as they come, so within a divided epoch a count may be negative for a while. Those rows are listed
//!   in the epoch's own state, and the list must be empty at its end.

use std::collections::BTreeSet;

use freshet_plan::NodeId;
use freshet_protocol::results::Failure;
use freshet_state::{Key, State};

use super::Run;
use crate::bag::Change;
use crate::circuit::NEVER_ADDED;
use crate::lane::Stop;
use crate::ledger::{decode, encode};
use crate::unfinished;

/// Of the epoch's own tables. Its keys are a view's node and a row, and its values are empty.
const NEGATIVE_ROWS_SLOT: u8 = 2;

impl Run<'_> {
    /// Takes the [negative rows](crate::bag::Received::negative) of a view.
    pub(super) fn note_negative_rows(&mut self, vertex: usize, rows: &[Change], state: &mut State) {
        if self.flight.is_undivided() {
            self.unsound.extend(rows.iter().any(|(.., count)| *count < 0).then_some(vertex));
            return;
        }
        for &(vnode, row, count) in rows {
            let mut list = unfinished::open(state, self.flight.epoch).map(NEGATIVE_ROWS_SLOT);
            let key = encode(&(self.circuit.vertices[vertex].node, row));
            match count {
                ..0 => list.put(Key::new(vnode, &key), &[]),
                0.. => list.remove(Key::new(vnode, &key)),
            }
        }
    }

    /// As [`freshet_operators::Emit::has_lost_unknown_row`].
    pub(super) fn note_unknown_row(&mut self, vertex: usize) {
        // A frontier holds only for an epoch's net changes, so a forgotten row may go in one step and come back in the next.
        let may_have_forgotten = !self.flight.is_undivided() && self.circuit.frontiers.has_any(vertex);
        if !may_have_forgotten && !self.reads_narrowed_join(vertex) {
            self.unsound.insert(vertex);
        }
    }

    /// A narrowed join keeps only those rows right that a running view wants. Its readers may still get the others.
    fn reads_narrowed_join(&self, vertex: usize) -> bool {
        let (mut unvisited, mut seen) = (vec![vertex], BTreeSet::new());
        while let Some(vertex) = unvisited.pop() {
            let this = &self.circuit.vertices[vertex];
            if self.circuit.narrowings.contains_key(&this.node) {
                return true;
            }
            unvisited.extend(this.inputs.iter().map(|input| input.vertex).filter(|input| seen.insert(*input)));
        }
        false
    }

    /// Ends a step.
    pub(super) fn check_negative_rows(&mut self, state: &mut State) -> Result<(), Stop> {
        if self.flight.is_ending() && !self.flight.is_undivided() {
            let list = unfinished::open(state, self.flight.epoch).map(NEGATIVE_ROWS_SLOT);
            for vnode in list.vnodes() {
                list.for_each(vnode, |key, _| self.unsound.extend(self.circuit.find(decode::<NodeId>(key))));
            }
        }
        self.check_retractions()
    }

    /// Ends a morsel.
    pub(super) fn check_retractions(&self) -> Result<(), Stop> {
        let views: BTreeSet<_> = self.unsound.iter().flat_map(|vertex| self.blame(*vertex, None)).collect();
        let (code, message) = NEVER_ADDED;
        let failures: Vec<_> = views.into_iter().map(|view| Failure::stopped(view, code, message)).collect();
        if failures.is_empty() { Ok(()) } else { Err(Stop::Broken(failures)) }
    }
}
