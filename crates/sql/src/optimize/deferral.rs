//! Defers the errors of a subquery's own rows to the outer rows that ask for them.
//!
//! A subquery is computed for all values of its outer variables at once, and even if no outer row reaches it. So each
//! expression in it that can fail yields NULL instead, and its error becomes a value, by [`Function::Catch`]. That value
//! is raised where the subquery's result is read, under the `CASE` or `TRY` of that place.
//!
//! The errors of the topmost projections and aggregate travel as more columns of the subquery's one row. Any other
//! operator gets a [`Witness`]: a second, correlated relation of only the rows that fail in it.
//!
//! An operator's own errors, such as the overflow of a sum, are first turned into those of an expression.
//!
//! A witness copies the subqueries below it with their own witnesses, which can double the plan at each level of nesting.
//! A statement that grows too large that way is planned again, and then each witness is kept only by the relation that
//! raises its error. If it is still too large, its rows [`carry`] their errors instead. See [`Deferring`].

mod carry;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{
    AggregateCall, AggregateFunction, Bound, Catalog, Comparison, Expr, ExprKind, Frame, Function, JoinKind, Op,
    Relation, Type, WindowCall,
};
use freshet_scalar::{Code, Error, as_caught, binary, can_fail, can_overflow, fold, is_tame};

use super::check_size;
use super::differences::separate;
use super::trim::{JoinOrder, trim};
use crate::Result;
use crate::rel::exprs::{
    aggregate, and, args, bigint, boolean, compare, if_else, integer, is_not_null, is_null, is_over, null, or, or_null,
    reads_any, replace, text,
};
use crate::rel::{Context, Deferring, Ids, Rel, Var, ids, op_exprs};

pub struct Deferral<'a> {
    context: &'a Context<'a>,
    /// Under `TRY` all errors are deferred, also those that [`Self::is_deferred`] would leave in place.
    is_trying: bool,
    outer: Ids,
    /// What the errors' messages call each variable.
    names: BTreeMap<usize, String>,
    /// The columns of `now()`, of uncorrelated scalar subqueries and of tables that hold the time.
    moving: Ids,
    reads_watermark: bool,
    /// For each conjunct that raises the errors which rows have carried, the columns that mean nothing in those rows.
    lost: RefCell<BTreeMap<Expr, Ids>>,
    /// The witnesses that no operator has to pass on, since their errors count for each outer row.
    general: RefCell<Vec<Witness>>,
    /// The errors of a lateral side's keys that belong to the left row of a join further up, which will carry them.
    lateral: RefCell<Vec<Expr>>,
}

/// What a subquery needs once its errors are deferred.
pub struct Deferred {
    /// A relation of one row, to be joined like the subquery itself.
    pub witness: Option<Rel>,
    /// Fails if the subquery would have, and is NULL otherwise.
    pub raise: Expr,
}

/// How many rows a subquery can have.
#[derive(Clone, Copy, PartialEq)]
pub enum Rows {
    AtMostOne,
    Many,
}

/// Some rows on their way up through the subquery, which have failed.
struct Witness {
    rel: Rel,
    /// The error, or NULL for a row that has none after all.
    error: Expr,
    /// The columns by which an operator further up can tell that the row is of no consequence.
    known: Ids,
}

/// Defers the errors of each lateral subquery that is more than a join, which PostgreSQL runs once for each outer row.
/// Unlike the binder, this can tell which of its columns are read.
pub fn defer_lateral_errors(context: &Context, mut rel: Rel) -> Result<Rel> {
    rel.inputs = rel.inputs.into_iter().map(|input| defer_lateral_errors(context, input)).collect::<Result<_>>()?;
    let is_unconditional = rel.conjuncts().is_empty();
    let (Some(kind @ (JoinKind::Inner | JoinKind::Left)), [left, right]) = (rel.join_kind(), &mut rel.inputs[..])
    else {
        return Ok(rel);
    };
    let (outer, mut rows) = (right.free(), &*right);
    while matches!(rows.op, Op::Project(_) | Op::Filter(_)) {
        rows = &rows.inputs[0];
    }
    let blocking = |rel: &Rel| match rel.op {
        Op::Aggregate(_) | Op::TopN(_) | Op::Window(_) | Op::Union => 1,
        Op::Series { .. } | Op::Unnest(_) => usize::from(!rel.inputs[0].is_unit()),
        _ => 0,
    };
    if rows.sum(&blocking) == 0 || rows.free().is_disjoint(&left.ids()) {
        return Ok(rel);
    }
    if context.deferring == Deferring::InRows {
        return carry::carry_out_of_lateral(context, rel);
    }
    let mut rows = right;
    while is_unconditional && is_computed_late(rows, kind) {
        rows = &mut rows.inputs[0];
    }
    while is_harmless(rows) {
        rows = &mut rows.inputs[0];
    }
    let mut deferral = Deferral::new(context, false, outer, BTreeMap::new());
    deferral.name_columns(left);
    let mut softened = rows.clone();
    softened.settle_ties(context);
    if let Some(Deferred { witness: Some(witness), raise }) = deferral.defer(&mut softened, rows.ids(), Rows::Many)? {
        *rows = softened;
        // A filter would not do, since its errors count only for the rows that find a match in the subquery.
        left.update(|left| left.join(JoinKind::Anti, witness.filter(vec![is_not_null(raise)]), Vec::new()));
    }
    Ok(rel)
}

