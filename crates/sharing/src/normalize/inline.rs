//! Reads a view through its definition, if it only filters a keyed table and adds looked-up columns to it.
//!
//! People build dashboards on such views: `open_orders`, `zones_with_their_city`. Read as a relation of its own, each would
//! need its own star join, a join to it would be no lookup, and an edit of any of its columns would concern all readers.
//! Keyed tables lose nothing to retention, so the definition always gives the very rows that the view has.

use freshet_plan::{Op, Plan, Task};
use freshet_protocol::ViewId;

use super::{Needed, Normalizer};
use crate::predicates::truth;
use crate::sources::{Query, Source, Sources};

/// A larger definition is not copied into its readers. It includes those of the views that it reads.
const INLINED_OPERATORS_MAX: usize = 64;

impl<'a> Normalizer<'a> {
    /// It depends on the view's definition alone.
    pub(super) fn is_inlined(&mut self, view: ViewId) -> bool {
        if let Some(is_inlined) = self.sources.inlined_views.get(&view) {
            return *is_inlined;
        }
        let is_inlined = self.definition(view).is_some_and(|plan| {
            let mut budget = INLINED_OPERATORS_MAX;
            if !self.has_only_lookups(plan, &mut budget) {
                return false;
            }
            let mut scratch = Sources::default();
            scratch.inlined_views.clone_from(&self.sources.inlined_views);
            let mut normalizer = Normalizer::new(&mut scratch, self.catalog, self.version);
            let source = normalizer.normalize(plan, &(0..plan.types.len()).collect()).rows.source;
            matches!(scratch.sources[&source], Source::Step { task: Task::Op(Op::Table(_)), .. })
        });
        self.sources.inlined_views.insert(view, is_inlined);
        is_inlined
    }

    /// `reading` is the plan that reads the view.
    pub(super) fn inline_view(&mut self, view: ViewId, reading: &Plan, needed: &Needed) -> Query {
        let plan = self.definition(view).expect("it is inlined");
        if self.can_fail(plan) {
            // Whoever reads a view is in error when the view is, whichever of its rows and columns are to blame.
            let mut no_rows = self.leaf(&reading.op, &reading.types).rows;
            no_rows.filter.insert(truth(false));
            self.checks.push(no_rows);
        }
        self.normalize(plan, needed)
    }

    fn definition(&self, view: ViewId) -> Option<&'a Plan> {
        Some(&self.catalog.views.get(&view)?.materialized.as_ref()?.plan)
    }

    /// Whether it is made of at most `budget` operators, all of which might turn out to be lookups from a keyed table.
    fn has_only_lookups(&mut self, plan: &Plan, budget: &mut usize) -> bool {
        let Some(rest) = budget.checked_sub(1) else { return false };
        *budget = rest;
        match &plan.op {
            Op::Table(table) => self.catalog.tables[table].key.is_some(),
            Op::View(view) => {
                let plan = self.definition(*view);
                plan.is_some_and(|plan| self.has_only_lookups(plan, budget)) && self.is_inlined(*view)
            }
            Op::Join(join) if join.keys.is_empty() => false,
            Op::Filter(_) | Op::Project(_) | Op::Join(_) => {
                plan.inputs.iter().all(|input| self.has_only_lookups(input, budget))
            }
            _ => false,
        }
    }

    /// Of the plan of a view that is inlined.
    fn can_fail(&self, plan: &Plan) -> bool {
        use freshet_scalar::can_fail;
        let itself = match &plan.op {
            Op::Filter(condition) => can_fail(condition),
            Op::Project(exprs) => exprs.iter().any(can_fail),
            Op::Join(join) => {
                join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.condition).any(can_fail)
            }
            Op::View(view) => self.definition(*view).is_some_and(|plan| self.can_fail(plan)),
            _ => false,
        };
        itself || plan.inputs.iter().any(|input| self.can_fail(input))
    }
}
