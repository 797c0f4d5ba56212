//! A morsel of one stage of one step. Operators receive their records, and what they emit is pushed depth first through the
//! stateless vertices until it reaches sending halves. Only vertices with input are touched.

mod agenda;
mod calls;
mod flight;
mod frugal;
mod hold;
mod limits;
mod pooled;
mod retractions;
mod waiting;

use std::collections::BTreeSet;
use std::time::Instant;

use arrow::array::ArrayRef;
use freshet_limits::interruption_point;
use freshet_operators::{
    Context, Emit, Errors, Outbox, OverBudget, Pairing, PartialRecords, Record, Records, Wake, Watermarks,
};
use freshet_protocol::Vnode;
use freshet_protocol::engine::Layout;
use freshet_protocol::step::Fuel;
use freshet_rows::{Batch, Malformed};
use freshet_scalar::Error;
use freshet_state::Tables;

pub use self::agenda::{Agenda, Call, Duty, Morsel, StageInput, morsels};
pub use self::flight::Flight;
pub use self::hold::{Hold, LanePart};
pub use self::limits::Room;
use self::pooled::Stopwatch;
pub use self::pooled::{NO_POOL, Offer};
use crate::attribution::Tally;
use crate::bag::Received;
use crate::blame::Probe;
use crate::circuit::{Circuit, Kind, Port, Role};
use crate::clock;
use crate::digest;
use crate::overdue::Overdue;

/// A join is exploding once it has read stored rows again for this many pairs, and for so many times as many as it has
/// read for the first time.
const EXPLOSION_PAIRS: u64 = 256 * 1024;
const EXPLOSION_FACTOR: u64 = 8;
/// About what it costs to store a row and each of its bytes. The receiver can't tell which of its records come from a
/// runaway, so the sender is charged instead, and is forked off before any state has changed.
const STORING_NANOS_PER_ROW: u64 = 500;
const STORING_NANOS_PER_BYTE: u64 = 8;
/// That is charged in steps of this size.
const STORING_NANOS_MIN: u64 = 5_000_000;

/// A block of 2 KiB that an operator reads stays in memory until it returns. Unlike a record it is not copied, so it counts for less.
const FUEL_BYTES_PER_BLOCK: u64 = 256;

pub struct Run<'a> {
    pub circuit: &'a Circuit,
    pub flight: &'a mut Flight,
    layout: &'a Layout,
    owned: &'a [bool],
    room: Room,
    pub probe: &'a Probe,
    offer: Offer<'a>,
    stopwatch: Option<Stopwatch>,
    /// The vertex that emitted too many rows.
    runaway: Option<usize>,
    /// The vertex that the time since then is charged to.
    running: Option<(usize, Instant)>,
    /// What storing the records that were sent will cost, as far as that has not been charged.
    storing_nanos: u64,
    /// The vertices that have lost a row which they never had.
    unsound: BTreeSet<usize>,
    pub tally: Tally,
}

impl<'a> Run<'a> {
    pub fn new(
        circuit: &'a Circuit,
        layout: &'a Layout,
        owned: &'a [bool],
        flight: &'a mut Flight,
        room: Room,
        probe: &'a Probe,
        offer: Offer<'a>,
    ) -> Self {
        let (runaway, running, storing_nanos, unsound, tally, stopwatch) = Default::default();
        Self {
            circuit,
            flight,
            layout,
            owned,
            room,
            probe,
            offer,
            stopwatch,
            runaway,
            running,
            storing_nanos,
            unsound,
            tally,
        }
    }

