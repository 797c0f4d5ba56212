//! What each view costs. A vertex passes its cost on to its readers in equal parts, until it ends up at sinks.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_protocol::engine::Meter;
use freshet_protocol::results::OperatorProfile;
use freshet_protocol::status::FailingView;
use freshet_protocol::{Epoch, TableId, ViewId};

use crate::attribution::VnodeNanos;
use crate::circuit::{Circuit, Entrance, Vertex};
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
    /// By vertex.
    activities: Vec<Activity>,
    /// Whether a vertex's state is kept for the sake of views. A table is there whether or not one reads it.
    for_views: Vec<bool>,
    /// A vertex and one of its readers, in order.
    edges: Vec<(u32, u32)>,
    sinks: Vec<(ViewId, usize)>,
    pub vnode_nanos: VnodeNanos,
}

/// The work of one vertex since the circuit was compiled.
#[derive(Default)]
struct Activity {
    nanos: AtomicU64,
    rows_in: AtomicU64,
    rows_out: AtomicU64,
    /// The `nanos` at the last reading.
    read_nanos: AtomicU64,
    /// What its receiving half took when it was last called, with all that it emitted to.
    last_call_nanos: AtomicU64,
}

impl Costs {
    pub fn new(vertices: &[Vertex]) -> Self {
        let mut costs = Self { activities: vertices.iter().map(|_| Activity::default()).collect(), ..Self::default() };
        for (index, vertex) in vertices.iter().enumerate() {
            let readers = vertex.outputs.iter().flat_map(|output| output.dependents(vertices));
            costs.edges.extend(readers.map(|reader| (index as u32, reader as u32)));
            costs.for_views.push(vertex.owner.is_none());
            costs.sinks.extend(vertex.view.map(|view| (view, index)));
        }
        costs
    }

    pub fn charge(&self, vertex: usize, time: Duration) {
        self.activities[vertex].nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn count_input(&self, vertex: usize, rows: usize) {
        self.activities[vertex].rows_in.fetch_add(rows as u64, Relaxed);
    }

    pub fn count_output(&self, vertex: usize, rows: usize) {
        self.activities[vertex].rows_out.fetch_add(rows as u64, Relaxed);
    }

    pub fn note_call(&self, vertex: usize, time: Duration) {
        self.activities[vertex].last_call_nanos.store(time.as_nanos() as u64, Relaxed);
    }

    /// In nanoseconds.
    pub fn last_call(&self, vertex: usize) -> u64 {
        self.activities[vertex].last_call_nanos.load(Relaxed)
    }

    fn by_view(&self, mut costs: Vec<u64>) -> impl Iterator<Item = (ViewId, u64)> {
        for edges in self.edges.chunk_by(|a, b| a.0 == b.0) {
            let part = costs[edges[0].0 as usize] / edges.len() as u64;
            edges.iter().for_each(|(_, reader)| costs[*reader as usize] += part);
        }
        self.sinks.iter().map(move |(view, sink)| (*view, costs[*sink]))
    }
}

/// What one lane holds, and has done since it was last read.
pub struct Reading {
    /// All lanes run the same circuit.
    circuit: Arc<Circuit>,
    /// Without the figures that are by view or table.
    meter: Meter,
    /// These three are by vertex.
    bytes: Vec<u64>,
    nanos: Vec<u64>,
    misses: Vec<u64>,
    /// No backlog makes a disk count as full, so none must hide the view that does.
    backlog_bytes: u64,
    is_disk_full: bool,
}

impl Lane {
    pub fn read_meter(&mut self) -> Reading {
        self.stirred = false;
        let (memory, circuit, is_disk_full) = (self.measure(), self.circuit.clone(), self.state.is_disk_full());
        let (mut bytes, mut misses) = (vec![0; circuit.vertices.len()], vec![0; circuit.vertices.len()]);
        let mut backlog_bytes = 0;
        for (node, footprint) in self.state.footprints() {
            if let Some(vertex) = circuit.find(node).filter(|_| footprint > 0) {
                bytes[vertex] += footprint;
            } else if is_disk_full && self.backlogs.are_in(node) {
                backlog_bytes += footprint;
            }
        }
        for (view, footprint) in self.history.footprints() {
            if let Some(sink) = circuit.sinks.get(&view) {
                bytes[*sink] += footprint;
            }
        }
        for (node, reads) in self.state.take_misses() {
            if let Some(vertex) = circuit.find(node) {
                misses[vertex] += reads;
            }
        }
        let unread = |Activity { nanos, read_nanos, .. }: &Activity| {
            let nanos = nanos.load(Relaxed);
            nanos - read_nanos.swap(nanos, Relaxed)
        };
        let nanos = circuit.costs.activities.iter().map(unread).collect();
        let meter = Meter {
            resident_bytes: self.held + self.in_flight(),
            bytes: self.held + self.in_flight() + memory.stored_bytes,
            essential_bytes: memory.essential_bytes,
            journal_bytes: memory.journal_bytes,
            wants_checkpoint: memory.wants_checkpoint,
            has_news_for_sinks: self.backlogs.have_news(),
            next_erasure: circuit.next_erasures().min_by_key(|it| it.since + it.age),
            failing: failing_views(self),
            ..Meter::default()
        };
        Reading { circuit, meter, bytes, nanos, misses, backlog_bytes, is_disk_full }
    }
}

impl Reading {
    /// The first lane's reading takes in another's.
    pub fn plus(mut self, other: Reading) -> Reading {
        let by_vertex =
            [(&mut self.bytes, other.bytes), (&mut self.nanos, other.nanos), (&mut self.misses, other.misses)];
        for (sums, amounts) in by_vertex {
            sums.iter_mut().zip(amounts).for_each(|(sum, amount)| *sum += amount);
        }
        self.backlog_bytes += other.backlog_bytes;
        let (meter, other) = (&mut self.meter, other.meter);
        meter.resident_bytes += other.resident_bytes;
        meter.bytes += other.bytes;
        meter.essential_bytes += other.essential_bytes;
        meter.journal_bytes += other.journal_bytes;
        meter.wants_checkpoint |= other.wants_checkpoint;
        meter.has_news_for_sinks |= other.has_news_for_sinks;
        meter.next_erasure =
            meter.next_erasure.into_iter().chain(other.next_erasure).min_by_key(|it| it.since + it.age);
        self
    }

