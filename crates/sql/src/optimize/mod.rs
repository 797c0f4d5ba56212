//! From a bound query to its plan. There are no statistics, and a standing query outlives any: each pass applies rules
//! that are right for all data, and the result depends on nothing but the query.

mod alternatives;
mod as_of;
mod constants;
mod decorrelate;
mod differences;
mod extremes;
mod first_rows;
mod join_order;
mod lower;
mod moving;
mod panes;
mod partitions;
mod peaks;
mod predicates;
mod push_down;
mod spans;
mod trim;
mod unnest;

use freshet_plan::{Expr, Plan};

pub use predicates::opposite;
use push_down::push_down;
use trim::JoinOrder::{Final, Open};

use crate::Result;
use crate::limits::{OPERATORS_MAX, check_depth, too_complex};
use crate::rel::{Context, Rel, Var, exprs, ids, op_exprs};

pub struct Optimized {
    pub plan: Plan,
    /// The columns that identify a row.
    pub key: Option<Vec<usize>>,
}

pub fn optimize(context: &Context, rel: Rel, outputs: Vec<Expr>) -> Result<Optimized> {
    let vars: Vec<Var> = outputs.iter().map(|expr| context.var(expr.ty)).collect();
    let rel = rel.map(vars.iter().copied().zip(outputs).collect());
    check_size(&rel)?;

    let trim = |order, rel| trim::trim(context, order, rel, ids(&vars));
    let outputs: Vec<usize> = vars.iter().map(|var| var.id).collect();
    let key = |rel: &Rel| rel.dependencies(context).key_among(&outputs);

    // Filters go first, so that what decorrelation copies is small and has its join keys.
    let rel = push_down(trim(Open, rel));
    let correlated_key = key(&rel);
    let rel = decorrelate::decorrelate(context, rel)?;
    check_size(&rel)?;
    let rel = push_down(trim(Open, push_down(rel)));
    let rel = trim(Final, push_down(join_order::order_joins(context, rel)));
    let key = key(&rel).or(correlated_key);

    // The rest makes the plan cheaper to maintain, and hides its keys.
    let rel = push_down(partitions::join_partitions(context, rel, false)?);
    let mut rel = trim(Final, first_rows::sink_limits(context, rel));
    let moving = moving::moving_values(&rel).iter().flat_map(Rel::ids).collect();
    spans::split_spans(context, &mut rel, &moving)?;
    let rel = trim(Final, push_down(constants::spread_constants(rel)));
    let rel = join_order::sink_semi_joins(trim(Final, moving::settle_moving_values(context, rel)?));
    let rel = extremes::keep_extremes(context, trim(Final, alternatives::split_alternatives(context, rel)?))?;
    check_size(&rel)?;
    let plan = peaks::find_peaks(panes::add_up_panes(lower::lower(rel, &vars)));
    check_plan(&plan, 1)?;
    Ok(Optimized { plan, key })
}

fn check_size(rel: &Rel) -> Result<()> {
    check_depth(rel.depth())?;
    if rel.sum(&|_| 1) > OPERATORS_MAX { Err(too_complex("needs too many operators")) } else { Ok(()) }
}

fn check_plan(plan: &Plan, depth: usize) -> Result<()> {
    check_depth(depth)?;
    for expr in op_exprs(&plan.op) {
        check_depth(exprs::depth(expr))?;
        freshet_scalar::check_constants(expr)?;
    }
    plan.inputs.iter().try_for_each(|input| check_plan(input, depth + 1))
}
