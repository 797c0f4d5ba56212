//! Lifts filters above joins, so that views which filter differently still read one join.
//!
//! A join to a keyed table on its whole key, of whatever kind, becomes a [`Lookup`] and a condition on its columns.
//! Nothing is lifted that can fail, nor above a join that can: other rows would reach it.

use std::collections::BTreeSet;

use freshet_plan::{Comparison, Expr, ExprKind, Function, JoinKey, JoinKind, Op, Plan, Task, Type};

use super::{Needed, Normalizer};
use crate::predicates::{all, can_fail, conjuncts, is_not_null, not, null, truth};
use crate::sources::{Conjuncts, Join, Lookup, Query, Rows, Source, columns_of, fingerprint};

impl Normalizer<'_> {
    pub(super) fn join(&mut self, join: &freshet_plan::Join, left: &Plan, right: &Plan, needed: &Needed) -> Query {
        let width = left.types.len();
        let read = needed | &join.condition.iter().flat_map(Expr::columns).collect();
        let left_keys = join.keys.iter().flat_map(|key| key.left.columns());
        let right_keys = join.keys.iter().flat_map(|key| key.right.columns());
        let left =
            self.side(left, &left_keys.chain(read.range(..width).copied()).collect(), join.kind == JoinKind::Full);
        let right_read = right_keys.chain(read.range(width..).map(|position| position - width)).collect();
        let right = self.side(right, &right_read, matches!(join.kind, JoinKind::Left | JoinKind::Full));

        if let Some(query) = self.lookup(join, &left, &right) {
            return query;
        }
        if join.kind == JoinKind::Inner
            && let Some(mut query) = self.lookup(&mirrored(join, width, right.columns.len()), &right, &left)
        {
            query.columns.rotate_right(width);
            return query;
        }
        self.general(join, left, right)
    }

    /// An input whose filter may be moved. If the join pads it with NULLs, its columns are NULL then.
    fn side(&mut self, plan: &Plan, needed: &Needed, padded: bool) -> Query {
        let query = self.normalize(plan, needed);
        let is_bare = |column: &Expr| column.as_column().is_some() || *column == null(column.ty);
        if query.rows.filter.iter().any(can_fail) || padded && !query.columns.iter().all(is_bare) {
            let fenced = self.fence(query);
            return Query::of(fenced.rows.source, &plan.types, 0..plan.types.len());
        }
        query
    }

    fn general(&mut self, join: &freshet_plan::Join, left: Query, right: Query) -> Query {
        let keys = inline_keys(join, &left, &right);
        // Views that look nothing up must not share a join with those that do: it could not forget by watermark.
        let lookups = |side: &Query| -> BTreeSet<_> {
            let columns = columns_of(side.rows.filter.iter().chain(&side.columns));
            let used = self.sources.lookups_for(side.rows.source, &columns);
            used.into_iter()
                .filter_map(|index| self.sources.lookups.get_index(index))
                .map(|(alias, _)| *alias)
                .collect()
        };
        let alias = fingerprint(&(left.rows.source, right.rows.source, lookups(&left), lookups(&right)));
        let append_only = join.kind == JoinKind::Inner
            && [&left, &right].iter().all(|side| self.sources.is_append_only(&side.rows, &side.columns));

        let mut output = left.clone();
        output.columns.extend(right.columns.iter().map(|column| self.sources.rename(alias, column)));
        let condition = join.condition.as_ref().map(|condition| all(conjuncts(&output.inline(condition))));
        if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
            output.columns.truncate(left.columns.len());
        }

        let mut join = Join { kind: join.kind, left: left.rows, right: right.rows, keys, condition, alias };
        let mut filter = Conjuncts::new();
        if join.filters_commute_left() {
            filter.append(&mut join.left.filter);
        }
        if join.filters_commute_right() {
            filter.extend(std::mem::take(&mut join.right.filter).iter().map(|expr| self.sources.rename(alias, expr)));
        }
        Query { rows: Rows { source: self.sources.add(Source::Join(join), append_only), filter }, ..output }
    }

    fn lookup(&mut self, join: &freshet_plan::Join, left: &Query, right: &Query) -> Option<Query> {
        let Source::Step { task: Task::Op(Op::Table(table)), .. } = &self.sources.sources[&right.rows.source] else {
            return None;
        };
        let primary_key = self.catalog.tables.get(table)?.key.as_ref()?;
        let mut other_keys = inline_keys(join, left, right);
        let mut take_key = |&column: &usize| {
            let at =
                other_keys.iter().position(|key| !key.nulls_equal && widened(&key.right).as_column() == Some(column));
            Some(other_keys.remove(at?))
        };
        let keys: Vec<JoinKey> = primary_key.iter().map(&mut take_key).collect::<Option<_>>()?;
        let both = Query { rows: left.rows.clone(), columns: [&left.columns[..], &right.columns[..]].concat() };
        let can_fail = keys.iter().chain(&other_keys).any(|key| can_fail(&key.left) || can_fail(&key.right))
            || join.condition.as_ref().is_some_and(|condition| can_fail(&both.inline(condition)));
        let right_columns = columns_of(right.rows.filter.iter().chain(&right.columns));
        if can_fail
            || join.kind == JoinKind::Full
            || !self.sources.lookups_for(right.rows.source, &right_columns).is_empty()
        {
            return None;
        }

        let witness = widened(&keys.first()?.right).clone();
        let lookup = Lookup { source: left.rows.source, table: right.rows.source, keys, witness: witness.clone() };
        let alias = self.sources.add_lookup(lookup);
        let mut rename = |expr: &Expr| self.sources.rename(alias, expr);
        let found = is_not_null(rename(&witness));
        let mut output = left.clone();
        output.columns.extend(right.columns.iter().map(&mut rename));

        let mut matches: Conjuncts = right.rows.filter.iter().map(&mut rename).collect();
        matches.extend(join.condition.iter().flat_map(|condition| conjuncts(&output.inline(condition))));
        for JoinKey { left, right, nulls_equal } in other_keys {
            let equal = if nulls_equal { Function::IsNotDistinctFrom } else { Function::Compare(Comparison::Eq) };
            matches.insert(Expr::call(equal, vec![left, rename(&right)], Type::Bool));
        }
        match join.kind {
            JoinKind::Inner | JoinKind::Semi => output.rows.filter.extend(matches.into_iter().chain([found])),
            JoinKind::Anti => {
                let matched = vec![all(matches.into_iter().chain([found])), truth(false)];
                output.rows.filter.insert(not(Expr::call(Function::Coalesce, matched, Type::Bool)));
            }
            JoinKind::Left if matches.is_empty() => {}
            JoinKind::Left | JoinKind::Full => {
                for column in &mut output.columns[left.columns.len()..] {
                    let branches = vec![all(matches.clone()), column.clone(), null(column.ty)];
                    *column = Expr::call(Function::Case, branches, column.ty);
                }
            }
        }
        if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
            output.columns.truncate(left.columns.len());
        }
        Some(output)
    }
}

