//! One level of one epoch. Operators receive their records, and what they emit is pushed depth first through the
//! stateless vertices until it reaches sending halves. Only vertices with input are touched.

mod flight;
mod limits;
mod watermarks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use freshet_limits::{before_allocating, interruption_point};
use freshet_operators::{Context, Emit, Errors, Outbox, OverBudget, Record, Records, Wake, Watermarks};
use freshet_protocol::VNODES;
use freshet_protocol::engine::Layout;
use freshet_rows::{Batch, Malformed};
use freshet_scalar::Error;
use freshet_state::State;

pub use self::flight::Flight;
pub use self::limits::Room;
use crate::blame::{CREDIT_PER_ROW, Probe};
use crate::circuit::{Circuit, Kind, Port, Role};
use crate::history::History;
use crate::lane::Stop;
use crate::ledger::{self, Ledger};

/// A table or a sink takes its records in parts of about this size, since each costs many times its bytes while it does.
const PART_BYTES: usize = 4 << 20;
/// Each part takes a pass over all records.
const PARTS_MAX: usize = 32;
/// A join is exploding once it has emitted this many rows more than it has received and holds.
const EXPLOSION_ROWS: u64 = 256 * 1024;
/// One in so many of its batches is kept as a sample.
const SAMPLE_INTERVAL: u64 = 61;
/// The rows that a star join emits on one lane beyond so many are taken for a large replay, which admission can't limit.
const LARGE_REPLAY_ROWS: u64 = 64 * 1024;
/// About the least that a row takes in state.
const STORED_ROW_BYTES_MIN: u64 = 16;

pub struct Run<'a> {
    pub circuit: &'a Circuit,
    pub flight: &'a mut Flight,
    layout: &'a Layout,
    owned: &'a [bool],
    room: Room,
    pub probe: &'a Probe,
    /// The vertex that emitted too many rows.
    runaway: Option<usize>,
    /// The vertex that the time since then is charged to.
    running: Option<(usize, Instant)>,
}

impl<'a> Run<'a> {
    pub fn new(
        circuit: &'a Circuit,
        layout: &'a Layout,
        owned: &'a [bool],
        flight: &'a mut Flight,
        room: Room,
        probe: &'a Probe,
    ) -> Self {
        Self { circuit, flight, layout, owned, room, probe, runaway: None, running: None }
    }

    pub fn level(
        &mut self,
        level: usize,
        payloads: &[Bytes],
        state: &mut State,
        history: &mut History,
    ) -> Result<(), Stop> {
        let (circuit, epoch) = (self.circuit, self.flight.epoch);
        let (mut runs, mut errors) = (Vec::new(), Vec::new());
        for mut payload in payloads.iter().map(|payload| &payload[..]) {
            while !payload.is_empty() {
                let (node, records) = Records::take(&mut payload)?;
                match circuit.find(node).filter(|vertex| circuit.vertices[*vertex].level == level) {
                    Some(vertex) => runs.push((vertex, Some(records))),
                    None if node == ledger::NODE => self.read_records(records, 0..VNODES + 1, &mut errors)?,
                    None => return Err(Stop::Malformed(format!("level {level} has no {node:?}"))),
                }
            }
        }
        runs.extend(circuit.woken(level, self.flight.first, self.flight.watermarks_moved).map(|vertex| (vertex, None)));
        runs.sort_by_key(|(vertex, _)| *vertex);

        let (mut records, mut watermarks) = (Vec::new(), BTreeMap::new());
        for runs in runs.chunk_by(|a, b| a.0 == b.0) {
            let vertex = runs[0].0;
            let runs = || runs.iter().filter_map(|(_, run)| *run);
            let (this, bytes) = (&circuit.vertices[vertex], runs().map(|run| run.bytes()).sum::<usize>());
            let (node, followed_table) = (this.node, this.history.filter(|_| this.owner.is_some()));
            let kind = this.kind;
            let takes_parts = this.owner.is_some() || this.view.is_some();
            let parts = if takes_parts { bytes.div_ceil(PART_BYTES).clamp(1, PARTS_MAX) } else { 1 };
            self.timed(vertex, |this| {
                for part in 0..parts {
                    let vnodes = part * (VNODES + 1) / parts..(part + 1) * (VNODES + 1) / parts;
                    records.clear();
                    runs().try_for_each(|run| this.read_records(run, vnodes.clone(), &mut records))?;
                    this.probe.earn(records.len(), CREDIT_PER_ROW);
                    if bytes > PART_BYTES && kind != Kind::StarJoin {
                        // The payloads were allocated by another thread, but they are this vertex's doing. Those of a
                        // star join were allocated here, and have been judged in an earlier level.
                        before_allocating(records.iter().map(|record| record.bytes.len()).sum());
                    }
                    let began = Instant::now();
                    if kind == Kind::FactIndex {
                        interruption_point();
                        this.probe.begin_replay();
                    }
                    this.receive(vertex, &mut records, state, history, &mut watermarks)?;
                    circuit.costs.attribution.charge_records(&records, this.flight.local_vnode, began.elapsed());
                }
                if let Some(name) = followed_table {
                    crate::keyed::record_changes(state.tables(node, epoch), name, epoch, history);
                }
                Ok::<_, Stop>(())
            })?;
            self.probe.calm();
        }
        for &(vertex, retention) in circuit.expiring.iter().filter(|(it, _)| circuit.vertices[*it].level == level) {
            let time = self.flight.time;
            if self.flight.first || retention.is_due(self.flight.previous_time, time) {
                self.timed(vertex, |_| retention.expire(state.tables(circuit.vertices[vertex].node, epoch), time));
            }
        }
        if level == 0 {
            self.flight.unflushed.append(&mut circuit.unsent.borrow_mut());
        }
        while let Some(vertex) = self.flight.unflushed.pop_first() {
            self.timed(vertex, |run| run.flush(vertex))?;
        }

        if level == circuit.depth() {
            // Only sinks and tables run in this level, and they raise no errors.
            return Ledger::open(state, epoch).close_epoch(circuit, self.flight, &errors);
        }
        self.check_batches()?;
        let raised = std::mem::take(&mut self.flight.raised);
        if !raised.is_empty() {
            self.flight.send(self.layout, ledger::NODE, None, circuit.depth(), |outbox| raised.send(circuit, outbox));
        }
        Ok(())
    }

