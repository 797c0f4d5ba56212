//! Finds the relations of which a plan needs only the rows that match those of another.

use freshet_plan::{Expr, ExprKind, JoinKind, Op, Plan, Value};
use freshet_protocol::results::Source;
use freshet_rows::lookup::column_of;

use crate::query::reads;

/// A row of one relation matters only if it has a value that some row of another has, which is not NULL.
#[derive(Debug, PartialEq)]
pub struct Link {
    /// The relation and the column that have the values.
    pub from: (Source, usize),
    /// Those that must have one of them. The two columns have the same bytes for equal values.
    pub to: (Source, usize),
}

/// The links between these relations, each of which the plan must read only once.
pub fn links(plan: &Plan, sources: &[Source]) -> Vec<Link> {
    let mut found = Vec::from_iter(plan.inputs.iter().flat_map(|input| links(input, sources)));
    let Op::Join(join) = &plan.op else { return found };
    for key in join.keys.iter().filter(|key| !key.nulls_equal && join.kind != JoinKind::Full) {
        let [left, right] =
            [(0, &key.left), (1, &key.right)].map(|(side, expr)| origin(&plan.inputs[side], expr, sources));
        let Some((left, right)) = left.zip(right) else { continue };
        found.push(Link { from: left, to: right });
        if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
            found.push(Link { from: right, to: left });
        }
    }
    found
}

/// The same for values that the statement lists, as in `VALUES` or an array. Each link has the plan that gives them.
pub fn listed_links(plan: &Plan, sources: &[Source]) -> Vec<(Plan, (Source, usize))> {
    const SERIES_BOUND_MAX: i64 = 65_536;
    fn is_listed(plan: &Plan) -> bool {
        let is_itself = match &plan.op {
            // Several arrays are unnested side by side as a series of their positions.
            Op::Series { start, stop, .. } => [start, stop].iter().all(
                |it| matches!(it.kind, ExprKind::Literal(Value::Int(bound)) if (0..=SERIES_BOUND_MAX).contains(&bound)),
            ),
            Op::Filter(_) | Op::Project(_) | Op::Unnest(_) | Op::TopN(_) | Op::Union | Op::Join(_) => true,
            op => matches!(op, Op::Values(_) | Op::Now),
        };
        is_itself && plan.inputs.iter().all(is_listed)
    }
    let mut found = Vec::from_iter(plan.inputs.iter().flat_map(|input| listed_links(input, sources)));
    let Op::Join(join) = &plan.op else { return found };
    let sides = if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) { 2 } else { 1 };
    for key in join.keys.iter().filter(|key| !key.nulls_equal && join.kind != JoinKind::Full) {
        for (side, value, other) in [(0, &key.left, &key.right), (1, &key.right, &key.left)].into_iter().take(sides) {
            if let Some(to) = origin(&plan.inputs[1 - side], other, sources)
                && value.ty == other.ty
                && is_listed(&plan.inputs[side])
            {
                let inputs = vec![plan.inputs[side].clone()];
                found.push((Plan { op: Op::Project(vec![value.clone()]), inputs, types: vec![value.ty] }, to));
            }
        }
    }
    found
}

/// Whether the plan reads a relation exactly once.
pub fn reads_once(plan: &Plan, source: Source) -> bool {
    fn count(plan: &Plan, source: Source) -> usize {
        usize::from(reads(plan, source)) + plan.inputs.iter().map(|input| count(input, source)).sum::<usize>()
    }
    count(plan, source) == 1
}

/// The stored column that an expression over the plan's rows repeats. Leaving out a stored row takes away the plan's rows
/// that come from it, and changes no other.
fn origin(plan: &Plan, expr: &Expr, sources: &[Source]) -> Option<(Source, usize)> {
    let column = column_of(expr)?;
    let of_input = |input: &Plan, column: usize| origin(input, &Expr::column(column, input.types[column]), sources);
    match &plan.op {
        Op::Filter(_) => of_input(&plan.inputs[0], column),
        Op::Project(exprs) => origin(&plan.inputs[0], &exprs[column], sources),
        Op::Join(join) => match column.checked_sub(plan.inputs[0].types.len()) {
            None if join.kind != JoinKind::Full => of_input(&plan.inputs[0], column),
            Some(column) if join.kind == JoinKind::Inner => of_input(&plan.inputs[1], column),
            _ => None,
        },
        _ => Some((*sources.iter().find(|source| reads(plan, **source))?, column)),
    }
}
