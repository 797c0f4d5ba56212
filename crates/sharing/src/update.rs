//! Carries the graph from one catalog version to the next.
//!
//! A CREATE plans all views afresh, as if they came together. A node whose contents are already there keeps its id and
//! its state, and the others are built: those of the new views, but also any join that older views now share with
//! them. So the order in which views are created makes no difference to the graph.
//!
//! The exception is a view over a table whose rows have begun to expire. It keeps its nodes, and comes to share the facts of
//! older views as [`coverage`] describes.
//!
//! A DROP removes the nodes that no view reads any more. If the joins that are left keep much that only the dropped
//! views wanted, narrower ones are built in their place. No view needs that, so it is a replan too, and can be cancelled.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshet_plan::{
    Build, Catalog, Coverage, Fingerprint, Graph, NodeId, Op, Plan, Relation, Seed, Task, TeamCatalog, View, Width,
};
use freshet_protocol::gateway::BuildChange;
use freshet_protocol::kept::Resumed;
use freshet_protocol::{DEFAULT_POOL, TableId, ViewId};

use crate::circuit::{Circuit, Edge, Part, Via, fuse, prune, split, upstream};
use crate::demand::{KERNEL_READERS_MIN, shapes};
use crate::draft::{Draft, draft};
use crate::kernel::coverage::{self, Store};
use crate::narrowing::without_narrowed;
use crate::normalize;
use crate::placements::place;
use crate::predicates::{ALTERNATIVES_MAX, alternatives};
use crate::resume::{Group, Resumable, Site, groups};
use crate::scaffolding::{erect, narrowest, start, without_gates};
use crate::sources::{Context, Sources};

/// As [`update_resuming`] where nothing is kept.
pub fn update(old: &TeamCatalog, new: &mut TeamCatalog, old_build_running: bool, stopped: &[ViewId]) -> BuildChange {
    update_resuming(old, new, old_build_running, stopped, &[])
}

/// Sets `graph` and `build` for the views of `new`. The workers have no state of `stopped` views, so nobody shares it.
/// Resumed views go on from what is `kept` of them.
pub fn update_resuming(
    old: &TeamCatalog,
    new: &mut TeamCatalog,
    old_build_running: bool,
    stopped: &[ViewId],
    kept: &[Resumable],
) -> BuildChange {
    let width = new.pools.teams.width(DEFAULT_POOL);
    update_team(old, new, old_build_running, stopped, kept, true, width)
}

