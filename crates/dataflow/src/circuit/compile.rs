//! From a catalog to a circuit.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use freshet_kernel::Kernels;
use freshet_operators::{Built, Input};
use freshet_plan::{Expr, Graph, Node, NodeId, Op, Placement, Selection, Stream, Table, Task, TeamCatalog, Type};
use freshet_protocol::engine::Halt;
use freshet_protocol::results::Source;
use freshet_protocol::{CatalogVersion, Stage, TableId};
use freshet_rows::lookup::IndexLayout;
use freshet_sharing::narrowing::narrowings;

use super::narrowed::Narrowings;
use super::reuse::{self, Origin, Spares};
use super::{
    BUG, Circuit, Entrance, Kind, Operators, Output, Port, Role, STRANDED, TOO_DEEP, Vertex, broken, built_for,
    kept_tables, node_of, select, wanting,
};
use crate::bag::{Bag, Placer};
use crate::blame::Wiring;
use crate::circuit::Scope;
use crate::claimed::Claimed;
use crate::expiring::ExpiringTable;
use crate::full_disk::Purge;
use crate::gate::{Gate, LoggedGate};
use crate::keyed::KeyedTable;
use crate::late::Retention;
use crate::meter::Costs;
use crate::unfinished::pace::Pace;
use crate::versions::Versions;

/// The name of a vertex that has no state, gets no records and makes no errors.
const NAMELESS: NodeId = NodeId(u32::MAX - 1);

struct Compiler<'a> {
    circuit: Circuit,
    catalog: &'a TeamCatalog,
    graph: &'a Graph,
    kernels: Kernels<'a>,
    /// The streams that a running node reads.
    read: HashSet<Stream>,
    /// The nodes whose state the running build copies from a kept checkpoint.
    restored: BTreeSet<NodeId>,
    /// As [`reuse::readers`].
    readers: HashMap<NodeId, u64>,
    spares: Spares,
    /// As [`Scope::is_shared`].
    is_shared: bool,
    /// The nodes that only name a relation, and where its changes appear.
    aliases: HashMap<NodeId, (Source, Port)>,
    /// For the nodes that were planned before their table got more columns: where just their own columns appear.
    trimmed: HashMap<NodeId, Port>,
}

impl Circuit {
    /// `narrowed` are the joins that earlier epochs have narrowed, and `lapsed` the nodes that they have left out.
    pub fn compile(
        catalog: &Arc<TeamCatalog>,
        built: CatalogVersion,
        scope: &Scope,
        narrowed: &Narrowings,
        lapsed: &BTreeSet<NodeId>,
        is_restoring: bool,
        spares: Spares,
    ) -> Result<Circuit, Halt> {
        let ((graph, nodes), stopped) = (select::running_nodes(catalog, built, scope, lapsed), &scope.stopped);
        let build = catalog.build.as_ref().filter(|build| build.version > built);
        let seeds = build.iter().flat_map(|build| &build.seeds);
        let mut restored: BTreeSet<NodeId> = seeds.flat_map(|seed| seed.nodes.values()).copied().collect();
        for (id, node) in &graph.nodes {
            // A kernel's state comes back with its facts.
            if matches!(node.task, Task::Kernel(_)) && restored.contains(&node.inputs[0].node) {
                restored.insert(*id);
            }
        }
        let build = build.map(|build| &build.graph);
        // A restored join may have been narrowed, and need not serve the views that it was shared with in any case.
        let narrowings =
            narrowings(&catalog.graph, build, stopped, &narrowed.keys().chain(&restored).copied().collect());
        let has_missed_rows = |node: &&NodeId| {
            narrowed.get(node).is_some_and(|earlier| !narrowings.get(node).is_some_and(|now| now.is_within(earlier)))
        };
        if let Some(join) = nodes.iter().find(has_missed_rows) {
            // Its older views want no more than they did, so it is those of the running build that need the missed rows.
            let new_views = build.and(catalog.build.as_ref()).map(|build| built_for(catalog, build.version, stopped));
            let views = new_views.filter(|views| !views.is_empty());
            return Err(broken(views.unwrap_or_else(|| wanting(catalog, built, stopped, *join)), STRANDED));
        }
        let read = nodes.iter().flat_map(|node| &graph.nodes[node].inputs).copied().collect();
        let left_out = &graph.nodes.keys().copied().collect::<BTreeSet<_>>() - &nodes.iter().copied().collect();
        let circuit = Circuit {
            left_out,
            order: nodes.clone(),
            narrowings,
            catalog: catalog.clone(),
            built,
            is_restoring,
            stopped: stopped.clone(),
            stages: vec![Operators::default()],
            ..Circuit::default()
        };
        let mut compiler = Compiler {
            circuit,
            catalog,
            graph,
            kernels: Kernels::of(graph, catalog),
            read,
            restored,
            readers: reuse::readers(graph, &nodes),
            spares,
            is_shared: scope.is_shared,
            aliases: HashMap::default(),
            trimmed: HashMap::default(),
        };
        for (id, table) in kept_tables(catalog) {
            compiler.add_table(id, table);
        }
        for id in nodes {
            // Every worker would meet the same bug, in every generation.
            catch_unwind(AssertUnwindSafe(|| compiler.add_node(id)))
                .map_err(|_| broken(compiler.circuit.wanting(id), BUG))?;
        }

        let mut circuit = compiler.circuit;
        circuit.frontiers = crate::frontiers::CircuitFrontiers::of(catalog, graph, &circuit.vertices);
        circuit.costs = Costs::new(&circuit.vertices);
        circuit.paces = Pace::of_all(&circuit.vertices);
        circuit.wiring = Arc::new(Wiring::of(&circuit, scope.forked_for));
        let too_deep = circuit.vertices.iter().filter(|vertex| vertex.stage + 1 >= Stage::COUNT.into());
        let too_deep: Vec<_> = too_deep.filter_map(|vertex| vertex.view).collect();
        if too_deep.is_empty() { Ok(circuit) } else { Err(broken(too_deep, TOO_DEEP)) }
    }
}