    /// Only those for this lane.
    fn read_records<'p>(&self, run: Records<'p>, records: &mut Vec<Record<'p>>) -> Result<(), Malformed> {
        run.visit(|record| {
            if self.owned[record.vnode.index()] {
                records.push(record);
            }
        })
    }

    fn receive(&mut self, vertex: usize, records: &mut [Record], hold: &mut Hold) -> Result<(), OverBudget> {
        let bytes = records.iter().map(|record| record.bytes.len()).sum();
        self.circuit.frontiers.note_received((self.circuit.vertices[vertex].stage, vertex), bytes);
        self.probe.reads.add_items(records.len(), bytes);
        let began = clock::now();
        let this = &self.circuit.vertices[vertex];
        let holder = if this.kind == Kind::Kernel { &self.circuit.vertices[this.inputs[0].vertex] } else { this };
        if let Some(received) = hold.tables(holder.node, |tables| self.apply(vertex, records, tables))? {
            self.publish(vertex, &received, hold);
        }
        let took = clock::now() - began;
        self.circuit.costs.note_call(vertex, took);
        self.tally.charge_records(&self.circuit.costs.vnode_nanos, records, self.flight.local_vnode, took);
        Ok(())
    }

    /// Returns what a view has received.
    fn apply<'r>(
        &mut self,
        vertex: usize,
        records: &mut [Record<'r>],
        tables: Tables,
    ) -> Result<Option<Received<'r>>, OverBudget> {
        let (this, epoch, time) = (&self.circuit.vertices[vertex], self.flight.epoch, self.flight.time);
        if tables.have_spilled() {
            // The keys of one vnode share the indexes and often the blocks of its sorted runs, so they are read together.
            records.sort_by_key(|record| record.vnode);
        }
        match &mut *this.role.borrow() {
            Role::Stateful(operator) => {
                let wanted = matches!(operator.wake(), Wake::OnWatermark | Wake::EveryEpoch);
                let watermarks = &if wanted {
                    self.circuit.frontiers.watermarks(vertex, self.flight)
                } else {
                    Watermarks::default()
                };
                let (leaps, kept_versions) = (&self.flight.leaps.clone(), &self.flight.kept_versions.clone());
                let held_since = &self.flight.held_since.clone();
                let context = Context { epoch, time, leaps, kept_versions, held_since, tables, watermarks };
                let pairing = self.flight.pairings.remove(&vertex).unwrap_or_default();
                // A frontier holds only for an epoch's net changes.
                let is_whole = self.flight.is_undivided() && !self.has_backlog(vertex);
                let overdue = is_whole.then(|| self.circuit.frontiers.overdue(vertex, self.flight)).flatten();
                let mut out = Emitter { is_receiving: true, pairing, overdue, ..Emitter::new(self, vertex) };
                if this.kind == Kind::Kernel && !tables.have_spilled() {
                    out.fuel = out.fuel.for_replays();
                }
                let outcome = operator.receive(&context, records, &mut out);
                if out.has_backlog() {
                    out.run.flight.pairings.insert(vertex, out.pairing);
                } else if let (Some(overdue), Ok(())) = (&out.overdue, &outcome) {
                    overdue.assert_none();
                }
                if operator.has_unsent() {
                    self.circuit.unsent.lock().insert(vertex);
                }
                if outcome.is_err() && self.flight.bytes() <= self.room.bytes {
                    // There is memory left, so unless a reader made too many rows, this operator did.
                    self.runaway.get_or_insert(vertex);
                }
                outcome.map(|()| None)
            }
            Role::Bag(_) if let Some((_, retention)) = self.circuit.expiring.iter().find(|(it, _)| *it == vertex) => {
                retention.receive(tables, time, records);
                Ok(None)
            }
            Role::Bag(bag) => {
                let received = bag.receive(tables, records);
                let changes = &received.changes;
                if let Some(vnode) = self.flight.local_vnode.filter(|_| !changes.is_empty()) {
                    digest::add(tables, vnode, digest::of_rows(changes.iter().map(|(_, row, count)| (*row, *count))));
                }
                Ok(Some(received))
            }
            Role::Source | Role::Gate(_) | Role::Stamp | Role::Stateless(_) => {
                unreachable!("nothing is sent to {:?}", this.node)
            }
        }
    }

    /// Gives a view's changes to its subscribers and its sinks.
    fn publish(&mut self, vertex: usize, Received { changes, negative }: &Received, hold: &mut Hold) {
        let (this, epoch, time) = (&self.circuit.vertices[vertex], self.flight.epoch, self.flight.time);
        let is_silent = matches!(&*this.role.borrow(), Role::Bag(bag) if epoch <= bag.silent_until);
        hold.lane(|lane| {
            self.note_negative_rows(vertex, negative, &mut lane.state);
            if let Some(view) = this.history.filter(|_| !is_silent && self.flight.is_undivided()) {
                lane.history.record(view, epoch, changes);
            }
            if this.view.is_some() {
                lane.backlogs.record(&mut lane.state, this.node, (epoch, time), changes);
            }
        });
    }

    pub fn emit(&mut self, output: Port, batch: &Batch) -> Result<(), OverBudget> {
        let readers = &self.circuit.vertices[output.vertex].outputs[output.index].readers;
        self.circuit.costs.count_output(output.vertex, batch.len());
        if batch.is_empty() { Ok(()) } else { readers.iter().try_for_each(|reader| self.push(*reader, batch)) }
    }

    /// Sends a pre-aggregation's records straight to their owners. The time is the pre-aggregation's.
    fn emit_records(&mut self, output: Port, records: PartialRecords) -> Result<(), OverBudget> {
        let circuit = self.circuit;
        circuit.costs.count_output(output.vertex, records.rows());
        for &Port { vertex, index } in &circuit.vertices[output.vertex].outputs[output.index].readers {
            circuit.costs.count_input(vertex, records.rows());
            let Role::Stateful(owner) = &mut *circuit.vertices[vertex].input_role().borrow() else {
                unreachable!("only an aggregate reads a pre-aggregation")
            };
            self.send(vertex, Some(index), records.rows(), |outbox| owner.push_records(index, records, outbox))?;
        }
        Ok(())
    }

    pub fn push(&mut self, input: Port, batch: &Batch) -> Result<(), OverBudget> {
        self.circuit.costs.count_input(input.vertex, batch.len());
        self.push_uncounted(input, batch)
    }

    fn push_uncounted(&mut self, Port { vertex, index }: Port, batch: &Batch) -> Result<(), OverBudget> {
        let mut role = self.circuit.vertices[vertex].input_role().borrow();
        if matches!(*role, Role::Stateless(_) | Role::Stateful(_)) {
            self.flight.unflushed.insert(vertex);
        }
        self.timed(vertex, |run| match &mut *role {
            Role::Stateless(_) if run.is_too_late_for(vertex, batch) => {
                run.defer_rows(vertex, batch, 0);
                Ok(())
            }
            Role::Stateless(transform) => transform.push(index, batch, &mut Emitter::new(run, vertex)),
            Role::Stateful(operator) => {
                run.flight.expected_rows = run.table_rows(vertex).filter(|rows| *rows >= batch.len() as u64);
                run.send(vertex, Some(index), batch.len(), |outbox| operator.push(index, batch, outbox))
            }
            Role::Bag(bag) => run.send(vertex, None, batch.len(), |outbox| bag.push(batch, outbox)),
            Role::Gate(gate) => run.emit(Port { vertex, index: 0 }, &gate.admit(batch, run.flight.feeding.end)),
            Role::Stamp => run.emit(Port { vertex, index: 0 }, &crate::source::stamped(batch, run.flight.arrival)),
            Role::Source => unreachable!("a source has no input"),
        })
    }

    /// If a vertex reads a table through stateless ones alone, how many rows that table gains in this epoch on all members.
    fn table_rows(&self, vertex: usize) -> Option<u64> {
        let vertices = &self.circuit.vertices;
        let first = Some(&vertices[vertex]).filter(|it| it.stage == 1);
        let table =
            std::iter::successors(first, |it| Some(&vertices[it.inputs.first()?.vertex])).find_map(|it| it.table)?;
        self.flight.table_rows.iter().find(|(other, _)| *other == table).map(|(_, rows)| *rows)
    }

    fn flush(&mut self, vertex: usize) -> Result<(), OverBudget> {
        match &mut *self.circuit.vertices[vertex].input_role().borrow() {
            Role::Stateless(transform) => transform.flush(&mut Emitter::new(self, vertex)),
            Role::Stateful(operator) => self.send(vertex, None, 0, |outbox| operator.flush(outbox)),
            Role::Source | Role::Gate(_) | Role::Stamp | Role::Bag(_) => Ok(()),
        }
    }

    fn send(
        &mut self,
        vertex: usize,
        input: Option<usize>,
        rows: usize,
        write: impl FnOnce(&mut Outbox),
    ) -> Result<(), OverBudget> {
        let this = &self.circuit.vertices[vertex];
        let sent = self.flight.send(self.layout, (this.node, this.placed_as), input, this.stage, write);
        // What goes to a table is bounded by the epoch's input, and no view's fault.
        if sent > 0 && this.owner.is_none() {
            self.flight.charge(vertex, this.stage, sent);
            self.flight.fuel_left.burn(rows as u64, sent);
            self.storing_nanos += rows as u64 * STORING_NANOS_PER_ROW + sent * STORING_NANOS_PER_BYTE;
            if self.storing_nanos >= STORING_NANOS_MIN {
                // All lanes will share that work, so only a lane's share of it delays the epoch.
                let own_vnodes = self.owned.iter().filter(|is_owned| **is_owned).count() as u64;
                self.probe
                    .charge_in_advance(std::mem::take(&mut self.storing_nanos) * own_vnodes / self.owned.len() as u64);
            }
        }
        if self.flight.bytes() > self.room.bytes && !self.culprits().is_empty() { Err(OverBudget) } else { Ok(()) }
    }

    /// Charges a task's time and memory to a vertex, but for what it spends in others.
    pub fn timed<T>(&mut self, vertex: usize, task: impl FnOnce(&mut Self) -> T) -> T {
        // The supervisor charges the site that the probe shows, so it is consulted before each change of that.
        interruption_point();
        let (caller, mark) = (self.switch(Some(vertex)), self.probe.enter(vertex));
        let result = task(self);
        interruption_point();
        self.switch(caller);
        self.probe.restore(mark);
        result
    }

    fn switch(&mut self, next: Option<usize>) -> Option<usize> {
        let now = clock::now();
        let (vertex, since) = std::mem::replace(&mut self.running, next.map(|next| (next, now)))?;
        self.circuit.costs.charge(vertex, now - since);
        self.tally.charge(vertex, now - since);
        Some(vertex)
    }
}