/// Whether it is the select list of a top-N, and is computed only above its join, for the rows that have asked for it. Its
/// witness would have to build that top-N again.
fn is_computed_late(rel: &Rel, kind: JoinKind) -> bool {
    let Op::Project(exprs) = &rel.op else { return false };
    let is_late = |expr: &Expr| {
        let is_small = crate::rel::exprs::size(expr) <= crate::limits::INLINED_NODES_MAX / 4;
        !can_fail(expr)
            || is_small && (kind == JoinKind::Inner || crate::rel::is_null_without_row(expr, &expr.columns()))
    };
    matches!(rel.inputs[0].op, Op::TopN(_)) && exprs.iter().all(is_late)
}

/// Whether the topmost operator is a filter or a projection that can't fail.
fn is_harmless(rel: &Rel) -> bool {
    matches!(rel.op, Op::Project(_) | Op::Filter(_)) && !rel.exprs().into_iter().any(can_fail)
}

impl<'a> Deferral<'a> {
    pub fn new(context: &'a Context<'a>, is_trying: bool, outer: Ids, names: BTreeMap<usize, String>) -> Self {
        let (lost, general, lateral) = Default::default();
        Self { context, is_trying, outer, names, moving: Ids::new(), reads_watermark: false, lost, general, lateral }
    }

    /// Changes `rel`, of which only the `results` are read. `None` if nothing in it can fail.
    pub fn defer(self, rel: &mut Rel, results: Ids, rows: Rows) -> Result<Option<Deferred>> {
        // The binder calls this in the session's zone, and the optimizer's rules hold only in UTC.
        freshet_scalar::in_time_zone(freshet_scalar::Zone::utc(), || self.defer_in_utc(rel, results, rows))
    }

    fn defer_in_utc(mut self, rel: &mut Rel, results: Ids, rows: Rows) -> Result<Option<Deferred>> {
        if self.context.is_frugal() {
            rel.settle_ties(self.context);
        }
        self.name_columns(rel);
        let read = rel.all_exprs_mut().into_iter().flat_map(|expr| expr.columns()).chain(results.clone()).collect();
        self.find_clocks(rel, &read);
        self.express_errors(rel)?;
        let mut errors = Vec::new();
        if self.context.deferring == Deferring::InRows {
            errors.extend(self.carry_errors(rel, &results, rows)?);
        }
        let needed = results.iter().copied().chain(errors.iter().flat_map(Expr::columns)).collect();
        let mut witnesses = match rows {
            Rows::AtMostOne => self.add_columns(rel, needed, &mut errors)?,
            Rows::Many => self.soften(rel, needed)?,
        };
        for mut witness in self.general.take() {
            // What else fails among its rows is raised by other witnesses.
            self.soften(&mut witness.rel, witness.error.columns())?;
            witnesses.push(witness);
        }
        let trimmed =
            |rel, needed| if self.context.is_frugal() { trim(self.context, JoinOrder::Open, rel, needed) } else { rel };
        rel.update(|rel| trimmed(rel, results.into_iter().chain(errors.iter().flat_map(Expr::columns)).collect()));
        let witness = (!witnesses.is_empty()).then(|| {
            let error = self.context.var(Type::Text);
            let rel = Rel::union(vec![error], witnesses.into_iter().map(|it| (it.rel, vec![it.error])).collect());
            let all = self.summarize(Witness { rel, error: error.expr(), known: Ids::new() }, Vec::new());
            trimmed(all.rel, errors.insert_mut(0, all.error).columns())
        });
        [rel as &Rel].into_iter().chain(&witness).try_for_each(|rel| check_size(self.context, rel))?;
        Ok(first_of(errors)
            .map(|error| Deferred { witness, raise: Expr::call(Function::Raise, vec![error], Type::Bool) }))
    }

