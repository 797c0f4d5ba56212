//! Holds a stage's work within its fuel, by leaving records for later steps.
//!
//! A lane that has work left after a stage says so to all lanes, with a record to the shared vnode. From then on the step
//! *is behind*: the operators of deeper stages put their records aside, and the part will have another round. So the
//! shallowest stage with work left goes first, and when an operator's turn comes it has all its records.

use arrow::array::AsArray;
use freshet_operators::{Record, Records};
use freshet_plan::{Op, Task};
use freshet_protocol::Vnode;
use freshet_protocol::step::Fuel;
use freshet_rows::{Batch, Changes, Codec, Malformed, varint};
use freshet_state::State;

use super::{Emitter, Flight, Hold, Run, is_explosion};
use crate::circuit::{Circuit, Port, Role};
use crate::lane::{Lane, Stop};
use crate::unfinished;
use crate::unfinished::pace::Pace;
use crate::unfinished::queue::Queue;

/// The record of a lane whose work left is an exploding join's. Any other is empty.
const EXPLODES: &[u8] = &[1];

impl Flight {
    /// Whether a vertex may get none of its records in this step.
    fn must_wait(&self, circuit: &Circuit, vertex: usize) -> bool {
        let Pace::Waits { for_all_input, .. } = circuit.paces[vertex] else { return false };
        self.is_behind || for_all_input && !self.step.is_of_last_part()
    }

    fn has_queue(&self, vertex: usize) -> bool {
        self.queues.get(&vertex).is_some_and(|queue| !queue.is_empty())
    }

    /// The vertices of the running stage that have records from earlier steps, and may work on them.
    pub fn due_queues(&self, circuit: &Circuit) -> Vec<usize> {
        let queued = self.queues.keys().copied().filter(|vertex| circuit.vertices[*vertex].stage == self.stage);
        queued.filter(|vertex| self.has_queue(*vertex) && !self.must_wait(circuit, *vertex)).collect()
    }

    pub(super) fn has_unfinished_explosion(&self) -> bool {
        self.pairings.values().any(is_explosion)
    }

    /// Takes what other lanes have [announced](Run::announce_leftovers).
    pub(super) fn note_leftovers(&mut self, records: Records) -> Result<(), Malformed> {
        self.is_behind = true;
        records.visit(|record| self.is_behind_explosion |= record.bytes == EXPLODES)
    }
}

