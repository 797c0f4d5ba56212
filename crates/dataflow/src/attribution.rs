//! Which operator a stage spent the most time in, and which vnodes a worker spends its time on.
//!
//! An operator gets the records of all vnodes in one call, so the call's time is shared out by their numbers of records.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use freshet_operators::Record;
use freshet_protocol::trace::Hotspot;
use freshet_protocol::{VNODES, Vnode};

use crate::circuit::Circuit;

/// A stage in which no operator took this long has no hotspot.
const HOTSPOT_MIN: Duration = Duration::from_millis(5);
/// Of one call's records, at most about this many are looked at.
const SAMPLED_RECORDS_MAX: usize = 256;

/// The tallies of one circuit.
#[derive(Default)]
pub struct Attribution {
    /// Counts the stages, so that `in_stage` need not be cleared between them.
    stage: Cell<u64>,
    /// For each vertex, the last stage that it ran in and its time in that.
    in_stage: Vec<Cell<(u64, Duration)>>,
    /// The greatest time in this stage, and its vertex.
    slowest: Cell<(Duration, usize)>,
    /// The longest call in this stage, and the vnode that had most of its records.
    longest_call: Cell<(Duration, Option<Vnode>)>,
    /// For each vnode, since they were last taken.
    vnode_nanos: RefCell<Vec<u64>>,
}

impl Attribution {
    pub fn new(vertices: usize) -> Attribution {
        Attribution { in_stage: vec![Cell::default(); vertices], ..Attribution::default() }
    }

    /// Counts time that was spent in a vertex itself.
    pub fn charge(&self, vertex: usize, time: Duration) {
        let (stage, before) = self.in_stage[vertex].get();
        let total = if stage == self.stage.get() { before + time } else { time };
        self.in_stage[vertex].set((self.stage.get(), total));
        self.slowest.update(|slowest| slowest.max((total, vertex)));
    }

    /// Counts the time that an operator, and all that it fed, spent on some records. Operators send records to the
    /// `local` vnode only to keep them on this thread, so moving that vnode would not move their time.
    pub fn charge_records(&self, records: &[Record], local: Option<Vnode>, time: Duration) {
        let sample = records.iter().step_by(records.len() / SAMPLED_RECORDS_MAX + 1).map(|record| record.vnode);
        let nanos_each = time.as_nanos() as u64 / sample.len().max(1) as u64;
        let mut nanos = self.vnode_nanos.borrow_mut();
        nanos.resize(VNODES + 1, 0);
        sample.clone().filter(|vnode| Some(*vnode) != local).for_each(|vnode| nanos[vnode.index()] += nanos_each);
        if time > HOTSPOT_MIN.max(self.longest_call.get().0) {
            let mut sample: Vec<_> = sample.collect();
            sample.sort_unstable();
            let majority = sample.chunk_by(|a, b| a == b).find(|run| 2 * run.len() > sample.len());
            self.longest_call.set((
                time,
                majority.map(|run| run[0]).filter(|vnode| *vnode != Vnode::SHARED && Some(*vnode) != local),
            ));
        }
    }

    /// The time of each vnode since the last call, in nanoseconds. It is empty if there was none.
    pub fn take_vnode_nanos(&self) -> Vec<u64> {
        self.vnode_nanos.take()
    }
}

impl Circuit {
    /// The operator that has taken the most time since the last call.
    pub fn take_hotspot(&self) -> Option<Hotspot> {
        let attribution = &self.costs.attribution;
        attribution.stage.update(|stage| stage + 1);
        let ((time, vertex), (call, vnode)) = (attribution.slowest.take(), attribution.longest_call.take());
        if time < HOTSPOT_MIN {
            return None;
        }
        let first_reader = |vertex: &usize| {
            self.vertices[*vertex].outputs.iter().flat_map(|output| &output.readers).next().map(|reader| reader.vertex)
        };
        let view = std::iter::successors(Some(vertex), first_reader).find_map(|vertex| self.vertices[vertex].view);
        Some(Hotspot {
            operator: self.vertices[vertex].node.0,
            view: view.and_then(|view| self.catalog.views.get(&view)).map(|view| view.name.clone()),
            micros: u32::try_from(time.as_micros()).unwrap_or(u32::MAX),
            // A shorter call can't have been the one that fed the operator.
            vnode: vnode.filter(|_| call >= time),
        })
    }
}