/// As [`update_resuming`]. `may_replan` tells whether the other teams allow a replan to begin.
pub(crate) fn update_team(
    old: &TeamCatalog,
    new: &mut TeamCatalog,
    old_build_running: bool,
    stopped: &[ViewId],
    kept: &[Resumable],
    may_replan: bool,
    width: Width,
) -> BuildChange {
    let unshared = without_narrowed(old, old_build_running, &old.with_readers(stopped));
    let old = unshared.as_ref().unwrap_or(old);
    let fresh: Vec<ViewId> = materialized(new).map(|(id, _)| id).filter(|id| !old.views.contains_key(id)).collect();
    let running = old.build.as_ref().filter(|_| old_build_running);
    let is_live = |task: &Task| matches!(task, Task::Sink(view) if new.views.contains_key(view));
    let builds_views =
        |catalog: &Catalog, version| materialized(catalog).any(|(id, _)| catalog.views[&id].created == version);
    let is_unwanted = |build: &Build| {
        if builds_views(old, build.version) {
            !builds_views(new, build.version)
        } else {
            old.is_replan(build.version) && !new.is_replan(build.version)
        }
    };

    let (mut change, mut narrows) = (Change { width, ..Change::of(&old.graph, old.graph.next, new) }, false);
    if old.views.keys().any(|view| !new.views.contains_key(view)) || new.strategy != old.strategy {
        change.crowded.clear();
    }
    let (mut build, verdict) = match running {
        Some(build) if fresh.is_empty() && is_unwanted(build) => {
            change = Change::of(&build.graph, old.graph.next, new);
            (None, BuildChange::Cancel)
        }
        Some(build) if fresh.is_empty() => {
            change.contents.extend(&build.graph.contents);
            change.placed_as.extend(&build.graph.placed_as);
            let scaffolding = without_dropped_tables(&build.graph, new);
            // A node that has been given only part of a dropped table must never be joined up with one that has all of it.
            let mut gates = build.graph.nodes.values().filter(|node| node.task == Task::Gate);
            let loses_table = gates.any(|gate| is_dropped(&build.graph, gate.inputs[0].node, new));
            // A DROP is the way out of a build that has met a damaged batch, which only the dropped view may have asked for.
            let loses_view = materialized(old)
                .any(|(id, _)| old.views[&id].created == build.version && !new.views.contains_key(&id));
            let mut verdict = BuildChange::Keep;
            if loses_table || loses_view && replays_for_older_views(new, &scaffolding, &change.circuit, is_live) {
                // Every view keeps the nodes that it reads during the build.
                change.circuit = without_gates(&scaffolding);
                change.contents = build.graph.contents.clone();
                verdict = BuildChange::Reduce;
            }
            (Some((build.version, scaffolding, build.seeds.clone())), verdict)
        }
        _ => {
            coverage::widen(&mut change.circuit, old, new, &mut change.next);
            change.merge_stores(new, &new.coverage, &old.with_readers(stopped));
            let groups = groups(old, new, kept);
            let resumed_views: BTreeSet<ViewId> = groups.iter().flat_map(|group| &group.views).copied().collect();
            let scaffolding = if !fresh.is_empty() || new.strategy != old.strategy {
                change.add_bare_sinks(new, &resumed_views);
                let fresh: Vec<ViewId> = fresh.iter().copied().filter(|id| !resumed_views.contains(id)).collect();
                Some(change.replan(new, &fresh, &(&old.with_readers(stopped) | &resumed_views)))
            } else if stopped.is_empty() && may_replan {
                change.narrow(new, is_live).inspect(|_| narrows = true)
            } else {
                None
            };
            scaffolding.map_or((None, BuildChange::Keep), |mut scaffolding| {
                let (Change { circuit, placed_as, next, .. }, mut resumed) = (&mut change, Resumed::default());
                let graft = |group: &Group| {
                    group.graft(Site {
                        catalog: new,
                        circuit,
                        scaffolding: &mut scaffolding,
                        placed_as,
                        next,
                        resumed: &mut resumed,
                    })
                };
                let seeds: Vec<Seed> = groups.iter().map(graft).collect();
                let verdict = start(new, &scaffolding, &seeds, resumed);
                (Some((new.version, scaffolding, seeds)), verdict)
            })
        }
    };

    let mut circuit = std::mem::take(&mut change.circuit);
    prune(&mut circuit, |_, task| is_live(task));
    if let Some((_, scaffolding, _)) = &mut build {
        prune(scaffolding, |id, task| is_live(task) || circuit.contains_key(&id));
    }
    coverage::keep_what_is_read(&mut circuit, build.as_mut().map(|(_, scaffolding, _)| scaffolding), new);
    place(&circuit, old.graph.next, width, &mut change.placed_as);
    let build = build.map(|(version, scaffolding, seeds)| Build { version, graph: change.graph(&scaffolding), seeds });
    (new.graph, new.build) = (change.graph(&circuit), build);
    if narrows {
        new.begin_replan(old.strategy);
    }
    verdict
}

/// Whether a new version of the catalog would have some views share their facts that do not yet. No build may be running.
pub fn can_merge_stores(catalog: &Catalog, coverage: &Coverage, graph: &Graph, stopped: &BTreeSet<ViewId>) -> bool {
    Change::of(graph, graph.next, catalog).merge_stores(catalog, coverage, stopped)
}