impl Compiler<'_> {
    fn add_table(&mut self, id: TableId, table: &Table) {
        let types: Vec<_> = table.columns.iter().map(|column| column.ty).collect();
        let outputs = std::slice::from_ref(&types);
        let column = table.watermark.map(|watermark| watermark.column);
        let role = match &table.key {
            Some(key) if table.expiry.is_some() || table.history.is_some() => {
                Role::Stateful(Box::new(ExpiringTable::new(id, table, &types, key)))
            }
            Some(key) => Role::Stateful(Box::new(KeyedTable::new(&types, key, freshet_rows::VersionColumn::of(table)))),
            None => Role::Source,
        };
        let keyed = table.key.is_some();
        let own_outputs = vec![types.clone(); 1 + usize::from(table.history.is_some())];
        let vertex = self.add(node_of(self.catalog, Source::Table(id)), role, keyed.into(), Vec::new(), &own_outputs);
        self.circuit.vertices[vertex].table = Some(id);
        if keyed && self.circuit.depth() == 1 {
            // A barrier must follow its stage, by which it can say that it has work left.
            self.circuit.stages.push(Operators::default());
        }
        if let Some(versions) = Versions::of(id, table) {
            let types = Vec::from_iter(table.side_columns().iter().map(|column| column.ty));
            let role = Role::Stateful(Box::new(versions));
            let inputs = [0, 1].map(|index| Port { vertex, index }).into();
            self.add(node_of(self.catalog, Source::Late(id)), role, 2, inputs, &[types]);
        }
        let late = column.map(|column| {
            let source = self.add(NAMELESS, Role::Source, 0, Vec::new(), outputs);
            let bag = Role::Bag(Bag::new(&types, None, None, Placement::BY_HASH));
            let bag =
                self.add(node_of(self.catalog, Source::Late(id)), bag, 1, vec![Port { vertex: source, index: 0 }], &[]);
            self.circuit.expiring.push((bag, Retention(table.retention)));
            (column, source)
        });
        self.circuit.vertices[vertex].history = Source::Table(id).changes_id().filter(|_| keyed);
        for own in &mut self.circuit.vertices[vertex..] {
            own.owner = Some(id);
        }
        let counts_late_rows = !self.catalog.uncounted.contains(&id);
        self.circuit.entrances.insert(id, Entrance { types, vertex, keyed, late, counts_late_rows, gates: Vec::new() });
    }

    fn add_node(&mut self, id: NodeId) {
        let node = &self.graph.nodes[&id];
        let inputs: Vec<_> = node.inputs.iter().map(|stream| self.port_or_silence(*stream)).collect();
        let stage = inputs.iter().map(|input| self.circuit.vertices[input.vertex].stage).max();
        let deeper = stage.map_or(0, |stage| stage + 1);
        match node.task {
            Task::Op(Op::Table(table)) => {
                self.alias(id, Source::Table(table));
                self.trim(id, node);
            }
            Task::Op(Op::Late(table)) => {
                self.alias(id, Source::Late(table));
                self.trim(id, node);
            }
            Task::Op(Op::View(view)) => self.alias(id, Source::View(view)),
            Task::Sink(view) => {
                let layout = IndexLayout::of(self.catalog, Source::View(view));
                let placement = self.catalog.placement(Source::View(view));
                let (types, key) = (self.types(inputs[0]), self.key(Source::View(view)));
                let bag = |layout| Role::Bag(Bag::new(types, key.as_deref(), layout, placement));
                let (sender, bag) = (self.is_shared.then(|| Claimed::new(bag(layout.clone()))), bag(layout));
                let sink = self.add(node_of(self.catalog, Source::View(view)), bag, deeper, inputs, &[]);
                self.circuit.vertices[sink].sender = sender;
                self.circuit.vertices[sink].view = Some(view);
                self.circuit.vertices[sink].history = self.catalog.views[&view].index.is_none().then_some(view);
                self.circuit.sinks.insert(view, sink);
                self.alias(id, Source::View(view));
            }
            Task::Stamp => {
                let vertex = self.add(id, Role::Stamp, 0, inputs, &node.outputs);
                self.circuit.vertices[vertex].append_only = true;
                self.circuit.stamps_old_rows |= self.circuit.vertices[vertex].gated;
            }
            Task::Gate => {
                self.add_gate(id, node);
                self.trim(id, node);
            }
            _ => {
                let is_read = |output| self.read.contains(&Stream { node: id, output });
                let pruned =
                    (!(0..node.outputs.len() as u32).all(is_read)).then(|| Arc::new(node.for_outputs(is_read)));
                let node = pruned.as_ref().unwrap_or(node);
                let known = node.inputs.iter().zip(&inputs);
                let known = known.map(|(stream, port)| Input {
                    types: self.types(*port).to_vec(),
                    append_only: self.circuit.runs(stream.node) && self.is_append_only(*stream),
                    is_clock: self.is_clock(*stream),
is_only_counted: matches!(&self.graph.nodes[&stream.node].task, Task::Totals(it) if it.only_counted),
                    concerns: self.kernels.first_concern(id, *stream),
                });
                let known: Vec<_> = known.collect();
                let sender = self.sender(id, node, &known);
                let of_kernel = self.kernels.build(id, &known, &|stream| self.read.contains(&stream));
                let origin = |readers| Origin { readers, node: Arc::clone(node), inputs: known.clone() };
                let origin = self.readers.get(&id).map(|readers| origin(*readers));
                let spare = origin.as_ref().and_then(|origin| self.spares.take(origin)).map(Built::Stateless);
                let built = of_kernel.or(spare).unwrap_or_else(|| freshet_operators::build(node, &known));
                let (role, stage, append_only) = match built {
                    Built::Stateless(transform) => {
                        (Role::Stateless(transform), stage.unwrap_or(0), known.iter().all(|input| input.append_only))
                    }
                    Built::Stateful(mut operator) => {
                        operator.place(self.graph.placed_as(id));
                        let append_only = operator.is_append_only();
                        (Role::Stateful(operator), deeper, append_only)
                    }
                };
                let inputs = self.narrow(id, inputs, &known);
                let vertex = self.add(id, role, stage, inputs, &node.outputs);
                self.circuit.origins.extend(origin.map(|origin| (vertex, origin)));
                let narrowed = match node.task {
                    Task::Facts(_) => None,
                    Task::Kernel(_) => Some(node.inputs[0].node),
                    _ => Some(id),
                };
                let narrowing =
                    narrowed.and_then(|it| self.circuit.narrowings.get(&it)).filter(|_| !self.restored.contains(&id));
                self.circuit.purges.extend(narrowing.map(|narrowing| Purge::new(vertex, narrowing)));
                let pooled = self.is_shared.then(|| self.kernels.pooled_readers(id)).flatten();
                self.circuit.pooled.extend(pooled.map(|readers| (vertex, readers.into())));
                self.circuit.vertices[vertex].sender = sender.map(Claimed::new);
                self.circuit.vertices[vertex].kind = Kind::of(&node.task);
                self.circuit.vertices[vertex].append_only = append_only;
                // Its errors need a deeper stage to be added up in, even while it is being built and no sink reads it.
                let stages = &mut self.circuit.stages;
                stages.resize(stages.len().max(stage + 2), Operators::default());
            }
        }
    }

    /// As [`Vertex::sender`]. A join's halves share its hot keys, and those of a star the rows that it holds.
    fn sender(&mut self, id: NodeId, node: &Node, known: &[Input]) -> Option<Role> {
        let sends_apart = matches!(
            node.task,
            Task::Totals(_)
                | Task::Facts(_)
                | Task::Dimension(_)
                | Task::Kernel(_)
                | Task::Shortlist(_)
                | Task::Op(Op::TopN(_) | Op::Window(_))
        );
        if !self.is_shared || !sends_apart {
            return None;
        }
        let of_kernel = self.kernels.build(id, known, &|stream| self.read.contains(&stream));
        let Built::Stateful(mut operator) = of_kernel.unwrap_or_else(|| freshet_operators::build(node, known)) else {
            unreachable!("these tasks have state")
        };
        operator.place(self.graph.placed_as(id));
        Some(Role::Stateful(operator))
    }

    /// Puts a filter before each input of a join that is narrowed, and returns the ports that the join is to read.
    fn narrow(&mut self, id: NodeId, mut inputs: Vec<Port>, known: &[Input]) -> Vec<Port> {
        let Some(narrowing) = self.circuit.narrowings.get(&id).cloned() else { return inputs };
        for (side, input) in inputs.iter_mut().enumerate() {
            let Some(condition) = narrowing.filter(side) else { continue };
            let outputs = vec![known[side].types.clone()];
            let columns = outputs[0].iter().enumerate().map(|(position, ty)| Expr::column(position, *ty)).collect();
            // It raises no errors, since it has no node to keep them under. The join's readers test its rows again.
            let selection = Selection { filter: vec![condition], columns, lenient: true };
            let node = Node { task: Task::Select(vec![selection]), inputs: Vec::new(), outputs, reason: None };
            let Built::Stateless(filter) = freshet_operators::build(&node, &known[side..=side]) else {
                unreachable!("a filter has no state")
            };
            let stage = self.circuit.vertices[input.vertex].stage;
            let vertex = self.add(NAMELESS, Role::Stateless(filter), stage, vec![*input], &node.outputs);
            *input = Port { vertex, index: 0 };
        }
        inputs
    }

    /// Keeps the columns that were added to a table after this node was planned from the node's readers.
    fn trim(&mut self, id: NodeId, node: &Node) {
        let input = self.port(Stream { node: id, output: 0 });
        let Vertex { stage, append_only, .. } = self.circuit.vertices[input.vertex];
        if self.types(input).len() == node.outputs[0].len() {
            return;
        }
        let columns = node.outputs[0].iter().enumerate().map(|(position, ty)| Expr::column(position, *ty)).collect();
        let projection = Node { task: Task::Op(Op::Project(columns)), ..node.clone() };
        let Built::Stateless(transform) = freshet_operators::build(&projection, &[]) else {
            unreachable!("a projection has no state")
        };
        let vertex = self.add(NAMELESS, Role::Stateless(transform), stage, vec![input], &node.outputs);
        self.circuit.vertices[vertex].append_only = append_only;
        self.trimmed.insert(id, Port { vertex, index: 0 });
    }

    fn add_gate(&mut self, id: NodeId, node: &Node) {
        let (source, input) = self.aliases[&node.inputs[0].node];
        let types = self.types(input).to_vec();
        let after = self.circuit.seeds().iter().find_map(|seed| seed.logs.get(&id)).copied();
        let logged = match source {
            Source::Table(table) => Some(table).filter(|table| !self.circuit.entrances[table].keyed),
            // The late rows that a resumed view has missed may have expired.
            Source::Late(table) => after.map(|_| table),
            Source::View(_) => None,
        };
        let gate = match logged {
            Some(_) => Gate::Logged { is_open: !self.circuit.is_restoring },
            None => Gate::Stored {
                source,
                placer: Placer::new(&types, self.key(source).as_deref(), self.catalog.placement(source)),
            },
        };
        let stage = self.circuit.vertices[input.vertex].stage;
        let vertex = self.add(id, Role::Gate(gate), stage, vec![input], &[types]);
        self.circuit.vertices[vertex].gated = true;
        self.circuit.vertices[vertex].append_only = self.is_append_only(node.inputs[0]);
        match logged {
            Some(table) => {
                let gate = LoggedGate { vertex, after, is_late: matches!(source, Source::Late(_)) };
                self.circuit.entrances.get_mut(&table).expect("it was just read").gates.push(gate);
            }
            None => self.circuit.gates.push(vertex),
        }
    }

    fn add(&mut self, node: NodeId, role: Role, stage: usize, inputs: Vec<Port>, outputs: &[Vec<Type>]) -> usize {
        let Circuit { vertices, stages, by_node, is_restoring, .. } = &mut self.circuit;
        let (vertex, is_restored) = (vertices.len(), self.restored.contains(&node));
        for (index, input) in inputs.iter().enumerate() {
            vertices[input.vertex].outputs[input.index].readers.push(Port { vertex, index });
        }
        stages.resize(stages.len().max(stage + 1), Operators::default());
        if let Role::Stateful(operator) = &role
            && !(is_restored && *is_restoring)
        {
            stages[stage].add(vertex, operator.wake());
        }
        by_node.insert(node, vertex);
        vertices.push(Vertex {
            node,
            placed_as: self.graph.placed_as(node),
            stage,
            outputs: outputs.iter().map(|types| Output { types: types.clone(), readers: Vec::new() }).collect(),
            append_only: matches!(role, Role::Source),
            gated: is_restored || inputs.iter().any(|input| vertices[input.vertex].gated),
            inputs,
            view: None,
            table: None,
            history: None,
            owner: None,
            kind: Kind::Other,
            has_state: matches!(role, Role::Stateful(_) | Role::Bag(_)),
            role: Claimed::new(role),
            sender: None,
            reach: OnceLock::new(),
        });
        vertex
    }

    fn alias(&mut self, id: NodeId, source: Source) {
        let vertex = self.circuit.by_node[&node_of(self.catalog, source)];
        let port = match source {
            Source::Table(_) => Port { vertex, index: 0 },
            Source::Late(table) if self.circuit.entrances[&table].keyed => Port { vertex, index: 0 },
            Source::Late(_) | Source::View(_) => self.circuit.vertices[vertex].inputs[0],
        };
        self.aliases.insert(id, (source, port));
    }

    fn is_clock(&self, stream: Stream) -> bool {
        let node = &self.graph.nodes[&stream.node];
        match &node.task {
            Task::Op(Op::Now) => true,
            Task::Op(Op::Project(_)) => self.is_clock(node.inputs[0]),
            Task::Select(members) => members[stream.output as usize].filter.is_empty() && self.is_clock(node.inputs[0]),
            _ => false,
        }
    }

    /// A shared dimension goes on without the stars whose views are all stopped. Its inputs from those stay silent.
    fn port_or_silence(&mut self, stream: Stream) -> Port {
        if self.circuit.runs(stream.node) {
            return self.port(stream);
        }
        let types = self.graph.nodes[&stream.node].outputs[stream.output as usize].clone();
        Port { vertex: self.add(NAMELESS, Role::Source, 0, Vec::new(), &[types]), index: 0 }
    }

    fn port(&self, stream: Stream) -> Port {
        if let Some(port) = self.trimmed.get(&stream.node) {
            return *port;
        }
        match self.aliases.get(&stream.node) {
            Some((_, port)) => *port,
            None => Port { vertex: self.circuit.by_node[&stream.node], index: stream.output as usize },
        }
    }

    fn types(&self, output: Port) -> &[Type] {
        &self.circuit.vertices[output.vertex].outputs[output.index].types
    }

    /// A view never counts as append-only, so that its readers do not depend on how it is computed at the moment.
    fn is_append_only(&self, stream: Stream) -> bool {
        !matches!(self.aliases.get(&stream.node), Some((Source::View(_), _)))
            && self.circuit.vertices[self.port(stream).vertex].append_only
    }

    fn key(&self, source: Source) -> Option<Vec<usize>> {
        match source {
            Source::Table(table) => self.catalog.tables[&table].key.clone(),
            Source::View(view) => self.catalog.views[&view].materialized.as_ref()?.key.clone(),
            Source::Late(table) => Some(
                self.catalog.tables[&table].key.as_ref()?.iter().map(|at| at + freshet_plan::version::WIDTH).collect(),
            ),
        }
    }
}
