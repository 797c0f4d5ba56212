//! Which operator a morsel spent the most time in, and which vnodes a worker spends its time on.
//!
//! An operator gets the records of all vnodes in one call, so the call's time is shared out by their numbers of records.

use std::time::Duration;

use foldhash::HashMap;
use freshet_operators::Record;
use freshet_protocol::trace::Hotspot;
use freshet_protocol::{VNODES, Vnode};
use parking_lot::Mutex;

use crate::circuit::Circuit;

/// A stage in which no operator took this long has no hotspot.
const HOTSPOT_MIN: Duration = Duration::from_millis(5);
/// Of one call's records, at most about this many are looked at.
const SAMPLED_RECORDS_MAX: usize = 256;

/// The time of each vnode since it was last taken, in nanoseconds. It is empty if there was none.
pub type VnodeNanos = Mutex<Vec<u64>>;

/// That of one morsel.
#[derive(Default)]
pub struct Tally {
    by_vertex: HashMap<usize, Duration>,
    /// The longest call, and the vnode that had most of its records.
    longest_call: (Duration, Option<Vnode>),
}

impl Tally {
    /// Counts time that was spent in a vertex itself.
    pub fn charge(&mut self, vertex: usize, time: Duration) {
        *self.by_vertex.entry(vertex).or_default() += time;
    }

    /// Counts the time that an operator, and all that it fed, spent on some records. Operators send records to the
    /// `local` vnode only to keep them on this lane, so moving that vnode would not move their time.
    pub fn charge_records(&mut self, nanos: &VnodeNanos, records: &[Record], local: Option<Vnode>, time: Duration) {
        let sample = records.iter().step_by(records.len() / SAMPLED_RECORDS_MAX + 1).map(|record| record.vnode);
        let (nanos_each, mut nanos) = (time.as_nanos() as u64 / sample.len().max(1) as u64, nanos.lock());
        nanos.resize(VNODES + 1, 0);
        sample.clone().filter(|vnode| Some(*vnode) != local).for_each(|vnode| nanos[vnode.index()] += nanos_each);
        if time > HOTSPOT_MIN.max(self.longest_call.0) {
            let mut sample: Vec<_> = sample.collect();
            sample.sort_unstable();
            let majority = sample.chunk_by(|a, b| a == b).find(|run| 2 * run.len() > sample.len());
            self.longest_call =
                (time, majority.map(|run| run[0]).filter(|vnode| *vnode != Vnode::SHARED && Some(*vnode) != local));
        }
    }

    /// The operator that has taken the most time.
    pub fn hotspot(&self, circuit: &Circuit) -> Option<Hotspot> {
        let (time, vertex) = self.by_vertex.iter().map(|(vertex, time)| (*time, *vertex)).max()?;
        if time < HOTSPOT_MIN {
            return None;
        }
        let (vertices, (call, vnode)) = (&circuit.vertices, self.longest_call);
        let first_reader = |vertex: &usize| {
            vertices[*vertex].outputs.iter().flat_map(|output| &output.readers).next().map(|reader| reader.vertex)
        };
        let view = std::iter::successors(Some(vertex), first_reader).find_map(|vertex| vertices[vertex].view);
        Some(Hotspot {
            operator: vertices[vertex].node.0,
            view: view.and_then(|view| circuit.catalog.views.get(&view)).map(|view| view.name.clone()),
            micros: u32::try_from(time.as_micros()).unwrap_or(u32::MAX),
            // A shorter call can't have been the one that fed the operator.
            vnode: vnode.filter(|_| call >= time),
        })
    }
}
