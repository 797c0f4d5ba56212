//! The graph, made ready to run: its nodes as vertices in topological order, each with its stage and its readers.
//!
//! - A team's tables have vertices whether or not a view reads them, and the graph's table nodes are only names for those.
//! - Whoever reads a view is wired to the input of its sink, which saves a stage.
//! - A vertex with state is one stage deeper than its deepest input. Any other runs wherever its input appears.

mod claims;
mod compile;
pub mod narrowed;
mod needed;
mod reuse;
mod select;

pub use needed::NeededState;
pub use reuse::Spares;
pub use select::{Scope, trim};

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use freshet_kernel::PooledReaders;
use freshet_operators::{Operator, Transform, Wake};
use freshet_plan::{Graph, NodeId, Op, Placement, Seed, Stream, Table, Task, TeamCatalog, Type};
use freshet_protocol::engine::Halt;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::stop::Culprit;
use freshet_protocol::{CatalogVersion, Epoch, TableId, Timestamp, ViewId};
use freshet_state::State;
use parking_lot::Mutex;

use self::narrowed::Narrowings;
pub use self::select::all_dependents;
use crate::backlog::Ways;
use crate::bag::Bag;
use crate::blame::Wiring;
use crate::claimed::Claimed;
use crate::full_disk::Purge;
use crate::gate::{Gate, LoggedGate};
use crate::late::Retention;
use crate::ledger::Ledger;
use crate::meter::Costs;
use crate::unfinished::pace::Pace;

/// The code and the message for a view that can't be computed.
type Reason = (&'static str, &'static str);

const BUG: Reason = ("internal_error", "the view, or one that it reads, met a bug, which a worker has logged");
pub const NEVER_ADDED: Reason =
    ("internal_error", "the view, or one that it reads, has lost a row that it never had, so a bug has made it wrong");
pub const TOO_MANY_ROWS: Reason = ("numeric_value_out_of_range", "the query makes more rows than a bigint can count");
pub const ENDLESS: Reason =
    ("cpu_limit_exceeded", "one step of the view, or of one that it reads, neither ended nor could be interrupted");
const TOO_DEEP: Reason = ("statement_too_complex", "the view and those that it reads are nested too deeply");
const STRANDED: Reason =
    ("object_not_in_prerequisite_state", "the view was to share the state of one that was stopped; resume it");

pub fn broken(views: Vec<ViewId>, (code, message): Reason) -> Halt {
    Halt::Broken(views.into_iter().map(|view| Failure::stopped(view, code, message)).collect())
}

/// Stops the culprit of a panic or an abort.
pub fn bug(culprit: Culprit) -> Halt {
    match culprit {
        Culprit::Views(views) => broken(views, BUG),
        Culprit::Table(table) => Halt::BrokenTable(table),
    }
}

/// The views to stop so as to be rid of a node of the graph. Scaffolding that no view reads yet is first blamed on
/// [those that it is built for](built_for), and only then on the older ones that would come to share it.
pub fn wanting(catalog: &TeamCatalog, built: CatalogVersion, stopped: &BTreeSet<ViewId>, node: NodeId) -> Vec<ViewId> {
    let mut views = Vec::new();
    if let Some(build) = catalog.build.as_ref().filter(|build| build.version > built) {
        views = select::dependents(&build.graph, node, stopped);
        if views.is_empty() {
            views = built_for(catalog, build.version, stopped);
        }
    }
    if views.is_empty() {
        views = select::dependents(&catalog.graph, node, stopped);
    }
    views.sort_unstable();
    views
}

/// The views that a build makes and that are not stopped, in order. A replan makes none, and answers for itself
/// for as long as it can be cancelled.
pub fn built_for(catalog: &TeamCatalog, build: CatalogVersion, stopped: &BTreeSet<ViewId>) -> Vec<ViewId> {
    let new = catalog.views.iter().filter(|(_, view)| view.created == build && view.materialized.is_some());
    let can_be_cancelled = catalog.is_replan(build) && !stopped.contains(&ViewId::of_ended_replan(build));
    let replan = can_be_cancelled.then(|| ViewId::of_replan(build));
    new.map(|(id, _)| *id).chain(replan).filter(|id| !stopped.contains(id)).collect()
}

