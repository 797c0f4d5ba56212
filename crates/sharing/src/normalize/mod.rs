//! Rewrites one plan as a [`Query`]: a filter and expressions over a source that other views are likely to read too.
//!
//! Filters and projections rise as far as they can, and unused columns go. As in PostgreSQL, an expression is then
//! evaluated only for the rows that need it, and only these can make it fail.

mod aggregate;
mod as_of;
mod checks;
mod deferred;
mod inline;
mod join;
mod lookup;
mod pins;
mod sliding;
mod step;
mod top;

use std::borrow::Cow;
use std::collections::BTreeSet;

use freshet_plan::{Catalog, Expr, ExprKind, Fingerprint, Op, Plan, Task, Type, View};
use freshet_protocol::{CatalogVersion, ViewId};
use freshet_scalar::can_fail;

use crate::predicates::{conjuncts, null};
use crate::sources::{Conjuncts, Query, Retention, Rows, Source, Sources};

/// A larger expression is computed once instead of being copied into its readers, where it could grow exponentially.
const INLINED_SIZE_MAX: usize = 200;

/// Positions among a plan's columns.
type Needed = BTreeSet<usize>;

/// Adds a materialized view, after the views that it reads.
pub fn view(sources: &mut Sources, catalog: &Catalog, id: ViewId, view: &View) -> Fingerprint {
    let plan = &view.materialized.as_ref().expect("a materialized view").plan;
    let mut normalizer = Normalizer::new(sources, catalog, view.created);
    let query = normalizer.whole(plan);
    // The errors of an edge are kept with the node that it leads to. A sink stays whatever edge a new plan gives it, so
    // they need a node that is built again when the edge changes.
    let query = if query.exprs().any(can_fail) { normalizer.fence(query) } else { query };
    sources.add(Source::Sink(id, query), false)
}

pub fn query(sources: &mut Sources, catalog: &Catalog, plan: &Plan) -> Fingerprint {
    let mut normalizer = Normalizer::new(sources, catalog, catalog.version);
    let query = normalizer.whole(plan);
    normalizer.fence(query).rows.source
}

struct Normalizer<'a> {
    sources: &'a mut Sources,
    catalog: &'a Catalog,
    version: CatalogVersion,
    /// What is being normalized is below a join that filters can rise above.
    feeds_join: bool,
    /// Sliding windows become lookups. That is switched off below a join that is no lookup.
    lifts_windows: bool,
    checks: Vec<Rows>,
}

impl<'a> Normalizer<'a> {
    fn new(sources: &'a mut Sources, catalog: &'a Catalog, version: CatalogVersion) -> Self {
        Self { sources, catalog, version, feeds_join: false, lifts_windows: true, checks: Vec::new() }
    }

    fn whole(&mut self, plan: &Plan) -> Query {
        let query = self.normalize(plan, &(0..plan.types.len()).collect());
        self.with_checks(query)
    }

    /// The result has all of the plan's columns, but those that are not needed are NULL.
    fn normalize(&mut self, plan: &Plan, needed: &Needed) -> Query {
        let mut query = match &plan.op {
            Op::View(view) if self.is_inlined(*view) => self.inline_view(*view, plan, needed),
            Op::Table(_) | Op::Late(_) | Op::View(_) | Op::Values(_) | Op::Now => self.leaf(&plan.op, &plan.types),
            Op::Filter(predicate) => {
                let mut query = self.normalize(&plan.inputs[0], &(needed | &predicate.columns()));
                let predicate = query.inline(predicate);
                query.rows.filter.extend(conjuncts(&predicate));
                query
            }
            Op::Project(exprs) => {
                let read = needed.iter().flat_map(|&column| exprs[column].columns()).collect();
                let input = self.normalize(&plan.inputs[0], &read);
                Query { columns: exprs.iter().map(|expr| input.inline(expr)).collect(), rows: input.rows }
            }
            Op::Join(join) => self.join(join, &plan.inputs[0], &plan.inputs[1], needed),
            Op::Aggregate(aggregate) => self.lifting_windows(true, |this| this.aggregate(aggregate, plan, needed)),
            Op::Window(_) if needed.range(plan.inputs[0].types.len()..).next().is_none() => {
                let mut query = self.normalize(&plan.inputs[0], needed);
                query.columns.extend(plan.types[query.columns.len()..].iter().copied().map(null));
                query
            }
            Op::AsOf(as_of) => self.as_of(as_of, plan, needed),
            Op::Nearest(nearest) => self.nearest(nearest, plan, needed),
            Op::Union | Op::Series { .. } | Op::Unnest(_) | Op::TopN(_) | Op::Window(_) | Op::Closed(_) => {
                self.step(plan, needed)
            }
        };
        for (position, column) in query.columns.iter_mut().enumerate() {
            if !needed.contains(&position) {
                *column = null(column.ty);
            }
        }
        if query.columns.iter().any(|column| size(column) > INLINED_SIZE_MAX) { self.fence(query) } else { query }
    }