#[derive(Clone)]
struct Change {
    circuit: Circuit,
    contents: BTreeMap<NodeId, Fingerprint>,
    kernel_ids: BTreeMap<NodeId, NodeId>,
    crowded: BTreeSet<Fingerprint>,
    /// That of the pool, if the circuit is to be replanned.
    width: Width,
    placed_as: BTreeMap<NodeId, freshet_plan::Placement>,
    next: NodeId,
}

impl Change {
    fn of(graph: &Graph, next: NodeId, catalog: &Catalog) -> Self {
        Self {
            circuit: without_dropped_tables(graph, catalog),
            contents: graph.contents.clone(),
            placed_as: graph.placed_as.clone(),
            kernel_ids: BTreeMap::new(),
            crowded: graph.crowded.clone(),
            width: Width::SMALL,
            next,
        }
    }

    /// Adds the sinks of resumed views without their inputs, so that their readers are planned as those of older views.
    fn add_bare_sinks(&mut self, catalog: &Catalog, views: &BTreeSet<ViewId>) {
        for (contents, part) in draft_of(catalog, &Vec::from_iter(views.iter().copied()), &mut Context::default()) {
            if matches!(part.task, Task::Sink(_)) {
                let id = self.next.take();
                self.contents.insert(id, contents);
                self.circuit.insert(id, Part::new(part.task, Vec::new(), part.outputs));
            }
        }
    }

    /// Replans the circuit if that frees a quarter of the joins that it replaces, and then returns as [`Self::replan`].
    fn narrow(&mut self, catalog: &Catalog, is_live: impl Fn(&Task) -> bool) -> Option<Circuit> {
        let is_dropped = |part: &Part<_>| matches!(part.task, Task::Sink(_)) && !is_live(&part.task);
        let dropped = self.circuit.iter().filter(|(_, part)| is_dropped(part)).map(|(id, _)| *id);
        if upstream(dropped, &self.circuit).iter().all(|id| weight(&self.circuit, id) == 0) {
            return None;
        }
        prune(&mut self.circuit, |_, task| is_live(task));
        self.contents.retain(|id, _| self.circuit.contains_key(id));
        let mut narrowed = self.clone();
        let scaffolding = narrowed.replan(catalog, &[], &BTreeSet::new());
        prune(&mut narrowed.circuit, |_, task| is_live(task));
        let weight_of = |these: &Circuit, not_in: &Circuit| -> usize {
            these.keys().filter(|id| !not_in.contains_key(id)).map(|id| weight(these, id)).sum()
        };
        let (freed, added) = (weight_of(&self.circuit, &narrowed.circuit), weight_of(&narrowed.circuit, &self.circuit));
        (freed > 0 && 4 * added <= 3 * freed).then(|| {
            *self = narrowed;
            scaffolding
        })
    }

    /// Replans the circuit, and returns the one to run until the fresh views are built.
    fn replan(&mut self, catalog: &Catalog, fresh: &[ViewId], stopped: &BTreeSet<ViewId>) -> Circuit {
        self.forget_stopped(stopped);
        let older = self.circuit.clone();

        // What an older view has seen of a table that forgets could not be built again, so its nodes stay as they are.
        let replanned = materialized(catalog)
            .filter(|(id, plan)| fresh.binary_search(id).is_ok() || !stopped.contains(id) && catalog.can_rebuild(plan));
        let replanned: Vec<ViewId> = replanned.map(|(id, _)| id).collect();
        let mut context = self.context(catalog);
        (context.crowds.crowded, context.crowds.width) = (std::mem::take(&mut self.crowded), self.width);
        let together = draft_of(catalog, &replanned, &mut context);
        self.crowded.clone_from(&context.crowds.crowded);
        let mut ids: HashMap<Fingerprint, NodeId> =
            self.contents.iter().map(|(id, contents)| (*contents, *id)).collect();
        for parted in self.parted(&together, &ids) {
            ids.remove(&parted).inspect(|id| _ = self.contents.remove(id));
        }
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
        context.completed_tables.extend(catalog.tables.keys());
        let alone = draft_of(catalog, fresh, &mut context);
        let draft = narrowest(together, alone, &missing);
        let mut scaffolding = erect(older, draft, &missing, &ids, &mut self.next);
        // This comes before the gates are counted, so that no table is read for a join that nothing is built on.
        prune(&mut scaffolding, |id, task| matches!(task, Task::Sink(_)) || self.circuit.contains_key(&id));
        scaffolding
    }