#[derive(Default)]
pub struct Circuit {
    pub catalog: Arc<TeamCatalog>,
    pub built: CatalogVersion,
    pub stopped: BTreeSet<ViewId>,
    /// As [`freshet_protocol::work::Work::is_restoring`]. The gates are closed, and the resumed views' operators rest.
    pub is_restoring: bool,
    /// Whether the running build needs to know in which epoch each old row arrived.
    pub stamps_old_rows: bool,
    pub vertices: Vec<Vertex>,
    /// For each of those.
    pub paces: Vec<Pace>,
    pub wiring: Arc<Wiring>,
    /// The joins that turn away the rows which only stopped views wanted.
    pub narrowings: Narrowings,
    /// One for each of those.
    pub purges: Vec<Purge>,
    /// The vertices that keep late rows, each with how long it does.
    pub expiring: Vec<(usize, Retention)>,
    pub frontiers: crate::frontiers::CircuitFrontiers,
    pub costs: Costs,
    /// The operators whose receiving halves have left something to send.
    pub unsent: Mutex<BTreeSet<usize>>,
    pub entrances: BTreeMap<TableId, Entrance>,
    /// By the vertex of each kernel, if several threads may run the circuit.
    pub pooled: BTreeMap<usize, Arc<PooledReaders>>,
    pub gates: Vec<usize>,
    pub sinks: BTreeMap<ViewId, usize>,
    /// The graph's nodes that run, each after its inputs.
    pub order: Vec<NodeId>,
    /// These two are worked out when the first error needs them.
    ways: OnceLock<Ways>,
    readers: OnceLock<BTreeMap<Stream, Vec<NodeId>>>,
    /// The graph's nodes that only stopped views read.
    pub left_out: BTreeSet<NodeId>,
    /// The views whose build has not ended.
    pub unborn: BTreeSet<ViewId>,
    /// The vertices that may be called without records, by stage.
    stages: Vec<Operators>,
    by_node: HashMap<NodeId, usize>,
    /// The vertices that the next circuit may use again.
    origins: Vec<(usize, reuse::Origin)>,
}

#[derive(Clone, Default)]
struct Operators {
    all: Vec<usize>,
    on_watermark: Vec<usize>,
    every_minute: Vec<usize>,
    every_epoch: Vec<usize>,
}

pub struct Vertex {
    /// Names its state and its records.
    pub node: NodeId,
    /// As [`Graph::placed_as`].
    pub placed_as: Placement,
    pub stage: usize,
    pub inputs: Vec<Port>,
    pub outputs: Vec<Output>,
    pub append_only: bool,
    /// It is a gate or reads one, or it belongs to a view that is being resumed.
    pub gated: bool,
    pub view: Option<ViewId>,
    /// The table whose changes it yields.
    pub table: Option<TableId>,
    /// The name under which its changes are kept for subscribers. Only views and keyed tables have one, and no index.
    pub history: Option<ViewId>,
    /// The table that it is there for, if it is not there for views.
    pub owner: Option<TableId>,
    pub kind: Kind,
    /// It is an operator or a bag, and so its input ends in a sending half.
    pub has_state: bool,
    /// A vertex calls only later ones, so this is never borrowed twice.
    pub role: Claimed<Role>,
    /// A second operator that is only ever the sending half, so that a later epoch can be pushed to it while the first receives.
    sender: Option<Claimed<Role>>,
    /// As [`Circuit::claim_readers`].
    reach: OnceLock<Box<[u32]>>,
}

impl Vertex {
    /// What its input is pushed to.
    pub fn input_role(&self) -> &Claimed<Role> {
        self.sender.as_ref().unwrap_or(&self.role)
    }
}

/// The operators that matter for finding out which views are to blame for what an epoch uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It may make far more rows than it has.
    Join,
    /// It may replay all the facts that it holds.
    FactIndex,
    /// It may serve stars that have nothing else in common.
    DimensionIndex,
    StarJoin,
    /// Its state is under the node of its first input.
    Kernel,
    Other,
}

impl Kind {
    fn of(task: &Task) -> Kind {
        match task {
            Task::Op(Op::Join(_)) => Kind::Join,
            Task::FactIndex(_) => Kind::FactIndex,
            Task::DimensionIndex(_) | Task::Dimension(_) => Kind::DimensionIndex,
            Task::Kernel(_) => Kind::Kernel,
            Task::StarJoin(_) => Kind::StarJoin,
            _ => Kind::Other,
        }
    }
}

