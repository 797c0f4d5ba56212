//! Defers an aggregate's lookups: the facts are first aggregated by the lookups' keys into *cells*, and the dimensions are
//! joined to the cells. The literature calls this eager aggregation.
//!
//! The price is that every cell which changes in an epoch passes through a join. So it is done only where an append-only
//! table has just a few aggregates with lookups. Its facts then need not be stored at all, as they would in a kernel.
//! More of them may share [their cells](SharedCells), if they look up only one key.
//!
//! Only what gives exactly the same answer and the same errors either way is split: nothing that is evaluated before the
//! deferred lookups can fail, and no sum is rounded or can overflow before the end.

use std::collections::BTreeMap;

use freshet_plan::kernel::Strategy;
use freshet_plan::{Aggregate, AggregateCall, Expr, ExprKind, Fingerprint, JoinKey};
use freshet_scalar::{Stages, can_fail, can_overflow};
use indexmap::IndexSet;

use super::Normalizer;
use crate::crowds::{SharedCells, Rewrite};
use crate::predicates::{conjuncts, implied, or_null};
use crate::sources::{Conjuncts, Name, Rows, Source, columns_of, fingerprint};

/// The second stage of an aggregate.
pub(super) struct Staged {
    /// The cells.
    pub rows: Rows,
    pub aggregate: Aggregate,
    /// The results of the original calls, over the group and then the calls of `aggregate`.
    pub results: Vec<Expr>,
}

impl Staged {
    /// An aggregate that has no first stage.
    pub fn whole(rows: &Rows, aggregate: Aggregate) -> Self {
        let results = aggregate.calls.iter().zip(aggregate.group.len()..).map(|(call, at)| Expr::column(at, call.ty));
        Self { rows: rows.clone(), results: results.collect(), aggregate }
    }
}

/// An aggregate cut in two. The second stage names the cells' columns by their positions, and the deferred lookups'
/// columns as the facts did.
struct Cut {
    filter: Conjuncts,
    first: Aggregate,
    second_filter: Conjuncts,
    second: Aggregate,
    results: Vec<Expr>,
    /// The keys of each deferred lookup, over the cells.
    keys: Vec<Vec<JoinKey>>,
    /// If the cells are shared, their name, and what they are with this aggregate.
    shared: Option<(Fingerprint, SharedCells)>,
}

