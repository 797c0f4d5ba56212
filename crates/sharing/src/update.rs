//! Carries the graph from one catalog version to the next.
//!
//! A DROP only removes nodes. A CREATE plans all views afresh, as if they came together. A node whose contents are
//! already there keeps its id and its state, and the others are built: those of the new views, but also any join that
//! older views now share with them. So the order in which views are created makes no difference to the graph.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshet_plan::{Build, Catalog, Fingerprint, Graph, NodeId, Op, Plan, Relation, Task};
use freshet_protocol::gateway::BuildChange;
use freshet_protocol::{TableId, ViewId};

use crate::circuit::{Circuit, Edge, Part, Via, fuse, prune, split, upstream};
use crate::draft::{Draft, draft};
use crate::normalize;
use crate::sources::Sources;

/// Sets `graph` and `build` for the views of `new`. The state of `stopped` views is gone, so nobody shares it.
pub fn update(old: &Catalog, new: &mut Catalog, old_build_running: bool, stopped: &[ViewId]) -> BuildChange {
    let fresh: Vec<ViewId> = materialized(new).map(|(id, _)| id).filter(|id| !old.views.contains_key(id)).collect();
    let running = old.build.as_ref().filter(|_| old_build_running);
    let mut change = Change { circuit: split(&old.graph), contents: old.graph.contents.clone(), next: old.graph.next };
    let (build, verdict) = match running {
        _ if !fresh.is_empty() => {
            let scaffolding = change.create(new, &fresh, stopped);
            let verdict = start(new, &scaffolding);
            (Some((new.version, scaffolding)), verdict)
        }
        None => (None, BuildChange::Keep),
        Some(build) if materialized(new).any(|(id, _)| new.views[&id].created == build.version) => {
            change.contents.extend(&build.graph.contents);
            (Some((build.version, split(&build.graph))), BuildChange::Keep)
        }
        Some(build) => {
            (change.circuit, change.contents) = (split(&build.graph), build.graph.contents.clone());
            (None, BuildChange::Cancel)
        }
    };

    let is_live = |task: &Task| matches!(task, Task::Sink(view) if new.views.contains_key(view));
    let mut circuit = std::mem::take(&mut change.circuit);
    prune(&mut circuit, |_, task| is_live(task));
    let build = build.map(|(version, mut scaffolding)| {
        prune(&mut scaffolding, |id, task| is_live(task) || circuit.contains_key(&id));
        Build { version, graph: change.graph(&scaffolding) }
    });
    (new.graph, new.build) = (change.graph(&circuit), build);
    verdict
}

struct Change {
    circuit: Circuit,
    contents: BTreeMap<NodeId, Fingerprint>,
    next: NodeId,
}

impl Change {
    /// Replans the circuit, and returns the one to run until the fresh views are built.
    fn create(&mut self, catalog: &Catalog, fresh: &[ViewId], stopped: &[ViewId]) -> Circuit {
        let stopped = with_readers(catalog, stopped);
        self.forget_stopped(&stopped);
        let older = self.circuit.clone();
        let mut ids: HashMap<Fingerprint, NodeId> =
            self.contents.iter().map(|(id, contents)| (*contents, *id)).collect();

        // What an older view has seen of a table that forgets could not be built again, so its nodes stay as they are.
        let replanned = materialized(catalog)
            .filter(|(id, plan)| fresh.binary_search(id).is_ok() || !(stopped.contains(id) || forgets(catalog, plan)));
        let together = draft_of(catalog, replanned.map(|(id, _)| id));
        let mut missing = BTreeSet::new();
        for (&contents, part) in &together {
            let id = *ids.entry(contents).or_insert_with(|| {
                missing.insert(contents);
                self.next.take()
            });
            self.contents.insert(id, contents);
            if !matches!(part.task, Task::Op(Op::View(_))) {
                self.circuit.insert(id, part.renamed(|input| ids[&input]));
            }
        }

        // If the joins that are there will do, the fresh views are built on narrower ones.
        let alone = draft_of(catalog, fresh.iter().copied());
        let draft = if missing.iter().all(|contents| alone.contains_key(contents)) { alone } else { together };
        let mut scaffolding =
            Scaffolding { circuit: older, draft, missing: &missing, ids: &ids, built: HashMap::new() };
        for &contents in &missing {
            scaffolding.build(contents, &mut self.next);
        }
        scaffolding.circuit
    }

