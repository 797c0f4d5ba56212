//! Moves lookups that drop rows ahead of the other joins.
//!
//! A *lookup* is a join to a keyed table on its whole key, and a *snowflake* is a relation with all that is looked up from
//! it, directly or not. All views of a table share its lookups, whereas any other join stores both of its inputs. So in
//! `sales JOIN returns ON .. JOIN days ON .. WHERE days.year = 2027`, the days are looked up first, and the join with the
//! returns stores one year of sales.
//!
//! Lookups that drop nothing stay where they are written, so that views which join the same two tables share that join.

use freshet_plan::{Expr, ExprKind, Function, JoinKind, Op};
use freshet_scalar::can_fail;

use crate::rel::exprs::{args, as_key, reads_any, reads_only};
use crate::rel::{Context, Ids, Rel};

/// A snowflake, as positions among the inputs of a tree of inner joins. The facts come first, and each dimension comes
/// after the input from which it is looked up.
pub type Snowflake = Vec<usize>;

/// The snowflakes among these inputs of inner joins that should be joined before anything else.
pub fn early_snowflakes(context: &Context, inputs: &[&Rel], conjuncts: &[Expr]) -> Vec<Snowflake> {
    let cores: Vec<Ids> = inputs.iter().map(|input| core(input).ids()).collect();
    let mut snowflakes: Vec<Snowflake> = (0..inputs.len()).map(|position| vec![position]).collect();
    // Of two tables that are joined on both their keys, the one that is written first keeps the role of the facts.
    for (position, input) in inputs.iter().enumerate().rev().filter(|(_, input)| table_key(context, input).is_some()) {
        let looks_it_up = |other: &usize| is_lookup(context, &cores[*other], input, conjuncts);
        let parent = snowflakes.iter().position(|it| it.first() != Some(&position) && it.iter().any(looks_it_up));
        if let Some(parent) = parent {
            let branch = std::mem::take(&mut snowflakes[position]);
            snowflakes[parent].extend(branch);
        }
    }
    snowflakes.retain(|snowflake| snowflake.first().is_some_and(|facts| !inputs[*facts].has_at_most_one_row(context)));

    let meets_others = snowflakes.len() > 1;
    snowflakes.retain(|snowflake| {
        let (facts, dimensions) = (inputs[snowflake[0]], &snowflake[1..]);
        let looked_up: Ids = dimensions.iter().flat_map(|position| inputs[*position].ids()).collect();
        // Each dimension needs its key. Any further condition on them drops rows, or narrows another join.
        let keys: usize = dimensions.iter().filter_map(|at| table_key(context, inputs[*at])).map(|key| key.len()).sum();
        let drops_rows = dimensions.iter().any(|position| is_filtered(inputs[*position]))
            || conjuncts.iter().filter(|conjunct| reads_any(conjunct, &looked_up)).count() > keys;
        drops_rows && (meets_others || has_join_above_core(facts)) && can_move_to_core(context, facts, &looked_up)
    });
    snowflakes
}

/// Joins the dimensions to the facts, below any outer, semi or anti joins on top of the facts. Removes the conjuncts
/// that it uses from `conjuncts`.
pub fn join_snowflake(mut facts: Rel, dimensions: Vec<Rel>, conjuncts: &mut Vec<Expr>) -> Rel {
    if has_join_above_core(&facts) {
        facts.inputs[0].update(|input| join_snowflake(input, dimensions, conjuncts));
        return facts;
    }
    dimensions.into_iter().fold(facts, |joined, dimension| {
        let columns = &joined.ids() | &dimension.ids();
        let on = conjuncts.extract_if(.., |conjunct| reads_only(conjunct, &columns) && !can_fail(conjunct)).collect();
        joined.join(JoinKind::Inner, dimension, on)
    })
}

/// Whether this join is the last in a chain of lookups from the given side, and at least one of those lookups drops
/// rows.
pub fn is_filtered_by_lookups(context: &Context, join: &Rel, side: usize) -> bool {
    let may_look_up =
        join.join_kind() == Some(JoinKind::Inner) || join.join_kind() == Some(JoinKind::Left) && side == 0;
    if !may_look_up || !is_lookup(context, &join.inputs[side].ids(), &join.inputs[1 - side], &join.conjuncts()) {
        return false;
    }
    let is_inner = join.join_kind() == Some(JoinKind::Inner);
    is_inner && is_filtered(&join.inputs[1 - side])
        || (0..2).any(|inner| is_filtered_by_lookups(context, &join.inputs[side], inner))
}

/// Whether the conjuncts equate the whole key of a keyed table to something that is computed from these columns.
fn is_lookup(context: &Context, columns: &Ids, table: &Rel, conjuncts: &[Expr]) -> bool {
    let is_equated = |id: &usize| {
        let key = Ids::from([*id]);
        let equates = |conjunct| as_key(conjunct, columns, &key).is_some_and(|it| !it.nulls_equal && is_bare(it.right));
        conjuncts.iter().any(|conjunct| !can_fail(conjunct) && equates(conjunct))
    };
    table_key(context, table).is_some_and(|key| key.iter().all(is_equated))
}

/// Whether the expression is a column, or a cast of one.
fn is_bare(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Column(_))
        || matches!(expr.kind, ExprKind::Call(Function::Cast, _)) && is_bare(&args(expr)[0])
}

/// The variables of the primary key, if `rel` is a keyed table under any filters and projections.
fn table_key(context: &Context, rel: &Rel) -> Option<Vec<usize>> {
    match &rel.op {
        Op::Filter(_) | Op::Project(_) => table_key(context, &rel.inputs[0]),
        Op::Table(id) => Some(context.catalog.tables[id].key.as_ref()?.iter().map(|at| rel.defines[*at].id).collect()),
        _ => None,
    }
}

/// Whether the dimension has a filter. `IS NOT NULL` does not count, since it seldom drops much.
fn is_filtered(dimension: &Rel) -> bool {
    let is_not_null = |conjunct: &Expr| {
        matches!(conjunct.kind, ExprKind::Call(Function::Not, _))
            && matches!(args(conjunct)[0].kind, ExprKind::Call(Function::IsNull, _))
    };
    !dimension.conjuncts().iter().all(is_not_null) || dimension.inputs.iter().any(is_filtered)
}

/// The relation that is on the left of all outer, semi and anti joins at the top of this one, or itself if there are none.
fn core(rel: &Rel) -> &Rel {
    if has_join_above_core(rel) { core(&rel.inputs[0]) } else { rel }
}

fn has_join_above_core(rel: &Rel) -> bool {
    match &rel.op {
        Op::Filter(_) | Op::Project(_) => has_join_above_core(&rel.inputs[0]),
        _ => matches!(rel.join_kind(), Some(JoinKind::Left | JoinKind::Semi | JoinKind::Anti)),
    }
}

/// Whether dimensions with these columns may be joined to the core of the facts.
fn can_move_to_core(context: &Context, facts: &Rel, looked_up: &Ids) -> bool {
    if !has_join_above_core(facts) {
        return !facts.has_watermark(context);
    }
    // The right side of a semi join may hide a copy of a dimension, which would be mistaken for it.
    facts.inputs[1..].iter().all(|right| right.ids().is_disjoint(looked_up))
        && can_move_to_core(context, &facts.inputs[0], looked_up)
}
