//! Carries the conditions of `CASE`, `coalesce`, `FILTER`, `AND` and `OR` into the correlated subqueries behind them.
//!
//! A subquery is joined to every row, also to those that never reach its branch. So what can fail in it, and depends on
//! the row, is computed only under the branch's condition. For the other rows its value is of no consequence.

use freshet_plan::{AggregateCall, Expr, ExprKind, Function, Op, WindowCall};
use freshet_scalar::{can_fail, fold, is_tame};

use crate::Result;
use crate::rel::exprs::{
    and, args, boolean, coalesce, fails, if_else, is_null, is_over, not, null, or, or_null, reads_any, reads_only,
    replace, size,
};
use crate::rel::{Context, Ids, Rel, ids, op_exprs};

/// A subquery that is read in more places than this is not guarded.
const PATHS_MAX: usize = 16;
/// Conditions may read the first so many correlated subqueries. Each of them can double the size of the plan.
const DECIDING_MAX: usize = 3;

/// Guards the attachments that `row` lacks. `readers` are all expressions that read them from here on.
pub fn guard(context: &Context, attachments: &mut [Rel], mut readers: Vec<Expr>, row: &Ids) -> Result<()> {
    let correlated = attachments.iter().enumerate().filter(|(_, it)| !it.free().is_empty() && it.free().is_subset(row));
    let deciding: Vec<(usize, Ids)> = correlated.map(|(at, it)| (at, it.ids())).take(DECIDING_MAX).collect();
    for (at, attachment) in attachments.iter_mut().enumerate().rev() {
        let (results, mut dependent) = (attachment.ids(), attachment.free());
        if dependent.is_empty() || !readers.iter().any(|reader| reads_any(reader, &results)) {
            continue;
        }
        let mut known = row | &dependent;
        known.extend(deciding.iter().filter(|(earlier, _)| *earlier < at).flat_map(|(_, results)| results));
        // PostgreSQL promises no order for `AND` and `OR`, so a mere overflow is not worth a guard there.
        let follows_connectives = attachment.all_exprs_mut().into_iter().any(|expr| !only_overflows(expr));
        let mut paths = Paths { results, known, follows_connectives, current: Vec::new(), found: Vec::new() };
        readers.iter().for_each(|reader| paths.search(reader));
        // If a condition fails for a row, the branch is not reached.
        let guard = fold(or_null(or(paths.found.into_iter().map(and).collect())));
        let outside = &dependent - row;
        for expr in attachment.all_exprs_mut().into_iter().filter(|expr| reads_any(expr, &outside)) {
            readers.push(only_if(&guard, expr));
        }
        if !guard.columns().is_empty() {
            apply(context, attachment, &guard, &mut dependent)?;
        }
    }
    Ok(())
}

fn only_overflows(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Call(Function::And | Function::Or | Function::Not | Function::Compare(_), args) => {
            args.iter().all(only_overflows)
        }
        _ => is_tame(expr),
    }
}

fn only_if(condition: &Expr, expr: &Expr) -> Expr {
    if_else(condition.clone(), expr.clone(), null(expr.ty))
}

/// An aggregate's expressions, each under the condition of its `FILTER`.
pub fn readers_of_call(call: &AggregateCall) -> Vec<Expr> {
    let Some(filter) = &call.filter else { return call.exprs().cloned().collect() };
    call.exprs().map(|expr| only_if(filter, expr)).collect()
}

/// An operator's expressions, as [`readers_of_call`] has them.
pub fn readers_of(op: &Op) -> Vec<Expr> {
    let (mut op, mut readers) = (op.clone(), Vec::new());
    if let Op::Window(window) = &mut op {
        for call in &mut window.calls {
            if let WindowCall::Aggregate(call, _) = call {
                readers.extend(readers_of_call(call));
                call.exprs_mut().for_each(|expr| *expr = null(expr.ty));
            }
        }
    }
    readers.extend(op_exprs(&op).into_iter().cloned());
    readers
}

