//! Which rows of a shared join's inputs are of use to each of its readers.
//!
//! A join that several views share keeps the rows that any of them wants. If it explodes on the rows of one view, then
//! stopping that view is not enough: the join must also turn those rows away. So the workers *narrow* it, by putting a
//! filter before each input that passes only what the remaining readers want. The join keeps its state, and with it the
//! remaining views keep what they cover. Rows that it stored earlier stay until the disk is full, and the readers' own
//! filters hide them.
//!
//! A join may also explode on rows that none of its many readers wants. Then it is narrowed although no view is stopped:
//! see [`ViewId::narrowing`].
//!
//! A kernel's store of facts counts as a join with one input. It never explodes, so it is narrowed only on request.
//!
//! A narrowed join no longer has the contents that it was planned with, so no later view may share it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use freshet_plan::{Expr, Function, Graph, JoinKind, NodeId, Op, Stream, Task, TeamCatalog, Type};
use freshet_protocol::ViewId;
use freshet_scalar::can_fail;
use serde::{Deserialize, Serialize};

use crate::predicates::{all, or_null, truth};
use crate::sources::Conjuncts;

/// An input is not narrowed if more different filters than this remain, since testing them all would cost too much.
/// That does not hold for a join which has been seen to need it.
const FILTERS_MAX: usize = 16;
/// A stream with more different readers than this counts as wanted whole.
const WANTS_MAX: usize = 4096;

/// The rows that one reader wants of a stream.
#[derive(Clone, Debug)]
pub struct Want {
    /// The node that reads them, perhaps through filters and other joins.
    pub reader: NodeId,
    /// The output that they are read for, if the reader serves several views.
    pub output: Option<u32>,
    /// No row is wanted unless all of these are true. None of them can fail.
    conjuncts: Conjuncts,
}

/// For each input of a join, the filters of which a row must pass one. `None` lets every row pass.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Narrowing([Option<BTreeSet<Conjuncts>>; 2]);

impl Narrowing {
    /// The condition on the rows of one input, if there is any.
    pub fn filter(&self, input: usize) -> Option<Expr> {
        let mut filters: Vec<Expr> = self.0[input].iter().flatten().cloned().map(all).collect();
        if filters.len() > 1 { Some(Expr::call(Function::Or, filters, Type::Bool)) } else { filters.pop() }
    }

    /// Whether every row that passes this also passed the `earlier` one.
    pub fn is_within(&self, earlier: &Narrowing) -> bool {
        self.0.iter().zip(&earlier.0).all(|sides| match sides {
            (_, None) => true,
            (None, Some(_)) => false,
            (Some(now), Some(earlier)) => now.iter().all(|filter| earlier.iter().any(|wider| wider.is_subset(filter))),
        })
    }
}

/// How to narrow the joins that stopped views have read, and those that were narrowed `before`.
///
/// `build` is the graph of a running build. A join in it must also serve the views that come to share it at its end.
pub fn narrowings(
    graph: &Graph,
    build: Option<&Graph>,
    stopped: &BTreeSet<ViewId>,
    before: &BTreeSet<NodeId>,
) -> BTreeMap<NodeId, Narrowing> {
    if stopped.is_empty() && before.is_empty() {
        return BTreeMap::new();
    }
    let graphs: Vec<&Graph> = std::iter::once(graph).chain(build).collect();
    let mut required = upstream(&graphs, |view| stopped.contains(&view.narrowing()));
    required.extend(before);
    let mut candidates = upstream(&graphs, |view| stopped.contains(&view));
    candidates.extend(&required);
    if candidates.is_empty() {
        return BTreeMap::new();
    }
    let mut wants = Wants { required, ..Wants::new(&graphs, stopped, Some(&candidates)) };
    let narrowings = candidates.iter().map(|node| (*node, wants.narrowing(*node)));
    narrowings.filter(|(_, narrowing)| *narrowing != Narrowing::default()).collect()
}

/// For each reader of a join, a condition on the join's output: that the row came of input rows which the reader wants.
///
/// It tells which of the views that share an exploding join would make it explode if they had it to themselves.
pub fn input_conditions(graphs: &[&Graph], stopped: &BTreeSet<ViewId>, join: NodeId) -> Vec<(Want, Expr)> {
    let mut wants = Wants::new(graphs, stopped, None);
    let Some((left_width, commutes)) = wants.join(join) else { return Vec::new() };
    let condition = |want: &Want| {
        let on = |side: usize| want.conjuncts.iter().filter(move |it| commutes[side] && is_on(it, side, left_width));
        all(on(0).chain(on(1)).cloned())
    };
    wants.of(Stream { node: join, output: 0 }).iter().map(|want| (want.clone(), condition(want))).collect()
}