    fn name_columns(&mut self, rel: &Rel) {
        rel.inputs.iter().for_each(|input| self.name_columns(input));
        let (catalog, describe) = (self.context.catalog, |expr: &Expr| self.describe(expr));
        let call = |call: &AggregateCall| self.describe_call(call);
        let names: Vec<String> = match &rel.op {
            Op::Late(id) => catalog.tables[id].side_columns().into_iter().map(|it| it.name).collect(),
            Op::Table(id) => catalog.tables[id].columns.iter().map(|it| it.name.clone()).collect(),
            Op::View(id) => catalog.views[id].columns.iter().map(|it| it.name.clone()).collect(),
            Op::Project(exprs) => exprs.iter().map(describe).collect(),
            Op::Aggregate(it) => it.group.iter().map(describe).chain(it.calls.iter().map(call)).collect(),
            _ => Vec::new(),
        };
        self.names.extend(rel.defines.iter().map(|var| var.id).zip(names));
    }

    /// `read` are the columns that the subquery reads.
    fn find_clocks(&mut self, rel: &Rel, read: &Ids) {
        rel.inputs.iter().for_each(|input| self.find_clocks(input, read));
        let (catalog, used) = (self.context.catalog, &ids(&rel.defines) & read);
        let is_clock = match rel.op {
            Op::Table(id) => {
                self.reads_watermark |= has_watermark(catalog, Relation::Table(id));
                // Nothing selects among the rows of such a table, so any outer row asks for all of them.
                catalog.tables[&id].key.is_some() && used.len() == 1
            }
            Op::View(id) => {
                self.reads_watermark |= has_watermark(catalog, Relation::View(id));
                false
            }
            _ => rel.defines.iter().any(|var| is_time(var.ty)) && rel.has_exactly_one_row() && rel.free().is_empty(),
        };
        self.moving.extend(used.into_iter().filter(|_| is_clock));
    }

    /// Makes expressions raise the errors that aggregates and series would raise themselves.
    fn express_errors(&self, rel: &mut Rel) -> Result<()> {
        rel.inputs.iter_mut().try_for_each(|input| self.express_errors(input))?;
        let fail_if = |condition: Expr, error: Error, name: String, result: Expr| {
            let error = if_else(condition, text(as_caught(&error, &name, "")), null(Type::Text));
            if_else(Expr::call(Function::Raise, vec![error], Type::Bool), null(result.ty), result)
        };
        if let Op::Series { start, stop, step } = &mut rel.op {
            let is_zero = binary("=", step.clone(), text("0"))?;
            if fold(is_zero.clone()) != boolean(false) && !is_over(step, &self.outer) {
                let is_called = and(vec![is_zero, is_not_null(start.clone()), is_not_null(stop.clone())]);
                let error = Code::InvalidParameter.error("step size cannot equal zero");
                *step = fail_if(is_called, error, self.describe(step), step.clone());
            }
        }
        let calls: Vec<(usize, &mut AggregateCall, Option<Frame>)> = match &mut rel.op {
            Op::Aggregate(it) => (it.group.len()..).zip(&mut it.calls).map(|(at, call)| (at, call, None)).collect(),
            Op::Window(window) => {
                let calls = window.calls.iter_mut().enumerate().filter_map(|(at, call)| match call {
                    WindowCall::Aggregate(call, frame) => Some((at, call, Some(frame.clone()))),
                    _ => None,
                });
                calls.collect()
            }
            _ => return Ok(()),
        };
        let (mut counts, mut results) = (Vec::new(), Vec::new());
        for (at, call, frame) in calls {
            let Some(values_min) = values_to_overflow(call) else { continue };
            let (or_null, count) = (self.context.var(call.ty), self.context.var(Type::Int8));
            let has_result = compare(count.expr(), Comparison::GtEq, bigint(values_min));
            let has_overflowed = and(vec![is_null(or_null.expr()), has_result]);
            let result = fail_if(has_overflowed, overflow(call.ty), self.describe_call(call), or_null.expr());
            results.push((std::mem::replace(&mut rel.defines[at], or_null), result));
            rel.defines.push(count);
            counts.push((AggregateCall { function: AggregateFunction::Count, ty: Type::Int8, ..call.clone() }, frame));
            call.function = AggregateFunction::OrNull(call.function.clone().into());
        }
        for (count, frame) in counts {
            match (&mut rel.op, frame) {
                (Op::Window(window), Some(frame)) => window.calls.push(WindowCall::Aggregate(count, frame)),
                (Op::Aggregate(aggregate), _) => aggregate.calls.push(count),
                _ => unreachable!("it is one of the two"),
            }
        }
        rel.update(|rel| rel.map(results));
        Ok(())
    }

