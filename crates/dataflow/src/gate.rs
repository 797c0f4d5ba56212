//! How new views get the data that came before them, exactly once, while more keeps coming.
//!
//! The old rows of an append-only table are read again from the log, and its live rows all pass. Any other relation is
//! fed from its state, a range of vnodes in each step and as it stood before the epoch. From that epoch on the live
//! changes of those vnodes pass too; earlier ones were held back, since the state includes them.

use arrow::array::BooleanArray;
use freshet_operators::OverBudget;
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{Batch, Changes, Codec};
use freshet_state::State;

use crate::answer::scan;
use crate::bag::Placer;
use crate::circuit::{Port, Role};
use crate::run::Run;

pub enum Gate {
    Logged,
    Stored { source: Source, placer: Placer },
}

impl Gate {
    /// The live changes that pass while the vnodes below `fed` have been fed.
    pub fn admit(&self, batch: &Batch, fed: u16) -> Batch {
        match self {
            Gate::Logged => batch.clone(),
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
                let mut contents = Changes::default();
                scan(
                    state,
                    &run.circuit.catalog,
                    source,
                    before,
                    Vnode(feeding.start)..Vnode(feeding.end),
                    &mut contents,
                );
                run.probe.credit.read(0, contents.as_bytes().len());
                contents.batches(&Codec::rows(&this.outputs[0].types)).try_for_each(|rows| {
                    run.probe.credit.backfill(rows.len());
                    run.take_input(&rows, |run, rows| run.emit(Port { vertex, index: 0 }, rows))
                })
            })?;
        }
        Ok(())
    }
}
