//! Lets a materialized view share the state and the history of its namesake in another schema, if their plans are equal.
//!
//! The new view becomes a *copy*: its plan only reads the running view, which is its *original*. So its backfill reads no
//! table, and to the workers it is like any view of a view. To DDL it depends on what its SQL names, and not on its
//! original. If that is dropped or replaced, it goes on running without a name for as long as a copy needs it.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Op, PUBLIC, Plan, Relation, View, qualified_name};
use freshet_protocol::ViewId;

use super::Definer;

impl Definer<'_> {
    /// Makes a new view a copy, if it can be one.
    pub(super) fn share_with_namesake(&self, view: &mut View) {
        let (catalog, own_name) = (&*self.catalog, self.catalog.split_name(&view.name).1);
        let Some(own) = &mut view.materialized else { return };
        let is_equal = |id: &ViewId| {
            let (namesake, original) = (&catalog.views[id], &catalog.views[&catalog.original(*id)]);
            let is_running = [*id, catalog.original(*id)]
                .iter()
                .all(|it| !self.stops.views.contains_key(it) && !self.is_stopped(*it));
            namesake.index.is_none()
                && is_running
                && !view.reads.contains(&Relation::View(catalog.original(*id)))
                && original.materialized.as_ref().is_some_and(|it| it.pools == own.pools)
                // An outdated plan is worth sharing only for its history.
                && (self.runs_plan(*id, &own.plan) || self.has_history(*id) && self.is_same_query(*id, &own.plan))
        };
        let schemas = catalog.schemas.keys().map(String::as_str).chain([PUBLIC]);
        let namesakes = schemas.filter_map(|schema| match self.names.get(&qualified_name(schema, own_name))? {
            Relation::View(id) => Some(*id),
            Relation::Table(_) => None,
        });
        // The oldest has the most history.
        let originals = namesakes.filter(is_equal).map(|id| catalog.original(id));
        let Some(original) = originals.min_by_key(|id| catalog.origin(*id)) else { return };
        own.plan = Plan { op: Op::View(original), inputs: Vec::new(), types: own.plan.types.clone() }.into();
        view.reads.push(Relation::View(original));
        view.definition.is_copy = true;
    }

    /// Brings back, without their names, the views that a statement has removed and that copies still depend on. Removes
    /// those without names that none depends on any more.
    pub(super) fn keep_originals(&mut self) {
        let mut removed = std::mem::take(&mut self.removed_views);
        if removed.is_empty() {
            return;
        }
        let views = &mut self.catalog.views;
        let copies = views.values().filter(|view| view.definition.is_copy && !view.definition.is_nameless);
        let (mut needed, mut unvisited) = (BTreeSet::new(), Vec::from_iter(copies.flat_map(inputs)));
        while let Some(relation) = unvisited.pop() {
            let Relation::View(id) = relation else { continue };
            if let Some(mut view) = removed.remove(&id) {
                view.name = format!("{}$shared{}", view.name.replace('.', "_"), id.0);
                (view.reads, view.definition.is_nameless) = (inputs(&view), true);
                views.insert(id, view);
            }
            if views[&id].definition.is_nameless && needed.insert(id) {
                unvisited.extend(&views[&id].reads);
            }
        }
        views.retain(|id, view| !view.definition.is_nameless || needed.contains(id));
    }
}

/// The plan as it would be if it read the original of each copy.
pub fn over_originals(catalog: &Catalog, plan: &Plan) -> Plan {
    let op = if let Op::View(id) = plan.op { Op::View(catalog.original(id)) } else { plan.op.clone() };
    Plan {
        op,
        inputs: plan.inputs.iter().map(|input| over_originals(catalog, input)).collect(),
        types: plan.types.clone(),
    }
}

/// The tables and materialized views that a view's plan reads.
fn inputs(view: &View) -> Vec<Relation> {
    let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(view.materialized.iter().map(|it| &*it.plan)));
    while let Some(plan) = unvisited.pop() {
        match plan.op {
            Op::Table(id) | Op::Late(id) => _ = found.insert(Relation::Table(id)),
            Op::View(id) => _ = found.insert(Relation::View(id)),
            _ => unvisited.extend(&plan.inputs),
        }
    }
    found.into_iter().collect()
}