/// For each reader of a join, the condition under which it wants a row of each input. `None` stands for all rows.
pub fn conditions_by_input(
    graphs: &[&Graph],
    stopped: &BTreeSet<ViewId>,
    join: NodeId,
) -> Vec<(Want, [Option<Expr>; 2])> {
    let mut wants = Wants { required: [join].into(), ..Wants::new(graphs, stopped, None) };
    let Some((left_width, commutes)) = wants.join(join) else { return Vec::new() };
    let condition = |want: &Want, side: usize| {
        let conjuncts = want.conjuncts.iter().filter(|it| commutes[side] && is_on(it, side, left_width));
        Expr::all(conjuncts.map(|conjunct| conjunct.remap(&|column| column - side * left_width)).collect())
    };
    let wants = wants.of_output(join);
    wants.iter().map(|want| (want.clone(), [0, 1].map(|side| condition(want, side)))).collect()
}

/// A copy of the catalog in which no view can come to share a narrowed join. `None` if there is no such join.
pub(crate) fn without_narrowed(
    catalog: &TeamCatalog,
    is_building: bool,
    stopped: &BTreeSet<ViewId>,
) -> Option<TeamCatalog> {
    let build = catalog.build.as_ref().filter(|_| is_building).map(|build| &build.graph);
    let narrowed = narrowings(&catalog.graph, build, stopped, &BTreeSet::new());
    if narrowed.is_empty() {
        return None;
    }
    let mut catalog = catalog.clone();
    for graph in std::iter::once(&mut catalog.graph).chain(catalog.build.as_mut().map(|build| &mut build.graph)) {
        graph.contents.retain(|node, _| !narrowed.contains_key(node));
    }
    Some(catalog)
}

/// The nodes that these views' sinks depend on, in any of the graphs.
fn upstream(graphs: &[&Graph], is_root: impl Fn(ViewId) -> bool) -> BTreeSet<NodeId> {
    let nodes = graphs.iter().flat_map(|graph| &graph.nodes);
    let sinks = nodes.filter(|(_, node)| matches!(node.task, Task::Sink(view) if is_root(view)));
    let (mut unvisited, mut found): (Vec<NodeId>, _) = (sinks.map(|(id, _)| *id).collect(), BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        if found.insert(id) {
            let versions = graphs.iter().filter_map(|graph| graph.nodes.get(&id));
            unvisited.extend(versions.flat_map(|node| &node.inputs).map(|input| input.node));
        }
    }
    found
}

/// A condition that can't fail. It is true of the rows on which this one does, since their errors are wanted too.
fn passes_or_fails(condition: &Expr) -> Expr {
    let or_else = |condition, value| Expr::call(Function::Coalesce, vec![condition, truth(value)], Type::Bool);
    if can_fail(condition) { or_else(or_null(or_else(condition.clone(), false)), true) } else { condition.clone() }
}

/// Whether an expression over a join's output reads just one side.
fn is_on(expr: &Expr, side: usize, left_width: usize) -> bool {
    let columns = expr.columns();
    !columns.is_empty() && columns.iter().all(|column| usize::from(*column >= left_width) == side)
}

/// Works out what is wanted of each stream, from the sinks upwards.
struct Wants<'a> {
    graphs: &'a [&'a Graph],
    /// The running nodes that read each stream, each with the number of its input.
    readers: BTreeMap<Stream, BTreeSet<(NodeId, usize)>>,
    /// The joins that may be narrowed. Any other wants all of its input. `None` stands for all joins.
    candidates: Option<&'a BTreeSet<NodeId>>,
    /// Those of them that are narrowed however many filters that takes.
    required: BTreeSet<NodeId>,
    known: HashMap<Stream, Rc<[Want]>>,
}