    /// Only those for this lane, and in this range of vnodes.
    fn read_records<'p>(
        &self,
        run: Records<'p>,
        vnodes: Range<usize>,
        records: &mut Vec<Record<'p>>,
    ) -> Result<(), Malformed> {
        let is_wanted = |vnode: usize| self.owned[vnode] && vnodes.contains(&vnode);
        run.visit(|record| records.extend(is_wanted(record.vnode.index()).then_some(record)))
    }

    fn receive(
        &mut self,
        vertex: usize,
        records: &mut [Record],
        state: &mut State,
        history: &mut History,
        known: &mut watermarks::Known,
    ) -> Result<(), OverBudget> {
        let (this, epoch, time) = (&self.circuit.vertices[vertex], self.flight.epoch, self.flight.time);
        let tables = state.tables(this.node, epoch);
        if tables.have_spilled() {
            // The keys of one vnode share the indexes and often the blocks of its sorted runs, so they are read together.
            records.sort_by_key(|record| record.vnode);
        }
        match &mut *this.role.borrow_mut() {
            Role::Stateful(operator) => {
                let wanted = operator.wake() == Wake::OnWatermark;
                let watermarks = &if wanted { self.input_watermarks(vertex, known) } else { Watermarks::default() };
                let context = Context { epoch, time, tables, watermarks };
                let linear_rows = 2 * records.len() as u64 + this.state_bytes.get() / STORED_ROW_BYTES_MIN;
                let mut out = Emitter { linear_rows, ..Emitter::new(self, vertex) };
                let outcome = operator.receive(&context, records, &mut out);
                if operator.has_unsent() {
                    self.circuit.unsent.borrow_mut().insert(vertex);
                }
                if outcome.is_err() && self.flight.bytes() <= self.room.bytes {
                    // There is memory left, so unless a reader made too many rows, this operator did.
                    self.runaway.get_or_insert(vertex);
                }
                outcome
            }
            Role::Bag(_) if let Some((_, retention)) = self.circuit.expiring.iter().find(|(it, _)| *it == vertex) => {
                retention.receive(tables, time, records);
                Ok(())
            }
            Role::Bag(bag) => {
                let changes = bag.receive(tables, records);
                if let Some(view) = this.history.filter(|_| epoch > bag.silent_until) {
                    history.record(view, epoch, &changes);
                }
                Ok(())
            }
            Role::Source(_) | Role::Gate(_) | Role::Stateless(_) => unreachable!("nothing is sent to {:?}", this.node),
        }
    }

    pub fn emit(&mut self, output: Port, batch: &Batch) -> Result<(), OverBudget> {
        let readers = &self.circuit.vertices[output.vertex].outputs[output.index].readers;
        self.circuit.costs.count_output(output.vertex, batch.len());
        if let Some(table) = self.circuit.vertices[output.vertex].table {
            let (types, key) =
                (&self.circuit.entrances[&table].types, self.circuit.catalog.tables[&table].key.as_deref());
            self.circuit.samples.borrow_mut().observe(table, types, key, batch);
        }
        if batch.is_empty() { Ok(()) } else { readers.iter().try_for_each(|reader| self.push(*reader, batch)) }
    }

    pub fn push(&mut self, Port { vertex, index }: Port, batch: &Batch) -> Result<(), OverBudget> {
        self.flight.unflushed.insert(vertex);
        self.circuit.costs.count_input(vertex, batch.len());
        self.timed(vertex, |run| match &mut *run.circuit.vertices[vertex].role.borrow_mut() {
            Role::Stateless(transform) => transform.push(index, batch, &mut Emitter::new(run, vertex)),
            Role::Stateful(operator) => run.send(vertex, Some(index), |outbox| operator.push(index, batch, outbox)),
            Role::Bag(bag) => run.send(vertex, None, |outbox| bag.push(batch, outbox)),
            Role::Gate(gate) => run.emit(Port { vertex, index: 0 }, &gate.admit(batch, run.flight.feeding.end)),
            Role::Source(_) => unreachable!("a source has no input"),
        })
    }

    fn flush(&mut self, vertex: usize) -> Result<(), OverBudget> {
        match &mut *self.circuit.vertices[vertex].role.borrow_mut() {
            Role::Stateless(transform) => transform.flush(&mut Emitter::new(self, vertex)),
            Role::Stateful(operator) => self.send(vertex, None, |outbox| operator.flush(outbox)),
            Role::Source(_) | Role::Gate(_) | Role::Bag(_) => Ok(()),
        }
    }

    fn send(&mut self, vertex: usize, input: Option<usize>, write: impl FnOnce(&mut Outbox)) -> Result<(), OverBudget> {
        let this = &self.circuit.vertices[vertex];
        let sent = self.flight.send(self.layout, this.node, input, this.level, write);
        // What goes to a table is bounded by the epoch's input, and no view's fault.
        if sent > 0 && this.owner.is_none() {
            self.flight.charge(vertex, this.level, sent);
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
        let now = Instant::now();
        let (vertex, since) = std::mem::replace(&mut self.running, next.map(|next| (next, now)))?;
        self.circuit.costs.charge(vertex, now - since);
        Some(vertex)
    }
}

