//! A join to a keyed table on its whole key, of whatever kind, is a [`Lookup`] and a condition on its columns.
//!
//! So it does not matter to sharing whether a view says JOIN, LEFT JOIN or NOT EXISTS, or in what order it names the
//! tables. A lookup by the columns of another is done on that one's table, which has fewer rows than the facts.

use freshet_plan::{Comparison, Expr, ExprKind, Fingerprint, Function, Join, JoinKey, JoinKind, Op, Task, Type};
use freshet_protocol::TableId;
use freshet_scalar::can_fail;

use super::Normalizer;
use super::join::inline_keys;
use crate::predicates::{all, conjuncts, is_not_null, not, null, truth};
use crate::sources::{Columns, Conjuncts, Lookup, Name, Query, Source, columns_of};

impl Normalizer<'_> {
    /// Yields the left columns and the right ones, whatever the kind of join.
    pub(super) fn lookup(&mut self, join: &Join, left: &Query, right: &Query) -> Option<Query> {
        let Source::Step { task: Task::Op(Op::Table(table)), .. } = self.sources.sources[&right.rows.source] else {
            return None;
        };
        let mut other_keys = inline_keys(join, left, right);
        let keys = self.take_primary_key(table, &mut other_keys)?;
        let both = Query { rows: left.rows.clone(), columns: [&left.columns[..], &right.columns[..]].concat() };
        let condition = join.condition.as_ref().map(|condition| both.inline(condition));
        let mut conditions = condition.iter().chain(&right.rows.filter);
        if join.kind == JoinKind::Full
            || keys.iter().chain(&other_keys).any(|key| can_fail(&key.left) || can_fail(&key.right))
            || (join.kind != JoinKind::Inner && conditions.any(can_fail))
            || !self.has_one_origin(left.rows.source, &keys)
            || self.slides(&right.rows)
        {
            return None;
        }

        let witness = widened(&keys.first()?.right).clone();
        let path = self.add_lookup(left.rows.source, table, keys);
        let mut rename = |expr: &Expr| self.rename_along(&path, right.rows.source, expr);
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
            _ if matches.is_empty() => {}
            _ => {
                for column in &mut output.columns[left.columns.len()..] {
                    let branches = vec![all(matches.clone()), column.clone(), null(column.ty)];
                    *column = Expr::call(Function::Case, branches, column.ty);
                }
            }
        }
        Some(output)
    }

    fn take_primary_key(&self, table: TableId, keys: &mut Vec<JoinKey>) -> Option<Vec<JoinKey>> {
        let take = |&column: &usize| {
            let at = keys.iter().position(|key| !key.nulls_equal && widened(&key.right).as_column() == Some(column))?;
            Some(keys.remove(at))
        };
        self.catalog.tables.get(&table)?.key.as_ref()?.iter().map(take).collect()
    }

    /// Whether the keys are all computed from the source's own columns, or are all columns of one table that it looks up.
    fn has_one_origin(&self, source: Fingerprint, keys: &[JoinKey]) -> bool {
        match self.within_parent(source, keys) {
            Some((alias, keys)) => self.has_one_origin(self.sources.lookups[&alias].dimension, &keys),
            None => self.sources.lookups_for(source, &columns_of(keys.iter().map(|key| &key.left))).is_empty(),
        }
    }

    /// If the keys are all columns of one lookup of the source: its alias, and the same keys over its dimension.
    fn within_parent(&self, source: Fingerprint, keys: &[JoinKey]) -> Option<(Fingerprint, Vec<JoinKey>)> {
        // Only a bare column is NULL, and so matches nothing, when the lookup before it has matched nothing.
        let parent = |key: &JoinKey| Some(self.sources.looked_up(source, widened(&key.left).as_column()?)?.0);
        let alias = parent(keys.first()?).filter(|alias| keys.iter().all(|key| parent(key) == Some(*alias)))?;
        let inner = |name| self.sources.on_the_right(alias, name).expect("a column of the parent");
        Some((alias, keys.iter().map(|key| JoinKey { left: key.left.remap(&inner), ..key.clone() }).collect()))
    }

    /// Returns the aliases of the lookups that lead from the source to the table, the last one first.
    pub(super) fn add_lookup(&mut self, source: Fingerprint, table: TableId, keys: Vec<JoinKey>) -> Vec<Fingerprint> {
        if let Some((alias, keys)) = self.within_parent(source, &keys) {
            let mut path = self.add_lookup(self.sources.lookups[&alias].dimension, table, keys);
            path.push(alias);
            return path;
        }
        let depth = if let Source::Dimension { depth, .. } = self.sources.sources[&source] { depth + 1 } else { 1 };
        let types = self.catalog.tables[&table].columns.iter().map(|column| column.ty).collect();
        let dimension = self.sources.add(Source::Dimension { table, types, depth }, false);
        let witness = Some(widened(&keys[0].right).clone());
        vec![self.sources.add_lookup(Lookup { source, dimension, keys, witness, window: None })]
    }

    /// An expression over a table and its lookups, as one over the source that the path starts from.
    pub(super) fn rename_along(&mut self, path: &[Fingerprint], table: Fingerprint, expr: &Expr) -> Expr {
        let expr = self.transplant(expr, table, self.sources.lookups[&path[0]].dimension);
        path.iter().fold(expr, |expr, alias| self.sources.rename(*alias, &expr))
    }

    /// An expression over one source as one over another of the same table, which gets the same lookups.
    fn transplant(&mut self, expr: &Expr, from: Fingerprint, to: Fingerprint) -> Expr {
        let columns: Columns = columns_of([expr]);
        let moved: Vec<(Name, Expr)> =
            columns.into_iter().map(|(name, ty)| (name, self.transplant_column(name, ty, from, to))).collect();
        expr.substitute(&|name, _| moved.iter().find(|moved| moved.0 == name).expect("one of its columns").1.clone())
    }

    fn transplant_column(&mut self, name: Name, ty: Type, from: Fingerprint, to: Fingerprint) -> Expr {
        let Some((alias, inner)) = self.sources.looked_up(from, name) else { return Expr::column(name, ty) };
        let Lookup { dimension, ref keys, .. } = self.sources.lookups[&alias];
        let Source::Dimension { table, .. } = self.sources.sources[&dimension] else {
            unreachable!("it is a dimension")
        };
        let mut keys = keys.clone();
        keys.iter_mut().for_each(|key| key.left = self.transplant(&key.left, from, to));
        let path = self.add_lookup(to, table, keys);
        self.rename_along(&path, dimension, &Expr::column(inner, ty))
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
