//! Turns a sliding window into a lookup and a filter, so that views with any window or none share their other lookups.
//!
//! `at > now() - '5 minutes'` and `at > (SELECT max(at) FROM t) - '5 minutes'` arrive here as semi joins with a single
//! row. Left as they are, each length of window would be a source of its own, with its own copy of the facts and of every
//! join above it.
//!
//! Whether a window is turned depends on its own view alone, since it decides for which rows a bound can fail.

use freshet_bounds::Frontiers;
use freshet_plan::kernel::Strategy;
use freshet_plan::{
    Aggregate, Clock, Comparison, Counting, Expr, ExprKind, Function, Join, JoinKey, JoinKind, Op, Plan, Task, Type,
    Value,
};
use freshet_protocol::TableId;
use freshet_scalar::calendar::{DAY, EARLIEST_TIMESTAMP};
use freshet_scalar::{can_fail, can_overflow, is_tame};

use super::Normalizer;
use super::checks::never;
use super::join::inline_keys;
use crate::predicates::{null, or_null};
use crate::sources::{Lookup, Query, Rows, Source, Window, columns_of};

/// How many rows a relation is known to have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cardinality {
    ExactlyOne,
    AtMostOne,
}

impl Normalizer<'_> {
    /// The left rows that are in the window, if this join is one. `facts` and `bound` are the plans of its sides.
    pub(super) fn sliding_window(
        &mut self,
        join: &Join,
        left: &Query,
        right: &Query,
        [facts, bound]: [&Plan; 2],
    ) -> Option<Query> {
        if !self.lifts_windows
            || self.sources.strategy == Strategy::NeverKernel
            || join.kind != JoinKind::Semi
            || !join.keys.iter().all(is_period)
        {
            return None;
        }
        let cardinality = self.cardinality(bound)?;
        // A kernel forgets only facts that are never retracted. A join forgets any, such as the groups of closed windows.
        if !self.sources.is_append_only(&Rows { source: left.rows.source, filter: Default::default() }, [])
            && Frontiers::of_plan(self.catalog, facts).columns.values().any(|frontier| !frontier.0.is_empty())
        {
            return None;
        }
        let is_now = matches!(self.sources.sources[&right.rows.source], Source::Step { task: Task::Op(Op::Now), .. });
        let comparisons =
            join.condition.iter().flat_map(Expr::conjuncts).map(|conjunct| comparison(conjunct, left, right, is_now));
        let mut comparisons: Vec<(Expr, Comparison, Expr)> = comparisons.collect::<Option<_>>()?;
        for JoinKey { left, right, .. } in inline_keys(join, left, right) {
            comparisons.extend([Comparison::GtEq, Comparison::LtEq].map(|end| (left.clone(), end, right.clone())));
        }
        let term = comparisons.first()?.0.clone();
        let bounds = || comparisons.iter().map(|(.., bound)| bound);
        let read = columns_of(bounds());
        // The star join takes a missing row for a row of NULLs.
        let is_null_without_row =
            |bound: &Expr| matches!(freshet_scalar::constant(&bound.substitute(&|_, ty| null(ty))), Ok(Value::Null));
        if comparisons.iter().any(|(other, ..)| *other != term)
            || bounds().chain([&term]).any(|side| side.columns().is_empty())
            || (can_fail(&term) && cardinality == Cardinality::AtMostOne)
            || !self.sources.lookups_for(left.rows.source, &columns_of([&term])).is_empty()
            || (cardinality == Cardinality::AtMostOne && !bounds().all(is_null_without_row))
        {
            return None;
        }
        let columns: Vec<Expr> = read.iter().map(|(name, ty)| Expr::column(*name, *ty)).collect();
        if !self.is_plain(&right.rows, &columns) {
            return None;
        }

        // The window takes NULL for a term that fails. The view computes it once more, for the sake of its errors.
        let term = if can_fail(&term) {
            let mut rows = left.rows.clone();
            rows.filter.insert(never(term.clone()));
            self.checks.push(rows);
            or_null(term)
        } else {
            term
        };
        let window = Window {
            term: term.clone(),
            is_clock: is_now && right.rows.filter.is_empty(),
            newest_of: self.newest_of(bound),
        };
        let dimension = self.fence(Query { rows: right.rows.clone(), columns }).rows.source;
        let alias = self.sources.add_lookup(Lookup::window(left.rows.source, dimension, window));
        let mut query = left.clone();
        for (_, comparison, bound) in &comparisons {
            let mut placed = self.sources.rename(alias, &bound.remap(&|name| read.range(..name).count()));
            if can_fail(bound) {
                placed = or_null(placed);
                if !is_now || fails_for_ordinary_times(bound) {
                    self.check_bound(&left.rows, &right.rows, bound);
                }
            }
            query.rows.filter.insert(Expr::call(
                Function::Compare(*comparison),
                vec![term.clone(), placed],
                Type::Bool,
            ));
        }
        Some(query)
    }

    /// The table whose greatest event time is all that the plan reads, if its watermark stays behind that.
    fn newest_of(&self, plan: &Plan) -> Option<TableId> {
        match &plan.op {
            Op::Project(_) | Op::Filter(_) => self.newest_of(&plan.inputs[0]),
            Op::Aggregate(_) if plan.types.len() == 1 => {
                match Frontiers::of_plan(self.catalog, plan).columns.get(&0)?.clocks().next()? {
                    Clock::Watermark(table) => Some(table),
                    Clock::Time | Clock::PreviousTime => None,
                }
            }
            _ => None,
        }
    }

    /// Makes the view fail while the bound does and any fact reaches it, since its window or join takes NULL for such a bound.
    pub(super) fn check_bound(&mut self, facts: &Rows, dimension: &Rows, bound: &Expr) {
        // A condition that can fail must not do so here for a fact that has left the window.
        let mut facts = facts.clone();
        facts.filter.retain(|conjunct| !can_fail(conjunct));
        let any_fact = self.plain_totals(facts, Aggregate { group: vec![null(bound.ty)], calls: Vec::new() });
        let left = Query::of(any_fact, &[bound.ty], [0]);
        let right = Query { rows: dimension.clone(), columns: vec![bound.clone()] };
        let sides = vec![Expr::column(0, bound.ty), Expr::column(1, bound.ty)];
        let condition = Some(never(Expr::call(Function::Compare(Comparison::Lt), sides, Type::Bool)));
        let check = self.general(&Join { kind: JoinKind::Semi, keys: Vec::new(), condition }, left, right);
        self.checks.push(check.rows);
    }

    /// Whether a query's filter has a sliding window.
    pub(super) fn slides(&self, rows: &Rows) -> bool {
        let lookups = self.sources.lookups_for(rows.source, &columns_of(&rows.filter));
        lookups.into_iter().any(|index| self.sources.lookups[index].window.is_some())
    }

    /// `None` if it may have several rows.
    pub(super) fn cardinality(&self, plan: &Plan) -> Option<Cardinality> {
        match &plan.op {
            Op::Now => Some(Cardinality::ExactlyOne),
            Op::Aggregate(aggregate) if aggregate.group.is_empty() => Some(Cardinality::ExactlyOne),
            Op::Project(_) => self.cardinality(&plan.inputs[0]),
            Op::TopN(top) if top.partition.is_empty() && top.limit == Some(1) => {
                (top.counting == Counting::Rows).then_some(Cardinality::AtMostOne)
            }
            Op::Filter(condition) => {
                let is_single =
                    self.cardinality(&plan.inputs[0]).is_some() || self.picks_one_key(condition, &plan.inputs[0]);
                is_single.then_some(Cardinality::AtMostOne)
            }
            _ => None,
        }
    }

    /// Whether the condition equates the whole key of a keyed table to constants.
    fn picks_one_key(&self, condition: &Expr, input: &Plan) -> bool {
        let Op::Table(table) = &input.op else { return false };
        let is_picked = |column: &usize| {
            condition.conjuncts().into_iter().any(|conjunct| match &conjunct.kind {
                ExprKind::Call(Function::Compare(Comparison::Eq), sides) => {
                    sides[0].as_column() == Some(*column) && matches!(sides[1].kind, ExprKind::Literal(_))
                }
                _ => false,
            })
        };
        self.catalog.tables.get(table).and_then(|table| table.key.as_ref()).is_some_and(|key| key.iter().all(is_picked))
    }

    /// Whether these expressions over these rows are computed without any lookup, and without anything that can fail.
    ///
    /// A window's dimension feeds a star join that other views share. So it must not read a star join in turn, and it must
    /// have no errors to pass on to those views.
    fn is_plain<'e>(&self, rows: &'e Rows, exprs: impl IntoIterator<Item = &'e Expr>) -> bool {
        let exprs: Vec<&Expr> = rows.filter.iter().chain(exprs).collect();
        if exprs.iter().any(|expr| can_fail(expr))
            || !self.sources.lookups_for(rows.source, &columns_of(exprs)).is_empty()
        {
            return false;
        }
        let are_plain = |inputs: &[Query]| inputs.iter().all(|input| self.is_plain(&input.rows, &input.columns));
        match &self.sources.sources[&rows.source] {
            Source::Step { task: Task::Op(Op::Table(_) | Op::Values(_) | Op::Now), .. } => true,
            Source::Step { task: Task::Op(Op::TopN(top)) | Task::Shortlist(top), inputs, .. } => {
                top.order.iter().all(|key| !can_fail(&key.expr)) && top.partition.is_empty() && are_plain(inputs)
            }
            Source::Aggregate { parts, ranking, .. } => {
                let is_plain = |(rows, part): &(Rows, Aggregate)| {
                    !part.calls.iter().any(can_overflow) && self.is_plain(rows, part.exprs())
                };
                ranking.is_none() && parts.iter().all(is_plain)
            }
            _ => false,
        }
    }
}

