//! One operator on several workers, with epochs in flight, restarts from a checkpoint, and vnodes that move.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use freshet_operators::{
    Built, Context, Emit, Errors, Input, Operator, Outbox, OverBudget, Payloads, Records, Watermarks,
};
use freshet_plan::{Node, NodeId, Placement, Task, Type, Value};
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::{Epoch, Rank, Timestamp, Vnode};
use freshet_rows::Batch;
use freshet_scalar::Error;
use freshet_state::State;
use rand::prelude::*;

const NODE: NodeId = NodeId(0);

pub type Row = Vec<Value>;

/// Rows and errors with their net counts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bag {
    pub rows: BTreeMap<Row, i64>,
    pub errors: i64,
}

impl Bag {
    pub fn add(&mut self, row: Row, count: i64) {
        let net = self.rows.entry(row.clone()).or_default();
        *net += count;
        if *net == 0 {
            self.rows.remove(&row);
        }
    }

    /// Each row as often as it counts.
    pub fn copies(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().flat_map(|(row, count)| std::iter::repeat_n(row, *count as usize))
    }
}

impl Errors for Bag {
    fn error(&mut self, _output: Option<u32>, _error: &Error, count: i64) {
        self.errors += count;
    }
}

impl Emit for Bag {
    fn emit(&mut self, _output: u32, batch: Batch) -> Result<(), OverBudget> {
        batch.to_values().into_iter().for_each(|(row, count)| self.add(row, count));
        Ok(())
    }
}

/// One epoch: the changes of each input, and the inputs' watermarks.
#[derive(Clone, Default)]
pub struct Step {
    pub changes: Vec<Vec<(Row, i64)>>,
    pub watermarks: Watermarks,
}

struct Worker {
    state: State,
    operator: Box<dyn Operator>,
    /// For each epoch that it has sent but not yet received, its payload for each rank, and the errors that it met.
    sent: VecDeque<(Vec<Bytes>, i64)>,
}

pub struct Cluster {
    node: Node,
    inputs: Vec<Input>,
    placement: Placement,
    owners: Vec<Rank>,
    workers: Vec<Worker>,
    finished: u64,
    rng: StdRng,
    pub output: Bag,
    /// How many records each worker has received, and how many rows all have emitted.
    pub received: Vec<usize>,
    pub emitted: usize,
}

impl Cluster {
    pub fn new(task: Task, inputs: &[Input], outputs: Vec<Type>, workers: usize, seed: u64) -> Self {
        let mut cluster = Self {
            node: Node { task, inputs: Vec::new(), outputs: vec![outputs], reason: None },
            inputs: inputs.to_vec(),
            placement: Placement::on_all_vnodes(NODE.0),
            owners: Vec::new(),
            workers: Vec::new(),
            finished: 0,
            rng: StdRng::seed_from_u64(seed),
            output: Bag::default(),
            received: Vec::new(),
            emitted: 0,
        };
        cluster.resize(workers);
        cluster
    }

    /// It must not have run yet.
    pub fn placed_as(mut self, placement: Placement) -> Self {
        self.placement = placement;
        self.resize(self.workers.len());
        self
    }

    /// Saves everything, and starts a new generation on fresh workers.
    pub fn resize(&mut self, workers: usize) {
        let (all, epoch): (Vec<_>, _) = (Vnode::all().chain([Vnode::SHARED]).collect(), Epoch(self.finished));
        let saved: BTreeMap<_, _> =
            self.workers.iter().flat_map(|worker| worker.state.save(epoch, epoch, &all)).collect();
        self.owners = Vnode::all().map(|_| Rank(self.rng.random_range(0..workers as u16))).collect();
        self.received = vec![0; workers];
        let start = |rank| {
            let owns = |vnode: Vnode| self.owners.get(vnode.index()).is_none_or(|owner| owner.index() == rank);
            let mut state = State::default();
            state.restart(epoch, &[], owns);
            for (vnode, section) in saved.iter().filter(|(vnode, _)| owns(**vnode)) {
                state.load(*vnode, true, std::slice::from_ref(section)).unwrap();
            }
            let Built::Stateful(mut operator) = freshet_operators::build(&self.node, &self.inputs) else { panic!() };
            operator.place(self.placement);
            operator.start(state.tables(NODE, epoch));
            Worker { state, operator, sent: VecDeque::new() }
        };
        self.workers = (0..workers).map(start).collect();
    }