    /// `culprits` is as [`crate::full_disk::culprits`].
    pub fn finish(self, culprits: impl FnOnce(usize) -> Option<Vec<ViewId>>) -> Meter {
        let Reading { circuit, mut meter, bytes, nanos, misses, backlog_bytes, is_disk_full } = self;
        meter.costliest = costliest(circuit.costs.by_view(nanos).map(|(view, nanos)| (view, nanos / 1000)));
        if misses.iter().any(|reads| *reads > 0) {
            meter.misses = costliest(circuit.costs.by_view(misses));
        }
        let total = meter.bytes.saturating_sub(backlog_bytes);
        meter.light_tables = light_tables(&circuit, &bytes, total);
        meter.hogs = hogs(&circuit, bytes, total, |join| is_disk_full.then(|| culprits(join))?);
        meter
    }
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
        for (profile, total) in profiles.iter_mut().zip(&lane.circuit.costs.activities) {
            let [nanos, rows_in, rows_out] = [&total.nanos, &total.rows_in, &total.rows_out].map(|it| it.load(Relaxed));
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
fn hogs(
    circuit: &Circuit,
    mut bytes: Vec<u64>,
    total: u64,
    on_full_disk: impl FnOnce(usize) -> Option<Vec<ViewId>>,
) -> Vec<ViewId> {
    let third = total / 3;
    for (bytes, _) in bytes.iter_mut().zip(&circuit.costs.for_views).filter(|(_, for_views)| !**for_views) {
        *bytes = 0;
    }
    let operator = (0..bytes.len()).max_by_key(|vertex| bytes[*vertex]).filter(|vertex| bytes[*vertex] > third);
    if let Some(views) = operator.and_then(on_full_disk) {
        let is_too_many = views.iter().filter(|view| !view.is_narrowing()).count() > HOGS_MAX;
        return if is_too_many { Vec::new() } else { views };
    }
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

/// Only the lane that owns the ledger's vnode knows any.
fn failing_views(lane: &mut Lane) -> Vec<FailingView> {
    let timelines = Ledger::open(&mut lane.state, Epoch(0)).timelines;
    let failing = |id| {
        let name = lane.catalog.views.get(&id)?.name.clone();
        Some(FailingView { id, name, error: timelines.newest(id)?.into() })
    };
    timelines.views().into_iter().filter_map(failing).collect()
}
