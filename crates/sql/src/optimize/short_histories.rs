//! Thins out the inner rows of an as-of lookup by the outer row's own key, such as an order's last position before it was
//! delivered.
//!
//! Each key is then asked for at one time only. So a join with that time and a top-1 find its row, and the periods of
//! validity that [`super::as_of`] computes are needed for that row alone.
//!
//! But whenever the outer row's time changes, that join visits the key's whole history, which is quadratic if the time
//! changes as often as the history grows. So a key with a long history gets the time `infinity`, which never changes, and
//! all its rows pass the top-1.
//!
//! The times and the counts are read without the query's filters, so that views which filter differently share all this.

use freshet_plan::{AggregateFunction, Comparison, Expr, JoinKind, Op, TopN, Type};
use freshet_scalar::can_fail;

use super::push_down::over_source;
use super::unnest::smallest_source;
use crate::rel::exprs::{Equality, aggregate, bigint, compare, count_rows, if_else, is_not_null, null, reads_only};
use crate::rel::{Context, Rel, Var, ids};

/// The most inner rows that a change of an outer row visits. A key with more costs a join and a count more than it would
/// without this rewrite. See journal/2881.
const SHORT_HISTORY_ROWS_MAX: i64 = 64;

/// An as-of lookup, taken apart.
pub struct Lookup<'a> {
    pub outer: &'a Rel,
    pub inner: &'a Rel,
    /// Each has the inner side on its left.
    pub keys: &'a [Equality<'a>],
    /// Its first sort key is the inner time.
    pub top: &'a TopN,
    /// How the inner time compares with `bound`, which is the outer time.
    pub comparison: Comparison,
    pub bound: &'a Expr,
}

impl Lookup<'_> {
    /// Inner rows, at most one for each key and time, among which are all that the lookup finds. `None` if the rewrite does
    /// not apply.
    pub fn candidates(&self, context: &Context) -> Option<Rel> {
        let is_plain = |key: &Equality| !key.nulls_equal && key.left.ty.has_one_form();
        if self.keys.is_empty() || !self.keys.iter().all(is_plain) || self.inner.can_fail() {
            return None;
        }
        if self.inner.has_watermark(context) || self.top.order.iter().any(|key| can_fail(&key.expr)) {
            return None;
        }
        let time = &self.top.order[0].expr;
        let (farthest, end) = match self.top.order[0].descending {
            true => (AggregateFunction::Max, "infinity"),
            false => (AggregateFunction::Min, "-infinity"),
        };
        let end = Expr::literal(freshet_scalar::parse(end, time.ty).ok()?, time.ty);
        let branches = vec![self.outer_times(context)?, self.long_histories(context, end.clone())?];

        let (keys, asked, reach) = (self.key_vars(context), context.var(time.ty), context.var(time.ty));
        let times = Rel::union([&keys[..], &[asked]].concat(), branches);
        let group: Vec<(Var, Expr)> = keys.iter().map(|key| (context.var(key.ty), key.expr())).collect();
        let equal = |(key, (var, _)): (&Equality, &(Var, Expr))| compare(key.left.clone(), Comparison::Eq, var.expr());
        let mut on: Vec<Expr> = self.keys.iter().zip(&group).map(equal).collect();
        on.push(compare(time.clone(), self.comparison, reach.expr()));
        let reaches = times.aggregate(group, vec![(reach, aggregate(farthest, asked.expr()))]);

        let time_if_long = if_else(compare(reach.expr(), Comparison::Eq, end), time.clone(), null(time.ty));
        let partition = self.keys.iter().map(|key| key.left.clone()).chain([time_if_long]).collect();
        let first = Op::TopN(TopN::first(partition, self.top.order.clone()));
        Some(self.inner.clone().join(JoinKind::Inner, reaches, on).then(first, Vec::new()))
    }

    /// The outer keys and their times, if no key can have two.
    fn outer_times(&self, context: &Context) -> Option<(Rel, Vec<Expr>)> {
        let read: Vec<&Expr> = self.keys.iter().map(|key| key.right).chain([self.bound]).collect();
        let scan = smallest_source(self.outer, &read.iter().flat_map(|expr| expr.columns()).collect());
        let (source, row) = unfiltered(context, scan, &read)?;
        let keys = self.key_vars(context);
        let keyed = source.clone().map(keys.iter().copied().zip(row.clone()).collect());
        keyed.dependencies(context).is_key(ids(&keys)).then_some((source, row))
    }

    /// The keys that have many inner rows, each with the time `end`.
    fn long_histories(&self, context: &Context, end: Expr) -> Option<(Rel, Vec<Expr>)> {
        let (source, row) = unfiltered(context, self.inner, &Vec::from_iter(self.keys.iter().map(|key| key.left)))?;
        let (keys, count) = (self.key_vars(context), context.var(Type::Int8));
        let counts = source.aggregate(keys.iter().copied().zip(row).collect(), vec![(count, count_rows(None))]);
        let long = counts.filter(vec![compare(count.expr(), Comparison::Gt, bigint(SHORT_HISTORY_ROWS_MAX))]);
        Some((long, keys.iter().map(|key| key.expr()).chain([end]).collect()))
    }

    fn key_vars(&self, context: &Context) -> Vec<Var> {
        self.keys.iter().map(|key| context.var(key.left.ty)).collect()
    }
}

/// The rows of a scan's table or view for which none of these expressions is NULL, and the expressions over those rows.
/// `None` if it is no scan, or if they can fail.
fn unfiltered(context: &Context, scan: &Rel, exprs: &[&Expr]) -> Option<(Rel, Vec<Expr>)> {
    let source = Some(scan.scanned()).filter(|source| matches!(source.op, Op::Table(_) | Op::View(_)))?;
    let (copy, new_id) = source.renamed_copy(context);
    let over_copy = |expr: &&Expr| {
        let expr = over_source(scan, expr).filter(|expr| !can_fail(expr) && reads_only(expr, &source.ids()))?;
        Some(expr.remap(&new_id))
    };
    let row: Vec<Expr> = exprs.iter().map(over_copy).collect::<Option<_>>()?;
    Some((copy.filter(row.iter().cloned().map(is_not_null).collect()), row))
}