impl<'a> Wants<'a> {
    fn new(graphs: &'a [&'a Graph], stopped: &BTreeSet<ViewId>, candidates: Option<&'a BTreeSet<NodeId>>) -> Self {
        let running = upstream(graphs, |view| !stopped.contains(&view));
        let mut readers = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, node) in graphs.iter().flat_map(|graph| &graph.nodes).filter(|(id, _)| running.contains(id)) {
            for (index, input) in node.inputs.iter().enumerate() {
                readers.entry(*input).or_default().insert((*id, index));
            }
        }
        Self { graphs, readers, candidates, required: BTreeSet::new(), known: HashMap::new() }
    }

    fn node(&self, id: NodeId) -> Option<&'a freshet_plan::Node> {
        self.graphs.iter().find_map(|graph| graph.nodes.get(&id)).map(|node| &**node)
    }

    /// The number of a join's left columns, and for each side whether a filter on its output may be applied to that
    /// input. `None` for any other node, and for a join that can fail, since filtering its input would hide errors.
    fn join(&self, id: NodeId) -> Option<(usize, [bool; 2])> {
        let node = self.node(id)?;
        let left_width = || Some(self.node(node.inputs[0].node)?.outputs.get(node.inputs[0].output as usize)?.len());
        if matches!(node.task, Task::Facts(_)) && self.required.contains(&id) && !self.is_stamped(node.inputs[0].node) {
            return Some((left_width()?, [true, false]));
        }
        let Task::Op(Op::Join(join)) = &node.task else { return None };
        let mut exprs = join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.condition);
        (!exprs.any(can_fail)).then_some((left_width()?, [join.kind != JoinKind::Full, join.kind == JoinKind::Inner]))
    }

    /// Whether a node feeds a [complete](crate::kernel::coverage) store, which keeps all rows for views that are yet to come.
    fn is_stamped(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| match node.task {
            Task::Select(_) => self.is_stamped(node.inputs[0].node),
            _ => node.task == Task::Stamp,
        })
    }

    /// What is wanted of a join's output, or of the kernel that reads a store of facts.
    fn of_output(&mut self, join: NodeId) -> Rc<[Want]> {
        let mut readers = self.readers.get(&Stream { node: join, output: 0 }).into_iter().flatten().map(|(id, _)| *id);
        let kernel = readers.find(|id| self.node(*id).is_some_and(|node| matches!(node.task, Task::Kernel(_))));
        self.of(Stream { node: kernel.unwrap_or(join), output: 0 })
    }

    fn narrowing(&mut self, join: NodeId) -> Narrowing {
        let mut filters = |side| {
            let filters: BTreeSet<Conjuncts> = self.of_input(join, side)?.into_iter().map(|it| it.conjuncts).collect();
            Some(filters).filter(|filters| !filters.is_empty())
        };
        Narrowing([filters(0), filters(1)])
    }

    /// What is wanted of one input of a join. `None` if the join takes all of it anyway.
    fn of_input(&mut self, join: NodeId, side: usize) -> Option<Vec<Want>> {
        let (left_width, commutes) = self.join(join)?;
        if !commutes[side] || self.candidates.is_some_and(|candidates| !candidates.contains(&join)) {
            return None;
        }
        let of_side = |want: &Want| {
            let conjuncts = want.conjuncts.iter().filter(|conjunct| is_on(conjunct, side, left_width));
            let conjuncts = conjuncts.map(|conjunct| conjunct.remap(&|column| column - side * left_width));
            Want { conjuncts: conjuncts.collect(), ..*want }
        };
        let wants: Vec<Want> = self.of_output(join).iter().map(of_side).collect();
        let filters: BTreeSet<&Conjuncts> = wants.iter().map(|want| &want.conjuncts).collect();
        let is_worthwhile = filters.len() <= FILTERS_MAX || self.required.contains(&join);
        let is_narrowed = is_worthwhile && !filters.contains(&Conjuncts::new());
        (is_narrowed || self.candidates.is_none()).then_some(wants)
    }

    fn of(&mut self, stream: Stream) -> Rc<[Want]> {
        if let Some(wants) = self.known.get(&stream) {
            return wants.clone();
        }
        let mut wants = Vec::new();
        for (reader, input) in self.readers.get(&stream).cloned().unwrap_or_default() {
            let safe = |filter: &[Expr]| filter.iter().map(passes_or_fails).collect::<Conjuncts>();
            match &self.node(reader).expect("it is in a graph").task {
                Task::Select(members) => {
                    for (member, output) in members.iter().zip(0..) {
                        // An error in a column counts even if the next node would turn the row away.
                        let passes_on = !member.columns.iter().chain(&member.filter).any(can_fail);
                        let inline = |conjunct: &Expr| conjunct.substitute(&|column, _| member.columns[column].clone());
                        for further in self.of(Stream { node: reader, output }).iter() {
                            let mut conjuncts = safe(&member.filter);
                            conjuncts.extend(further.conjuncts.iter().filter(|_| passes_on).map(inline));
                            wants.push(Want { conjuncts, ..*further });
                        }
                    }
                }
                Task::Partials(members) => {
                    for (member, output) in members.iter().zip(0..) {
                        if self.readers.contains_key(&Stream { node: reader, output }) {
                            wants.push(Want { reader, output: Some(output), conjuncts: safe(&member.filter) });
                        }
                    }
                }
                _ => match self.of_input(reader, input) {
                    Some(further) => wants.extend(further),
                    None => wants.push(Want { reader, output: None, conjuncts: Conjuncts::new() }),
                },
            }
        }
        // Two paths to one reader often want the same, and in a chain of self-joins they would double at each step.
        wants.sort_by(|a, b| (a.reader, a.output, &a.conjuncts).cmp(&(b.reader, b.output, &b.conjuncts)));
        wants.dedup_by(|a, b| (a.reader, a.output, &a.conjuncts) == (b.reader, b.output, &b.conjuncts));
        if wants.len() > WANTS_MAX {
            wants = vec![Want { reader: stream.node, output: Some(stream.output), conjuncts: Conjuncts::new() }];
        }
        self.known.entry(stream).or_insert(wants.into()).clone()
    }
}
