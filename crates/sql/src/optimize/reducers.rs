//! Lets a filter on a small table drop rows before the joins that are written ahead of it, where no table has a key.
//!
//! In `sales JOIN shops ON .. JOIN regions ON .. WHERE regions.name = 'north'`, the second join stores the sales of all
//! regions. Joining the shops to the regions first would avoid that, but without keys it may be a many-to-many join of rows
//! that the written order never pairs. So the order stays, and the shops get a semi join with the regions, which can only
//! drop rows. The shops that are left then *reduce* the table before them in the same way. This is the first half of
//! Yannakakis's algorithm. Tables with keys are the matter of [`super::snowflakes`].
//!
//! A reduction goes below the table's other semi and anti joins, which would store the rows that it drops. If it drops
//! nothing, it costs one more copy of both tables.

use freshet_plan::{Expr, JoinKind, Op, Type};

use crate::rel::exprs::as_key;
use crate::rel::{Context, Rel};

/// Each reduction copies those before it, so a chain of them ends after this many.
const REDUCTIONS_MAX: usize = 4;

pub fn reduce_joins(context: &Context, rel: Rel) -> Rel {
    if rel.join_kind() != Some(JoinKind::Inner) {
        return rel.map_inputs(|input| reduce_joins(context, input));
    }
    // A reduction would keep rows from an expression that fails for them, or store rows that these joins forget.
    let may_reduce = !rel.can_fail() && !rel.has_watermark(context) && !rel.reads_now();
    let (mut rel, mut conjuncts) = (rel, Vec::new());
    let mut inputs = chain(&mut rel, &mut conjuncts);
    for input in &mut inputs {
        input.update(|input| reduce_joins(context, input));
    }
    if may_reduce {
        reduce(context, &mut inputs, &conjuncts);
    }
    rel
}

/// The inputs of a chain of inner joins, in the order in which they are joined. Adds its conditions to `conjuncts`.
fn chain<'a>(rel: &'a mut Rel, conjuncts: &mut Vec<Expr>) -> Vec<&'a mut Rel> {
    if rel.join_kind() != Some(JoinKind::Inner) {
        return vec![rel];
    }
    conjuncts.extend(rel.conjuncts());
    let [left, right] = &mut rel.inputs[..] else { unreachable!("a join has two inputs") };
    let mut inputs = chain(left, conjuncts);
    inputs.push(right);
    inputs
}

fn reduce(context: &Context, inputs: &mut [&mut Rel], conjuncts: &[Expr]) {
    let searches: Vec<Option<usize>> = inputs.iter().map(|input| searches_above_scan(context, input)).collect();
    let is_small: Vec<bool> = inputs.iter().map(|input| looks_small(context, input)).collect();
    let mut drops_rows: Vec<bool> = inputs.iter().map(|input| input.is_pinned()).collect();
    // A table whose first join is with a keyed one may be the facts of a kernel, which a semi join would take it off.
    let meets_no_lookup =
        |at: usize| searches[..at.max(2)].iter().enumerate().any(|(other, it)| other != at && it.is_some());

    let mut reductions = 0;
    for reducer in (0..inputs.len()).rev().filter(|at| is_small[*at]) {
        if !drops_rows[reducer] {
            continue;
        }
        // The first two inputs meet at once, and of the others only the nearest is reduced.
        let mut may_go_back = reducer >= 2;
        for target in (0..inputs.len()).rev().filter(|at| *at != reducer) {
            let Some(depth) = searches[target] else { continue };
            let (of_target, of_reducer) = (inputs[target].ids(), inputs[reducer].ids());
            let keys: Vec<Expr> =
                conjuncts.iter().filter(|it| as_key(it, &of_target, &of_reducer).is_some()).cloned().collect();
            let is_earlier = target < reducer && may_go_back && meets_no_lookup(target);
            if keys.is_empty() || !(is_earlier || depth > 0) || reductions == REDUCTIONS_MAX {
                continue;
            }
            let [rows, by] = inputs.get_disjoint_mut([target, reducer]).expect("they differ");
            reduce_scan(context, rows, depth, by, &keys);
            may_go_back &= target > reducer;
            drops_rows[target] = true;
            reductions += 1;
        }
    }
}

/// Adds the semi join below the `depth` joins at the top of `rel`, unless one of those reads the same table already.
fn reduce_scan(context: &Context, rel: &mut Rel, depth: usize, reducer: &Rel, keys: &[Expr]) {
    if depth == 0 {
        rel.update(|scan| scan.reduced_by(context, reducer, keys));
    } else if !matches!(reducer.scanned().op, Op::Table(_)) || rel.inputs[1].scanned().op != reducer.scanned().op {
        reduce_scan(context, &mut rel.inputs[0], depth - 1, reducer, keys);
    }
}

/// If `rel` is a scan of an append-only table, under semi or anti joins that are neither lookups nor sliding windows: how
/// many of those there are.
fn searches_above_scan(context: &Context, rel: &Rel) -> Option<usize> {
    let (Some(JoinKind::Semi | JoinKind::Anti), [left, right]) = (rel.join_kind(), &rel.inputs[..]) else {
        return rel.is_append_only(context).then_some(0);
    };
    searches_above_scan(context, left).filter(|_| right.is_append_only(context)).map(|below| below + 1)
}

/// Whether this is a scan of a table that has neither a key nor a time. Events nearly always have a time.
fn looks_small(context: &Context, rel: &Rel) -> bool {
    let is_time = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    rel.is_append_only(context) && !rel.scanned().defines.iter().any(|var| is_time(var.ty))
}