    fn describe_call(&self, call: &AggregateCall) -> String {
        let arg = call.arg.as_ref().map_or("*".into(), |arg| self.describe(arg));
        format!("{}({arg})", format!("{:?}", call.function).to_lowercase())
    }

    fn describe(&self, expr: &Expr) -> String {
        const CHARS_MAX: usize = 200;
        let name = |id| self.names.get(&id).map_or("?".into(), String::clone);
        freshet_scalar::text::expression(expr, &name).chars().take(CHARS_MAX).collect()
    }

    /// What depends on the outer row alone is left to the binder's guards. A bound such as `now() - '1 hour'` belongs to no
    /// row, and its witness would store all rows that a sliding window drops.
    fn is_deferred(&self, expr: &Expr, is_topmost: bool) -> bool {
        let is_bound = || !is_topmost && is_over(expr, &self.moving) && is_shifted_time(expr);
        let is_spatial = || !can_fail(&super::nearest::without_spatial_calls(expr, &self.outer));
        can_fail(expr) && (self.is_trying || !is_over(expr, &self.outer) && !is_bound() && !is_spatial())
    }

    /// The expression, but NULL where it fails.
    fn softened(&self, expr: &Expr) -> Expr {
        or_null(if self.context.is_frugal() { without_raises(expr) } else { expr.clone() })
    }

    fn catch(&self, expr: &Expr, is_topmost: bool) -> Option<Expr> {
        let catch = || {
            self.context.has_deferred.set(true);
            Expr::call(Function::Catch, vec![expr.clone(), text(self.describe(expr))], Type::Text)
        };
        self.is_deferred(expr, is_topmost).then(catch)
    }

    /// A conjunct that does not fail, and its error. The sides of a comparison are taken one by one, so that it can still
    /// be a join's key.
    fn split(&self, conjunct: &Expr) -> (Expr, Option<Expr>) {
        let separated = self.separated(conjunct);
        let conjunct = separated.as_ref().unwrap_or(conjunct);
        let ExprKind::Call(function @ (Function::Compare(_) | Function::IsNotDistinctFrom), _) = &conjunct.kind else {
            let error = self.catch(conjunct, false);
            return (if error.is_some() { self.softened(conjunct) } else { conjunct.clone() }, error);
        };
        let (mut sides, mut errors) = (args(conjunct).to_vec(), Vec::new());
        // A join computes its bounds for every row. If a watermark lets it drop those rows, a witness must not keep them.
        let may_expire = self.reads_watermark && !self.is_trying && sides.iter().all(|side| !side.columns().is_empty());
        let is_bound = |side: &Expr| may_expire && side.columns().len() == 1 && is_shifted_time(side);
        for side in sides.iter_mut().filter(|side| !is_over(side, &self.outer) && !is_bound(side)) {
            if let Some(error) = self.catch(side, false) {
                errors.push(error);
                *side = self.softened(side);
            }
        }
        (Expr::call(function.clone(), sides, Type::Bool), first_of(errors))
    }

    /// `now() - at < '1 hour'` as `at > now() - '1 hour'`, as a join would have it. If it can, it shifts a time that is not
    /// the row's own.
    fn separated(&self, conjunct: &Expr) -> Option<Expr> {
        args(conjunct).first().filter(|side| side.ty == Type::Interval && !self.is_trying)?;
        let columns = conjunct.columns();
        let shared = &columns & &(&self.moving | &self.outer);
        let mut shifted = [shared].into_iter().chain(columns.iter().map(|id| Ids::from([*id])));
        shifted.find_map(|shifted| separate(conjunct, &(&columns - &shifted), &shifted))
    }