struct Emitter<'r, 'a> {
    run: &'r mut Run<'a>,
    vertex: usize,
    rows: u64,
    /// It is a receiving half, so the rows that it emits come from its records and its state.
    is_receiving: bool,
    /// The sums of what a join has told [`Emit::paired`].
    pairing: Pairing,
    /// What a receiving half may still read and emit in this call, even if its readers send next to nothing of it.
    fuel: Fuel,
    /// Its next batch is made of pairs that it has told [`Emit::paired`].
    has_paired: bool,
    /// The [`Probe::blocks_read`] that have burnt fuel.
    blocks_read: u64,
    overdue: Option<Overdue>,
}

impl<'r, 'a> Emitter<'r, 'a> {
    fn new(run: &'r mut Run<'a>, vertex: usize) -> Self {
        Self {
            fuel: run.flight.fuel,
            blocks_read: run.probe.blocks_read(),
            run,
            vertex,
            rows: 0,
            is_receiving: false,
            pairing: Pairing::default(),
            has_paired: false,
            overdue: None,
        }
    }

    /// Counts rows that are about to be emitted.
    fn count(&mut self, rows: usize) -> Result<(), OverBudget> {
        self.rows += rows as u64;
        if self.rows > self.run.room.rows && !self.run.circuit.vertices[self.vertex].inputs.is_empty() {
            self.run.runaway = Some(self.vertex);
            return Err(OverBudget);
        }
        interruption_point();
        Ok(())
    }

