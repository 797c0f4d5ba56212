//! How much an epoch may make, and which views are to blame if it is cut short.

use freshet_protocol::ViewId;

use super::Run;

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
        self.runaway.or_else(|| self.flight.greediest()).map_or_else(Vec::new, |vertex| self.blame(vertex))
    }

    /// The views behind the vertex that was running when the run was cut short. A table is no view's fault.
    pub fn running_views(&self) -> Vec<ViewId> {
        let running = self.running.filter(|(vertex, _)| !self.circuit.vertices[*vertex].inputs.is_empty());
        running.map_or_else(Vec::new, |(vertex, _)| self.blame(vertex))
    }

    fn blame(&self, vertex: usize) -> Vec<ViewId> {
        let views = self.circuit.views_after(vertex, None);
        if views.is_empty() { self.circuit.wanting(self.circuit.vertices[vertex].node) } else { Vec::from_iter(views) }
    }
}