struct Emitter<'r, 'a> {
    run: &'r mut Run<'a>,
    vertex: usize,
    rows: u64,
    /// As many rows as it could emit by going over its records and its state once. They earn it more CPU time.
    linear_rows: u64,
    /// The batches that it has emitted while exploding.
    excess_batches: u64,
}

impl<'r, 'a> Emitter<'r, 'a> {
    fn new(run: &'r mut Run<'a>, vertex: usize) -> Self {
        Self { run, vertex, rows: 0, linear_rows: 0, excess_batches: 0 }
    }
}

impl Errors for Emitter<'_, '_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.run.flight.raised.by(self.run.circuit.vertices[self.vertex].node, None).error(output, error, count);
    }
}

impl Emit for Emitter<'_, '_> {
    fn emit(&mut self, output: u32, batch: Batch) -> Result<(), OverBudget> {
        self.rows += batch.len() as u64;
        if self.rows > self.run.room.rows && !self.run.circuit.vertices[self.vertex].inputs.is_empty() {
            self.run.runaway = Some(self.vertex);
            return Err(OverBudget);
        }
        let kind = self.run.circuit.vertices[self.vertex].kind;
        if kind == Kind::FactIndex {
            self.run.probe.earn(batch.len(), CREDIT_PER_ROW);
        } else if kind == Kind::StarJoin && self.rows > LARGE_REPLAY_ROWS {
            self.run.probe.earn_for_replay(batch.len());
        } else if self.rows <= self.linear_rows {
            self.run.probe.earn(batch.len(), CREDIT_PER_ROW / 4);
        } else if self.rows > self.linear_rows + EXPLOSION_ROWS && kind == Kind::Join {
            self.run.probe.explode(self.vertex, self.excess_batches.is_multiple_of(SAMPLE_INTERVAL).then_some(&batch));
            self.excess_batches += 1;
        }
        interruption_point();
        self.run.emit(Port { vertex: self.vertex, index: output as usize }, &batch)
    }

    fn work(&mut self, outputs: &[u32]) -> Result<(), OverBudget> {
        interruption_point();
        self.run.probe.work_for(self.vertex, outputs);
        Ok(())
    }
}