pub struct Output {
    pub types: Vec<Type>,
    /// Each with the number of its input.
    pub readers: Vec<Port>,
}

impl Output {
    /// The vertices that read it, but for those whose own readers do not depend on it. See [`Task::depends_on`].
    pub fn dependents(&self, vertices: &[Vertex]) -> impl Iterator<Item = usize> {
        let depends = |port: &&Port| port.index == 0 || vertices[port.vertex].kind != Kind::DimensionIndex;
        self.readers.iter().filter(depends).map(|port| port.vertex)
    }
}

/// An input or an output of a vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Port {
    pub vertex: usize,
    pub index: usize,
}

pub enum Role {
    /// Yields the rows of slices.
    Source,
    Gate(Gate),
    /// As [`Task::Stamp`].
    Stamp,
    Stateless(Box<dyn Transform>),
    Stateful(Box<dyn Operator>),
    /// A sink, or the late rows of a table.
    Bag(Bag),
}

/// Where a table's slices go.
pub struct Entrance {
    pub types: Vec<Type>,
    /// The operator of a keyed table, or the source of an append-only one.
    pub vertex: usize,
    pub keyed: bool,
    /// The column with a watermark, and the source of the rows behind it.
    pub late: Option<(usize, usize)>,
    /// Otherwise another team does.
    pub counts_late_rows: bool,
    /// Those that want the old inputs of an append-only table.
    pub gates: Vec<LoggedGate>,
}

/// Whether the table exists, and is not a keyed one that the team does without.
pub fn keeps_table(catalog: &TeamCatalog, id: TableId) -> bool {
    catalog.tables.get(&id).is_some_and(|table| table.key.is_none() || !catalog.ignored.contains(&id))
}

/// The tables that the team [keeps](keeps_table).
pub fn kept_tables(catalog: &TeamCatalog) -> impl Iterator<Item = (TableId, &Table)> {
    catalog.tables.iter().map(|(id, table)| (*id, table)).filter(|(id, _)| keeps_table(catalog, *id))
}

/// The name of a relation's state. The graph's own nodes stay below these.
pub fn node_of(catalog: &TeamCatalog, source: Source) -> NodeId {
    stored_node(if let Source::View(view) = source { Source::View(catalog.stored_as(view)) } else { source })
}

/// As [`node_of`], for a view that is given by its [`Catalog::stored_as`].
pub fn stored_node(source: Source) -> NodeId {
    let (kind, number) = match source {
        Source::View(view) => (1, view.0),
        Source::Table(table) => (2, table.0),
        Source::Late(table) => (3, table.0),
    };
    NodeId(kind << 30 | number)
}

impl Circuit {
    pub fn find(&self, node: NodeId) -> Option<usize> {
        self.by_node.get(&node).copied()
    }

    /// The graph that it was compiled from.
    pub fn graph(&self) -> &Graph {
        self.catalog
            .build
            .as_ref()
            .filter(|build| build.version > self.built)
            .map_or(&self.catalog.graph, |build| &build.graph)
    }

    /// Whether it has gates, which old rows come through.
    pub fn is_building(&self) -> bool {
        !self.gates.is_empty() || self.entrances.values().any(|entrance| !entrance.gates.is_empty())
    }

    /// Those of the running build.
    pub fn seeds(&self) -> &[Seed] {
        self.catalog.build.as_ref().filter(|build| build.version > self.built).map_or(&[], |build| &build.seeds)
    }

    /// Whether the graph has this node, and it is not left out.
    pub fn runs(&self, node: NodeId) -> bool {
        self.graph().nodes.contains_key(&node) && !self.left_out.contains(&node)
    }

    /// The running nodes that read each stream of the graph, each once for every input by which it does.
    pub fn readers(&self) -> &BTreeMap<Stream, Vec<NodeId>> {
        self.readers.get_or_init(|| {
            let mut readers = BTreeMap::<_, Vec<_>>::new();
            for id in &self.order {
                for input in &self.graph().nodes[id].inputs {
                    readers.entry(*input).or_default().push(*id);
                }
            }
            readers
        })
    }

    pub fn has_backlogs(&self) -> bool {
        self.catalog.sinks.followed().next().is_some()
    }

    pub fn ways(&self) -> &Ways {
        self.ways.get_or_init(|| Ways::of(self))
    }

