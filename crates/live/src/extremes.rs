//! Finds `min` and `max` as the first row in an order, which an index can give without reading the others.

use freshet_plan::{AggregateCall, AggregateFunction, Column, Expr, Op, Plan, SortKey, TopN};
use freshet_protocol::results::Source;
use freshet_rows::lookup::{Lookup, NULL};

use crate::query::{Body, Query, stateless_steps};

/// For a plan that ends in an aggregate of only `min` and `max`, a plan for each call that gives its value, or no row.
fn first_rows(plan: &Plan) -> Option<Vec<Plan>> {
    let (_, below) = stateless_steps(plan);
    let Op::Aggregate(aggregate) = &below.op else { return None };
    let first_row = |call: &AggregateCall| {
        let descending = match call.function {
            AggregateFunction::Min => false,
            AggregateFunction::Max => true,
            _ => return None,
        };
        let arg = call.arg.clone().filter(|arg| call.filter.is_none() && arg.ty == call.ty)?;
        let order = vec![SortKey { expr: Expr::column(0, call.ty), descending, nulls_first: false }];
        let values = Plan { op: Op::Project(vec![arg]), inputs: below.inputs.clone(), types: vec![call.ty] };
        Some(Plan { op: Op::TopN(TopN::first(Vec::new(), order)), inputs: vec![values], types: vec![call.ty] })
    };
    aggregate.calls.iter().map(first_row).collect::<Option<_>>().filter(|_| aggregate.group.is_empty())
}

/// Lookups whose rows together, even with repeats, give the plan the same result as all rows of its source.
pub fn lookups_of_extremes(plan: &Plan, source: Source, columns: &[Column]) -> Option<Vec<Lookup>> {
    let lookup = |plan: &Plan| {
        Some(Query::new(plan, source, columns, None).into_sufficient_lookup()).filter(|it| it.limit.is_some())
    };
    first_rows(plan).filter(|plans| !plans.is_empty())?.iter().map(lookup).collect()
}

impl Query {
    /// As [`Query::new`], for a plan that only asks for one `min` or `max`. It keeps a window of the first values, and
    /// so must look up more whenever those have left.
    pub fn of_extreme(plan: &Plan, source: Source, columns: &[Column], row_filter: Option<&Expr>) -> Option<Query> {
        let [first_row] = <[Plan; 1]>::try_from(first_rows(plan)?).ok()?;
        // Of equal values that are spelled differently, an aggregate need not choose the first.
        first_row.types[0].has_one_form().then_some(())?;
        let on_top = |input, step: &Plan| Plan { op: step.op.clone(), inputs: vec![input], types: step.types.clone() };
        let paged = stateless_steps(plan).0.into_iter().fold(first_row, on_top);
        let mut query = Query::new(&paged, source, columns, row_filter);
        let Body::Page { paging, .. } = &mut query.body else { return None };
        paging.row_if_empty = Some(NULL.into());
        Some(query)
    }
}
