//! What each view costs. A vertex passes its cost on to its readers in equal parts, until it ends up at sinks.

use std::cell::Cell;
use std::cmp::Reverse;
use std::time::Duration;

use freshet_protocol::engine::Meter;
use freshet_protocol::results::OperatorProfile;
use freshet_protocol::status::FailingView;
use freshet_protocol::{Epoch, TableId, ViewId};

use crate::attribution::Attribution;
use crate::circuit::{Circuit, Entrance, Vertex};
use crate::full_disk;
use crate::lane::Lane;
use crate::ledger::Ledger;

/// How many views a meter names. Every worker reports one a few times a second.
const COSTLIEST_MAX: usize = 16;
/// State that more views share than this is nobody's fault. The tables that feed it are held back instead.
const HOGS_MAX: usize = 16;
/// The light tables together feed at most one part in so many of the state.
const LIGHT_PARTS: u64 = 20;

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
            let readers = vertex.outputs.iter().flat_map(|output| output.dependents(vertices));
            costs.edges.extend(readers.map(|reader| (index as u32, reader as u32)));
            costs.for_views.push(vertex.owner.is_none());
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
    let mut backlog_bytes = 0;
    for lane in lanes.iter_mut() {
        lane.stirred = false;
        let memory = lane.measure();
        for (node, footprint) in lane.state.footprints() {
            if let Some(vertex) = lane.circuit.find(node).filter(|_| footprint > 0) {
                bytes[vertex] += footprint;
            } else if lane.circuit.backlogs.borrow().are_in(node) && lane.state.is_disk_full() {
                // No backlog makes a disk count as full, so none must hide the view that does.
                backlog_bytes += footprint;
            }
        }
        for (view, footprint) in lane.history.footprints() {
            if let Some(sink) = lane.circuit.sinks.get(&view) {
                bytes[*sink] += footprint;
            }
        }
        for (node, reads) in lane.state.take_misses() {
            if let Some(vertex) = lane.circuit.find(node) {
                misses[vertex] += reads;
            }
        }
        meter.resident_bytes += lane.held + lane.in_flight();
        meter.bytes += lane.held + lane.in_flight() + memory.stored_bytes;
        meter.essential_bytes += memory.essential_bytes;
        meter.journal_bytes += memory.journal_bytes;
        meter.copy_bytes += memory.copy_bytes + lane.history.copy_bytes();
        meter.wants_checkpoint |= memory.wants_checkpoint;
        meter.has_news_for_sinks |= lane.circuit.backlogs.borrow().have_news();
        nanos.iter_mut().zip(&lane.circuit.costs.nanos).for_each(|(sum, nanos)| *sum += nanos.take());
    }
    meter.next_erasure = lanes.iter().flat_map(|lane| lane.circuit.next_erasures()).min_by_key(|it| it.since + it.age);
    let costs = &lanes[0].circuit.costs;
    meter.costliest = costliest(costs.by_view(nanos).map(|(view, nanos)| (view, nanos / 1000)));
    if misses.iter().any(|reads| *reads > 0) {
        meter.misses = costliest(costs.by_view(misses));
    }
    let total = meter.bytes.saturating_sub(backlog_bytes);
    meter.light_tables = light_tables(&lanes[0].circuit, &bytes, total);
    meter.hogs = hogs(lanes, bytes, total);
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

/// The view that holds over a third of the state, or else the few views that share an operator which does. If that is a join
/// and the disk is full, they are those that want its rows.
fn hogs(lanes: &mut [Lane], mut bytes: Vec<u64>, total: u64) -> Vec<ViewId> {
    let third = total / 3;
    for (bytes, _) in bytes.iter_mut().zip(&lanes[0].circuit.costs.for_views).filter(|(_, for_views)| !**for_views) {
        *bytes = 0;
    }
    let operator = (0..bytes.len()).max_by_key(|vertex| bytes[*vertex]).filter(|vertex| bytes[*vertex] > third);
    let on_full_disk = operator.filter(|_| lanes[0].state.is_disk_full());
    if let Some(views) = on_full_disk.and_then(|join| full_disk::culprits(lanes, join)) {
        let is_too_many = views.iter().filter(|view| !view.is_narrowing()).count() > HOGS_MAX;
        return if is_too_many { Vec::new() } else { views };
    }
    let circuit = &lanes[0].circuit;
    if let Some((view, _)) = circuit.costs.by_view(bytes).max_by_key(|(_, bytes)| *bytes).filter(|it| it.1 > third) {
        return vec![view];
    }
    let sharers = operator.map(|vertex| circuit.views_after(vertex, None)).unwrap_or_default();
    if sharers.len() <= HOGS_MAX { sharers.into_iter().collect() } else { Vec::new() }
}

/// The tables that together feed only a small part of the state. `bytes` are those of each vertex.
fn light_tables(circuit: &Circuit, bytes: &[u64], total: u64) -> Vec<TableId> {
    // State that several paths lead to counts several times, which errs on the side of holding a table back.
    let mut fed = bytes.to_vec();
    for &(vertex, reader) in circuit.costs.edges.iter().rev() {
        fed[vertex as usize] = fed[vertex as usize].saturating_add(fed[reader as usize]);
    }
    let weight =
        |entrance: &Entrance| fed[entrance.vertex].saturating_add(entrance.late.map_or(0, |(_, late)| fed[late]));
    let mut tables: Vec<_> = circuit.entrances.iter().map(|(table, entrance)| (weight(entrance), *table)).collect();
    tables.sort_unstable();
    let mut room = total / LIGHT_PARTS;
    let fitting = tables.into_iter().map_while(|(weight, table)| {
        room = room.checked_sub(weight)?;
        Some(table)
    });
    fitting.collect()
}

fn failing_views(first_lane: &mut Lane) -> Vec<FailingView> {
    let timelines = Ledger::open(&mut first_lane.state, Epoch(0)).timelines;
    let failing = |id| {
        let name = first_lane.catalog.views.get(&id)?.name.clone();
        Some(FailingView { id, name, error: timelines.newest(id)?.into() })
    };
    timelines.views().into_iter().filter_map(failing).collect()
}