    fn lifting_windows<T>(&mut self, lifts_windows: bool, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.lifts_windows, lifts_windows);
        let result = work(self);
        self.lifts_windows = outer;
        result
    }

    fn leaf(&mut self, op: &Op, types: &[Type]) -> Query {
        let table = if let Op::Table(id) | Op::Late(id) = op { self.catalog.tables.get(id) } else { None };
        let append_only = table.is_some_and(|table| table.key.is_none()) || matches!(op, Op::Values(_));
        let since = (!self.catalog.can_replay(op)).then_some(self.version);
        // The table may have got more columns since the plan was made.
        let columns = table
            .map(|table| if let Op::Late(_) = op { table.side_columns().into() } else { Cow::from(&table.columns) });
        let all_types = columns.map_or_else(|| types.to_vec(), |all| all.iter().map(|column| column.ty).collect());
        let source = Source::Step { task: Task::Op(op.clone()), inputs: Vec::new(), types: all_types, since };
        let source = self.sources.add(source, append_only);
        if let (Op::Table(id), Some(table)) = (op, table) {
            if let Some(key) = &table.key {
                let typed = || key.iter().map(|column| (*column, table.columns[*column].ty)).collect();
                self.sources.primary_keys.entry(source).or_insert_with(typed);
            } else if table.retention.is_some() {
                self.sources.retentions.insert(source, Retention { table: *id, as_of: since.unwrap_or_default() });
            }
        }
        Query::of(source, types, 0..types.len())
    }

    /// The same query, computed by a node of its own so that nothing moves into or out of it.
    fn fence(&mut self, query: Query) -> Query {
        let append_only = self.sources.is_append_only(&query.rows, &query.columns);
        self.through(Task::Op(Op::Union), query, append_only)
    }

    /// The output of a task that yields some of the query's rows.
    fn through(&mut self, task: Task, query: Query, append_only: bool) -> Query {
        let types = query.types();
        let source = Source::Step { task, inputs: vec![query], types: types.clone(), since: None };
        Query::of(self.sources.add(source, append_only), &types, 0..types.len())
    }
}

impl Query {
    /// All rows of a source whose columns are, in order, the `kept` ones of `types`.
    fn of(source: Fingerprint, types: &[Type], kept: impl IntoIterator<Item = usize>) -> Self {
        let mut columns: Vec<Expr> = types.iter().copied().map(null).collect();
        for (name, position) in kept.into_iter().enumerate() {
            columns[position] = Expr::column(name, types[position]);
        }
        Self { rows: Rows { source, filter: Conjuncts::new() }, columns }
    }

    /// An expression over its columns, as one over its source.
    fn inline(&self, expr: &Expr) -> Expr {
        expr.substitute(&|position, _| self.columns[position].clone())
    }

    fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.rows.filter.iter().chain(&self.columns)
    }

    pub fn types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.ty).collect()
    }
}

fn size(expr: &Expr) -> usize {
    if let ExprKind::Call(_, args) = &expr.kind { 1 + args.iter().map(size).sum::<usize>() } else { 1 }
}