    /// True where the conjunct is true or fails.
    fn may_hold(&self, conjunct: &Expr) -> Expr {
        // PostgreSQL, too, tests a condition with a subquery after the others.
        if self.context.is_frugal() && without_raises(conjunct) != *conjunct {
            return boolean(true);
        }
        let (softened, error) = self.split(conjunct);
        or(error.map(is_not_null).into_iter().chain([softened]).collect())
    }

    /// Makes the expressions of an operator without a condition yield NULL where they fail, and returns a row's error.
    /// Adds to `needed` what the operator reads for those columns.
    fn soften_exprs(&self, rel: &mut Rel, needed: &mut Ids, is_topmost: bool) -> Option<Expr> {
        let read = evaluated(rel, needed);
        needed.extend(read.iter().flat_map(|(_, expr)| expr.columns()));
        let catch = |(filter, expr): &(Option<Expr>, Expr)| {
            let error = self.catch(expr, is_topmost)?;
            Some(filter.iter().fold(error, |error, it| if_else(or_null(it.clone()), error, null(Type::Text))))
        };
        let error = first_of(read.iter().filter_map(catch).collect())?;
        let soften = |expr: &Expr| if self.is_deferred(expr, is_topmost) { self.softened(expr) } else { expr.clone() };
        // The limits of a frame are NULL exactly where its sort key is.
        let key =
            if let Op::Window(window) = &rel.op { window.order.first().map(|key| key.expr.clone()) } else { None };
        let with_key =
            |limit: &mut Expr| replace(limit, &mut |part| (Some(part) == key.as_ref()).then(|| soften(part)));
        let limits: Vec<Expr> = frame_limits(&mut rel.op).into_iter().map(with_key).collect();
        rel.exprs_mut().into_iter().for_each(|expr| *expr = soften(expr));
        frame_limits(&mut rel.op).into_iter().zip(limits).for_each(|(limit, softened)| *limit = softened);
        Some(error)
    }

    /// As [`Self::soften`], for a relation of at most one row. The errors that it can keep in that row go to `errors`.
    fn add_columns(&self, rel: &mut Rel, mut needed: Ids, errors: &mut Vec<Expr>) -> Result<Vec<Witness>> {
        let is_total = matches!(&rel.op, Op::Aggregate(aggregate) if aggregate.group.is_empty());
        if !is_total && !matches!(rel.op, Op::Project(_)) {
            return self.soften(rel, needed);
        }
        if let Some(error) = self.soften_exprs(rel, &mut needed, true) {
            errors.insert(0, rel.defines.push_mut(self.context.var(Type::Text)).expr());
            match &mut rel.op {
                Op::Aggregate(total) => total.calls.push(aggregate(AggregateFunction::Min, error)),
                Op::Project(exprs) => exprs.push(error),
                _ => unreachable!("it is one of the two"),
            }
        }
        let input = &mut rel.inputs[0];
        if is_total { self.soften(input, needed) } else { self.add_columns(input, needed, errors) }
    }

    /// Makes what can fail in `rel` yield NULL, and returns the witnesses of those errors.
    fn soften(&self, rel: &mut Rel, mut needed: Ids) -> Result<Vec<Witness>> {
        match rel.op {
            Op::Join(_) => return self.soften_join(rel, needed),
            Op::Filter(_) => {
                let conjuncts = rel.conjuncts();
                needed.extend(rel.reads());
                let (input, mut softened) = (&mut rel.inputs[0], Vec::new());
                let below = self.soften(input, needed)?;
                let mut all: Vec<_> = below.into_iter().map(|it| self.filter(it, &input.ids(), &conjuncts)).collect();
                all.extend(self.soften_condition(&conjuncts, input, &mut softened)?);
                rel.op = Op::Filter(and(softened));
                return Ok(all);
            }
            _ => {}
        }
        let (written, mut all) = (rel.op.clone(), Vec::new());
        let error = self.soften_exprs(rel, &mut needed, false);
        for input in &mut rel.inputs {
            let mut witnesses = self.soften(input, needed.clone())?;
            let columns = input.ids();
            if let Some(error) = &error {
                let rel = self.context.copy(input)?.filter(vec![is_not_null(error.clone())]);
                witnesses.push(Witness { rel, error: error.clone(), known: columns.clone() });
            }
            all.extend(witnesses.into_iter().map(|it| self.pass(it, &written, &rel.defines, &columns)));
        }
        Ok(all)
    }

