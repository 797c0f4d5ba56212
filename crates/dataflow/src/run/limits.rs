//! How much an epoch may make, and which views are to blame if it is cut short.

use freshet_protocol::ViewId;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::Culprit;
use freshet_scalar::Error;

use super::Run;
use crate::blame::Site;
use crate::lane::Stop;

/// How much an epoch may make on a lane that has no supervisor to measure what it really uses.
#[derive(Clone, Copy)]
pub struct Room {
    /// Of records that wait to be sent.
    pub bytes: u64,
    /// Emitted by one call of an operator. It stands in for the limit on CPU time.
    pub rows: u64,
}

impl Run<'_> {
    /// The views behind the vertex that emitted too much, or else has the most records waiting.
    pub fn culprits(&self) -> Vec<ViewId> {
        self.runaway.or_else(|| self.flight.greediest()).map_or_else(Vec::new, |vertex| self.blame(vertex, None))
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
    pub(super) fn blame(&self, vertex: usize, output: Option<usize>) -> Vec<ViewId> {
        let outputs = output.iter().map(|output| *output as u32).collect();
        match self.circuit.wiring.culprit(&Site { vertex, outputs }) {
            Culprit::Views(views) => views,
            Culprit::Table(_) => Vec::new(),
        }
    }
}
