//! Aggregates an append-only table before its lookups, and again after them.
//!
//! Otherwise the join would keep every fact for good, and redo all facts of a key whenever its dimension row changes.
//! But each such aggregate needs joins of its own, so if a table has many they share its lookups instead.
//! Only what gives exactly the same answer either way is split: no floats, and nothing that can fail below the join.

use std::collections::BTreeMap;

use freshet_plan::{Aggregate, AggregateCall, AggregateFunction, Expr, Fingerprint, Function, JoinKey, Type, Value};
use indexmap::IndexSet;

use super::Normalizer;
use crate::crowds::Rewrite;
use crate::sources::{Conjuncts, Lookup, Query, Rows, columns_of};

/// No number of rows that a count can hold makes a sum of these overflow.
pub(super) const PRECISION_MAX: u8 = 19;

impl Normalizer<'_> {
    /// The aggregate's groups and calls, if it can be done in this way.
    pub(super) fn eager(&mut self, rows: &Rows, aggregate: &Aggregate) -> Option<Query> {
        let facts = rows.source;
        let lookups = self.sources.lookups_for(facts, &columns_of(rows.filter.iter().chain(aggregate.exprs())));
        let unfiltered = Rows { source: facts, filter: Conjuncts::new() };
        if lookups.is_empty()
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
        let mut split = Split {
            width_below: group.len(),
            width_above: aggregate.group.len(),
            below: Vec::new(),
            above: Vec::new(),
        };
        let results: Vec<Expr> = aggregate.calls.iter().map(|call| split.add(call)).collect::<Option<_>>()?;
        let inner = Aggregate { group: group.iter().cloned().collect(), calls: split.below };
        let source = self.totals(&Rows { source: facts, filter: below }, inner);
        self.sources.crowds.count(Rewrite::AggregateBeforeLookups, facts, source);

        let mut lift = |expr: &Expr| self.over_groups(expr, facts, source, &group);
        let rows = Rows { source, filter: above.iter().map(&mut lift).collect() };
        let outer = Aggregate { group: aggregate.group.iter().map(&mut lift).collect(), calls: split.above };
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
            });
            moved.insert(name, self.sources.rename(alias, &Expr::column(inner, ty)));
        }
        expr.substitute(&|name, _| moved[&name].clone())
    }
}

/// The calls below the lookups, and for each the call above them that combines its results.
struct Split {
    /// How many columns the groups have.
    width_below: usize,
    width_above: usize,
    below: Vec<AggregateCall>,
    above: Vec<AggregateCall>,
}

impl Split {
    /// Returns the call's result, over the output of the aggregate above.
    fn add(&mut self, call: &AggregateCall) -> Option<Expr> {
        use AggregateFunction::*;
        let wide = match call.arg.as_ref().map(|arg| arg.ty) {
            Some(Type::Int2 | Type::Int4 | Type::Int8) => Some(Type::Numeric { precision: 38, scale: 0 }),
            Some(Type::Numeric { precision: ..=PRECISION_MAX, scale }) => Some(Type::Numeric { precision: 38, scale }),
            _ => None,
        };
        match call.function {
            _ if call.distinct => None,
            Min | Max | BoolAnd | BoolOr => Some(self.pair(call, call.function.clone(), call.ty, call.ty)),
            Sum => Some(self.pair(call, Sum, wide?, call.ty)),
            Count => {
                let count = self.pair(call, Count, Type::Int8, Type::Int8);
                Some(Expr::call(Function::Coalesce, vec![count, Expr::literal(Value::Int(0), Type::Int8)], Type::Int8))
            }
            Avg => {
                let (sum, count) = (self.pair(call, Sum, wide?, wide?), self.pair(call, Count, Type::Int8, Type::Int8));
                freshet_scalar::binary("/", sum, count).ok().filter(|quotient| quotient.ty == call.ty)
            }
            _ => None,
        }
    }

    fn pair(&mut self, call: &AggregateCall, function: AggregateFunction, below: Type, ty: Type) -> Expr {
        let position = self.below.len();
        self.below.push(AggregateCall { function: function.clone(), ty: below, ..call.clone() });
        let function = if function == AggregateFunction::Count { AggregateFunction::Sum } else { function };
        let arg = Some(Expr::column(self.width_below + position, below));
        self.above.push(AggregateCall { function, arg, distinct: false, filter: None, ty });
        Expr::column(self.width_above + position, ty)
    }
}