    /// Runs epochs, each worker sending as far ahead as it likes, and shows the output after each.
    pub fn run(&mut self, steps: &[Step], mut check: impl FnMut(usize, &Bag)) {
        for at in 0..steps.len() {
            for rank in 0..self.workers.len() {
                let ahead = self.rng.random_range(1..=BEGUN_EPOCHS_MAX).min(steps.len() - at);
                (self.workers[rank].sent.len()..ahead).for_each(|later| self.send(rank, &steps[at + later]));
            }
            self.receive(&steps[at]);
            check(at, &self.output);
        }
    }

    /// Each worker takes its share of the rows.
    fn send(&mut self, rank: usize, step: &Step) {
        let members = self.workers.len();
        let (worker, mut payloads, mut errors) = (&mut self.workers[rank], Payloads::new(members, 0), Bag::default());
        let mut outbox = Outbox::new(NODE, &self.owners, None, &mut payloads, &mut errors).placed_as(self.placement);
        for (input, changes) in step.changes.iter().enumerate() {
            let mut share: Vec<_> = changes.iter().skip(rank).step_by(members).cloned().collect();
            share.shuffle(&mut self.rng);
            worker.operator.push(input, &Batch::from_values(&self.inputs[input].types, &share), &mut outbox);
        }
        worker.operator.flush(&mut outbox);
        worker.sent.push_back((payloads.finish(), errors.errors));
    }

    fn receive(&mut self, step: &Step) {
        self.finished += 1;
        let epoch = Epoch(self.finished);
        let sent: Vec<_> = self.workers.iter_mut().map(|worker| worker.sent.pop_front().unwrap()).collect();
        for (rank, worker) in self.workers.iter_mut().enumerate() {
            let mut records = Vec::new();
            for (payloads, _) in &sent {
                if let Ok((_, run)) = Records::take(&mut &payloads[rank][..]) {
                    run.visit(|record| records.push(record)).unwrap();
                }
            }
            records.shuffle(&mut self.rng);
            self.received[rank] += records.len();
            self.output.errors += sent[rank].1;
            let tables = worker.state.tables(NODE, epoch);
            let context = Context {
                epoch,
                time: Timestamp(0),
                leaps: &[],
                kept_versions: &Default::default(),
                held_since: &[],
                tables,
                watermarks: &step.watermarks,
            };
            if let Some(operator) = worker.operator.forgetting() {
                let horizon = operator.horizon(&step.watermarks);
                operator.slots().vnodes(tables).into_iter().for_each(|vnode| operator.forget(tables, vnode, &horizon));
            }
            let append_only = worker.operator.is_append_only();
            let mut out = Watched { bag: &mut self.output, emitted: &mut self.emitted, append_only };
            worker.operator.receive(&context, &mut records, &mut out).unwrap();
            worker.state.forget(epoch);
        }
    }

    /// The bytes of state.
    pub fn size(&self) -> u64 {
        self.workers.iter().flat_map(|worker| Vnode::all().map(|vnode| worker.state.size(vnode))).sum()
    }
}

struct Watched<'a> {
    bag: &'a mut Bag,
    emitted: &'a mut usize,
    append_only: bool,
}

impl Errors for Watched<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.bag.error(output, error, count);
    }
}

impl Emit for Watched<'_> {
    fn emit(&mut self, output: u32, batch: Batch) -> Result<(), OverBudget> {
        assert!(!self.append_only || batch.counts.iter().all(|count| *count >= 0));
        *self.emitted += batch.len();
        self.bag.emit(output, batch)
    }
}