    /// Puts the conjuncts into `softened`, and returns witnesses among the `rows` for those that can fail.
    ///
    /// Conjuncts share a witness if their errors depend on the same operators, since the rows that fail are then found
    /// as early as they would be for each alone.
    fn soften_condition(&self, conjuncts: &[Expr], rows: &Rel, softened: &mut Vec<Expr>) -> Result<Vec<Witness>> {
        // Maps each column to the first one of its operator.
        fn find_origins(rel: &Rel, origins: &mut BTreeMap<usize, usize>) {
            rel.inputs.iter().for_each(|input| find_origins(input, origins));
            origins.extend(rel.defines.iter().map(|var| (var.id, rel.defines[0].id)));
        }
        let (mut origins, mut groups) = (BTreeMap::new(), BTreeMap::<Ids, Vec<(&Expr, Expr)>>::new());
        find_origins(rows, &mut origins);
        for conjunct in conjuncts {
            let (conjunct_or_null, error) = self.split(conjunct);
            softened.push(conjunct_or_null);
            let Some(error) = error else { continue };
            let sources = error.columns().into_iter().map(|id| origins.get(&id).copied().unwrap_or(id)).collect();
            groups.entry(sources).or_default().push((conjunct, error));
        }
        let mut witnesses = Vec::new();
        for group in groups.into_values() {
            self.context.budget.spend(8 * conjuncts.len())?;
            let (failing, errors): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let error = first_of(errors).expect("a group has a conjunct");
            let others = conjuncts.iter().filter(|other| failing != [*other]).map(|other| self.may_hold(other));
            let rel = self.context.copy(rows)?.filter(others.chain([is_not_null(error.clone())]).collect());
            let lost = self.lost.borrow().get(failing[0]).cloned().unwrap_or_default();
            witnesses.push(Witness { rel, error, known: &rows.ids() - &lost });
        }
        Ok(witnesses)
    }

    fn soften_join(&self, rel: &mut Rel, mut needed: Ids) -> Result<Vec<Witness>> {
        let (on, mut softened, mut all) = (rel.conjuncts(), Vec::new(), Vec::new());
        needed.extend(rel.reads());
        let (Op::Join(join), [left, right]) = (&mut rel.op, &mut rel.inputs[..]) else { unreachable!("it is a join") };
        let (kind, columns) = (join.kind, &left.ids() | &right.ids());
        let is_unused = right.ids().is_disjoint(&needed) && on.is_empty() && right.has_exactly_one_row();
        if is_unused && matches!(kind, JoinKind::Inner | JoinKind::Left) {
            return self.soften(left, needed);
        }
        let of_right = self.soften(right, needed.clone())?;
        needed.extend(right.free());
        let of_left = self.soften(left, needed)?;
        let (left_ids, right_ids) = (left.ids(), right.ids());

        // Two rows that fail must not hide each other, so a witness is joined only with a side that has lost no rows.
        let (is_left_whole, is_right_whole) = (of_left.is_empty(), of_right.is_empty());
        for mut witness in of_left {
            let lost = &left_ids - &witness.known;
            let is_known = !witness.known.is_empty()
                && right.free().is_disjoint(&lost)
                && on.iter().all(|conjunct| !reads_any(conjunct, &lost) && self.split(conjunct).1.is_none());
            match kind {
                JoinKind::Full => witness = self.pad(witness, &left_ids),
                JoinKind::Left => {}
                _ if is_known && is_right_whole => {
                    witness.rel = witness.rel.join(kind, self.context.copy(right)?, on.clone());
                    witness.known.extend(right_ids.iter().filter(|_| kind == JoinKind::Inner));
                }
                JoinKind::Anti => {}
                _ => witness = self.filter(witness, &columns, &on),
            }
            all.push(witness);
        }
        let mut matched = self.soften_condition(&on, right, &mut softened)?;
        for witness in of_right {
            if kind == JoinKind::Full {
                all.push(self.pad(witness, &right_ids));
            } else if kind == JoinKind::Inner && !is_left_whole && witness.rel.free().is_disjoint(&left_ids) {
                all.push(self.filter(witness, &columns, &on));
            } else {
                matched.push(self.filter(witness, &right_ids, &on));
            }
        }
        for witness in matched {
            let Witness { rel, error, mut known } = if matches!(kind, JoinKind::Inner | JoinKind::Full) {
                witness
            } else {
                self.summarize(witness, Vec::new())
            };
            known.extend(&left_ids);
            let pairs = Witness { rel: self.context.copy(left)?.join(JoinKind::Inner, rel, Vec::new()), error, known };
            all.push(if kind == JoinKind::Full { self.pad(self.pad(pairs, &left_ids), &right_ids) } else { pairs });
        }
        join.condition = Expr::all(softened);
        Ok(all)
    }

