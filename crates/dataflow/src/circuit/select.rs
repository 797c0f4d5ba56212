//! Which nodes run, and in what order.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use freshet_plan::{Graph, NodeId, Op, Task, TeamCatalog};
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogVersion, ViewId};
use freshet_sharing::views_needing;

use crate::gate;

/// Which of its catalog's views a team computes in one epoch.
pub struct Scope<'a> {
    /// As [`crate::lane::Lane::left_out`].
    pub stopped: BTreeSet<ViewId>,
    /// The views that a fork has parted from this team. The catalog may not know of that yet.
    pub elsewhere: Vec<ViewId>,
    /// As [`freshet_protocol::engine::Layout::forked_for`].
    pub forked_for: &'a [ViewId],
    /// Several threads may run the circuit at once.
    pub is_shared: bool,
}

/// The graph for epochs with this [`freshet_protocol::work::Work::built`], and its nodes to run, each after its inputs.
pub fn nodes<'a>(
    catalog: &'a TeamCatalog,
    built: CatalogVersion,
    stopped: &BTreeSet<ViewId>,
) -> (&'a Graph, Vec<NodeId>) {
    nodes_without(catalog, built, stopped, &BTreeSet::new())
}

/// As [`nodes`], after earlier epochs have left out the `lapsed` ones.
pub fn running_nodes<'a>(
    catalog: &'a TeamCatalog,
    built: CatalogVersion,
    scope: &Scope,
    lapsed: &BTreeSet<NodeId>,
) -> (&'a Graph, Vec<NodeId>) {
    let idle = idle_dimensions(catalog, built, &scope.stopped, lapsed);
    let (graph, running) = nodes_without(catalog, built, &scope.stopped, &idle);
    let awaited = awaited_kernels(catalog, graph, scope, &running, lapsed);
    if awaited.is_empty() {
        return (graph, running);
    }
    // They only store their facts. A dimension that nothing else needs may be what their views were forked off for.
    let dimensions = graph.nodes.iter().filter(|(_, node)| matches!(node.task, Task::Dimension(_)));
    let idle = dimensions.map(|(id, _)| *id).filter(|id| !running.contains(id)).collect();
    (graph, needed_without(graph, &scope.stopped, &[running, awaited].concat(), &idle))
}

/// The kernels whose readers have all been forked off, and to whose facts the next catalog may move a view that runs.
/// That catalog may have been planned before the fork.
fn awaited_kernels(
    catalog: &TeamCatalog,
    graph: &Graph,
    scope: &Scope,
    running: &[NodeId],
    lapsed: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    if scope.elsewhere.is_empty() {
        return Vec::new();
    }
    let input = |id: NodeId| graph.nodes[&id].inputs[0].node;
    let retained = |id: NodeId| match &graph.nodes[&id].task {
        Task::Facts(facts) => facts.retained.as_ref().and_then(|it| Some((it.table, it.as_of?))),
        _ => None,
    };
    let stores = Vec::from_iter(running.iter().copied().filter_map(retained));
    let may_take_readers = |facts: NodeId| {
        retained(facts).is_some_and(|(table, as_of)| stores.iter().any(|other| other.0 == table && other.1 >= as_of))
            && graph.nodes[&input(facts)].task == Task::Stamp
            && !lapsed.contains(&facts)
            && !running.contains(&facts)
    };
    let mut nodes = needed(graph, &(&scope.stopped - &catalog.with_readers(&scope.elsewhere)));
    nodes.retain(|id| matches!(graph.nodes[id].task, Task::Kernel(_)) && may_take_readers(input(*id)));
    nodes
}

/// As [`nodes`], where kernels do without the `idle` dimensions.
fn nodes_without<'a>(
    catalog: &'a TeamCatalog,
    built: CatalogVersion,
    stopped: &BTreeSet<ViewId>,
    idle: &BTreeSet<NodeId>,
) -> (&'a Graph, Vec<NodeId>) {
    let needed = |graph, later: &[NodeId]| needed_without(graph, stopped, later, idle);
    let after_build = needed(&catalog.graph, &[]);
    let keeps_plans =
        |build| [ViewId::of_replan(build), ViewId::of_given_up(build)].iter().any(|id| stopped.contains(id));
    match catalog.build.as_ref().filter(|build| build.version > built) {
        // The views go on with their old plans. A later catalog has given up the new ones, or a gateway will cancel them.
        Some(build) if keeps_plans(build.version) => (&build.graph, needed(&build.graph, &[])),
        Some(build) => (&build.graph, needed(&build.graph, &after_build)),
        None => (&catalog.graph, after_build),
    }
}

/// Each view that runs and needs one of the `lapsed` nodes, now or after the build, with that node.
pub fn stranded(
    catalog: &TeamCatalog,
    built: CatalogVersion,
    stopped: &BTreeSet<ViewId>,
    lapsed: &BTreeSet<NodeId>,
) -> Vec<(NodeId, ViewId)> {
    let build = catalog.build.iter().filter(|build| build.version > built).map(|build| &build.graph);
    let graphs = build.chain([&catalog.graph]).filter(|_| !lapsed.is_empty());
    graphs.flat_map(|graph| views_needing(graph, lapsed)).filter(|(_, view)| !stopped.contains(view)).collect()
}