    fn is_exploding(&self) -> bool {
        is_explosion(&self.pairing)
    }
}

fn is_explosion(pairing: &Pairing) -> bool {
    pairing.repeated_rows > EXPLOSION_PAIRS + EXPLOSION_FACTOR * pairing.first_rows
}

impl Errors for Emitter<'_, '_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.run.flight.raised.by(self.run.circuit.vertices[self.vertex].node, None).error(output, error, count);
    }

    fn error_in_row(&mut self, output: Option<u32>, error: &Error, count: i64, row: &dyn Fn(usize) -> ArrayRef) {
        self.error(output, error, count);
        let circuit = self.run.circuit;
        if circuit.has_backlogs() && *error != Error::OF_BATCH {
            self.run.flight.doubts.note(circuit.ways(), (circuit.vertices[self.vertex].node, output), count, row);
        }
    }
}

impl Emit for Emitter<'_, '_> {
    fn emit(&mut self, output: u32, batch: Batch) -> Result<(), OverBudget> {
        self.count(batch.len())?;
        let this = &self.run.circuit.vertices[self.vertex];
        let port = Port { vertex: self.vertex, index: output as usize };
        if !self.is_receiving {
            return self.run.emit(port, &batch);
        }
        if let Some(overdue) = &mut self.overdue {
            overdue.note(&batch);
        }
        if self.run.may_defer(self.vertex) {
            // A join has burnt fuel for its pairs already.
            let is_pairs = std::mem::take(&mut self.has_paired);
            self.fuel.burn(batch.len() as u64, if is_pairs { 0 } else { batch.bytes() as u64 });
            // Reads count only with a result, so that no call runs out of fuel before it has done anything.
            if !batch.is_empty() {
                let earlier = std::mem::replace(&mut self.blocks_read, self.run.probe.blocks_read());
                self.fuel.burn(0, (self.blocks_read - earlier) * FUEL_BYTES_PER_BLOCK);
            }
        }
        if self.is_exploding() {
            self.run.emit(port, &batch)?;
            return self.run.flush_gathered();
        }
        if this.kind == Kind::Kernel && self.run.pool(self.vertex, &batch) {
            return Ok(());
        }
        // The rows of any other operator may be far wider than what it has stored.
        let emits_stored_rows = this.kind == Kind::FactIndex || this.owner.is_some();
        let stored_bytes = if emits_stored_rows { batch.bytes() } else { 0 };
        self.run.probe.reads.add_rows(0, stored_bytes);
        self.run.take_rows(&batch, |run, rows| run.emit(port, rows))
    }

