//! Chooses the [`Placement`] of a new view's rows.

use freshet_plan::{Catalog, Counting, Op, Placement, Plan, View};

/// A view that can have no more rows than this keeps them on one vnode.
const ONE_VNODE_ROWS_MAX: u64 = 10_000;

/// A resumed reader compares a view's rows with those of its predecessor vnode by vnode. So a view takes over the placement of
/// its predecessor, unless it may outgrow that.
pub(super) fn of_new_view(catalog: &Catalog, plan: &Plan, predecessor: Option<&View>) -> Placement {
    let (own, inherited) = (of_plan(catalog, plan), predecessor.and_then(|view| view.materialized.as_ref()));
    inherited.map(|view| view.placement).filter(|inherited| inherited.vnodes_max >= own.vnodes_max).unwrap_or(own)
}

fn of_plan(catalog: &Catalog, plan: &Plan) -> Placement {
    match &plan.op {
        Op::Filter(_) | Op::Project(_) => of_plan(catalog, &plan.inputs[0]),
        Op::TopN(top) if top.partition.is_empty() && top.counting == Counting::Rows => match top.limit {
            Some(..=ONE_VNODE_ROWS_MAX) => Placement::on_one_vnode(catalog.next_id),
            _ => Placement::BY_HASH,
        },
        Op::Aggregate(_) => {
            let others = catalog.views.values().filter_map(|view| view.materialized.as_ref());
            let others = others.filter(|other| leftmost(&other.plan) == leftmost(plan));
            Placement::one_of(others.count() + 1, catalog.next_id)
        }
        _ => Placement::BY_HASH,
    }
}

fn leftmost(plan: &Plan) -> &Op {
    plan.inputs.first().map_or(&plan.op, leftmost)
}
