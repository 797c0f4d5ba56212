//! What each view costs. A vertex passes its cost on to its readers in equal parts, until it ends up at sinks.

use std::cell::Cell;
use std::cmp::Reverse;
use std::time::Duration;

use freshet_protocol::engine::Meter;
use freshet_protocol::results::OperatorProfile;
use freshet_protocol::status::FailingView;
use freshet_protocol::{Epoch, ViewId};

use crate::attribution::Attribution;
use crate::circuit::Vertex;
use crate::lane::Lane;
use crate::ledger::Ledger;

/// How many views a meter names. Every worker reports one a few times a second.
const COSTLIEST_MAX: usize = 16;

/// All that a reading needs of a circuit, kept dense: walking the vertices themselves is a cache miss for each.
#[derive(Default)]
pub struct Costs {
    /// The time spent in each vertex since the last reading.
    nanos: Vec<Cell<u64>>,
    /// What each vertex has done since the circuit was compiled.
    totals: Vec<Cell<Activity>>,
    /// Whether a vertex's state is kept for the sake of views. A table is there whether or not one reads it.
    for_views: Vec<bool>,
    /// A vertex and one of its readers, in order.
    edges: Vec<(u32, u32)>,
    sinks: Vec<(ViewId, usize)>,
    pub attribution: Attribution,
}

/// The work of one vertex.
#[derive(Clone, Copy, Default)]
struct Activity {
    nanos: u64,
    rows_in: u64,
    rows_out: u64,
}

impl Costs {
    pub fn new(vertices: &[Vertex]) -> Self {
        let (nanos, totals) = (vec![Cell::default(); vertices.len()], vec![Cell::default(); vertices.len()]);
        let mut costs = Self { nanos, totals, ..Self::default() };
        costs.attribution = Attribution::new(vertices.len());
        for (index, vertex) in vertices.iter().enumerate() {
            let readers = vertex.outputs.iter().flat_map(|output| &output.readers);
            costs.edges.extend(readers.map(|reader| (index as u32, reader.vertex as u32)));
            costs.for_views.push(!vertex.inputs.is_empty());
            costs.sinks.extend(vertex.view.map(|view| (view, index)));
        }
        costs
    }

    pub fn charge(&self, vertex: usize, time: Duration) {
        self.attribution.charge(vertex, time);
        let time = time.as_nanos() as u64;
        self.nanos[vertex].update(|nanos| nanos + time);
        self.totals[vertex].update(|total| Activity { nanos: total.nanos + time, ..total });
    }

    pub fn count_input(&self, vertex: usize, rows: usize) {
        self.totals[vertex].update(|total| Activity { rows_in: total.rows_in + rows as u64, ..total });
    }

    pub fn count_output(&self, vertex: usize, rows: usize) {
        self.totals[vertex].update(|total| Activity { rows_out: total.rows_out + rows as u64, ..total });
    }

    fn by_view(&self, mut costs: Vec<u64>) -> impl Iterator<Item = (ViewId, u64)> {
        for edges in self.edges.chunk_by(|a, b| a.0 == b.0) {
            let part = costs[edges[0].0 as usize] / edges.len() as u64;
            edges.iter().for_each(|(_, reader)| costs[*reader as usize] += part);
        }
        self.sinks.iter().map(move |(view, sink)| (*view, costs[*sink]))
    }
}

pub fn read(lanes: &mut [Lane]) -> Meter {
    let failing = failing_views(&mut lanes[0]);
    // All lanes run the same circuit.
    let vertices = lanes[0].circuit.vertices.len();
    let (mut bytes, mut nanos, mut misses) = (vec![0; vertices], vec![0; vertices], vec![0; vertices]);
    let mut meter = Meter { failing, ..Meter::default() };
    for lane in lanes.iter_mut() {
        lane.stirred = false;
        let memory = lane.measure();
        for (node, footprint) in lane.state.footprints() {
            if let Some(vertex) = lane.circuit.find(node).filter(|vertex| lane.circuit.costs.for_views[*vertex]) {
                bytes[vertex] += footprint;
            }
        }
        for (node, reads) in lane.state.take_misses() {
            if let Some(vertex) = lane.circuit.find(node) {
                misses[vertex] += reads;
            }
        }
        meter.resident_bytes += lane.held + lane.in_flight();
        meter.bytes += lane.held + lane.in_flight() + memory.stored_bytes;
        meter.wants_checkpoint |= memory.wants_checkpoint;
        nanos.iter_mut().zip(&lane.circuit.costs.nanos).for_each(|(sum, nanos)| *sum += nanos.take());
    }
    let costs = &lanes[0].circuit.costs;
    meter.costliest = costliest(costs.by_view(nanos).map(|(view, nanos)| (view, nanos / 1000)));
    if misses.iter().any(|reads| *reads > 0) {
        meter.misses = costliest(costs.by_view(misses));
    }
    meter.largest = costs.by_view(bytes).max_by_key(|(_, bytes)| *bytes);
    meter
}

/// The views with the highest costs, in order.
fn costliest(costs: impl Iterator<Item = (ViewId, u64)>) -> Vec<(ViewId, u32)> {
    let costs = costs.map(|(view, cost)| (view, u32::try_from(cost).unwrap_or(u32::MAX)));
    let mut costliest: Vec<_> = costs.filter(|(_, cost)| *cost > 0).collect();
    costliest.sort_unstable_by_key(|(view, cost)| (Reverse(*cost), *view));
    costliest.truncate(COSTLIEST_MAX);
    costliest
}

/// What each operator has done on this worker since the dataflow last changed, and the state that it holds.
pub fn profile(lanes: &[Lane]) -> Vec<OperatorProfile> {
    let vertices = &lanes[0].circuit.vertices;
    let mut profiles: Vec<_> =
        vertices.iter().map(|vertex| OperatorProfile { node: vertex.node.0, ..OperatorProfile::default() }).collect();
    for lane in lanes {
        for (profile, total) in profiles.iter_mut().zip(&lane.circuit.costs.totals) {
            let Activity { nanos, rows_in, rows_out } = total.get();
            profile.cpu_micros += nanos / 1000;
            profile.rows_in += rows_in;
            profile.rows_out += rows_out;
        }
        for (node, bytes) in lane.state.footprints() {
            if let Some(vertex) = lane.circuit.find(node) {
                profiles[vertex].state_bytes += bytes;
            }
        }
    }
    profiles
}

fn failing_views(first_lane: &mut Lane) -> Vec<FailingView> {
    let timelines = Ledger::open(&mut first_lane.state, Epoch(0)).timelines;
    let failing = |id| {
        let name = first_lane.catalog.views.get(&id)?.name.clone();
        Some(FailingView { id, name, error: timelines.newest(id)?.into() })
    };
    timelines.views().into_iter().filter_map(failing).collect()
}
