//! The shape of a circuit without its operators, so that any thread can tell whom a vertex works for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use arrow::array::AsArray;
use freshet_plan::{Catalog, NodeId};
use freshet_protocol::stop::Culprit;
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use freshet_rows::Batch;
use freshet_scalar::Program;
use freshet_sharing::narrowing::input_conditions;

use super::Site;
use crate::circuit::{Circuit, Role, built_for, wanting};

#[derive(Default)]
pub struct Wiring {
    catalog: Arc<Catalog>,
    built: CatalogVersion,
    stopped: BTreeSet<ViewId>,
    /// During a backfill, the views that it is for. They answer for the scaffolding that no view reads yet.
    built_for: Option<Vec<ViewId>>,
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
    /// The older views that will read it, if it is scaffolding and [`Wiring::built_for`] is empty. Finding them walks the
    /// whole graph.
    wanted_by: OnceLock<Vec<ViewId>>,
}

impl Wiring {
    pub fn of(circuit: &Circuit) -> Wiring {
        let wires = circuit.vertices.iter().map(|vertex| Wire {
            node: vertex.node,
            readers: vertex.outputs.iter().map(|output| output.dependents(&circuit.vertices).collect()).collect(),
            view: vertex.view,
            table: vertex.owner,
            is_stateful: matches!(*vertex.role.borrow(), Role::Stateful(_) | Role::Bag(_)),
            wanted_by: OnceLock::new(),
        });
        let (catalog, stopped) = (circuit.catalog.clone(), circuit.stopped.clone());
        let build = catalog.build.as_ref().filter(|build| build.version > circuit.built);
        let built_for = build.map(|build| built_for(&catalog, build.version, &stopped));
        Wiring { catalog, built: circuit.built, stopped, built_for, vertices: wires.collect() }
    }

    /// The views that depend on these outputs of a vertex, or on any if there are none.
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

    /// What must be stopped for the work at a site to end.
    pub fn culprit(&self, site: &Site) -> Culprit {
        let wire = &self.vertices[site.vertex];
        if let Some(table) = wire.table {
            return Culprit::Table(table);
        }
        let mut views = self.views_after(site.vertex, &site.outputs);
        if views.is_empty() {
            // The outputs are those of stopped views, which the operator can't leave out.
            views = self.views_after(site.vertex, &[]);
        }
        // Outside a backfill, the circuit shows all who depend on a vertex.
        let Some(built_for) = self.built_for.as_ref().filter(|_| views.is_empty()) else {
            return Culprit::Views(views.into_iter().collect());
        };
        if !built_for.is_empty() {
            return Culprit::Views(built_for.clone());
        }
        let find = || wanting(&self.catalog, self.built, &self.stopped, wire.node);
        Culprit::Views(wire.wanted_by.get_or_init(find).clone())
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

    /// The views of an exploding join that want less than half as many of its input rows as the greediest, judged by
    /// samples of its output. They only share the join, which can be narrowed for them.
    pub(super) fn bystanders(&self, join: usize, samples: &[Batch]) -> BTreeSet<ViewId> {
        let build = self.catalog.build.as_ref().filter(|build| build.version > self.built);
        let graph = build.map_or(&self.catalog.graph, |build| &build.graph);
        let vertices: BTreeMap<NodeId, usize> = self.vertices.iter().zip(0..).map(|(it, at)| (it.node, at)).collect();
        let mut wanted = BTreeMap::<ViewId, usize>::new();
        for (want, condition) in input_conditions(&[graph], &self.stopped, self.vertices[join].node) {
            let Some(&reader) = vertices.get(&want.reader) else { continue };
            let program = Program::compile(&condition);
            let passing = |batch: &Batch| program.evaluate(&batch.columns, batch.len()).0.as_boolean().true_count();
            let rows: usize = samples.iter().map(passing).sum();
            for view in self.views_after(reader, want.output.as_slice()) {
                wanted.entry(view).and_modify(|most| *most = rows.max(*most)).or_insert(rows);
            }
        }
        let most = wanted.values().copied().max().unwrap_or(0);
        wanted.into_iter().filter(|(_, rows)| 2 * rows < most).map(|(view, _)| view).collect()
    }
}