impl Join {
    /// Whether a filter on left columns may be applied before the join as well as after it.
    pub fn filters_commute_left(&self) -> bool {
        self.kind != JoinKind::Full && !self.exprs().any(can_fail)
    }

    pub fn filters_commute_right(&self) -> bool {
        self.kind == JoinKind::Inner && self.filters_commute_left()
    }

    fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&self.condition)
    }
}

fn inline_keys(join: &freshet_plan::Join, left: &Query, right: &Query) -> Vec<JoinKey> {
    let inline = |key: &JoinKey| JoinKey { left: left.inline(&key.left), right: right.inline(&key.right), ..*key };
    join.keys.iter().map(inline).collect::<BTreeSet<_>>().into_iter().collect()
}

/// An inner join with its sides exchanged.
fn mirrored(join: &freshet_plan::Join, left_width: usize, right_width: usize) -> freshet_plan::Join {
    let mirror = |key: &JoinKey| JoinKey { left: key.right.clone(), right: key.left.clone(), ..*key };
    let position = |position| (position + right_width) % (left_width + right_width);
    freshet_plan::Join {
        kind: JoinKind::Inner,
        keys: join.keys.iter().map(mirror).collect(),
        condition: join.condition.as_ref().map(|condition| condition.remap(&position)),
    }
}

/// Looks through a cast that keeps distinct values distinct.
fn widened(expr: &Expr) -> &Expr {
    match &expr.kind {
        ExprKind::Call(Function::Cast, args)
            if matches!((args[0].ty, expr.ty), (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8)) =>
        {
            &args[0]
        }
        _ => expr,
    }
}