impl Normalizer<'_> {
    /// Adds the first stage of an aggregate without DISTINCT calls, if deferring its lookups pays.
    pub(super) fn defer_lookups(&mut self, rows: &Rows, aggregate: &Aggregate) -> Option<Staged> {
        let (aliases, cut) = self.defer_all(rows, aggregate)?;
        let Cut { filter, first, second_filter, mut second, results, keys, shared } = cut;
        let cells = self.plain_totals(Rows { source: rows.source, filter }, first);
        let crowds = &mut self.sources.context.crowds;
        match shared {
            Some((name, shared)) => crowds.share_cells(rows.source, name, &shared),
            None => crowds.count(Rewrite::AggregateBeforeLookups, rows.source, cells),
        }
        let reason =
            "few views look anything up from these rows, so they aggregate first and no kernel need store the rows";
        self.sources.reasons.insert(cells, reason.to_owned());
        let lookups: Vec<_> = aliases.into_iter().zip(keys).collect();
        let filter =
            second_filter.iter().map(|conjunct| self.over_cells(conjunct, rows.source, cells, &lookups)).collect();
        for expr in second.exprs_mut() {
            *expr = self.over_cells(expr, rows.source, cells, &lookups);
        }
        Some(Staged { rows: Rows { source: cells, filter }, aggregate: second, results })
    }

    fn defer_all(&mut self, rows: &Rows, aggregate: &Aggregate) -> Option<(Vec<Fingerprint>, Cut)> {
        let lookups = self.sources.lookups_for(rows.source, &columns_of(rows.filter.iter().chain(aggregate.exprs())));
        let unfiltered = Rows { source: rows.source, filter: Conjuncts::new() };
        let allow = |rewrite| self.sources.context.crowds.allow(rewrite, rows.source);
        let is_shared = !allow(Rewrite::AggregateBeforeLookups);
        if lookups.is_empty()
            || self.slides(rows)
            || self.sources.is_stored(rows.source)
            || self.sources.strategy == Strategy::AlwaysKernel
            // By several keys, nearly each fact might have a cell of its own.
            || is_shared && (lookups.len() > 1 || !allow(Rewrite::ShareCells))
            || !self.sources.is_append_only(&unfiltered, [])
        {
            return None;
        }
        let alias = |index: usize| *self.sources.lookups.get_index(index).expect("it was just found").0;
        let mut aliases: Vec<Fingerprint> = lookups.into_iter().map(alias).collect();
        aliases.sort_unstable();
        let cut = self.cut(rows, aggregate, &aliases, is_shared)?;
        // A column that is grouped by only because it is needed after the lookups may leave one cell for each fact.
        let keys = cut.keys.iter().flatten().filter_map(|key| key.left.as_column()).collect::<Vec<_>>();
        let is_coarse = |(position, expr)| keys.contains(&position) || aggregate.group.contains(expr);
        cut.first.group.iter().enumerate().all(is_coarse).then_some((aliases, cut))
    }

    /// `None` if the aggregate can't be cut before these lookups.
    fn cut(&mut self, rows: &Rows, aggregate: &Aggregate, aliases: &[Fingerprint], is_shared: bool) -> Option<Cut> {
        let keys: Vec<Vec<JoinKey>> = aliases.iter().map(|alias| self.sources.lookups[alias].keys.clone()).collect();
        let is_deferred = |name: Name| self.sources.looked_up(rows.source, name).is_some();
        let is_early = |expr: &Expr| !expr.columns().into_iter().any(is_deferred) && !can_fail(expr);
        let (mut filter, second_filter): (Conjuncts, Conjuncts) = rows.filter.iter().cloned().partition(is_early);
        if self.slides(&Rows { source: rows.source, filter: second_filter.clone() })
            || !keys.iter().flatten().all(|key| is_early(&key.left))
        {
            return None;
        }
        let mut group = IndexSet::new();
        let mut late = |expr: &Expr| grouped_by(expr, &is_early, &mut group);
        let mut over_cells =
            |keys: Vec<JoinKey>| keys.into_iter().map(|key| JoinKey { left: late(&key.left), ..key }).collect();
        let keys = keys.into_iter().map(&mut over_cells).collect();
        let mut second_filter: Conjuncts = second_filter.iter().map(&mut late).collect();
        for expr in aggregate.group.iter().filter(|expr| !is_early(expr)) {
            late(expr);
        }

        // Each call as its part before the lookups, its filter after them, and its argument if that comes after them.
        let mut parts = Vec::new();
        for call in &aggregate.calls {
            let (early, later): (Vec<_>, Vec<_>) = call.filter.iter().flat_map(conjuncts).partition(is_early);
            // An error in a later conjunct depends on the earlier ones being in the same conjunction.
            if !call.function.order().is_empty() || later.iter().any(can_fail) {
                return None;
            }
            let later: Vec<Expr> = later.iter().map(&mut late).collect();
            let late_arg = call.arg.as_ref().filter(|arg| !is_early(arg)).map(&mut late);
            let early = early.into_iter().chain(filter.iter().filter(|_| is_shared).cloned()).collect::<Vec<_>>();
            parts.push((AggregateCall { filter: Expr::all(early), ..call.clone() }, later, late_arg));
        }
        // Grouping takes `-0` for `0`. That is harmless only for what is going to be grouped by anyway.
        if !group.iter().all(|expr| expr.ty.has_one_form()) {
            return None;
        }
        let second_group: Vec<Expr> =
            aggregate.group.iter().map(|expr| grouped_by(expr, &is_early, &mut group)).collect();
        let mut stages = Stages::new([group.len(), second_group.len()]);
        let name = is_shared.then(|| fingerprint(&(rows.source, Vec::from_iter(&group))));
        let mut shared = name.map(|name| self.sources.context.crowds.cells(name)).unwrap_or_default();
        stages.calls[0] = shared.calls;
        if is_shared && !filter.is_empty() {
            // A cell may have only the rows of other views.
            second_filter.insert(stages.has_rows(Expr::all(Vec::from_iter(filter.iter().cloned()))));
        }
        let stage = |(call, filter, arg): (AggregateCall, Vec<Expr>, Option<Expr>)| match arg {
            Some(_) if can_overflow(&call) => None,
            Some(arg) => stages.add_late(&call, arg, filter),
            None if can_overflow(&call) => stages.add_exactly(&call, filter),
            None => stages.add_filtered(&call, filter),
        };
        let results: Vec<Expr> = parts.into_iter().map(stage).collect::<Option<_>>()?;
        // An average is now a quotient, which never fails but would be taken for able to.
        let infallible = |result: Expr| if can_fail(&result) { or_null(result) } else { result };
        let results = results.into_iter().map(infallible).collect();
        let [first, second] = stages.calls;
        shared.calls = first.clone();
        if is_shared {
            shared.filters.insert(filter);
            filter = implied(&shared.filters);
        }
        Some(Cut {
            shared: name.map(|name| (name, shared)),
            filter,
            first: Aggregate { group: group.into_iter().collect(), calls: first },
            second_filter,
            second: Aggregate { group: second_group, calls: second },
            results,
            keys,
        })
    }

    /// Makes the columns of deferred lookups those of the same lookups from the cells.
    fn over_cells(
        &mut self,
        expr: &Expr,
        facts: Fingerprint,
        cells: Fingerprint,
        lookups: &[(Fingerprint, Vec<JoinKey>)],
    ) -> Expr {
        let mut moved = BTreeMap::new();
        for (name, ty) in columns_of([expr]) {
            let Some((alias, inner)) = self.sources.looked_up(facts, name) else { continue };
            let (_, keys) = lookups.iter().find(|lookup| lookup.0 == alias).expect("all lookups are deferred");
            let dimension = self.sources.lookups[&alias].dimension;
            let Source::Dimension { table, .. } = self.sources.sources[&dimension] else {
                unreachable!("it is a dimension")
            };
            let path = self.add_lookup(cells, table, keys.clone());
            moved.insert(name, self.rename_along(&path, dimension, &Expr::column(inner, ty)));
        }
        expr.substitute(&|name, ty| moved.get(&name).cloned().unwrap_or(Expr::column(name, ty)))
    }
}

/// The expression over the cells: its largest parts that can be evaluated early are added to the cells' `group`.
fn grouped_by(expr: &Expr, is_early: &impl Fn(&Expr) -> bool, group: &mut IndexSet<Expr>) -> Expr {
    match &expr.kind {
        _ if expr.columns().is_empty() => expr.clone(),
        _ if is_early(expr) => Expr::column(group.insert_full(expr.clone()).0, expr.ty),
        ExprKind::Call(function, args) => {
            Expr::call(function.clone(), args.iter().map(|arg| grouped_by(arg, is_early, group)).collect(), expr.ty)
        }
        _ => expr.clone(),
    }
}
