//! Aggregates an append-only table before its lookups, and again after them.
//!
//! Otherwise the join would keep every fact for good, and redo all facts of a key whenever its dimension row changes.
//! But each such aggregate needs joins of its own, so if a table has many they share its lookups instead.
//! Only what gives exactly the same answer either way is split: no floats, and nothing that can fail below the join.

use std::collections::BTreeMap;

use freshet_plan::{Aggregate, AggregateCall, Expr, Fingerprint, JoinKey};
use freshet_scalar::Stages;
use indexmap::IndexSet;

use super::Normalizer;
use crate::crowds::Rewrite;
use crate::predicates::can_overflow;
use crate::sources::{Conjuncts, Lookup, Query, Rows, columns_of};

impl Normalizer<'_> {
    /// The aggregate's groups and calls, if it can be done in this way.
    pub(super) fn eager(&mut self, rows: &Rows, aggregate: &Aggregate) -> Option<Query> {
        let facts = rows.source;
        let lookups = self.sources.lookups_for(facts, &columns_of(rows.filter.iter().chain(aggregate.exprs())));
        let unfiltered = Rows { source: facts, filter: Conjuncts::new() };
        if lookups.is_empty()
            || self.slides(rows)
            || aggregate.calls.iter().any(can_overflow)
            || !self.sources.crowds.allow(Rewrite::AggregateBeforeLookups, facts)
            || !self.sources.is_append_only(&unfiltered, [])
        {
            return None;
        }
        let looked_up =
            |expr: &Expr| expr.columns().into_iter().map(|name| self.sources.looked_up(facts, name).is_some());
        let is_below = |expr: &Expr| !looked_up(expr).any(|is| is) && !freshet_scalar::can_fail(expr);
        let keys = lookups.iter().flat_map(|index| &self.sources.lookups[*index].keys).map(|key| &key.left);
        let (below, above): (Conjuncts, Conjuncts) = rows.filter.iter().cloned().partition(is_below);
        if !keys.clone().chain(aggregate.calls.iter().flat_map(AggregateCall::exprs)).all(is_below)
            || !above.iter().chain(&aggregate.group).all(|expr| is_below(expr) || looked_up(expr).all(|is| is))
        {
            return None;
        }

        let group: IndexSet<Expr> = keys.chain(aggregate.group.iter().filter(|expr| is_below(expr))).cloned().collect();
        let mut stages = Stages::new([group.len(), aggregate.group.len()]);
        let results: Vec<Expr> = aggregate.calls.iter().map(|call| stages.add(call)).collect::<Option<_>>()?;
        let [first, second] = stages.calls;
        let inner = Aggregate { group: group.iter().cloned().collect(), calls: first };
        let source = self.totals(&Rows { source: facts, filter: below }, inner);
        self.sources.crowds.count(Rewrite::AggregateBeforeLookups, facts, source);

        let mut lift = |expr: &Expr| self.over_groups(expr, facts, source, &group);
        let rows = Rows { source, filter: above.iter().map(&mut lift).collect() };
        let outer = Aggregate { group: aggregate.group.iter().map(&mut lift).collect(), calls: second };
        let groups = outer.group.iter().enumerate().map(|(position, expr)| Expr::column(position, expr.ty));
        let columns = groups.chain(results).collect();
        Some(Query { rows: Rows { source: self.totals(&rows, outer), filter: Conjuncts::new() }, columns })
    }

    /// An expression that is one of the `group`, or is made of looked up columns, as one over the groups.
    fn over_groups(&mut self, expr: &Expr, facts: Fingerprint, groups: Fingerprint, group: &IndexSet<Expr>) -> Expr {
        let grouped = |expr: &Expr| Some(Expr::column(group.get_index_of(expr)?, expr.ty));
        if let Some(column) = grouped(expr) {
            return column;
        }
        let mut moved = BTreeMap::new();
        for (name, ty) in columns_of([expr]) {
            let (alias, inner) = self.sources.looked_up(facts, name).expect("a looked up column");
            let Lookup { dimension, keys, witness, .. } = &self.sources.lookups[&alias];
            let key = |key: &JoinKey| JoinKey { left: grouped(&key.left).expect("keys are grouped by"), ..key.clone() };
            let keys = keys.iter().map(key).collect();
            let alias = self.sources.add_lookup(Lookup {
                source: groups,
                dimension: *dimension,
                keys,
                witness: witness.clone(),
                window: None,
            });
            moved.insert(name, self.sources.rename(alias, &Expr::column(inner, ty)));
        }
        expr.substitute(&|name, _| moved[&name].clone())
    }
}
