//! The frontiers of a circuit's operators, and the sweeps by which those forget.
//!
//! The frontiers are found when the circuit is compiled. In each epoch, their values are worked out for the operators that ask.

use std::collections::BTreeMap;

use foldhash::HashMap;
use freshet_bounds::{Frontiers, GraphFrontiers};
use freshet_operators::{Forget, Horizon, Wake, Watermarks};
use freshet_plan::{Catalog, Clock, Frontier, Graph, Op, Stream, Task};
use freshet_protocol::{Epoch, Vnode};
use freshet_scalar::least_from;
use freshet_state::Tables;
use parking_lot::Mutex;

use crate::circuit::{Role, Vertex};
use crate::claimed::Claimed;
use crate::overdue::Overdue;
use crate::run::{Flight, Hold, Run};

/// A sweep reads so many bytes of state for each byte that its operator receives. So what waits to be forgotten is about a
/// quarter of what is still needed, at most.
const SWEPT_BYTES_PER_BYTE: i64 = 4;
/// It reads this much more in each epoch, so that it also ends where no more input comes.
const SWEPT_BYTES_PER_EPOCH: i64 = 8 << 10;
/// What it removes stays in the journal for a while, so it reads no more than this after a very large epoch.
const SWEPT_BYTES_MAX: i64 = 16 << 20;

type ValueIn = (Epoch, Option<i64>);

#[derive(Default)]
pub struct CircuitFrontiers {
    /// Each distinct frontier, with its value in the last epoch that asked.
    distinct: Vec<(Frontier, Mutex<ValueIn>)>,
    numbers: HashMap<Frontier, usize>,
    /// The numbers of each vertex's frontiers, laid out as its [`Watermarks`] are.
    by_vertex: HashMap<usize, Vec<BTreeMap<usize, usize>>>,
    /// The numbers of the frontiers that a vertex's output is checked against, by column.
    promised: HashMap<usize, BTreeMap<usize, usize>>,
    /// By stage and vertex.
    sweeps: BTreeMap<(usize, usize), Claimed<Sweep>>,
}

impl CircuitFrontiers {
    pub fn of(catalog: &Catalog, graph: &Graph, vertices: &[Vertex]) -> Self {
        let (mut this, mut frontiers) = (Self::default(), GraphFrontiers::new(catalog, graph));
        for (number, vertex) in vertices.iter().enumerate() {
            let (Role::Stateful(operator), Some(node)) = (&*vertex.role.borrow(), graph.nodes.get(&vertex.node)) else {
                continue;
            };
            let forgets = operator.forgetting().is_some();
            let mut of_inputs = || Vec::from_iter(node.inputs.iter().map(|input| frontiers.of(*input).clone()));
            let wanted = match &node.task {
                // Its frontiers are a part of what the view means, and so hold during a backfill too.
                Task::Op(Op::Closed(closings)) => {
                    vec![closings.iter().map(|it| it.frontier.clone()).enumerate().collect()]
                }
                _ if vertex.gated || matches!(operator.wake(), Wake::OnInput | Wake::EveryMinute) && !forgets => {
                    continue;
                }
                Task::Totals(_) => vec![Frontiers::union(&Vec::from_iter(&of_inputs()))],
                Task::Facts(facts) => {
                    let table = facts.expiry.as_ref().and_then(|expiry| expiry.newest_of);
                    Vec::from_iter(table.map(|table| Frontiers::of_newest(catalog, table)))
                }
                _ => of_inputs(),
            };
            this.add((vertex.stage, number), wanted, forgets);
            // These have each group or partition in one place, so one call of theirs emits a net change.
            let columns = match &node.task {
                // The groups of what is only counted stay encoded. The aggregate that counts them is checked instead.
                Task::Totals(totals) if !totals.only_counted => totals.group.len(),
                Task::Op(Op::TopN(_) | Op::Window(_)) => usize::MAX,
                _ => continue,
            };
            let output = frontiers.of(Stream { node: vertex.node, output: 0 }).columns.range(..columns);
            let promised = BTreeMap::from_iter(output.map(|(at, frontier)| (*at, this.number(frontier.clone()))));
            this.promised.extend((!promised.is_empty()).then_some((number, promised)));
        }
        this
    }

    fn add(&mut self, (stage, vertex): (usize, usize), inputs: Vec<Frontiers>, forgets: bool) {
        if inputs.iter().flat_map(|input| input.columns.values()).all(|frontier| frontier.0.is_empty()) {
            return;
        }
        let mut number = |(column, frontier): (usize, Frontier)| (column, self.number(frontier));
        let numbers = inputs.into_iter().map(|input| input.columns.into_iter().map(&mut number).collect()).collect();
        self.by_vertex.insert(vertex, numbers);
        self.sweeps.extend(forgets.then(|| ((stage, vertex), Claimed::new(Sweep::default()))));
    }