    /// In a full join, a row that fails also decides whether rows of the other side are padded with NULLs. So it is of no
    /// consequence only if neither it nor such a row is wanted, and is repeated with NULLs for the columns of its `side`.
    fn pad(&self, mut witness: Witness, side: &Ids) -> Witness {
        let copy = self.context.var(Type::Int4);
        let column = |var: Var| match side.contains(&var.id) {
            true => (var, if_else(compare(copy.expr(), Comparison::Eq, integer(0)), var.expr(), null(var.ty))),
            false => (var, var.expr()),
        };
        let known =
            witness.rel.columns().into_iter().filter(|var| witness.known.contains(&var.id)).map(column).collect();
        witness.rel =
            witness.rel.then(Op::Series { start: integer(0), stop: integer(1), step: integer(1) }, vec![copy]);
        self.summarize(witness, known)
    }

    /// Applies those conjuncts that read none of the `columns` that the witness does not know.
    fn filter(&self, witness: Witness, columns: &Ids, conjuncts: &[Expr]) -> Witness {
        let lost = columns - &witness.known;
        let known = conjuncts.iter().filter(|conjunct| !reads_any(conjunct, &lost));
        Witness { rel: witness.rel.filter(known.map(|conjunct| self.may_hold(conjunct)).collect()), ..witness }
    }

    /// Takes a witness past an operator without a condition, whose input has these `columns`.
    fn pass(&self, mut witness: Witness, op: &Op, defines: &[Var], columns: &Ids) -> Witness {
        let lost = columns - &witness.known;
        let known = |exprs: Vec<Expr>| -> Vec<(Var, Expr)> {
            defines.iter().copied().zip(exprs).filter(|(_, expr)| !reads_any(expr, &lost) && !can_fail(expr)).collect()
        };
        let partition = match op {
            Op::Aggregate(aggregate) => return self.summarize(witness, known(aggregate.group.clone())),
            Op::Union => return self.summarize(witness, known(defines.iter().map(|var| var.expr()).collect())),
            Op::Project(exprs) => {
                let added = known(exprs.clone());
                witness.known.extend(added.iter().map(|(var, _)| var.id));
                return Witness { rel: witness.rel.map(added), ..witness };
            }
            Op::TopN(top) => &top.partition,
            Op::Window(window) => &window.partition,
            _ => return witness,
        };
        witness.known.retain(|id| partition.iter().any(|expr| expr.as_column() == Some(*id)));
        witness
    }

    /// One error for each group.
    fn summarize(&self, witness: Witness, group: Vec<(Var, Expr)>) -> Witness {
        let (error, known) = (self.context.var(Type::Text), group.iter().map(|(var, _)| var.id).collect());
        // A union's columns are those of its input, and an aggregate needs new ones.
        let keys: Vec<_> = group.iter().map(|(var, expr)| (self.context.var(var.ty), expr.clone())).collect();
        let named = group.iter().zip(&keys).map(|((var, _), (key, _))| (*var, key.expr())).collect();
        let rel = witness.rel.aggregate(keys, vec![(error, aggregate(AggregateFunction::Min, witness.error))]);
        Witness { rel: rel.map(named), error: error.expr(), known }
    }
}

/// For a call whose result can be out of range, the fewest values for which that result is not NULL.
fn values_to_overflow(call: &AggregateCall) -> Option<i64> {
    use AggregateFunction::*;
    match (&call.function, call.arg.as_ref()?.ty) {
        // A mean lies between its values, and the square of a small integer has room in any result.
        (Avg, Type::Float4 | Type::Float8) | (_, Type::Int2 | Type::Int4) => None,
        (Sum | Avg | VarPop | StddevPop | CovarPop, _) => Some(1),
        (VarSamp | StddevSamp, _) => Some(2),
        _ => None,
    }
    .filter(|_| can_overflow(call))
}