    fn emit_records(&mut self, output: u32, records: PartialRecords) -> Result<(), OverBudget> {
        if self.is_receiving {
            return self.emit(output, records.to_batch());
        }
        self.count(records.rows())?;
        self.run.emit_records(Port { vertex: self.vertex, index: output as usize }, records)
    }

    fn fuel(&self) -> Fuel {
        if !self.run.may_defer(self.vertex) || self.run.flight.local_vnode.is_none() {
            return Fuel::UNLIMITED;
        }
        let left = self.run.flight.fuel_left;
        Fuel { rows: left.rows.min(self.fuel.rows), bytes: left.bytes.min(self.fuel.bytes) }
    }

    fn has_backlog(&self) -> bool {
        self.run.has_backlog(self.vertex)
    }

    fn defer(&mut self, vnode: Vnode, parts: &[&[u8]]) {
        self.run.defer(self.vertex, vnode, &parts.concat());
    }

    fn defer_rows(&mut self, rows: &Batch, done: u64) {
        self.run.defer_rows(self.vertex, rows, done);
    }

    fn paired(&mut self, pairing: Pairing, pairs: &Batch) {
        self.fuel.burn(0, pairs.bytes() as u64);
        self.has_paired = true;
        if pairing.repeated_rows > 0 {
            self.run.probe.sample_pairs(self.vertex, pairs);
        }
        self.pairing.first_rows += pairing.first_rows;
        self.pairing.repeated_rows += pairing.repeated_rows;
        if self.is_exploding() {
            self.run.probe.explode(self.vertex);
        } else {
            self.run.probe.reads.add_items(0, pairing.first_bytes as usize);
        }
    }

    fn batch_rows_max(&self) -> usize {
        self.run.batch_rows_max()
    }

    fn has_lost_unknown_row(&mut self) {
        self.run.note_unknown_row(self.vertex);
    }

    fn has_read(&mut self, rows: usize, bytes: usize) {
        self.fuel.burn(rows as u64, bytes as u64);
        self.run.probe.reads.add_rows(rows, bytes);
    }

    fn work(&mut self, outputs: &[u32]) -> Result<(), OverBudget> {
        interruption_point();
        self.run.probe.work_for(self.vertex, outputs);
        self.run.note_work(self.vertex, outputs);
        Ok(())
    }
}
