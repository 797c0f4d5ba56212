//! How each relational operator derives the frontiers of its output from those of its inputs.
//!
//! The rules follow from what an operator means, and not from how it is computed. To know of no frontier is always safe.

use std::collections::BTreeMap;

use freshet_plan::{
    Aggregate, AggregateFunction, Catalog, Clock, Expr, ExprKind, Frontier, Function, Op, Plan, SortKey, Type, Value,
    Window, WindowCall,
};
use freshet_protocol::{TableId, ViewId};

use crate::joins;
use crate::monotonic::{least, rises_with, solve, through};

/// The frontiers of a relation's columns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontiers {
    /// By position.
    pub columns: BTreeMap<usize, Frontier>,
    /// The relation always has exactly one row, which is computed from `now()`.
    pub(crate) is_clock: bool,
    /// Rows are only ever added, and the greatest value in this column is NULL or at least its frontier.
    pub(crate) leading: Option<usize>,
}

impl FromIterator<(usize, Frontier)> for Frontiers {
    fn from_iter<I: IntoIterator<Item = (usize, Frontier)>>(columns: I) -> Self {
        Self { columns: columns.into_iter().collect(), ..Self::default() }
    }
}

impl Frontiers {
    /// Those of a plan's result.
    pub fn of_plan(catalog: &Catalog, plan: &Plan) -> Self {
        Self::of_plan_knowing(catalog, plan, &mut BTreeMap::new())
    }

    /// Those of the one row whose one column is the greatest event time of a table.
    pub fn of_newest(catalog: &Catalog, table: TableId) -> Self {
        let Self { mut columns, leading, .. } = Self::of_op(catalog, &Op::Table(table), &[], 0);
        leading.and_then(|column| columns.remove(&column)).map(|frontier| (0, frontier)).into_iter().collect()
    }

    fn of_plan_knowing(catalog: &Catalog, plan: &Plan, views: &mut BTreeMap<ViewId, Self>) -> Self {
        let Op::View(id) = plan.op else {
            let inputs = Vec::from_iter(plan.inputs.iter().map(|input| Self::of_plan_knowing(catalog, input, views)));
            let width = plan.inputs.first().map_or(0, |input| input.types.len());
            return Self::of_op(catalog, &plan.op, &Vec::from_iter(&inputs), width);
        };
        if !views.contains_key(&id) {
            // Oldest first, so that a long line of views on views is no deep recursion.
            for (id, plan) in views_behind(catalog, plan) {
                let frontiers = Self::of_plan_knowing(catalog, plan, views);
                views.insert(id, frontiers);
            }
        }
        views.get(&id).cloned().unwrap_or_default()
    }

    /// `width` is the number of columns of the first input.
    pub(crate) fn of_op(catalog: &Catalog, op: &Op, inputs: &[&Self], width: usize) -> Self {
        match op {
            Op::Table(id) => {
                let Some((table, watermark)) = catalog.tables.get(id).and_then(|it| Some((it, it.watermark?))) else {
                    return Self::default();
                };
                let frontier = Frontier::at(Clock::Watermark(*id), table.columns[watermark.column].ty);
                Self {
                    leading: watermark.idle.is_none().then_some(watermark.column),
                    ..Self::from_iter([(watermark.column, frontier)])
                }
            }
            // It retracts the previous epoch's time.
            Op::Now => {
                Self { is_clock: true, ..Self::from_iter([(0, Frontier::at(Clock::PreviousTime, Type::TimestampTz))]) }
            }
            Op::Late(id) if catalog.tables.get(id).is_some_and(|table| table.history.is_some()) => {
                Self::from_iter([(freshet_plan::version::SINCE, Frontier::at(Clock::Time, Type::TimestampTz))])
            }
            Op::Late(_) | Op::View(_) | Op::Values(_) => Self::default(),
            Op::Filter(_) | Op::Unnest(_) => inputs[0].filtered(),
            Op::Project(exprs) => inputs[0].projected(exprs),
            Op::Union => Self::union(inputs),
            Op::Series { start, step, .. } => {
                let rises =
                    matches!(step.kind, ExprKind::Literal(Value::Interval { months: 0.., days: 0.., micros: 0.. }));
                let mut output = inputs[0].filtered();
                output.columns.extend(inputs[0].of_expr(start).filter(|_| rises).map(|frontier| (width, frontier)));
                output
            }
            Op::Join(join) => joins::frontiers(join, [inputs[0], inputs[1]], width),
            Op::AsOf(join) => joins::as_of_frontier(join, [inputs[0], inputs[1]]).into_iter().collect(),
            // A row comes only after its frontier has passed it.
            Op::Closed(_) => Self::default(),
            Op::Nearest(_) => Self::default(),
            Op::Aggregate(aggregate) => inputs[0].aggregated(aggregate),
            Op::TopN(top) => inputs[0].partitioned(&top.partition, top.order.first()),
            Op::Window(window) => inputs[0].windowed(window, width),
        }
    }