impl Run<'_> {
    pub(super) fn may_defer(&self, vertex: usize) -> bool {
        self.circuit.paces[vertex] != Pace::AtOnce
    }

    pub(super) fn has_backlog(&self, vertex: usize) -> bool {
        self.flight.must_wait(self.circuit, vertex) || self.flight.has_queue(vertex)
    }

    /// Moves the records that have come for a vertex to its queue, unless it is to get them all now.
    pub(super) fn put_aside(&mut self, vertex: usize, records: &mut Vec<Record>, hold: &mut Hold) {
        if !matches!(self.circuit.paces[vertex], Pace::Waits { .. }) || records.is_empty() {
            return;
        }
        let (bytes, fuel) = (records.iter().map(|record| record.bytes.len()).sum::<usize>(), self.flight.fuel);
        // Senders that have used up their fuel have passed it a little.
        let fits = records.len() as u64 / 2 <= fuel.rows && bytes as u64 / 2 <= fuel.bytes;
        if fits && !self.flight.fuel_left.is_empty() && !self.has_backlog(vertex) {
            return;
        }
        self.probe.reads.add_items(records.len(), bytes);
        let Role::Stateful(operator) = &*self.circuit.vertices[vertex].role.borrow() else {
            unreachable!("only operators wait")
        };
        let queue = self.flight.queues.entry(vertex).or_default();
        self.probe.uncharged(|| {
            for record in records.drain(..) {
                queue.push(record, Some(operator.turn(&record)), fuel);
            }
        });
        hold.lane(|lane| self.store_queue(vertex, &mut lane.state));
    }

    fn store_queue(&mut self, vertex: usize, state: &mut State) {
        let (node, step) = (self.circuit.vertices[vertex].node, self.flight.step);
        if let Some(queue) = self.flight.queues.get_mut(&vertex) {
            self.probe.uncharged(|| queue.store(node, step, unfinished::open(state, step.epoch)));
        }
    }

    /// Takes the records that an operator is to get now out of its queue. They burn the stage's [`Flight::intake`].
    pub(super) fn take_queued(&mut self, vertex: usize, hold: &mut Hold) -> Vec<u8> {
        if !self.flight.has_queue(vertex) || self.flight.must_wait(self.circuit, vertex) {
            return Vec::new();
        }
        let mut intake = self.flight.intake;
        if self.flight.fuel_left.is_empty() {
            intake.burn(u64::MAX, u64::MAX);
        }
        let (fuel, pace) = (self.flight.fuel, self.circuit.paces[vertex]);
        let splits = matches!(pace, Pace::Waits { splits_vnodes: true, .. });
        let taken =
            self.take(vertex, hold, &mut intake, |turn| if splits && turn.is_some() { fuel } else { Fuel::UNLIMITED });
        self.flight.intake = intake;
        taken
    }

    /// As [`Queue::take`].
    fn take(
        &mut self,
        vertex: usize,
        hold: &mut Hold,
        fuel: &mut Fuel,
        vnode_fuel: impl Fn(Option<u8>) -> Fuel,
    ) -> Vec<u8> {
        let (node, epoch) = (self.circuit.vertices[vertex].node, self.flight.epoch);
        let queue: &mut Queue = self.flight.queues.entry(vertex).or_default();
        let take = |lane: &mut Lane| queue.take(node, unfinished::open(&mut lane.state, epoch), fuel, vnode_fuel);
        self.probe.uncharged(|| hold.lane(take))
    }

    pub(super) fn defer(&mut self, vertex: usize, vnode: Vnode, bytes: &[u8]) {
        assert!(self.may_defer(vertex) && vnode != Vnode::SHARED && self.owned[vnode.index()]);
        self.flight.queues.entry(vertex).or_default().push(Record { vnode, bytes }, None, self.flight.fuel);
    }

    fn input_codec(&self, vertex: usize) -> Codec {
        let Port { vertex, index } = self.circuit.vertices[vertex].inputs[0];
        Codec::rows(&self.circuit.vertices[vertex].outputs[index].types)
    }

    /// A transform has no vnodes of its own, so any of this lane's will do.
    pub(super) fn defer_rows(&mut self, vertex: usize, rows: &Batch, done: u64) {
        let mut record = Vec::new();
        varint::put(&mut record, done);
        record.extend_from_slice(Changes::from_batch(&self.input_codec(vertex), rows).as_bytes());
        self.defer(vertex, self.flight.local_vnode.expect("a lane without vnodes always has fuel"), &record);
    }

    fn task_of(&self, vertex: usize) -> Option<&Task> {
        self.circuit.graph().nodes.get(&self.circuit.vertices[vertex].node).map(|node| &node.task)
    }

    /// Whether to defer a batch for a transform, which may make far more of it, since the stage has no fuel left.
    pub(super) fn is_too_late_for(&self, vertex: usize, batch: &Batch) -> bool {
        if !self.flight.fuel_left.is_empty() || !self.may_defer(vertex) || self.flight.local_vnode.is_none() {
            return false;
        }
        let this = &self.circuit.vertices[vertex];
        let is_plain = self.circuit.vertices[this.inputs[0].vertex].kind != crate::circuit::Kind::Kernel
            && batch.columns.iter().all(|column| column.as_any_dictionary_opt().is_none());
        is_plain
            && match self.task_of(vertex) {
                Some(Task::Op(Op::Project(_)) | Task::Select(_)) => true,
                // In a deeper stage its rows have burnt the fuel of the operator that emitted them, and mostly shrink here.
                Some(Task::Partials(_)) => this.stage == 0,
                _ => false,
            }
    }

    /// Has a transform go on with deferred rows, a page at a time, while the stage has fuel.
    pub(super) fn resume_transform(&mut self, vertex: usize, hold: &mut Hold) -> Result<(), Stop> {
        self.flight.unflushed.insert(vertex);
        let Role::Stateless(transform) = &mut *self.circuit.vertices[vertex].role.borrow() else {
            unreachable!("only a transform defers rows")
        };
        let (codec, least) = (self.input_codec(vertex), Fuel { rows: 1, bytes: 1 });
        // These defer the same rows over and over, which must not count as read each time.
        let defers_again = matches!(self.task_of(vertex), Some(Task::Op(Op::Series { .. } | Op::Unnest(_))));
        while !self.flight.fuel_left.is_empty() {
            let (page, mut records) = (self.take(vertex, hold, &mut { least }, |_| least), Vec::new());
            if page.is_empty() {
                break;
            }
            self.read_records(Records::new(&page), &mut records)?;
            for Record { vnode, mut bytes } in records {
                if self.flight.fuel_left.is_empty() {
                    self.defer(vertex, vnode, bytes);
                    continue;
                }
                let done = varint::take(&mut bytes).expect("deferred rows start with a number");
                let rows = Changes::from_iter(Changes::read(bytes)).to_batch(&codec);
                let mut resume =
                    |run: &mut Self, rows: &Batch| transform.resume(rows, done, &mut Emitter::new(run, vertex));
                if defers_again { resume(self, &rows) } else { self.take_rows(&rows, resume) }?;
            }
        }
        Ok(())
    }

    /// Ends a stage: stores what its vertices have deferred, and tells all lanes if that needs another round.
    pub(super) fn announce_leftovers(&mut self, state: &mut State) {
        let stage = self.flight.stage;
        // An operator that must wait may have been woken without records, and have deferred work too.
        for vertex in Vec::from_iter(self.flight.queues.keys().copied()) {
            if self.circuit.vertices[vertex].stage == stage {
                self.store_queue(vertex, state);
            }
        }
        if !self.flight.due_queues(self.circuit).is_empty() {
            let (node, explodes) = (unfinished::node(self.flight.epoch), self.flight.has_unfinished_explosion());
            self.flight.send(self.layout, (node, freshet_plan::Placement::BY_HASH), None, stage + 1, |outbox| {
                outbox.send(Vnode::SHARED, &[if explodes { EXPLODES } else { &[] }])
            });
            self.flight.is_behind = true;
        }
        self.flight.fuel_left = self.flight.fuel;
    }
}
