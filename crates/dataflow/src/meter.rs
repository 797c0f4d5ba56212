//! What each view costs. A vertex passes its cost on to its readers in equal parts, until it ends up at sinks.

use std::cmp::Reverse;

use freshet_protocol::ViewId;
use freshet_protocol::engine::Meter;

use crate::circuit::Circuit;
use crate::lane::Lane;

/// How many views a meter names. Every worker reports one a few times a second.
const COSTLIEST_MAX: usize = 16;

pub fn read(lanes: &mut [Lane]) -> Meter {
    // All lanes run the same circuit.
    let vertices = lanes[0].circuit.vertices.len();
    let (mut bytes, mut nanos, mut total) = (vec![0; vertices], vec![0; vertices], 0);
    for lane in lanes.iter_mut() {
        lane.held = lane.history.footprint();
        for (node, footprint) in lane.state.footprints() {
            lane.held += footprint;
            // A table is there whether or not a view reads it.
            if let Some(vertex) = lane.circuit.find(node).filter(|at| !lane.circuit.vertices[*at].inputs.is_empty()) {
                bytes[vertex] += footprint;
            }
        }
        total += lane.held + lane.in_flight();
        nanos.iter_mut().zip(&lane.circuit.vertices).for_each(|(nanos, vertex)| *nanos += vertex.nanos.take());
    }
    let circuit = &lanes[0].circuit;
    let micros = by_view(circuit, nanos).map(|(view, nanos)| (view, u32::try_from(nanos / 1000).unwrap_or(u32::MAX)));
    let mut costliest: Vec<_> = micros.filter(|(_, micros)| *micros > 0).collect();
    costliest.sort_unstable_by_key(|(view, micros)| (Reverse(*micros), *view));
    costliest.truncate(COSTLIEST_MAX);
    Meter { bytes: total, largest: by_view(circuit, bytes).max_by_key(|(_, bytes)| *bytes), costliest }
}

fn by_view(circuit: &Circuit, mut costs: Vec<u64>) -> impl Iterator<Item = (ViewId, u64)> {
    for (index, vertex) in circuit.vertices.iter().enumerate() {
        let readers = vertex.outputs.iter().flat_map(|output| &output.readers);
        if let Some(part) = costs[index].checked_div(readers.clone().count() as u64) {
            readers.for_each(|reader| costs[reader.vertex] += part);
        }
    }
    circuit.sinks.iter().map(move |(view, sink)| (*view, costs[*sink]))
}
