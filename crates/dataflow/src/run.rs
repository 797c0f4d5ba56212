//! One level of one epoch. Operators receive their records, and what they emit is pushed depth first through the
//! stateless vertices until it reaches sending halves. Only vertices with input are touched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use freshet_operators::{Context, Emit, Errors, Outbox, OverBudget, PayloadReader, Payloads, Record, Wake, Watermarks};
use freshet_plan::NodeId;
use freshet_protocol::engine::Layout;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, TableId, Timestamp, ViewId};
use freshet_rows::Batch;
use freshet_scalar::Error;
use freshet_state::State;

use crate::bag::Bag;
use crate::circuit::{Circuit, Port, Role};
use crate::history::History;
use crate::lane::Stop;
use crate::ledger::{self, Ledger, Raised};

/// An open epoch.
#[derive(Default)]
pub struct Flight {
    pub epoch: Epoch,
    time: Timestamp,
    pub previous_time: Option<Timestamp>,
    watermarks: Vec<(TableId, Timestamp)>,
    pub watermarks_moved: bool,
    /// It is the circuit's first.
    pub first: bool,
    /// The vnodes that gates feed in it.
    pub feeding: Range<u16>,
    /// The views that are complete with it.
    pub births: BTreeSet<ViewId>,
    pub late_rows: u64,
    raised: Raised,
    /// The vertices that were pushed to and not yet flushed.
    unflushed: BTreeSet<usize>,
    /// Records wait here, by the level that receives them, until the level before it has run.
    waiting: Vec<Waiting>,
    waiting_bytes: u64,
}

#[derive(Default)]
struct Waiting {
    payloads: Option<Payloads>,
    /// How many of their bytes are for each vertex.
    bytes: BTreeMap<usize, u64>,
}

impl Flight {
    pub fn new(work: &Work, depth: usize) -> Self {
        Self {
            epoch: work.epoch,
            time: work.time,
            watermarks: work.watermarks.clone(),
            feeding: work.build.as_ref().map_or(0..0, |step| step.vnodes.clone()),
            waiting: (0..=depth).map(|_| Waiting::default()).collect(),
            ..Self::default()
        }
    }

    pub fn take_payloads(&mut self, level: usize, members: usize) -> Vec<Bytes> {
        let Waiting { payloads, bytes } = std::mem::take(&mut self.waiting[level]);
        self.waiting_bytes -= bytes.values().sum::<u64>();
        payloads.map_or_else(|| vec![Bytes::new(); members], Payloads::finish)
    }

    pub fn bytes(&self) -> u64 {
        self.waiting_bytes
    }
}