    /// The last stage.
    pub fn depth(&self) -> usize {
        self.stages.len() - 1
    }

    pub fn follows_time(&self, is_new_minute: bool) -> bool {
        self.stages.iter().any(|stage| !stage.every_epoch.is_empty() || is_new_minute && !stage.every_minute.is_empty())
    }

    /// As [`freshet_operators::Operator::next_erasure`], for each operator that has one.
    pub fn next_erasures(&self) -> impl Iterator<Item = freshet_protocol::Deadline> {
        let erasing = self.stages.iter().flat_map(|stage| &stage.every_minute);
        erasing.filter_map(|vertex| match &*self.vertices[*vertex].role.borrow() {
            Role::Stateful(operator) => operator.next_erasure(),
            _ => None,
        })
    }

    /// The operators of a stage that are called even without records.
    pub fn woken(
        &self,
        stage: usize,
        first: bool,
        watermarks_moved: bool,
        is_new_minute: bool,
    ) -> impl Iterator<Item = usize> {
        let Operators { all, on_watermark, every_minute, every_epoch } = &self.stages[stage];
        let lists =
            [(first, all), (watermarks_moved, on_watermark), (is_new_minute, every_minute), (true, every_epoch)];
        lists.into_iter().filter(|(due, _)| *due).flat_map(|(_, vertices)| vertices.iter().copied())
    }

    /// The views that depend on one output of a vertex, or on any.
    pub fn views_after(&self, vertex: usize, output: Option<usize>) -> BTreeSet<ViewId> {
        self.wiring.views_after(vertex, output.map(|output| output as u32).as_slice())
    }

    /// As the function [`wanting`].
    pub fn wanting(&self, node: NodeId) -> Vec<ViewId> {
        wanting(&self.catalog, self.built, &self.stopped, node)
    }

    /// Reads what a new circuit must know of the state. All earlier epochs have finished.
    pub fn start(&mut self, state: &mut State, epoch: Epoch) -> Result<(), Halt> {
        let is_stateful = |vertex: usize| matches!(*self.vertices[vertex].role.borrow(), Role::Stateful(_));
        let lapsed = Ledger::open(state, epoch).lapsed();
        if let Some(node) = lapsed.into_iter().find(|node| self.find(*node).is_some_and(is_stateful)) {
            // The other readers of a kernel are spared, since it does without a dimension once only stopped views need that.
            let needing = select::stranded(&self.catalog, self.built, &self.stopped, &[node].into());
            let (stranded, others): (Vec<_>, _) =
                self.wanting(node).into_iter().partition(|view| needing.contains(&(node, *view)));
            return Err(broken(if stranded.is_empty() { others } else { stranded }, STRANDED));
        }
        for vertex in &mut self.vertices {
            if let Role::Stateful(operator) = vertex.role.get_mut() {
                operator.start(state.tables(vertex.node, epoch));
            }
        }
        let ledger = Ledger::open(state, epoch);
        self.unborn = self.sinks.keys().copied().filter(|view| ledger.birth(*view).is_none()).collect();
        self.set_births(self.unborn.clone(), Epoch(u64::MAX));
        Ok(())
    }

    /// The views that were being built are complete with this epoch. Returns them.
    pub fn complete_build(&mut self, epoch: Epoch) -> BTreeSet<ViewId> {
        let born = std::mem::take(&mut self.unborn);
        self.set_births(born.clone(), epoch);
        born
    }

    fn set_births(&mut self, views: BTreeSet<ViewId>, epoch: Epoch) {
        for view in views {
            if let Role::Bag(bag) = self.vertices[self.sinks[&view]].role.get_mut() {
                bag.silent_until = epoch;
            }
        }
    }
}

impl Operators {
    fn add(&mut self, vertex: usize, wake: Wake) {
        self.all.push(vertex);
        match wake {
            Wake::OnInput => {}
            Wake::OnWatermark => self.on_watermark.push(vertex),
            Wake::EveryMinute => self.every_minute.push(vertex),
            Wake::EveryEpoch => self.every_epoch.push(vertex),
        }
    }
}

/// Whether an epoch is the first of its minute. The time of the one `before` is unknown in a generation's first.
pub fn is_new_minute(before: Option<Timestamp>, now: Timestamp) -> bool {
    let minute = |time: Timestamp| time.0.div_euclid(60_000_000);
    before.map(minute) != Some(minute(now))
}