    fn forget_stopped(&mut self, stopped: &BTreeSet<ViewId>) {
        let is_running = |part: &Part<_>| matches!(&part.task, Task::Sink(view) if !stopped.contains(view));
        let sinks = self.circuit.iter().filter(|(_, part)| is_running(part)).map(|(id, _)| *id);
        let running = upstream(sinks, &self.circuit);
        self.contents.retain(|id, _| running.contains(id) || matches!(self.circuit[id].task, Task::Sink(_)));
    }

    fn graph(&mut self, circuit: &Circuit) -> Graph {
        let contents = self.contents.iter().filter(|(id, _)| circuit.contains_key(id));
        Graph { contents: contents.map(|(id, contents)| (*id, *contents)).collect(), ..fuse(circuit, &mut self.next) }
    }
}

struct Scaffolding<'a> {
    circuit: Circuit,
    draft: Draft,
    missing: &'a BTreeSet<Fingerprint>,
    /// In the graph after the build.
    ids: &'a HashMap<Fingerprint, NodeId>,
    built: HashMap<Fingerprint, NodeId>,
}

impl Scaffolding<'_> {
    /// Adds a node that is fed these contents from their beginning, behind gates. It outlives the build if it is missing.
    fn build(&mut self, contents: Fingerprint, next: &mut NodeId) -> NodeId {
        if let Some(id) = self.built.get(&contents) {
            return *id;
        }
        let part = self.draft[&contents].clone();
        let is_missing = self.missing.contains(&contents);
        let is_gated = match part.task {
            Task::Op(Op::Table(_) | Op::Late(_) | Op::View(_)) => true,
            Task::Sink(_) => !is_missing,
            _ => false,
        };
        let (id, part) = if is_gated {
            let from = self.ids[&contents];
            self.circuit.entry(from).or_insert_with(|| part.renamed(|input| self.ids[&input]));
            (next.take(), Part { task: Task::Gate, inputs: vec![Edge { from, via: Via::Whole }], types: part.types })
        } else {
            (if is_missing { self.ids[&contents] } else { next.take() }, part.renamed(|input| self.build(input, next)))
        };
        self.circuit.insert(id, part);
        self.built.insert(contents, id);
        id
    }
}

/// Says what the gates need to be fed.
fn start(catalog: &Catalog, scaffolding: &Circuit) -> BuildChange {
    let (mut replay, mut scan) = (BTreeSet::new(), BTreeSet::new());
    let table = |id: &NodeId| -> Option<TableId> {
        if let Task::Op(Op::Table(table) | Op::Late(table)) = scaffolding[id].task { Some(table) } else { None }
    };
    let gated = scaffolding.values().filter(|part| part.task == Task::Gate).map(|gate| gate.inputs[0].from);
    for from in gated {
        match table(&from) {
            Some(table) if catalog.tables[&table].key.is_none() => drop(replay.insert(table)),
            _ => scan.extend(upstream([from], scaffolding).iter().filter_map(table)),
        }
    }
    BuildChange::Start { replay: replay.into_iter().collect(), scan: scan.into_iter().collect() }
}

fn draft_of(catalog: &Catalog, views: impl Iterator<Item = ViewId>) -> Draft {
    let mut sources = Sources::default();
    let sinks: Vec<_> = views.map(|id| normalize::view(&mut sources, catalog, id, &catalog.views[&id])).collect();
    sources.order_lookups();
    draft(&sources, sinks)
}

/// Oldest first, so each comes after those that it reads.
fn materialized(catalog: &Catalog) -> impl Iterator<Item = (ViewId, &Plan)> {
    catalog.views.iter().filter_map(|(id, view)| Some((*id, &view.materialized.as_ref()?.plan)))
}

fn with_readers(catalog: &Catalog, views: &[ViewId]) -> BTreeSet<ViewId> {
    let mut found: BTreeSet<ViewId> = views.iter().copied().collect();
    for (id, view) in &catalog.views {
        if view.reads.iter().any(|read| matches!(read, Relation::View(read) if found.contains(read))) {
            found.insert(*id);
        }
    }
    found
}

fn forgets(catalog: &Catalog, plan: &Plan) -> bool {
    match &plan.op {
        Op::Table(table) | Op::Late(table) => catalog.tables[table].retention.is_some(),
        _ => plan.inputs.iter().any(|input| forgets(catalog, input)),
    }
}
