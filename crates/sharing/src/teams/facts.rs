//! Tells a view's tables of facts from the dimensions that it looks up.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Expr, Op, Plan, Relation};
use freshet_protocol::{TableId, ViewId};

/// For each materialized view, the tables that it reads other than by their keys, directly or through other views.
pub(crate) struct Facts<'a> {
    catalog: &'a Catalog,
    by_view: BTreeMap<ViewId, BTreeSet<TableId>>,
}

impl Facts<'_> {
    pub fn of(catalog: &Catalog) -> Facts<'_> {
        let mut facts = Facts { catalog, by_view: BTreeMap::new() };
        // A view has a higher id than the views that it reads.
        for (id, view) in &catalog.views {
            // The index of a keyed table belongs where the table is served.
            let is_table_index = view.index.is_some() && matches!(view.reads[..], [Relation::Table(_)]);
            if let Some(materialized) = view.materialized.as_ref().filter(|_| !is_table_index) {
                facts.by_view.insert(*id, facts.of_plan(&materialized.plan));
            }
        }
        facts
    }

    /// The view's main table of facts. An append-only table comes before a keyed one, and then `merit` decides.
    pub fn main<T: Ord>(&self, view: ViewId, merit: impl Fn(TableId) -> T) -> Option<TableId> {
        self.by_view.get(&view)?.iter().copied().max_by_key(|id| {
            let table = &self.catalog.tables[id];
            (table.key.is_none(), merit(*id), table.columns.len())
        })
    }

    fn of_plan(&self, plan: &Plan) -> BTreeSet<TableId> {
        let inputs = match &plan.op {
            Op::Table(table) | Op::Late(table) => return [*table].into(),
            Op::View(view) => return self.by_view.get(view).cloned().unwrap_or_default(),
            Op::Join(join) => {
                let left = self.is_looked_up(&plan.inputs[0], join.keys.iter().map(|key| &key.left));
                let right = self.is_looked_up(&plan.inputs[1], join.keys.iter().map(|key| &key.right));
                if left == right { &plan.inputs[..] } else { std::slice::from_ref(&plan.inputs[usize::from(left)]) }
            }
            _ => &plan.inputs[..],
        };
        inputs.iter().flat_map(|input| self.of_plan(input)).collect()
    }

    /// Whether one side of a join is matched by the whole key of a relation in it.
    fn is_looked_up<'e>(&self, side: &Plan, keys: impl Iterator<Item = &'e Expr>) -> bool {
        let columns: Vec<_> = keys.filter_map(|key| origin(side, key.as_column()?)).collect();
        columns.iter().any(|&(relation, _)| {
            let key = match relation {
                Relation::Table(table) => self.catalog.tables[&table].key.as_ref(),
                Relation::View(view) => self.catalog.views[&view].materialized.as_ref().and_then(|it| it.key.as_ref()),
            };
            key.is_some_and(|key| key.iter().all(|column| columns.contains(&(relation, *column))))
        })
    }
}

/// The relation's column of which a plan's column is a copy.
fn origin(plan: &Plan, column: usize) -> Option<(Relation, usize)> {
    let first_width = plan.inputs.first().map_or(0, |input| input.types.len());
    match &plan.op {
        Op::Table(table) => Some((Relation::Table(*table), column)),
        Op::View(view) => Some((Relation::View(*view), column)),
        Op::Project(columns) => origin(&plan.inputs[0], columns[column].as_column()?),
        Op::Aggregate(aggregate) => origin(&plan.inputs[0], aggregate.group.get(column)?.as_column()?),
        Op::Join(_) if column >= first_width => origin(&plan.inputs[1], column - first_width),
        _ if column < first_width => origin(&plan.inputs[0], column),
        _ => None,
    }
}
