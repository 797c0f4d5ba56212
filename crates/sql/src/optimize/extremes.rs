//! Whether some right row is above a left row is decided by the highest alone. A semi or anti join that asks no more
//! than that is given only that row of each key, and so never has to count the matches of one row among millions.

use freshet_plan::{Comparison, Expr, ExprKind, Function, JoinKind, Op, SortKey, TopN};
use freshet_scalar::can_fail;

use crate::rel::exprs::{as_key, is_over, reads_any};
use crate::rel::{Context, Ids, Rel};

pub fn keep_extremes(context: &Context, rel: Rel) -> Rel {
    let mut rel = rel.map_inputs(|input| keep_extremes(context, input));
    if let Some(top) = deciding_rows(context, &rel) {
        rel.inputs[1].update(|right| right.then(Op::TopN(top), Vec::new()));
    }
    rel
}

fn deciding_rows(context: &Context, rel: &Rel) -> Option<TopN> {
    rel.join_kind().filter(|kind| matches!(kind, JoinKind::Semi | JoinKind::Anti))?;
    let (left, right) = (rel.inputs[0].ids(), rel.inputs[1].ids());
    let (mut partition, mut others) = (Vec::new(), Vec::new());
    for conjunct in rel.conjuncts().into_iter().filter(|conjunct| reads_any(conjunct, &right)) {
        match as_key(&conjunct, &left, &right) {
            Some(key) => partition.push(key.right.clone()),
            None => others.push(conjunct),
        }
    }
    let [only] = &others[..] else { return None };
    let order = most_likely_first(only, &left, &right)?;
    let is_single = rel.inputs[1].dependencies(context).is_key(partition.iter().filter_map(Expr::as_column).collect());
    (!is_single).then(|| TopN::first(partition, vec![order]))
}

/// Of an inequality between the sides: an order of the right rows in which, if any satisfies it, the first does.
fn most_likely_first(conjunct: &Expr, left: &Ids, right: &Ids) -> Option<SortKey> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
    let both_ways = [(&sides[0], *comparison, &sides[1]), (&sides[1], comparison.flipped(), &sides[0])];
    let (_, comparison, operand) = both_ways.into_iter().find(|(a, _, b)| is_over(a, left) && is_over(b, right))?;
    let descending = match comparison {
        Comparison::Lt | Comparison::LtEq => true,
        Comparison::Gt | Comparison::GtEq => false,
        Comparison::Eq | Comparison::NotEq => return None,
    };
    (!can_fail(operand)).then(|| SortKey { expr: operand.clone(), descending, nulls_first: false })
}