/// Finds, for each place that reads the `results`, conditions on the `known` columns that hold wherever it is reached.
struct Paths {
    results: Ids,
    known: Ids,
    follows_connectives: bool,
    current: Vec<Expr>,
    found: Vec<Vec<Expr>>,
}

impl Paths {
    fn search(&mut self, expr: &Expr) {
        if !reads_any(expr, &self.results) {
            return;
        }
        let ExprKind::Call(function, args) = &expr.kind else {
            // Many long paths would make a huge guard, and it is always safe to have none.
            let is_small = self.found.len() < PATHS_MAX;
            return self.found.push(if is_small { self.current.clone() } else { Vec::new() });
        };
        let is_not_true = |condition: Expr| not(coalesce(condition, boolean(false)));
        let depth = self.current.len();
        for (at, arg) in args.iter().enumerate() {
            let earlier = at.checked_sub(1).map(|earlier| args[earlier].clone());
            let condition = match function {
                Function::Case if at % 2 == 1 => earlier,
                Function::Case if at > 0 => {
                    // The last branch's own condition gives way to its opposite.
                    self.current.truncate(self.current.len() - usize::from(reads_only(&args[at - 2], &self.known)));
                    Some(is_not_true(args[at - 2].clone()))
                }
                Function::Coalesce => earlier.map(is_null),
                // An operand that fails decides nothing, since a later one may still make its error moot.
                Function::Or if self.follows_connectives => earlier.map(or_null).map(is_not_true),
                Function::And if self.follows_connectives => earlier.map(|it| coalesce(or_null(it), boolean(true))),
                _ => None,
            };
            self.current.extend(condition.filter(|condition| reads_only(condition, &self.known)));
            self.search(arg);
        }
        self.current.truncate(depth);
    }
}

/// `dependent` has the columns that depend on the outer row, and gets those that `rel` computes from them. Returns
/// whether the rows of `rel` depend on it.
fn apply(context: &Context, rel: &mut Rel, guard: &Expr, dependent: &mut Ids) -> Result<bool> {
    let mut is_correlated = false;
    for input in &mut rel.inputs {
        is_correlated |= apply(context, input, guard, dependent)?;
    }
    // A projection of correlated rows depends on the row without naming it, as `1 / count(*)` does.
    let guards_all = is_correlated && matches!(rel.op, Op::Project(_));
    is_correlated |= !rel.reads().is_disjoint(dependent);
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
            let is_guarded = can_fail(part) && (guards_all || reads_any(part, dependent));
            Some(if is_guarded { only_if(guard, part) } else { part.clone() })
        });
    }
    if let Op::Series { step, .. } = &mut rel.op
        && reads_any(step, dependent)
    {
        *step = only_if(guard, step);
    }
    if is_correlated {
        dependent.extend(ids(&rel.defines));
    }
    Ok(is_correlated)
}

/// Makes a subquery take NULL where it compares its rows with a value of the `outer` row that fails. Returns conditions
/// that raise those errors outside of it instead, where `TRY` can catch them.
pub fn lift_failures(rel: &mut Rel, outer: &Ids) -> Vec<Expr> {
    let mut checks: Vec<Expr> = rel.inputs.iter_mut().flat_map(|input| lift_failures(input, outer)).collect();
    let Op::Filter(predicate) = &mut rel.op else { return checks };
    let mut conjuncts: Vec<Expr> = predicate.conjuncts().into_iter().cloned().collect();
    let guards: Vec<Expr> = conjuncts.iter().filter(|conjunct| reads_only(conjunct, outer)).cloned().collect();
    for conjunct in conjuncts.iter_mut().filter(|conjunct| !reads_only(conjunct, outer)) {
        let ExprKind::Call(Function::Compare(_) | Function::IsNotDistinctFrom, sides) = &mut conjunct.kind else {
            continue;
        };
        for side in sides.iter_mut().filter(|side| is_over(side, outer) && can_fail(side)) {
            checks.push(only_if(&or_null(and(guards.clone())), &fails(side.clone())));
            *side = or_null(side.clone());
        }
    }
    *predicate = and(conjuncts);
    checks
}