    fn number(&mut self, frontier: Frontier) -> usize {
        *self.numbers.entry(frontier).or_insert_with_key(|frontier| {
            self.distinct.push((frontier.clone(), Mutex::default()));
            self.distinct.len() - 1
        })
    }

    /// Whether any input of a vertex has a frontier, behind which it may forget.
    pub fn has_any(&self, vertex: usize) -> bool {
        self.by_vertex.contains_key(&vertex)
    }

    /// The check of what a vertex emits in this epoch, if it has one.
    pub fn overdue(&self, vertex: usize, flight: &Flight) -> Option<Overdue> {
        let promised = self.promised.get(&vertex)?.iter();
        Some(Overdue::new(promised.filter_map(|(at, number)| Some((*at, self.value(*number, flight)?))).collect()))
    }

    pub fn watermarks(&self, vertex: usize, flight: &Flight) -> Watermarks {
        let of_input = |columns: &BTreeMap<usize, usize>| {
            let width = columns.last_key_value().map_or(0, |(last, _)| last + 1);
            (0..width).map(|column| self.value(*columns.get(&column)?, flight)).collect()
        };
        Watermarks(self.by_vertex.get(&vertex).into_iter().flatten().map(of_input).collect())
    }

    fn value(&self, number: usize, flight: &Flight) -> Option<i64> {
        let (frontier, cached) = &self.distinct[number];
        let mut cached = cached.lock();
        if cached.0 != flight.epoch {
            // `None` is less than any time.
            let least = frontier.0.iter().map(|(clock, time)| least_from(time, read(*clock, flight)?)).min();
            *cached = (flight.epoch, least.flatten());
        }
        cached.1
    }

    /// The vertices of a stage that have a sweep.
    pub fn swept_in(&self, stage: usize) -> impl Iterator<Item = usize> {
        self.sweeps.range((stage, 0)..(stage + 1, 0)).map(|((_, vertex), _)| *vertex)
    }

    /// Lets a vertex's sweep, if it has one, keep pace with these bytes of records.
    pub fn note_received(&self, place: (usize, usize), bytes: usize) {
        if let Some(sweep) = self.sweeps.get(&place) {
            sweep.borrow().allowed_bytes += SWEPT_BYTES_PER_BYTE * bytes as i64;
        }
    }
}

fn read(clock: Clock, flight: &Flight) -> Option<i64> {
    let time = match clock {
        Clock::Time => flight.time,
        Clock::PreviousTime => flight.previous_time?,
        Clock::Watermark(table) => flight.watermarks.iter().find(|(id, _)| *id == table)?.1,
    };
    Some(time.0)
}

/// Visits an operator's vnodes in turn, and begins again if its horizon has moved meanwhile.
#[derive(Default)]
struct Sweep {
    unvisited: Vec<Vnode>,
    began_at: Horizon,
    /// A vnode is swept as a whole, so this may be overdrawn.
    allowed_bytes: i64,
}

impl Sweep {
    /// Does one epoch's share, and announces the bytes of state that it reads.
    fn advance(&mut self, operator: &dyn Forget, tables: Tables, watermarks: &Watermarks, reading: impl Fn(u64)) {
        let (slots, horizon) = (operator.slots(), operator.horizon(watermarks));
        self.allowed_bytes = (self.allowed_bytes + SWEPT_BYTES_PER_EPOCH).min(SWEPT_BYTES_MAX);
        if horizon.iter().any(Option::is_some) {
            if self.unvisited.is_empty() && horizon != self.began_at {
                (self.unvisited, self.began_at) = (slots.vnodes(tables), horizon.clone());
            }
            while let Some(vnode) = self.unvisited.pop_if(|_| self.allowed_bytes > 0) {
                let before = slots.size(tables, vnode);
                reading(before);
                operator.forget(tables, vnode, &horizon);
                // What has gone is never read again. It counts for a little, so that a large window does not go in one epoch.
                let kept = slots.size(tables, vnode).min(before);
                self.allowed_bytes -= (kept + (before - kept) / 8) as i64;
                freshet_limits::interruption_point();
            }
        }
        self.allowed_bytes = self.allowed_bytes.min(0);
    }
}

impl Run<'_> {
    /// Advances an operator's sweep, before it receives anything of the epoch.
    pub fn sweep(&mut self, vertex: usize, hold: &mut Hold) {
        let (circuit, this) = (self.circuit, &self.circuit.vertices[vertex]);
        let Role::Stateful(operator) = &*this.role.borrow() else { unreachable!("only operators are swept") };
        let operator = operator.forgetting().expect("it could forget when it was compiled");
        let mut sweep = circuit.frontiers.sweeps[&(this.stage, vertex)].borrow();
        self.timed(vertex, |run| {
            let watermarks = circuit.frontiers.watermarks(vertex, run.flight);
            let reading = |bytes| run.probe.reads.add_rows(0, bytes as usize);
            hold.tables(this.node, |tables| sweep.advance(operator, tables, &watermarks, reading));
        });
    }
}