/// How much an epoch may make on this lane.
#[derive(Clone, Copy)]
pub struct Room {
    /// Of records that wait to be sent.
    pub bytes: u64,
    /// Emitted by one call of an operator. Rows that are counted at once take no memory, but they would hold up the
    /// epoch, and with it the DROP that could end them.
    pub rows: u64,
}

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
        let mut inboxes = self.sort(payloads)?;
        let errors = inboxes.remove(&ledger::NODE).unwrap_or_default();
        let woken = circuit.woken(level, self.flight.first, self.flight.watermarks_moved);
        let mut due: BTreeMap<_, _> = woken.map(|vertex| (vertex, Vec::new())).collect();
        for (node, records) in inboxes {
            let vertex = circuit.find(node).filter(|vertex| circuit.vertices[*vertex].level == level);
            due.insert(vertex.ok_or_else(|| Stop::Malformed(format!("level {level} has no {node:?}")))?, records);
        }
        let mut watermarks = BTreeMap::new();
        for (vertex, mut records) in due {
            self.timed(vertex, |run| run.receive(vertex, &mut records, state, history, &mut watermarks))?;
        }
        while let Some(vertex) = self.flight.unflushed.pop_first() {
            self.timed(vertex, |run| run.flush(vertex))?;
        }

        if level == circuit.depth() {
            // No view reads what ran in this level, so its errors concern nobody.
            return Ledger::open(state, epoch).close_epoch(circuit, self.flight, &errors);
        }
        let raised = std::mem::take(&mut self.flight.raised);
        if !raised.is_empty() {
            self.outbox(ledger::NODE, circuit.depth(), |outbox| raised.send(outbox));
        }
        Ok(())
    }

    /// The records for this lane, by node.
    fn sort<'p>(&self, payloads: &'p [Bytes]) -> Result<BTreeMap<NodeId, Vec<Record<'p>>>, Stop> {
        let mut inboxes = BTreeMap::<_, Vec<_>>::new();
        for payload in payloads {
            let mut reader = PayloadReader(payload);
            while let Some(node) = reader.next_node()? {
                let inbox = inboxes.entry(node).or_default();
                while let Some(record) = reader.next_record()? {
                    if self.owned[record.vnode.index()] {
                        inbox.push(record);
                    }
                }
            }
        }
        inboxes.retain(|_, records| !records.is_empty());
        Ok(inboxes)
    }

    fn receive(
        &mut self,
        vertex: usize,
        records: &mut [Record],
        state: &mut State,
        history: &mut History,
        known: &mut BTreeMap<Port, Vec<Option<i64>>>,
    ) -> Result<(), OverBudget> {
        let (this, Flight { epoch, time, .. }) = (&self.circuit.vertices[vertex], &*self.flight);
        let (epoch, time, tables) = (*epoch, *time, state.tables(this.node, *epoch));
        match &mut *this.role.borrow_mut() {
            Role::Stateful(operator) => {
                let wanted = operator.wake() == Wake::OnWatermark;
                let watermarks = &if wanted { self.input_watermarks(vertex, known) } else { Watermarks::default() };
                let context = Context { epoch, time, tables, watermarks };
                operator.receive(&context, records, &mut Emitter::new(self, vertex))
            }
            Role::Bag(bag) => {
                let changes = Bag::receive(tables, records);
                if let Some(view) = this.view.filter(|_| epoch > bag.silent_until) {
                    history.record(view, epoch, &changes);
                }
                Ok(())
            }
            Role::Source(_) | Role::Gate(_) | Role::Stateless(_) => unreachable!("nothing is sent to {:?}", this.node),
        }
    }

    pub fn emit(&mut self, output: Port, batch: &Batch) -> Result<(), OverBudget> {
        let readers = &self.circuit.vertices[output.vertex].outputs[output.index].readers;
        if batch.is_empty() { Ok(()) } else { readers.iter().try_for_each(|reader| self.push(*reader, batch)) }
    }

    pub fn push(&mut self, Port { vertex, index }: Port, batch: &Batch) -> Result<(), OverBudget> {
        self.flight.unflushed.insert(vertex);
        self.timed(vertex, |run| match &mut *run.circuit.vertices[vertex].role.borrow_mut() {
            Role::Stateless(transform) => transform.push(index, batch, &mut Emitter::new(run, vertex)),
            Role::Stateful(operator) => run.send(vertex, |outbox| operator.push(index, batch, outbox)),
            Role::Bag(bag) => run.send(vertex, |outbox| bag.push(batch, outbox)),
            Role::Gate(gate) => run.emit(Port { vertex, index: 0 }, &gate.admit(batch, run.flight.feeding.end)),
            Role::Source(_) => unreachable!("a source has no input"),
        })
    }

    fn flush(&mut self, vertex: usize) -> Result<(), OverBudget> {
        match &mut *self.circuit.vertices[vertex].role.borrow_mut() {
            Role::Stateless(transform) => transform.flush(&mut Emitter::new(self, vertex)),
            Role::Stateful(operator) => self.send(vertex, |outbox| operator.flush(outbox)),
            Role::Source(_) | Role::Gate(_) | Role::Bag(_) => Ok(()),
        }
    }

    fn send(&mut self, vertex: usize, write: impl FnOnce(&mut Outbox)) -> Result<(), OverBudget> {
        let this = &self.circuit.vertices[vertex];
        let sent = self.outbox(this.node, this.level, write);
        // What goes to a table is bounded by the epoch's input, and no view's fault.
        if sent > 0 && !this.inputs.is_empty() {
            *self.flight.waiting[this.level].bytes.entry(vertex).or_default() += sent;
            self.flight.waiting_bytes += sent;
        }
        if self.flight.waiting_bytes > self.room.bytes && !self.culprits().is_empty() {
            Err(OverBudget)
        } else {
            Ok(())
        }
    }

    /// Returns how many bytes were written.
    fn outbox(&mut self, node: NodeId, level: usize, write: impl FnOnce(&mut Outbox)) -> u64 {
        let Flight { waiting, raised, .. } = &mut *self.flight;
        let payloads = waiting[level].payloads.get_or_insert_with(|| Payloads::new(self.layout.members));
        let mut errors = raised.by(node);
        let mut outbox = Outbox::new(node, &self.layout.owners, payloads, &mut errors);
        write(&mut outbox);
        outbox.sent() as u64
    }

    /// The views behind the vertex that emitted too much, or else has the most records waiting.
    pub fn culprits(&self) -> Vec<ViewId> {
        let waiting = self.flight.waiting.iter().flat_map(|waiting| &waiting.bytes);
        let greediest = || waiting.max_by_key(|(_, bytes)| **bytes).map(|(vertex, _)| *vertex);
        self.runaway.or_else(greediest).map_or_else(Vec::new, |vertex| self.blame(vertex))
    }

    /// The views behind the vertex that was running when the run was cut short. A table is no view's fault.
    pub fn running_views(&self) -> Vec<ViewId> {
        let running = self.running.filter(|(vertex, _)| !self.circuit.vertices[*vertex].inputs.is_empty());
        running.map_or_else(Vec::new, |(vertex, _)| self.blame(vertex))
    }

    fn blame(&self, vertex: usize) -> Vec<ViewId> {
        let views = self.circuit.views_after(vertex, None);
        if views.is_empty() { self.circuit.wanting(self.circuit.vertices[vertex].node) } else { Vec::from_iter(views) }
    }

    fn input_watermarks(&self, vertex: usize, known: &mut BTreeMap<Port, Vec<Option<i64>>>) -> Watermarks {
        let this = &self.circuit.vertices[vertex];
        let inputs = this.inputs.iter().filter(|_| !this.gated);
        Watermarks(inputs.map(|input| self.watermarks(*input, known)).collect())
    }

    /// Of each column of an output.
    fn watermarks(&self, output: Port, known: &mut BTreeMap<Port, Vec<Option<i64>>>) -> Vec<Option<i64>> {
        if let Some(watermarks) = known.get(&output) {
            return watermarks.clone();
        }
        let this = &self.circuit.vertices[output.vertex];
        let inputs = self.input_watermarks(output.vertex, known);
        let of_column = |column| match &*this.role.borrow() {
            Role::Source(Some((table, watermarked))) if column == *watermarked => {
                self.flight.watermarks.iter().find(|(id, _)| id == table).map(|(_, watermark)| watermark.0)
            }
            // That is `now()`, which retracts the previous epoch's time.
            Role::Stateful(operator) if this.inputs.is_empty() && operator.wake() == Wake::EveryEpoch => {
                self.flight.previous_time.map(|time| time.0)
            }
            _ if inputs.is_empty() => None,
            Role::Stateless(transform) => transform.watermark(output.index as u32, column, &inputs),
            Role::Stateful(operator) => operator.watermark(output.index as u32, column, &inputs),
            Role::Source(_) | Role::Gate(_) | Role::Bag(_) => None,
        };
        let watermarks: Vec<_> = (0..this.outputs[output.index].types.len()).map(of_column).collect();
        known.insert(output, watermarks.clone());
        watermarks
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
        self.circuit.vertices[vertex].nanos.update(|nanos| nanos + (now - since).as_nanos() as u64);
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
        self.run.flight.raised.by(self.run.circuit.vertices[self.vertex].node).error(output, error, count);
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
