//! The shape of a circuit without its operators, so that any thread can tell whom a vertex works for.
//!
//! The answers are worked out in one pass when the circuit is compiled. So no question about a site walks the graph while
//! an epoch runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_plan::{Expr, NodeId, Relation, TeamCatalog};
use freshet_protocol::stop::Culprit;
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use freshet_sharing::narrowing::{conditions_by_input, input_conditions, narrowings};

use super::Site;
use crate::circuit::narrowed::Narrowings;
use crate::circuit::{Circuit, all_dependents, built_for};

/// In ascending order.
pub(super) type Views = Arc<[ViewId]>;

#[derive(Default)]
pub struct Wiring {
    catalog: Arc<TeamCatalog>,
    built: CatalogVersion,
    stopped: BTreeSet<ViewId>,
    forked_for: Vec<ViewId>,
    narrowings: Narrowings,
    vertices: Vec<Wire>,
}

struct Wire {
    node: NodeId,
    /// The vertices that depend on each output.
    readers: Vec<Vec<usize>>,
    /// If it is a sink.
    view: Option<ViewId>,
    /// If it is there for a table, whether or not any view reads that.
    table: Option<TableId>,
    is_stateful: bool,
    /// The number of columns of its first input.
    left_width: usize,
    /// The views to stop so as to be rid of it, and of each of its outputs. Their readers go with them, and are left out.
    views: Views,
    views_by_output: Vec<Views>,
}

/// For each view, the materialized views that it reads, itself or through plain ones.
struct ViewSources(BTreeMap<ViewId, Vec<ViewId>>);

impl ViewSources {
    fn of(catalog: &TeamCatalog) -> ViewSources {
        let mut all = BTreeMap::<ViewId, Vec<ViewId>>::new();
        // A view has a higher id than the views that it reads.
        for (id, view) in &catalog.views {
            let mut sources = BTreeSet::new();
            for relation in &view.reads {
                let Relation::View(read) = relation else { continue };
                if catalog.views.get(read).is_some_and(|read| read.materialized.is_some()) {
                    sources.insert(*read);
                } else {
                    sources.extend(all.get(read).into_iter().flatten());
                }
            }
            all.insert(*id, sources.into_iter().collect());
        }
        ViewSources(all)
    }

    /// The union of the sets, but for the views that read another of them.
    fn merge<'a>(&self, sets: impl Iterator<Item = &'a Views>) -> Views {
        let sets: Vec<&Views> = sets.collect();
        if let [only] = sets[..] {
            return Arc::clone(only);
        }
        let all = union(sets.into_iter());
        let is_reader = |view: &ViewId| self.0.get(view).into_iter().flatten().any(|it| all.binary_search(it).is_ok());
        all.iter().copied().filter(|view| !is_reader(view)).collect()
    }
}

fn union<'a>(sets: impl Iterator<Item = &'a Views>) -> Vec<ViewId> {
    let mut all: Vec<ViewId> = sets.flat_map(|views| views.iter().copied()).collect();
    all.sort_unstable();
    all.dedup();
    all
}

impl Wiring {
    pub fn of(circuit: &Circuit, forked_for: &[ViewId]) -> Wiring {
        let wires = circuit.vertices.iter().map(|vertex| Wire {
            node: vertex.node,
            readers: vertex.outputs.iter().map(|output| output.dependents(&circuit.vertices).collect()).collect(),
            view: vertex.view,
            table: vertex.owner,
            is_stateful: vertex.has_state,
            left_width: vertex.inputs.first().map_or(0, |it| circuit.vertices[it.vertex].outputs[it.index].types.len()),
            views: Views::default(),
            views_by_output: Vec::new(),
        });
        let catalog = &circuit.catalog;
        let mut wiring = Wiring {
            catalog: catalog.clone(),
            built: circuit.built,
            stopped: circuit.stopped.clone(),
            forked_for: forked_for.to_vec(),
            narrowings: circuit.narrowings.clone(),
            vertices: wires.collect(),
        };
        wiring.find_views();
        wiring.assign_scaffolding();
        wiring
    }

    /// A vertex comes before its readers, so one pass from the end finds the views of all.
    fn find_views(&mut self) {
        let sources = ViewSources::of(&self.catalog);
        for vertex in (0..self.vertices.len()).rev() {
            let of_output = |readers: &Vec<usize>| sources.merge(readers.iter().map(|it| &self.vertices[*it].views));
            let by_output: Vec<Views> = self.vertices[vertex].readers.iter().map(of_output).collect();
            let wire = &mut self.vertices[vertex];
            wire.views = wire.view.map_or_else(|| sources.merge(by_output.iter()), |view| [view].into());
            wire.views_by_output = by_output;
        }
    }

    /// Scaffolding that no view reads yet is put down to the views that it is built for, or else to those that will read it.
    fn assign_scaffolding(&mut self) {
        let Some(build) = self.catalog.build.as_ref().filter(|build| build.version > self.built) else { return };
        let new_views: Views = built_for(&self.catalog, build.version, &self.stopped).into();
        let later = new_views.is_empty().then(|| all_dependents(&self.catalog.graph, &self.stopped));
        for wire in self.vertices.iter_mut().filter(|wire| wire.views.is_empty()) {
            wire.views = match &later {
                Some(later) => later.get(&wire.node).into_iter().flatten().copied().collect(),
                None => new_views.clone(),
            };
        }
    }