/// An inequality between the two sides of a join, as the left side's term, the comparison and the right side's bound.
fn comparison(conjunct: &Expr, left: &Query, right: &Query, is_now: bool) -> Option<(Expr, Comparison, Expr)> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
    let width = left.columns.len();
    if matches!(comparison, Comparison::Eq | Comparison::NotEq) || !super::join::compares_sides(conjunct, width) {
        return None;
    }
    let (term, comparison, bound) = if sides[0].columns().iter().all(|column| *column < width) {
        (&sides[0], *comparison, &sides[1])
    } else {
        (&sides[1], comparison.flipped(), &sides[0])
    };
    let (term, bound) = unshifted(left.inline(term), right.inline(&bound.remap(&|column| column - width)), is_now);
    Some((term, comparison, bound))
}

/// Whether it asks for the rows of one period, as `day = current_date` does. That is a window whose two bounds are equal.
///
/// Other keys are no windows, since a bound that jumps has all facts between its old and its new value replayed.
fn is_period(key: &JoinKey) -> bool {
    !key.nulls_equal && matches!(key.left.ty, Type::Timestamp | Type::TimestampTz | Type::Date)
}

/// Turns the two sides of `at + '1 hour' > now()` into those of `at > now() - '1 hour'`, so that all lengths have one term.
///
/// `is_now` says that the bound is computed from `now()`, and so is far from the earliest timestamp.
fn unshifted(term: Expr, bound: Expr, is_now: bool) -> (Expr, Expr) {
    let (opposite, sign, args) = match &term.kind {
        ExprKind::Call(Function::Add, args) => (Function::Subtract, 1, args),
        ExprKind::Call(Function::Subtract, args) => (Function::Add, -1, args),
        _ => return (term, bound),
    };
    // Months differ in length, and a time of day wraps around at midnight, so those shifts can't be undone.
    let ExprKind::Literal(Value::Interval { months: 0, days, micros }) = args[1].kind else { return (term, bound) };
    let is_timestamp = matches!(term.ty, Type::Timestamp | Type::TimestampTz);
    if !is_timestamp || args[0].ty != term.ty || bound.ty != term.ty || fails_for_ordinary_times(&term) {
        return (term, bound);
    }
    let shifted_back = Expr::call(opposite, vec![bound.clone(), args[1].clone()], term.ty);
    let shift = sign * (i64::from(days) * DAY + micros);
    if is_now || shift <= 0 {
        return (args[0].clone(), shifted_back);
    }
    // Programs write the earliest timestamp to mean "never", and shifting that back would fail. Such a bound is before
    // every shifted term, so it becomes a value that is before every finite timestamp. `-infinity` stays as it is.
    let after_earliest = |micros| Expr::literal(Value::Int(EARLIEST_TIMESTAMP + micros), term.ty);
    let is_too_early =
        Expr::call(Function::Compare(Comparison::Lt), vec![bound.clone(), after_earliest(shift)], Type::Bool);
    let too_early = Expr::call(Function::Named("least".to_owned()), vec![bound, after_earliest(-1)], term.ty);
    (args[0].clone(), Expr::call(Function::Case, vec![is_too_early, too_early, shifted_back], term.ty))
}

/// As [`can_fail`], if the expression's timestamps are far from the first and the last that there is, as `now()` is.
fn fails_for_ordinary_times(expr: &Expr) -> bool {
    const CENTURY_DAYS: u32 = 36_500;
    let is_short = |span: &Expr| {
        matches!(span.kind, ExprKind::Literal(Value::Interval { months: -1200..=1200, days, micros })
            if days.unsigned_abs() <= CENTURY_DAYS && (micros / DAY).unsigned_abs() <= CENTURY_DAYS.into())
    };
    match &expr.kind {
        ExprKind::Call(Function::Add | Function::Subtract, args)
            if matches!(expr.ty, Type::Timestamp | Type::TimestampTz) && args.iter().any(is_short) =>
        {
            args.iter().any(fails_for_ordinary_times)
        }
        ExprKind::Call(Function::Named(name), args)
            if is_tame(expr) && (name != "add in zone" || is_short(&args[1])) =>
        {
            args.iter().any(fails_for_ordinary_times)
        }
        _ => can_fail(expr),
    }
}
