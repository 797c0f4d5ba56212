//! A column that is added to a table which follows PostgreSQL is NULL until the table has been copied again. Queries and
//! subscriptions of that column fail meanwhile, and those of the table's other columns go on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use freshet_plan::{Catalog, Expr, Op, Plan};
use freshet_protocol::{Epoch, TableId, ViewId};

use crate::sources::{COLUMNS_MASK, copy_incomplete, copy_mark};
use crate::{Gateway, Result};

/// For each table, how many columns it is known to have been copied with, and an epoch that has that copy.
#[derive(Default)]
pub(crate) struct CopiedColumns(Mutex<BTreeMap<TableId, (usize, Epoch)>>);

impl Gateway {
    /// An epoch from which all added columns that this plan reads have their values. Fails if one has none yet.
    pub(crate) async fn columns_copied_by(&self, catalog: &Catalog, plan: &Plan) -> Result<Epoch> {
        let mut least = Epoch(0);
        if catalog.sources.keys().all(|id| catalog.tables[id].alterations.added.is_empty()) {
            return Ok(least);
        }
        for (id, last) in last_columns_read(catalog, plan) {
            let Some(source) = catalog.followed(id) else { continue };
            let table = &catalog.tables[&id];
            if last < table.columns.len() - table.alterations.added.len() {
                continue;
            }
            let needed = table.live_columns().take_while(|(index, _)| *index <= last).count();
            let known = self.followers.columns.0.lock().unwrap().get(&id).copied();
            if let Some((_, epoch)) = known.filter(|(count, _)| *count >= needed) {
                least = least.max(epoch);
                continue;
            }
            // It is 0 after a restore or a failover, and then does not tell.
            let count = (self.position(&copy_mark(source.database.slot, id)).await? & COLUMNS_MASK) as usize;
            if (1..needed).contains(&count) {
                return Err(copy_incomplete(format!("the copy of a new column of table \"{}\"", table.name)));
            }
            let epoch = self.uplink.cluster().sealed_epoch().unwrap_or_default();
            self.followers.columns.0.lock().unwrap().insert(id, (count, epoch));
            least = least.max(epoch);
        }
        Ok(least)
    }
}

/// The position of the last column that a plan may read of each table, directly or through views.
fn last_columns_read(catalog: &Catalog, plan: &Plan) -> BTreeMap<TableId, usize> {
    let whole = |plan: &Plan| BTreeSet::from_iter(0..plan.types.len());
    let (mut last, mut seen) = (BTreeMap::<TableId, usize>::new(), BTreeSet::<ViewId>::new());
    let mut unvisited = vec![(plan, whole(plan))];
    while let Some((plan, mut wanted)) = unvisited.pop() {
        match &plan.op {
            Op::Table(id) => {
                let known = last.entry(*id).or_default();
                *known = wanted.last().copied().unwrap_or_default().max(*known);
            }
            Op::View(id) if seen.insert(*id) => {
                let view = catalog.views.get(id).and_then(|view| view.materialized.as_ref());
                unvisited.extend(view.map(|view| (&*view.plan, whole(&view.plan))));
            }
            Op::Join(join) => {
                let (left, right) = (&plan.inputs[0], &plan.inputs[1]);
                wanted.extend(columns(&join.condition));
                let of_right = wanted.split_off(&left.types.len()).into_iter().map(|it| it - left.types.len());
                unvisited.push((right, of_right.chain(columns(join.keys.iter().map(|key| &key.right))).collect()));
                unvisited.push((left, &wanted | &columns(join.keys.iter().map(|key| &key.left))));
            }
            Op::Project(values) => unvisited.push((&plan.inputs[0], columns(values))),
            Op::Aggregate(aggregate) => unvisited.push((&plan.inputs[0], columns(aggregate.exprs()))),
            // The others pass their inputs' columns on, and may add some after them.
            op => {
                wanted.extend(match op {
                    Op::Filter(expr) | Op::Unnest(expr) => expr.columns(),
                    Op::Series { start, stop, step } => columns([start, stop, step]),
                    Op::TopN(top) => columns(top.partition.iter().chain(top.order.iter().map(|key| &key.expr))),
                    Op::Window(window) => columns(window.clone().exprs_mut().into_iter().map(|expr| &*expr)),
                    _ => BTreeSet::new(),
                });
                let passed = |input: &Plan| wanted.range(..input.types.len()).copied().collect();
                unvisited.extend(plan.inputs.iter().map(|input| (input, passed(input))));
            }
        }
    }
    last
}

fn columns<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<usize> {
    exprs.into_iter().flat_map(Expr::columns).collect()
}
