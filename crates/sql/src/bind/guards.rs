//! Carries the conditions of `CASE` and `coalesce` into the correlated subqueries in their branches.
//!
//! A subquery is joined to every row, also to those that never reach its branch. So what can fail in it, and depends on
//! the row, is computed only under the branch's condition. For the other rows its value is of no consequence.

use freshet_plan::{Expr, ExprKind, Function, Op};
use freshet_scalar::fold;

use crate::Result;
use crate::optimize::can_overflow;
use crate::rel::exprs::{
    and, args, boolean, coalesce, if_else, is_null, not, null, or, or_null, reads_any, reads_only, replace, size,
};
use crate::rel::{Context, Ids, Rel};

/// A subquery that is read in more places than this is not guarded.
const PATHS_MAX: usize = 16;

/// Guards an attachment that nothing but these expressions reads. `row` has the columns that it is joined to.
pub fn guard(context: &Context, attachment: &mut Rel, readers: &[&Expr], row: &Ids) -> Result<()> {
    if attachment.free().is_disjoint(row) {
        return Ok(());
    }
    let (results, mut paths) = (attachment.ids(), Vec::new());
    for reader in readers.iter().filter(|reader| reads_any(reader, &results)) {
        find_paths(reader, &results, row, &mut Vec::new(), &mut paths);
    }
    // If a condition fails for a row, the branch is not reached.
    let guard = fold(or_null(or(paths.into_iter().map(and).collect())));
    if guard.columns().is_empty() { Ok(()) } else { apply(context, attachment, &guard, row) }
}

/// For each place that reads the results, conditions on the row that hold wherever that place is reached.
fn find_paths(expr: &Expr, results: &Ids, row: &Ids, path: &mut Vec<Expr>, paths: &mut Vec<Vec<Expr>>) {
    let ExprKind::Call(function, args) = &expr.kind else {
        if reads_any(expr, results) {
            // Many long paths would make a huge guard, and it is always safe to have none.
            let is_small = paths.len() < PATHS_MAX;
            paths.push(if is_small { path.clone() } else { Vec::new() });
        }
        return;
    };
    let depth = path.len();
    for (at, arg) in args.iter().enumerate() {
        let earlier = at.checked_sub(1).map(|earlier| &args[earlier]);
        let condition = match function {
            Function::Case if at % 2 == 1 => earlier.cloned(),
            Function::Case if at > 0 => {
                // The last branch's own condition gives way to its opposite.
                path.truncate(path.len() - usize::from(reads_only(&args[at - 2], row)));
                Some(not(coalesce(args[at - 2].clone(), boolean(false))))
            }
            Function::Coalesce => earlier.cloned().map(is_null),
            _ => None,
        };
        path.extend(condition.filter(|condition| reads_only(condition, row)));
        find_paths(arg, results, row, path, paths);
    }
    path.truncate(depth);
}

fn apply(context: &Context, rel: &mut Rel, guard: &Expr, row: &Ids) -> Result<()> {
    // A projection of correlated rows depends on the row without naming it, as `1 / count(*)` does.
    let is_correlated = matches!(rel.op, Op::Project(_)) && !rel.inputs[0].free().is_disjoint(row);
    for expr in rel.exprs_mut() {
        context.budget.spend(size(guard))?;
        *expr = replace(expr, &mut |part| {
            // The sides of a comparison are guarded one by one, so that it can still be a join's key.
            let is_kept = matches!(
                part.kind,
                ExprKind::Call(Function::And | Function::Compare(_) | Function::IsNotDistinctFrom, _)
            );
            if is_kept || args(part).is_empty() {
                return None;
            }
            let is_guarded = can_overflow(part) && (is_correlated || reads_any(part, row));
            Some(if is_guarded { if_else(guard.clone(), part.clone(), null(part.ty)) } else { part.clone() })
        });
    }
    rel.inputs.iter_mut().try_for_each(|input| apply(context, input, guard, row))
}
