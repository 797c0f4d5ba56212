//! Which vertices may leave work for a later step.
//!
//! Invariant: an operator is given only records that are a whole change of its input, or a part of one that it has declared
//! it can take. The output of an operator that has stopped halfway is neither, so all operators after it must be able to wait.

use freshet_operators::Division;

use crate::circuit::{Role, Vertex};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// It does all its work in the step that brings it.
    AtOnce,
    /// It gets its input at once, and may defer some of it.
    Defers,
    /// It may defer work, and its records wait for as long as an earlier stage has work left.
    Waits {
        /// They also wait for the last part of the epoch's input.
        for_all_input: bool,
        /// Those of one vnode need not come together.
        splits_vnodes: bool,
    },
}

impl Pace {
    /// For each vertex.
    pub fn of_all(vertices: &[Vertex]) -> Vec<Pace> {
        let mut paces = vec![Pace::AtOnce; vertices.len()];
        for (at, vertex) in vertices.iter().enumerate().rev() {
            let mut readers = vertex.outputs.iter().flat_map(|output| &output.readers);
            let can_readers_wait = readers.all(|reader| paces[reader.vertex] != Pace::AtOnce);
            let only_appends = vertex.inputs.iter().all(|input| vertices[input.vertex].append_only);
            paces[at] = match &*vertex.role.borrow() {
                // Whichever of its keys a table has changed, the result is a state that the table could have had.
                Role::Stateful(_) if vertex.owner.is_some() => Pace::Defers,
                // It must get its rows while their slice is being read.
                Role::Stamp => Pace::AtOnce,
                _ if !can_readers_wait => Pace::AtOnce,
                Role::Stateful(operator) => match operator.division() {
                    Division::None => Pace::AtOnce,
                    division => Pace::Waits {
                        for_all_input: operator.waits_for_all_input(),
                        splits_vnodes: division == Division::ByTurn || only_appends && !operator.waits_for_all_input(),
                    },
                },
                _ => Pace::Defers,
            };
        }
        paces
    }
}
