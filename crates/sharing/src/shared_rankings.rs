//! Aggregates that are only ranked, and have the same groups of the same rows, are kept as one: a *shared ranking*.
//!
//! A ranking is mostly of many groups (`GROUP BY customer ORDER BY count(*) DESC LIMIT 10`), so adding up rows before
//! the shuffle gains little, and each aggregate costs a record, a probe and a journal entry for each row. Together they pay
//! for those once. The members' filters become filters of their calls, and each member has an output of its own.
//!
//! Like a join, a shared ranking is built anew when it gains a member.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshet_plan::{
    Aggregate, AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Fingerprint, Function, Partial, Ranking,
    Type,
};
use freshet_scalar::can_fail;
use indexmap::IndexSet;

use crate::demand::{Read, Shapes};
use crate::predicates::{conjuncts, implied};
use crate::sources::{Conjuncts, Source, Sources, fingerprint};

/// A row that one member wants costs something for each of the others.
const MEMBERS_MAX: usize = 64;

/// So many equal aggregates that each pick a part of one column are taken to pick different parts, and stay apart.
const FAMILY_MIN: usize = 16;

/// For each aggregate that shares a ranking, all of that ranking's members, in the order of their outputs.
pub fn shared_rankings(sources: &Sources, shapes: &Shapes) -> HashMap<Fingerprint, Vec<Fingerprint>> {
    let mut alike: BTreeMap<_, BTreeSet<Fingerprint>> = BTreeMap::new();
    let mut families: BTreeMap<_, Vec<Fingerprint>> = BTreeMap::new();
    for (contents, source) in &sources.sources {
        if let Source::Aggregate { parts, append_only, ranking: Some(ranking), .. } = source
            && let [(rows, aggregate)] = &parts[..]
            && !rows.filter.iter().chain(aggregate.exprs()).any(can_fail)
            && !rows.filter.iter().any(is_pin)
        {
            let tap = Read::new(rows, aggregate.exprs()).tap(sources, shapes);
            alike.entry((tap, &aggregate.group, append_only, ranking.salts)).or_default().insert(*contents);
            for term in narrowed(&rows.filter) {
                families
                    .entry((fingerprint(&(rows.source, aggregate)), term, rows.filter.len()))
                    .or_default()
                    .push(*contents);
            }
        }
    }
    let apart: BTreeSet<_> = families.into_values().filter(|family| family.len() >= FAMILY_MIN).flatten().collect();
    alike.values_mut().for_each(|alike| alike.retain(|contents| !apart.contains(contents)));
    let alike: Vec<_> = alike.into_values().filter(|alike| !alike.is_empty()).map(Vec::from_iter).collect();
    let shared_rankings =
        alike.iter().flat_map(|alike| alike.chunks(alike.len().div_ceil(alike.len().div_ceil(MEMBERS_MAX))));
    let shared_rankings = shared_rankings.filter(|members| members.len() > 1);
    shared_rankings.flat_map(|members| members.iter().map(|member| (*member, members.to_vec()))).collect()
}

/// A view with such a filter takes few rows, and others like it take other ones.
fn is_pin(conjunct: &Expr) -> bool {
    matches!(conjunct.kind, ExprKind::Call(Function::Compare(Comparison::Eq), _))
}

/// The terms that a filter confines to a list, a pattern or a range with two ends.
fn narrowed(filter: &Conjuncts) -> BTreeSet<&Expr> {
    let (mut narrowed, mut bounded) = (BTreeSet::new(), BTreeSet::new());
    for conjunct in filter {
        match &conjunct.kind {
            ExprKind::Call(Function::Compare(_), args) if bounded.insert(&args[0]) => {}
            ExprKind::Call(Function::Compare(_) | Function::In | Function::Named(_), args) => {
                _ = narrowed.insert(&args[0])
            }
            _ => {}
        }
    }
    narrowed
}

/// The members' pre-aggregations as one, and their rankings over that.
pub fn merge(members: Vec<(Partial, Ranking)>) -> (Partial, Vec<Ranking>) {
    let filter_of = |partial: &Partial| -> Conjuncts { partial.filter.iter().cloned().collect() };
    let filter = implied(&members.iter().map(|(partial, _)| filter_of(partial)).collect());
    let (group, append_only) = (members[0].0.aggregate.group.clone(), members[0].0.append_only);
    let mut calls = IndexSet::new();
    let ranking = |(partial, ranking): (Partial, Ranking)| {
        let own = &filter_of(&partial) - &filter;
        let mut add = |call: AggregateCall| {
            let filter = &own | &call.filter.iter().flat_map(conjuncts).collect();
            calls.insert_full(AggregateCall { filter: Expr::all(filter.into_iter().collect()), ..call }).0
        };
        let count = AggregateCall {
            function: AggregateFunction::Count,
            arg: None,
            distinct: false,
            filter: None,
            ty: Type::Int8,
        };
        let presence = (!own.is_empty()).then(|| add(count));
        Ranking { presence, calls: partial.aggregate.calls.into_iter().map(add).collect(), ..ranking }
    };
    let rankings = members.into_iter().map(ranking).collect();
    let aggregate = Aggregate { group, calls: calls.into_iter().collect() };
    (Partial { filter: filter.into_iter().collect(), aggregate, append_only, is_distinct: false }, rankings)
}
