//! Computes an aggregate only for the keys that the query which it is joined to keeps.
//!
//! In `FROM sales s JOIN items i ON i.id = s.item WHERE i.brand = 'x' AND s.amount < (SELECT avg(amount) FROM sales WHERE
//! item = i.id)`, every sale changes an average, and only one brand's are read. So the aggregate's input gets a semi join
//! with that brand's items.
//!
//! That join stores the facts, and replays an item's facts when the item changes its brand, neither of which the aggregate
//! did. So it is added only where the query has the same join already, and the two then share their state.

use freshet_plan::{Comparison, Expr, JoinKind, Op};

use super::push_down::{inline, over_source};
use super::single_rows::extreme_of;
use crate::rel::exprs::{as_key, compare};
use crate::rel::{Context, Rel};

pub fn aggregate_kept_keys(context: &Context, rel: Rel) -> Rel {
    // The query's own join may then keep only the recent facts.
    if rel.reads_now() || rel.has_watermark(context) { rel } else { visit(context, rel) }
}

fn visit(context: &Context, rel: Rel) -> Rel {
    let mut rel = rel.map_inputs(|input| visit(context, input));
    if rel.join_kind().is_none_or(|kind| kind == JoinKind::Full) {
        return rel;
    }
    let on = rel.conjuncts();
    let [outer, right] = &mut rel.inputs[..] else { unreachable!("a join has two inputs") };
    for conjunct in &on {
        if restrict(context, outer, right, conjunct).is_some() {
            break;
        }
    }
    rel
}

/// Restricts the aggregate on the `right` to the values that `outer` can have in this conjunct. `None` if it has not.
fn restrict(context: &Context, outer: &mut Rel, right: &mut Rel, conjunct: &Expr) -> Option<()> {
    let grouped = right.scanned();
    let Op::Aggregate(aggregate) = &grouped.op else { return None };
    // A join with one extreme may become a top-1, which stores no facts at all. See [`super::peaks`].
    let is_peak = matches!(&aggregate.calls[..], [call] if extreme_of(call).is_some());
    let facts = grouped.inputs[0].scanned();
    if is_peak || !matches!(facts.op, Op::Table(_)) || right.can_fail() {
        return None;
    }
    let key = as_key(conjunct, &outer.ids(), &right.ids()).filter(|key| !key.nulls_equal)?;
    let group = inline(&over_source(right, key.right)?, &grouped.defines[..aggregate.group.len()], &aggregate.group)?;
    let column = over_source(&grouped.inputs[0], &group)?;
    let position = facts.defines.iter().position(|var| var.expr() == column)?;
    let (dimension, kept) = share_join(context, outer, &facts.op, position, key.left)?;
    right.scanned_mut().inputs[0].scanned_mut().update(|facts| reduced(context, facts, column, &dimension, &kept));
    Some(())
}

/// Looks in `rel` for a join of all rows of `table`, by the column at `position`, with a pinned dimension, such that
/// `value` is one side of its key. Returns that dimension and its side of the key.
fn share_join(context: &Context, rel: &mut Rel, table: &Op, position: usize, value: &Expr) -> Option<(Rel, Expr)> {
    for side in (0..2).filter(|_| rel.join_kind() == Some(JoinKind::Inner)).collect::<Vec<usize>>() {
        let (facts, dimension) = (&rel.inputs[side], &rel.inputs[1 - side]);
        if facts.op != *table || !dimension.is_pinned() || rel.can_fail() {
            continue;
        }
        let (on, column) = (rel.conjuncts(), facts.defines[position].expr());
        let mut keys = on.iter().filter_map(|conjunct| as_key(conjunct, &facts.ids(), &dimension.ids()));
        let Some(key) =
            keys.find(|key| !key.nulls_equal && *key.left == column && [key.left, key.right].contains(&value))
        else {
            continue;
        };
        let (dimension, kept) = (dimension.clone(), key.right.clone());
        if facts.is_append_only(context) && dimension.is_append_only(context) {
            // An inner join shares nothing with a semi join, unless both are lookups.
            rel.inputs[side].update(|facts| reduced(context, facts, column, &dimension, &kept));
        } else if !dimension.scanned().dependencies(context).is_key(kept.as_column().into_iter().collect()) {
            continue;
        }
        return Some((dimension, kept));
    }
    let visible = rel.visible_inputs().len();
    rel.inputs[..visible].iter_mut().find_map(|input| share_join(context, input, table, position, value))
}

fn reduced(context: &Context, facts: Rel, column: Expr, dimension: &Rel, kept: &Expr) -> Rel {
    facts.reduced_by(context, dimension, &[compare(column, Comparison::Eq, kept.clone())])
}
