//! Derives watermarks from the tables' down the circuit, but only for the operators that ask.

use std::collections::BTreeMap;

use freshet_operators::{Wake, Watermarks};

use super::Run;
use crate::circuit::{Port, Role};

/// Those derived so far in a run, by output.
pub type Known = BTreeMap<Port, Vec<Option<i64>>>;

impl Run<'_> {
    pub(super) fn input_watermarks(&self, vertex: usize, known: &mut Known) -> Watermarks {
        let this = &self.circuit.vertices[vertex];
        let inputs = this.inputs.iter().filter(|_| !this.gated);
        Watermarks(inputs.map(|input| self.watermarks(*input, known)).collect())
    }

    /// Of each column of an output.
    fn watermarks(&self, output: Port, known: &mut Known) -> Vec<Option<i64>> {
        if let Some(watermarks) = known.get(&output) {
            return watermarks.clone();
        }
        let this = &self.circuit.vertices[output.vertex];
        let inputs = self.input_watermarks(output.vertex, known);
        let of_column = |column| match &*this.role.borrow() {
            Role::Source(Some((table, watermarked))) if column == *watermarked => {
                self.flight.watermarks.iter().find(|(id, _)| id == table).map(|(_, watermark)| watermark.0)
            }
            // That is `now()`, which retracts the previous epoch's time.
            Role::Stateful(operator) if this.inputs.is_empty() && operator.wake() == Wake::EveryEpoch => {
                self.flight.previous_time.map(|time| time.0)
            }
            _ if inputs.is_empty() => None,
            Role::Stateless(transform) => transform.watermark(output.index as u32, column, &inputs),
            Role::Stateful(operator) => operator.watermark(output.index as u32, column, &inputs),
            Role::Source(_) | Role::Gate(_) | Role::Stamp | Role::Bag(_) => None,
        };
        let watermarks: Vec<_> = (0..this.outputs[output.index].types.len()).map(of_column).collect();
        known.insert(output, watermarks.clone());
        watermarks
    }
}