/// The `lapsed` dimensions that only stopped views look up. A catalog that did not know of a stop yet may have moved such a
/// view to a kernel that runs.
fn idle_dimensions(
    catalog: &TeamCatalog,
    built: CatalogVersion,
    stopped: &BTreeSet<ViewId>,
    lapsed: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let is_dimension = |id: &NodeId| {
        let mut graphs = catalog.build.iter().map(|build| &build.graph).chain([&catalog.graph]);
        graphs.find_map(|graph| graph.nodes.get(id)).is_some_and(|node| matches!(node.task, Task::Dimension(_)))
    };
    let dimensions = lapsed.iter().copied().filter(is_dimension).collect();
    let needed = stranded(catalog, built, stopped, &dimensions);
    &dimensions - &needed.into_iter().map(|(node, _)| node).collect()
}

/// As [`freshet_protocol::engine::Engine::trim`]. What stays is what some node that runs would take.
pub fn trim(work: &mut Work, catalog: &TeamCatalog, stopped: &BTreeSet<ViewId>) {
    let (Some(step), Some(build)) = (&mut work.build, &catalog.build) else { return };
    let (graph, running) = nodes(catalog, work.built, stopped);
    let mut gates = Vec::new();
    for id in running.iter().filter(|id| graph.nodes[id].task == Task::Gate) {
        if let Task::Op(Op::Table(table) | Op::Late(table)) = graph.nodes[&graph.nodes[id].inputs[0].node].task {
            gates.push((table, build.seeds.iter().find_map(|seed| seed.logs.get(id)).copied()));
        }
    }
    step.inputs.retain(|input| gates.iter().any(|(table, after)| *table == input.table && gate::wants(*after, input)));
    let filled = build.seeds.iter().filter(|seed| seed.nodes.values().any(|node| running.contains(node)));
    let kept: Vec<_> = filled.filter_map(|seed| seed.kept).collect();
    step.restores.iter_mut().for_each(|restores| restores.retain(|restore| kept.contains(&restore.kept)));
}

/// The views that depend on a node, and are not stopped.
pub fn dependents(graph: &Graph, node: NodeId, stopped: &BTreeSet<ViewId>) -> Vec<ViewId> {
    let (mut reached, mut views) = (BTreeSet::new(), Vec::new());
    for id in needed(graph, stopped) {
        if id == node || graph.nodes[&id].dependencies().any(|input| reached.contains(&input.node)) {
            reached.insert(id);
            if let Task::Sink(view) = graph.nodes[&id].task {
                views.push(view);
            }
        }
    }
    views
}

/// As [`dependents`], for all nodes in one pass.
pub fn all_dependents(graph: &Graph, stopped: &BTreeSet<ViewId>) -> BTreeMap<NodeId, BTreeSet<ViewId>> {
    let mut dependents = BTreeMap::<NodeId, BTreeSet<ViewId>>::new();
    for id in needed(graph, stopped).into_iter().rev() {
        let own = dependents.entry(id).or_default();
        if let Task::Sink(view) = graph.nodes[&id].task {
            own.insert(view);
        }
        let own = own.clone();
        graph.nodes[&id].dependencies().for_each(|input| dependents.entry(input.node).or_default().extend(&own));
    }
    dependents
}

/// What the sinks of views that are not stopped depend on.
fn needed(graph: &Graph, stopped: &BTreeSet<ViewId>) -> Vec<NodeId> {
    needed_without(graph, stopped, &[], &BTreeSet::new())
}

/// As [`needed`], but for the `idle` nodes, and with what those nodes depend on that are wanted `later`.
fn needed_without(graph: &Graph, stopped: &BTreeSet<ViewId>, later: &[NodeId], idle: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let sinks = graph.nodes.iter().filter_map(|(id, node)| match node.task {
        Task::Sink(view) => Some((view, *id)),
        _ => None,
    });
    let sinks: BTreeMap<_, _> = sinks.collect();
    let running = sinks.iter().filter(|(view, _)| !stopped.contains(view)).map(|(_, sink)| sink);
    let roots = running.chain(later.iter().filter(|id| graph.nodes.contains_key(id)));

    let roots: Vec<NodeId> = roots.copied().collect();
    let dependencies =
        in_order(graph, &sinks, &roots, |task, input, from| task.depends_on(input) && !idle.contains(&from));
    // A shared dimension must also come after each of its stars that runs.
    let running: HashSet<NodeId> = dependencies.into_iter().collect();
    in_order(graph, &sinks, &roots, |_, _, from| running.contains(&from))
}

/// The roots and all that they read, each after its inputs. `follows` is asked about each input of a task, with its
/// number and the node that it comes from.
fn in_order(
    graph: &Graph,
    sinks: &BTreeMap<ViewId, NodeId>,
    roots: &[NodeId],
    follows: impl Fn(&Task, usize, NodeId) -> bool,
) -> Vec<NodeId> {
    let (mut order, mut seen) = (Vec::new(), HashSet::default());
    let mut stack: Vec<_> = roots.iter().rev().map(|id| (*id, false)).collect();
    while let Some((id, inputs_done)) = stack.pop() {
        if inputs_done {
            order.push(id);
        } else if seen.insert(id) {
            let node = &graph.nodes[&id];
            stack.push((id, true));
            let inputs = node.inputs.iter().enumerate().filter(|(at, input)| follows(&node.task, *at, input.node));
            stack.extend(inputs.map(|(_, input)| (input.node, false)));
            if let Task::Op(Op::View(view)) = node.task {
                stack.push((sinks[&view], false));
            }
        }
    }
    order
}