    /// The views that depend on these outputs of a vertex, or on any if there are none. It walks the graph.
    pub fn views_after(&self, vertex: usize, outputs: &[u32]) -> BTreeSet<ViewId> {
        let readers = &self.vertices[vertex].readers;
        let mut unvisited = match outputs {
            [] => readers.concat(),
            _ => outputs.iter().filter_map(|output| readers.get(*output as usize)).flatten().copied().collect(),
        };
        let mut seen = BTreeSet::from([vertex]);
        while let Some(vertex) = unvisited.pop() {
            if seen.insert(vertex) {
                unvisited.extend(self.vertices[vertex].readers.iter().flatten());
            }
        }
        seen.into_iter().filter_map(|vertex| self.vertices[vertex].view).collect()
    }

    pub(super) fn has(&self, site: &Site) -> bool {
        site.vertex < self.vertices.len()
    }

    /// What must be stopped for the work at a site to end.
    pub fn culprit(&self, site: &Site) -> Culprit {
        self.vertices[site.vertex].table.map_or_else(|| Culprit::Views(self.views_at(site).to_vec()), Culprit::Table)
    }

    /// The views of [`Wiring::culprit`]. There are none if it is a table.
    pub(super) fn views_at(&self, site: &Site) -> Views {
        let wire = &self.vertices[site.vertex];
        if wire.table.is_some() {
            return Views::default();
        }
        let views = union(site.outputs.iter().filter_map(|output| wire.views_by_output.get(*output as usize)));
        // The outputs may be those of stopped views, which the operator can't leave out.
        if views.is_empty() { wire.views.clone() } else { views.into() }
    }

    /// Whether a site stands for the separate work of many views, which an operator has only fused.
    pub(super) fn is_fused(&self, site: &Site) -> bool {
        let wire = &self.vertices[site.vertex];
        site.outputs.is_empty() && wire.readers.len() > 1 && !wire.is_stateful
    }

    /// All views that are running.
    pub(super) fn views(&self) -> impl Iterator<Item = ViewId> {
        self.vertices.iter().filter_map(|wire| wire.view)
    }

    /// Whether the team serves a view that is none of these, and reads none of them.
    pub fn serves_others_than(&self, views: &[ViewId]) -> bool {
        let concerned = self.catalog.with_readers(views);
        let taken = self.catalog.is_parents.then(|| self.catalog.with_readers(&self.forked_for));
        let is_served = |view| {
            !self.catalog.serving_replicas(view).is_empty() && taken.as_ref().is_none_or(|taken| taken.contains(&view))
        };
        self.views().any(|view| !concerned.contains(&view) && is_served(view))
    }

    /// For each reader of a join, the condition under which it wants a pair. It walks the graph.
    pub(super) fn wanted_pairs(&self, join: usize) -> Vec<(Site, Expr)> {
        let build = self.catalog.build.as_ref().filter(|build| build.version > self.built);
        let graph = build.map_or(&self.catalog.graph, |build| &build.graph);
        let vertices: BTreeMap<NodeId, usize> = self.vertices.iter().zip(0..).map(|(it, at)| (it.node, at)).collect();
        let wants = input_conditions(&[graph], &self.stopped, self.vertices[join].node).into_iter();
        let wants = wants.filter_map(|(want, condition)| {
            Some((Site { vertex: *vertices.get(&want.reader)?, outputs: want.output.into_iter().collect() }, condition))
        });
        wants.collect()
    }

    /// For each reader of a join, its views, and the condition under which it wants a row of each input. It walks the graph.
    pub fn wanted_rows(&self, join: usize) -> Vec<(Vec<ViewId>, [Option<Expr>; 2])> {
        let build = self.catalog.build.as_ref().filter(|build| build.version > self.built);
        let graph = build.map_or(&self.catalog.graph, |build| &build.graph);
        let wants = conditions_by_input(&[graph], &self.stopped, self.vertices[join].node).into_iter();
        let wants = wants.filter_map(|(want, conditions)| {
            let vertex = self.vertices.iter().position(|wire| wire.node == want.reader)?;
            Some((self.views_at(&Site { vertex, outputs: want.output.into_iter().collect() }).to_vec(), conditions))
        });
        wants.collect()
    }

    /// If a join can be narrowed further without stopping any view: what to stop for that, and the condition under which
    /// it would still make a pair. It walks the graph.
    pub fn narrower(&self, join: usize) -> Option<(Vec<ViewId>, Expr)> {
        let Wire { node, views, left_width, .. } = &self.vertices[join];
        let request: Vec<ViewId> = views.iter().filter(|view| !view.is_replan()).map(|view| view.narrowing()).collect();
        let stopped = self.stopped.iter().chain(&request).copied().collect();
        let build = self.catalog.build.as_ref().filter(|build| build.version > self.built).map(|build| &build.graph);
        let mut narrowings =
            narrowings(&self.catalog.graph, build, &stopped, &self.narrowings.keys().copied().collect());
        let narrowing = narrowings.remove(node).filter(|narrowing| self.narrowings.get(node) != Some(narrowing))?;
        let right = narrowing.filter(1).map(|filter| filter.remap(&|column| column + left_width));
        Some((request, Expr::all(narrowing.filter(0).into_iter().chain(right).collect())?))
    }
}