    /// What the views that can't be planned again mean for a new one.
    fn context(&self, catalog: &Catalog) -> Context {
        let is_aged = |table: &TableId| !catalog.can_replay(&Op::Table(*table));
        let stores = self.contents.keys().filter_map(|id| Store::of(&self.circuit, *id));
        let completed_tables: BTreeSet<_> =
            stores.filter(|store| store.takes_any_view(catalog)).map(|it| it.table).filter(is_aged).collect();
        let is_popular = |table: &TableId| {
            let joins_it = |view: &&View| view.reads.len() > 1 && view.reads.contains(&Relation::Table(*table));
            completed_tables.contains(table) || catalog.views.values().filter(joins_it).count() > KERNEL_READERS_MIN
        };
        let stored_tables = catalog.tables.keys().copied().filter(is_aged).filter(is_popular).collect();
        Context { stored_tables, completed_tables, ..Context::default() }
    }

    /// Has views over a retention share their facts, where that needs no build. Returns whether any have moved.
    fn merge_stores(&mut self, catalog: &Catalog, coverage: &Coverage, stopped: &BTreeSet<ViewId>) -> bool {
        if self.circuit.keys().filter_map(|id| Store::of(&self.circuit, *id)).count() < 2 {
            return false;
        }
        let running = self.running(|view| catalog.views.contains_key(view) && !stopped.contains(view));
        coverage::merge(&mut self.circuit, coverage, running)
    }

    /// The nodes that these views depend on.
    fn running(&self, is_running: impl Fn(&ViewId) -> bool) -> BTreeSet<NodeId> {
        let sinks = self.circuit.iter().filter(|(_, part)| matches!(&part.task, Task::Sink(view) if is_running(view)));
        upstream(sinks.map(|(id, _)| *id), &self.circuit)
    }

    /// What a ranking has shown depends on its history. So an aggregate that has any, and the nodes that read it, stay
    /// only if all of them are there and have been together. Returns those that must be built anew.
    fn parted(&self, draft: &Draft, ids: &HashMap<Fingerprint, NodeId>) -> Vec<Fingerprint> {
        let mut readers: BTreeMap<Fingerprint, Vec<Fingerprint>> = BTreeMap::new();
        for (contents, from) in draft.iter().filter_map(|(contents, part)| Some((contents, part.inputs.first()?.from)))
        {
            if matches!(&draft[&from].task, Task::Totals(totals) if !totals.rankings.is_empty()) {
                readers.entry(from).or_default().push(*contents);
            }
        }
        let input = |reader: &Fingerprint| Some(self.circuit.get(ids.get(reader)?)?.inputs[0].from);
        readers.retain(|from, readers| {
            readers.iter().any(|reader| input(reader).is_none_or(|id| Some(&id) != ids.get(from)))
        });
        readers.into_iter().flat_map(|(from, readers)| readers.into_iter().chain([from])).collect()
    }

    fn forget_stopped(&mut self, stopped: &BTreeSet<ViewId>) {
        let running = self.running(|view| !stopped.contains(view));
        self.contents.retain(|id, _| running.contains(id) || matches!(self.circuit[id].task, Task::Sink(_)));
    }

    fn graph(&mut self, circuit: &Circuit) -> Graph {
        let contents = self.contents.iter().filter(|(id, _)| circuit.contains_key(id));
        let placed_as = self.placed_as.iter().filter(|(id, _)| circuit.contains_key(id));
        Graph {
            contents: contents.map(|(id, contents)| (*id, *contents)).collect(),
            placed_as: placed_as.map(|(id, former)| (*id, *former)).collect(),
            crowded: self.crowded.clone(),
            ..fuse(circuit, &mut self.next, &mut self.kernel_ids)
        }
    }
}

