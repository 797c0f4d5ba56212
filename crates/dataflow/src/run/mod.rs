//! One level of one epoch. Operators receive their records, and what they emit is pushed depth first through the
//! stateless vertices until it reaches sending halves. Only vertices with input are touched.

mod flight;
mod limits;
mod watermarks;

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use freshet_operators::{Context, Emit, Errors, Outbox, OverBudget, Record, Records, Wake, Watermarks};
use freshet_protocol::engine::Layout;
use freshet_rows::{Batch, Malformed};
use freshet_scalar::Error;
use freshet_state::State;

pub use self::flight::Flight;
pub use self::limits::Room;
use crate::circuit::{Circuit, Port, Role};
use crate::history::History;
use crate::lane::Stop;
use crate::ledger::{self, Ledger};

pub struct Run<'a> {
    pub circuit: &'a Circuit,
    pub flight: &'a mut Flight,
    layout: &'a Layout,
    owned: &'a [bool],
    room: Room,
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
    ) -> Self {
        Self { circuit, flight, layout, owned, room, runaway: None, running: None }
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
                    None if node == ledger::NODE => self.read_records(records, &mut errors)?,
                    None => return Err(Stop::Malformed(format!("level {level} has no {node:?}"))),
                }
            }
        }
        runs.extend(circuit.woken(level, self.flight.first, self.flight.watermarks_moved).map(|vertex| (vertex, None)));
        runs.sort_by_key(|(vertex, _)| *vertex);

        let (mut records, mut watermarks) = (Vec::new(), BTreeMap::new());
        for runs in runs.chunk_by(|a, b| a.0 == b.0) {
            let vertex = runs[0].0;
            records.clear();
            runs.iter().filter_map(|(_, run)| *run).try_for_each(|run| self.read_records(run, &mut records))?;
            let began = Instant::now();
            self.timed(vertex, |run| run.receive(vertex, &mut records, state, history, &mut watermarks))?;
            circuit.costs.attribution.charge_records(&records, began.elapsed());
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

    /// Only those for this lane.
    fn read_records<'p>(&self, run: Records<'p>, records: &mut Vec<Record<'p>>) -> Result<(), Malformed> {
        run.visit(|record| records.extend(self.owned[record.vnode.index()].then_some(record)))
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
        match &mut *this.role.borrow_mut() {
            Role::Stateful(operator) => {
                let wanted = operator.wake() == Wake::OnWatermark;
                let watermarks = &if wanted { self.input_watermarks(vertex, known) } else { Watermarks::default() };
                let context = Context { epoch, time, tables, watermarks };
                let outcome = operator.receive(&context, records, &mut Emitter::new(self, vertex));
                if operator.has_unsent() {
                    self.circuit.unsent.borrow_mut().insert(vertex);
                }
                if outcome.is_err() && self.flight.bytes() <= self.room.bytes {
                    // There is memory left, so unless a reader made too many rows, this operator did.
                    self.runaway.get_or_insert(vertex);
                }
                if let Some(table) = this.history {
                    crate::keyed::record_changes(tables, table, epoch, history);
                }
                outcome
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
        freshet_limits::interruption_point();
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
        if sent > 0 && !this.inputs.is_empty() {
            self.flight.charge(vertex, this.level, sent);
        }
        if self.flight.bytes() > self.room.bytes && !self.culprits().is_empty() { Err(OverBudget) } else { Ok(()) }
    }

    /// Charges a task's time to a vertex, but for what it spends in others.
    fn timed<T>(&mut self, vertex: usize, task: impl FnOnce(&mut Self) -> T) -> T {
        let caller = self.switch(Some(vertex));
        let result = task(self);
        self.switch(caller);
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
}

impl<'r, 'a> Emitter<'r, 'a> {
    fn new(run: &'r mut Run<'a>, vertex: usize) -> Self {
        Self { run, vertex, rows: 0 }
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
        self.run.emit(Port { vertex: self.vertex, index: output as usize }, &batch)
    }
}
