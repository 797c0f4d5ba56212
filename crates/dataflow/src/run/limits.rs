//! How much an epoch may make, and which views are to blame if it is cut short.

use freshet_protocol::ViewId;
use freshet_protocol::results::Failure;
use freshet_scalar::Error;

use super::Run;
use crate::lane::Stop;

/// How much an epoch may make on this lane.
#[derive(Clone, Copy)]
pub struct Room {
    /// Of records that wait to be sent.
    pub bytes: u64,
    /// Emitted by one call of an operator. Rows that are counted at once take no memory, but they would hold up the
    /// epoch, and with it the DROP that could end them.
    pub rows: u64,
}

impl Run<'_> {
    /// The views behind the vertex that emitted too much, or else has the most records waiting.
    pub fn culprits(&self) -> Vec<ViewId> {
        self.runaway.or_else(|| self.flight.greediest()).map_or_else(Vec::new, |vertex| self.blame(vertex, None))
    }

    /// The views behind the vertex that was running when the run was cut short. A table is no view's fault.
    pub fn running_views(&self) -> Vec<ViewId> {
        let running = self.running.filter(|(vertex, _)| !self.circuit.vertices[*vertex].inputs.is_empty());
        running.map_or_else(Vec::new, |(vertex, _)| self.blame(vertex, None))
    }

    /// Stops the views that have lost rows with a whole batch. Their state is wrong, and a replay might not fail.
    pub(super) fn check_batches(&self) -> Result<(), Stop> {
        let Error { code, message, .. } = Error::OF_BATCH;
        let views = self.flight.raised.of_batches().flat_map(|(node, output)| {
            let vertex = self.circuit.find(node).expect("a vertex raised it");
            let output = output.map(|output| output as usize);
            // A fused vertex goes on computing the outputs of stopped views, for nobody.
            let is_read = output.is_none_or(|output| !self.circuit.vertices[vertex].outputs[output].readers.is_empty());
            if is_read { self.blame(vertex, output) } else { Vec::new() }
        });
        let failures: Vec<_> = views.map(|view| Failure::stopped(view, code.name(), &message)).collect();
        if failures.is_empty() { Ok(()) } else { Err(Stop::Broken(failures)) }
    }

    /// The views behind one output of a vertex, or any. If none reads it yet, those for which it is being built.
    fn blame(&self, vertex: usize, output: Option<usize>) -> Vec<ViewId> {
        let views = self.circuit.views_after(vertex, output);
        if views.is_empty() { self.circuit.wanting(self.circuit.vertices[vertex].node) } else { Vec::from_iter(views) }
    }
}