fn overflow(ty: Type) -> Error {
    Code::OutOfRange.error(match ty {
        Type::VarNumeric => return freshet_scalar::too_many_digits(),
        Type::Numeric { .. } => "numeric field overflow",
        Type::Interval => "interval out of range",
        _ => "value out of range: overflow",
    })
}

/// Whether the expression is a time that can only overflow, if its scalar subqueries have at most one row.
fn is_shifted_time(expr: &Expr) -> bool {
    let with_single_rows = replace(expr, &mut |part| {
        matches!(&part.kind, ExprKind::Call(Function::Named(name), _) if name == "single_row").then(|| boolean(true))
    });
    is_time(expr.ty) && is_tame(&with_single_rows)
}

fn is_time(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz | Type::Interval)
}

fn has_watermark(catalog: &Catalog, relation: Relation) -> bool {
    let (mut unvisited, mut seen) = (vec![relation], BTreeSet::new());
    while let Some(relation) = unvisited.pop() {
        match relation {
            Relation::Table(id) if catalog.tables[&id].watermark.is_some() => return true,
            Relation::View(id) if seen.insert(id) => unvisited.extend(&catalog.views[&id].reads),
            _ => {}
        }
    }
    false
}

/// The expression without the deferred errors of its subqueries, but for those that a `TRY` turns into NULL. Where one
/// of them would be raised, its value is of no consequence.
fn without_raises(expr: &Expr) -> Expr {
    replace(expr, &mut |part| match &part.kind {
        ExprKind::Call(Function::OrNull | Function::Catch, _) => Some(part.clone()),
        // A `CASE` is the error of an operator, which must not get the value that it would fail for.
        ExprKind::Call(Function::Raise, error) if !matches!(error[0].kind, ExprKind::Call(Function::Case, _)) => {
            Some(null(Type::Bool))
        }
        _ => None,
    })
}

fn first_of(mut errors: Vec<Expr>) -> Option<Expr> {
    if errors.len() > 1 { Some(Expr::call(Function::Coalesce, errors, Type::Text)) } else { errors.pop() }
}

/// The values at which a window's frames with an offset begin and end.
fn frame_limits(op: &mut Op) -> Vec<&mut Expr> {
    use WindowCall::{Aggregate, FirstValue, LastValue, NthValue};
    let (Op::Window(window), mut limits) = (op, Vec::new()) else { return Vec::new() };
    for call in &mut window.calls {
        if let Aggregate(_, frame) | FirstValue(_, frame) | LastValue(_, frame) | NthValue(_, _, frame) = call {
            for bound in [&mut frame.start, &mut frame.end] {
                if let Bound::Range(limit) = bound {
                    limits.push(limit);
                }
            }
        }
    }
    limits
}

/// The expressions that an operator evaluates for the `needed` columns, each with the `FILTER` that guards it.
fn evaluated(rel: &Rel, needed: &Ids) -> Vec<(Option<Expr>, Expr)> {
    fn retain<T>(items: &mut Vec<T>, vars: &[Var], needed: &Ids) {
        let mut vars = vars.iter();
        items.retain(|_| vars.next().is_some_and(|var| needed.contains(&var.id)));
    }
    let (mut op, mut calls) = (rel.op.clone(), Vec::new());
    frame_limits(&mut op).into_iter().for_each(|limit| *limit = null(limit.ty));
    match &mut op {
        Op::Project(exprs) => retain(exprs, &rel.defines, needed),
        Op::Aggregate(aggregate) => {
            retain(&mut aggregate.calls, &rel.defines[aggregate.group.len()..], needed);
            calls.append(&mut aggregate.calls);
        }
        Op::Window(window) => {
            retain(&mut window.calls, &rel.defines, needed);
            if window.calls.is_empty() {
                return Vec::new();
            }
            for call in &mut window.calls {
                if let WindowCall::Aggregate(call, _) = call {
                    calls.push(call.clone());
                    call.exprs_mut().for_each(|expr| *expr = null(expr.ty));
                }
            }
        }
        _ => {}
    }
    let mut all: Vec<_> = op_exprs(&op).into_iter().map(|expr| (None, expr.clone())).collect();
    for mut call in calls {
        let filter = call.filter.take();
        all.extend(filter.clone().map(|filter| (None, filter)));
        all.extend(call.exprs().map(|expr| (filter.clone(), expr.clone())));
    }
    all
}
