//! How new views get the data that came before them, exactly once, while more keeps coming.
//!
//! The old rows of an append-only table are read again from the log, and its live rows all pass. Any other relation is
//! fed from its state, a range of vnodes in each step and as it stood before the epoch. From that epoch on the live
//! changes of those vnodes pass too; earlier ones were held back, since the state includes them.
//!
//! A resumed view has had older data already. Its gates yield only what is new to it: see [`freshet_plan::Seed`].

use arrow::array::BooleanArray;
use freshet_operators::OverBudget;
use freshet_protocol::results::Source;
use freshet_protocol::work::Input;
use freshet_protocol::{Epoch, Timestamp, Vnode};
use freshet_rows::{Batch, Changes, Codec};
use freshet_state::State;

use crate::answer::scan;
use crate::bag::Placer;
use crate::circuit::{Port, Role, node_of};
use crate::run::Run;

pub enum Gate {
    Logged { is_open: bool },
    Stored { source: Source, placer: Placer },
}

/// A gate that old inputs go to.
#[derive(Clone, Copy, PartialEq)]
pub struct LoggedGate {
    pub vertex: usize,
    /// As in [`freshet_plan::Seed::logs`], if it is that of a resumed view.
    pub after: Option<Timestamp>,
    /// It yields the late rows in place of the others.
    pub is_late: bool,
}

impl LoggedGate {
    pub fn wants(&self, input: &Input) -> bool {
        wants(self.after, input)
    }
}

/// Whether a gate with this [`LoggedGate::after`] takes an input of its table.
pub fn wants(after: Option<Timestamp>, input: &Input) -> bool {
    input.replayed.is_none_or(|it| after.map_or(it.is_retained, |after| it.sealed > after))
}

impl Gate {
    /// The live changes that pass while the vnodes below `fed` have been fed.
    pub fn admit(&self, batch: &Batch, fed: u16) -> Batch {
        match self {
            Gate::Logged { is_open: true } => batch.clone(),
            Gate::Logged { is_open: false } => batch.filter(&BooleanArray::from(vec![false; batch.len()])),
            Gate::Stored { placer, .. } => {
                let passes: Vec<_> = placer.vnodes(batch).iter().map(|vnode| vnode.0 < fed).collect();
                batch.filter(&BooleanArray::from(passes))
            }
        }
    }
}

impl Run<'_> {
    pub fn feed_gates(&mut self, state: &mut State) -> Result<(), OverBudget> {
        let (feeding, before) = (self.flight.feeding.clone(), Epoch(self.flight.epoch.0 - 1));
        for &vertex in self.circuit.gates.iter().filter(|_| !feeding.is_empty()) {
            let this = &self.circuit.vertices[vertex];
            let Role::Gate(Gate::Stored { source, .. }) = *this.role.borrow() else { continue };
            self.timed(vertex, |run| {
                let mut rows_of = |node| {
                    let mut rows = Changes::default();
                    scan(state, node, source, before, Vnode(feeding.start)..Vnode(feeding.end), |row, count| {
                        rows.push(row, count)
                    });
                    run.probe.reads.add_rows(0, rows.as_bytes().len());
                    rows
                };
                let (mut contents, former) = (rows_of(node_of(&run.circuit.catalog, source)), rows_of(this.node));
                if !former.is_empty() {
                    contents = Changes::net(contents.iter().chain(former.iter().map(|(row, count)| (row, -count))));
                    if let Source::Late(_) = source {
                        // A version that has left the history is not retracted.
                        contents = contents.iter().filter(|(_, count)| *count > 0).collect();
                    }
                }
                contents
                    .batches(&Codec::rows(&this.outputs[0].types))
                    .try_for_each(|rows| run.take_rows(&rows, |run, rows| run.emit(Port { vertex, index: 0 }, rows)))
            })?;
        }
        Ok(())
    }
}