/// The graph's circuit, with a relation that never changes in place of each table that the catalog no longer has.
///
/// A shared join keeps the lookups of views that are gone until it is planned again, which over a retention it never is.
/// So a table can be dropped while the graph still reads it, although no view has any use for its columns.
fn without_dropped_tables(graph: &Graph, catalog: &Catalog) -> Circuit {
    let mut circuit = split(graph);
    for (id, part) in &mut circuit {
        if is_dropped(graph, if part.task == Task::Gate { part.inputs[0].from } else { *id }, catalog) {
            *part = Part::new(Task::Op(Op::Values(Vec::new())), Vec::new(), part.outputs.clone());
        }
    }
    circuit
}

/// Whether a build reads some old batches only for nodes that no view reads until the `later` circuit takes over.
fn replays_for_older_views(
    catalog: &Catalog,
    scaffolding: &Circuit,
    later: &Circuit,
    is_live: impl Fn(&Task) -> bool,
) -> bool {
    let (mut later, mut wanted, mut read) = (later.clone(), scaffolding.clone(), scaffolding.clone());
    prune(&mut later, |_, task| is_live(task));
    prune(&mut wanted, |id, task| is_live(task) || later.contains_key(&id));
    prune(&mut read, |_, task| is_live(task));
    let mut unread_gates = wanted.iter().filter(|(id, part)| part.task == Task::Gate && !read.contains_key(id));
    unread_gates.any(|(_, gate)| match wanted[&gate.inputs[0].from].task {
        Task::Op(Op::Table(table) | Op::Late(table)) => catalog.tables[&table].key.is_none(),
        _ => false,
    })
}

fn is_dropped(graph: &Graph, node: NodeId, catalog: &Catalog) -> bool {
    matches!(&graph.nodes[&node].task, Task::Op(Op::Table(table) | Op::Late(table)) if !catalog.tables.contains_key(table))
}

/// A guess at how much a node keeps for the sake of joining, in a unit of no meaning.
fn weight(circuit: &Circuit, id: &NodeId) -> usize {
    let part = &circuit[id];
    let columns = match &part.task {
        Task::Op(Op::Join(_)) | Task::Facts(_) | Task::Dimension(_) => part.outputs[0].len(),
        Task::FactIndex(index) => index.columns.len(),
        _ => return 0,
    };
    let rows = |edge: &Edge<NodeId>| match (&circuit[&edge.from].task, &edge.via) {
        (Task::Totals(_), _) => 1,
        (_, Via::Select(selection)) => selection.filter.iter().map(alternatives).fold(ALTERNATIVES_MAX, usize::min),
        _ => ALTERNATIVES_MAX,
    };
    columns * part.inputs.iter().map(rows).sum::<usize>()
}

pub(crate) fn draft_of(catalog: &Catalog, views: &[ViewId], context: &mut Context) -> Draft {
    loop {
        let mut sources = Sources::default();
        (sources.context, sources.strategy) = (std::mem::take(context), catalog.strategy);
        let sinks: Vec<_> =
            views.iter().map(|id| normalize::view(&mut sources, catalog, *id, &catalog.views[id])).collect();
        let mut crowds = std::mem::take(&mut sources.context.crowds);
        sources.order_lookups();
        let shapes = LazyCell::new(|| shapes(&sources));
        let has_lookups_stored =
            |source| shapes.kernels.get(&source).is_some_and(|kernel| kernel.look_up_by_key(&sources));
        let drafted = (!crowds.thin(has_lookups_stored)).then(|| draft(&sources, &shapes, sinks));
        drop(shapes);
        *context = Context { crowds, ..sources.context };
        if let Some(drafted) = drafted {
            return drafted;
        }
    }
}

/// Oldest first, so each comes after those that it reads.
fn materialized(catalog: &Catalog) -> impl Iterator<Item = (ViewId, &Plan)> {
    catalog.views.iter().filter_map(|(id, view)| Some((*id, &*view.materialized.as_ref()?.plan)))
}