    /// The frontier of an expression over these columns.
    pub fn of_expr(&self, expr: &Expr) -> Option<Frontier> {
        if expr.kind == ExprKind::Literal(Value::Null) {
            return Some(Frontier::default());
        }
        through(self.columns.get(&rises_with(expr)?)?, expr)
    }

    pub(crate) fn filtered(&self) -> Self {
        Self::from_iter(self.columns.clone())
    }

    pub(crate) fn projected(&self, exprs: &[Expr]) -> Self {
        Self {
            columns: exprs.iter().enumerate().filter_map(|(at, expr)| Some((at, self.of_expr(expr)?))).collect(),
            is_clock: self.is_clock,
            leading: self.leading.and_then(|column| exprs.iter().position(|expr| expr.as_column() == Some(column))),
        }
    }

    /// Those of the rows of all inputs together.
    pub fn union(inputs: &[&Self]) -> Self {
        let Some((first, others)) = inputs.split_first() else { return Self::default() };
        if others.is_empty() {
            return (*first).clone();
        }
        let common = |(at, own): (&usize, &Frontier)| {
            Some((*at, others.iter().try_fold(own.clone(), |all, other| least(&all, other.columns.get(at)?))?))
        };
        first.columns.iter().filter_map(common).collect()
    }

    pub(crate) fn aggregated(&self, aggregate: &Aggregate) -> Self {
        let mut output = self.projected(&aggregate.group).filtered();
        // The newest time of a whole table is never behind its watermark, and so neither is the value that it retracts.
        for (at, call) in aggregate.calls.iter().enumerate().filter(|_| aggregate.group.is_empty()) {
            if let (AggregateFunction::Max, Some(arg)) = (&call.function, &call.arg)
                && let Some(frontier) = self.of_expr(arg)
                && (frontier.0.is_empty()
                    || call.filter.is_none() && self.leading.is_some_and(|it| arg.as_column() == Some(it)))
            {
                output.columns.insert(at, frontier);
            }
        }
        output
    }

    /// For an operator in which a change affects only its own partition, and there only the rows from itself on in `order`.
    pub(crate) fn partitioned(&self, partition: &[Expr], order: Option<&SortKey>) -> Self {
        let order = order.filter(|key| !key.descending && !key.nulls_first).map(|key| &key.expr);
        partition.iter().chain(order).filter_map(|expr| self.alike_in(expr)).collect()
    }

    /// What is known of the rows that are at or beyond a change in this expression.
    fn alike_in(&self, expr: &Expr) -> Option<(usize, Frontier)> {
        // Rows for which the expression is NULL are alike too, whatever their column has.
        solve(expr, self.of_expr(expr).filter(|_| !joins::hides_errors(expr))?)
    }

    fn windowed(&self, window: &Window, width: usize) -> Self {
        /// The year 10,000, in microseconds. No frontier comes that far.
        const FAR_FUTURE: i64 = 253_402_300_800_000_000;
        let order = window.order.first();
        let looks_only_back = window.calls.iter().all(WindowCall::looks_only_back);
        let mut output = self.partitioned(&window.partition, order.filter(|_| looks_only_back));
        for (at, call) in window.calls.iter().enumerate() {
            // A row changes the next time only of the row before it, from one that is no earlier than its own.
            if let WindowCall::Shift { arg, offset: 1, default } = call
                && order.is_some_and(|key| key.expr == *arg && !key.descending && !key.nulls_first)
                && matches!(default.kind, ExprKind::Literal(Value::Int(FAR_FUTURE..)))
                && matches!(arg.ty, Type::Timestamp | Type::TimestampTz)
            {
                let frontier = self.of_expr(arg).filter(|_| !joins::hides_errors(arg) && arg.as_column().is_some());
                output.columns.extend(frontier.map(|frontier| (width + at, frontier)));
            }
            // A row can change only the sessions that have a row within the gap of it.
            if let (WindowCall::SessionLast { gap_micros }, Some(SortKey { expr: time, .. })) = (call, order) {
                let gap = Expr::literal(Value::Interval { months: 0, days: 0, micros: *gap_micros }, Type::Interval);
                let earliest = Expr::call(Function::Subtract, vec![time.clone(), gap], time.ty);
                output.columns.extend(self.of_expr(&earliest).map(|frontier| (width + at, frontier)));
            }
        }
        output
    }
}

/// The materialized views that a plan reads, directly or through others, with their plans.
fn views_behind<'a>(catalog: &'a Catalog, plan: &'a Plan) -> BTreeMap<ViewId, &'a Plan> {
    let (mut found, mut unvisited) = (BTreeMap::new(), vec![plan]);
    while let Some(plan) = unvisited.pop() {
        unvisited.extend(&plan.inputs);
        if let Op::View(id) = plan.op
            && let Some(view) = catalog.views.get(&id).and_then(|view| view.materialized.as_ref())
            && found.insert(id, &*view.plan).is_none()
        {
            unvisited.push(&view.plan);
        }
    }
    found
}
