//! Subqueries, as joins whose right side may read the left one's columns.
//!
//! A conjunct of `WHERE` or `HAVING` only has to be true, so `EXISTS` and `IN` there are semi and anti joins. Anywhere else
//! a subquery becomes an *attachment*: a relation of at most one row, from which its three-valued result is computed.

use freshet_plan::{AggregateFunction, Comparison, Expr, JoinKind, Op, Type};
use freshet_scalar as scalar;
use sqlparser::ast::{self, BinaryOperator, FunctionArguments, UnaryOperator};

use super::expr::{chain, compare_rows, comparison, row_fields};
use super::{Binder, Query, guards};
use crate::optimize::deferral::{Deferral, Deferred, Rows};
use crate::optimize::opposite;
use crate::rel::exprs::replace;
use crate::rel::exprs::{
    aggregate, and, args, boolean, coalesce, compare, count_rows, fails, if_else, is_not_null, is_null, not, null, or,
    or_null, reads_any,
};
use crate::rel::{Deferring, Ids, Rel, Var, is_null_without_row, never_null};
use crate::syntax::builtin_name;
use crate::{Condition, Result};

/// Each attachment is a join, and a plan can have only so many on top of each other. So in a plan that has not fitted
/// otherwise, they are first joined to each other in groups of this size.
const GROUPED_ATTACHMENTS: usize = 16;

pub enum Conjunct {
    Predicate(Expr),
    /// A semi or anti join.
    Join {
        kind: JoinKind,
        rel: Rel,
        on: Vec<Expr>,
    },
}

impl Conjunct {
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Predicate(predicate) => vec![predicate],
            Self::Join { rel, on, .. } => rel.all_exprs_mut().into_iter().chain(on).collect(),
        }
    }
}

/// `left <comparison> ANY (query)`, or its negation. `IN` and `ALL` are rewritten to this form.
struct Any<'a> {
    left: &'a ast::Expr,
    comparison: Comparison,
    query: &'a ast::Query,
    negated: bool,
}

impl<'a> Any<'a> {
    fn of(expr: &'a ast::Expr) -> Option<Self> {
        let (left, op, right, all) = match expr {
            ast::Expr::InSubquery { expr, subquery, negated } => {
                return Some(Self { left: expr, comparison: Comparison::Eq, query: subquery, negated: *negated });
            }
            ast::Expr::AnyOp { left, compare_op, right, .. } => (left, compare_op, right, false),
            ast::Expr::AllOp { left, compare_op, right } => (left, compare_op, right, true),
            _ => return None,
        };
        let query = match &**right {
            ast::Expr::Subquery(query)
            | ast::Expr::Function(ast::Function { args: FunctionArguments::Subquery(query), .. }) => query,
            _ => return None,
        };
        let written = comparison(op)?;
        Some(Self { left, comparison: if all { opposite(written) } else { written }, query, negated: all })
    }
}

impl Binder<'_> {
    /// Applies a `WHERE` clause.
    pub(super) fn filter(&mut self, rel: Rel, condition: Option<&ast::Expr>) -> Result<Rel> {
        let conjuncts = self.conjuncts(condition)?;
        self.apply_conjuncts(rel, conjuncts)
    }

    pub(super) fn conjuncts(&mut self, condition: Option<&ast::Expr>) -> Result<Vec<Conjunct>> {
        let (mut conjuncts, mut shared_now) = (Vec::new(), None);
        for written in condition.into_iter().flat_map(|condition| chain(condition, &BinaryOperator::And)) {
            // Each conjunct gets its own join with `now()`, so that it can be pushed down to the table that it is
            // about.
            let now = self.level().now.take();
            self.conjunct(written, false, &mut conjuncts)?;
            // The conjuncts that read only the time share one join, since one may guard another against an error.
            if let (Some(own), Some(Conjunct::Predicate(predicate))) = (self.level().now, conjuncts.last_mut())
                && predicate.columns().into_iter().eq([own.id])
            {
                let shared = *shared_now.get_or_insert(own.id);
                *predicate = predicate.remap(&|_| shared);
            }
            self.level().now = now;
        }
        Ok(conjuncts)
    }

    fn conjunct(&mut self, written: &ast::Expr, mut negated: bool, conjuncts: &mut Vec<Conjunct>) -> Result<()> {
        match (written, Any::of(written)) {
            (ast::Expr::Nested(inner), _) => return self.conjunct(inner, negated, conjuncts),
            (ast::Expr::UnaryOp { op: UnaryOperator::Not, expr }, _) => {
                return self.conjunct(expr, !negated, conjuncts);
            }
            (ast::Expr::Exists { subquery, negated: not_exists }, _) => {
                let rel = without_limit(self.inner_query(subquery)?.rel);
                conjuncts.push(self.semi_join(negated != *not_exists, rel, Vec::new())?);
            }
            (_, Some(any)) if any.comparison == Comparison::Eq => {
                negated ^= any.negated;
                let (rel, equal) = self.compared(&any)?;
                let on: Vec<Expr> = equal.conjuncts().into_iter().cloned().collect();
                match &on[..] {
                    _ if !negated => {}
                    [_] => conjuncts.push(Conjunct::Predicate(not(self.meets_null(&rel, &equal)?))),
                    // `NOT IN` also rejects a row whose comparison is NULL. The anti joins for that have no key, but
                    // only the few rows with NULLs take part.
                    _ => {
                        for side in 0..2 {
                            let has_null = or(on.iter().map(|equal| is_null(args(equal)[side].clone())).collect());
                            let on = vec![has_null, is_null(equal.clone())];
                            conjuncts.push(self.semi_join(true, self.context.copy(&rel)?, on)?);
                        }
                    }
                }
                conjuncts.push(self.semi_join(negated, rel, on)?);
            }
            _ => {
                let predicate = self.condition(written)?;
                conjuncts.push(Conjunct::Predicate(if negated { not(predicate) } else { predicate }));
            }
        }
        Ok(())
    }

    /// A semi join, or an anti join if it is `negated`. A join could not raise the errors of a correlated subquery's rows
    /// for just the outer rows that ask for them, so a subquery with such errors becomes an attachment.
    fn semi_join(&mut self, negated: bool, rel: Rel, on: Vec<Expr>) -> Result<Conjunct> {
        let (outer, read) = (rel.free(), on.iter().flat_map(Expr::columns).collect());
        // Nor could a row of an enclosing subquery carry the error of its operand through one.
        let is_in_subquery = self.levels.len() > 1 && self.context.deferring == Deferring::InRows;
        if is_in_subquery && on.iter().any(scalar::can_fail)
            || !outer.is_empty()
                && self.deferral(false, outer).defer(&mut rel.clone(), read, Rows::AtMostOne)?.is_some()
        {
            let exists = self.exists(rel.filter(on))?;
            return Ok(Conjunct::Predicate(if negated { not(exists) } else { exists }));
        }
        Ok(Conjunct::Join { kind: if negated { JoinKind::Anti } else { JoinKind::Semi }, rel, on })
    }

    fn deferral(&self, is_trying: bool, outer: Ids) -> Deferral<'_> {
        let named = self.levels.iter().flat_map(|level| &level.scope.columns).filter(|it| outer.contains(&it.var.id));
        let names = named.map(|column| (column.var.id, column.name.clone())).collect();
        Deferral::new(self.context, is_trying, outer, names)
    }

    /// Adds a subquery of at most one row as an attachment. Returns its `results`, which fail where it would.
    pub(super) fn add_subquery(&mut self, mut rel: Rel, results: &[Var]) -> Result<Vec<Expr>> {
        let outer = rel.free();
        let is_correlated = !outer.is_empty();
        let spellings = results.iter().filter_map(|var| self.context.spelling_of(var.id));
        let read = results.iter().copied().chain(spellings).map(|var| var.id).collect();
        let mut results: Vec<Expr> = results.iter().map(|var| var.expr()).collect();
        if let Some(Deferred { witness, raise }) =
            self.deferral(self.is_trying, outer).defer(&mut rel, read, Rows::AtMostOne)?
        {
            match witness {
                Some(witness) if is_correlated || self.context.is_frugal() => self.add_attachment(witness)?,
                // As one row, the two remain a bound that the outer rows can be compared with cheaply.
                Some(witness) => rel = witness.join(JoinKind::Left, rel, Vec::new()),
                None => {}
            }
            results = results.into_iter().map(|it| if_else(raise.clone(), null(it.ty), it)).collect();
        }
        self.add_attachment(rel)?;
        Ok(results)
    }

    pub(super) fn apply_conjuncts(&mut self, mut rel: Rel, conjuncts: Vec<Conjunct>) -> Result<Rel> {
        // The plain predicates go first, to guard the subqueries against rows that would make them fail.
        let attached: Ids = self.level().attachments.iter().flat_map(Rel::ids).collect();
        let (mut plain, mut others) = (Vec::new(), Vec::new());
        for conjunct in conjuncts {
            match conjunct {
                Conjunct::Predicate(predicate) if predicate.columns().is_disjoint(&attached) => plain.push(predicate),
                other => others.push(other),
            }
        }
        rel = rel.filter(plain);
        // The guards are the conjuncts that read only subqueries. Each may end up in a separate join, so a predicate
        // that can fail must repeat them.
        let guards = others.iter().filter_map(|conjunct| match conjunct {
            Conjunct::Predicate(predicate) if predicate.columns().is_subset(&attached) => Some(predicate.clone()),
            _ => None,
        });
        let guards: Vec<_> = guards.filter(|guard| !scalar::can_fail(guard)).collect();
        // The conjuncts that `NOT IN` has become share the subqueries of its operand.
        let earlier_readers = self.level().later_readers.len();
        for conjunct in &others {
            if let Conjunct::Join { on, .. } = conjunct {
                self.level().later_readers.extend(on.iter().cloned());
            }
        }
        for conjunct in others {
            rel = match conjunct {
                Conjunct::Predicate(mut predicate) => {
                    if !guards.is_empty() && scalar::can_fail(&predicate) {
                        predicate = if_else(and(guards.clone()), predicate, boolean(false));
                    }
                    self.attach(&mut rel, [&predicate])?;
                    rel.filter(vec![predicate])
                }
                Conjunct::Join { kind, rel: right, on } => {
                    self.attach(&mut rel, &on)?;
                    rel.join(kind, right, on)
                }
            };
            self.context.check_depth(rel.depth())?;
        }
        self.level().later_readers.truncate(earlier_readers);
        Ok(rel)
    }

    /// Joins the attachments that these expressions read and `rel` lacks. They are guarded for these expressions and for
    /// the level's `later_readers`, so nothing else may read them from `rel`.
    pub(super) fn attach<'e>(&mut self, rel: &mut Rel, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let context = self.context;
        let level = self.level();
        if level.attachments.is_empty() {
            return Ok(());
        }
        let (present, exprs) = (rel.ids(), Vec::from_iter(exprs));
        let mut missing = &exprs.iter().flat_map(|expr| expr.columns()).collect::<Ids>() - &present;
        if missing.is_empty() {
            return Ok(());
        }
        let mut absent: Vec<Rel> =
            level.attachments.iter().filter(|it| it.ids().is_disjoint(&present)).cloned().collect();
        let readers = exprs.into_iter().chain(&level.later_readers).cloned().collect();
        guards::guard(context, &mut absent, readers, &present)?;
        let mut wanted = Vec::new();
        for attachment in absent.iter().rev() {
            if !attachment.ids().is_disjoint(&missing) {
                missing.extend(&attachment.free() - &present);
                wanted.push(context.copy(attachment)?);
            }
        }
        let join = |rel: Rel, attachment: Rel| {
            let kind = if attachment.has_exactly_one_row() { JoinKind::Inner } else { JoinKind::Left };
            rel.join(kind, attachment, Vec::new())
        };
        wanted.reverse();
        if context.deferring == Deferring::InRows && wanted.len() > 2 * GROUPED_ATTACHMENTS {
            let mut rest = std::mem::take(&mut wanted).into_iter();
            while rest.len() > 0 {
                wanted.push(rest.by_ref().take(GROUPED_ATTACHMENTS).fold(Rel::unit(), join));
            }
        }
        context.check_depth(rel.depth() + wanted.len())?;
        rel.update(|rel| wanted.into_iter().fold(rel, join));
        Ok(())
    }

    fn add_attachment(&mut self, rel: Rel) -> Result<()> {
        // Each attachment is visited again for every later one, so the cost is quadratic.
        self.context.budget.spend(self.levels.last().map_or(0, |level| 8 * level.attachments.len()))?;
        self.level().attachments.push(rel);
        Ok(())
    }

    /// The value of a subquery, an `EXISTS`, or a comparison with `ANY` or `ALL` rows. `None` for any other expression.
    pub(super) fn subquery(&mut self, written: &ast::Expr) -> Result<Option<Expr>> {
        if let Some((_, known)) = self.level().subqueries.iter().find(|(other, _)| other == written) {
            return Ok(Some(known.clone()));
        }
        let negate = |negated: bool, expr: Expr| if negated { not(expr) } else { expr };
        let earlier = self.level().attachments.len();
        let mut value = match (written, Any::of(written)) {
            (ast::Expr::Subquery(query), _) => {
                let mut row = self.only_row(query)?;
                Condition::SYNTAX.unless(row.len() == 1, "subquery must return only one column")?;
                row.remove(0)
            }
            (ast::Expr::Function(ast::Function { name, args: FunctionArguments::Subquery(query), .. }), _)
                if builtin_name(name) == "array" =>
            {
                self.array_of_query(query)?
            }
            (ast::Expr::Exists { subquery, negated }, _) => {
                let rel = without_limit(self.inner_query(subquery)?.rel);
                negate(*negated, self.exists(rel)?)
            }
            (_, Some(any)) => negate(any.negated, self.any(&any)?),
            _ => return Ok(None),
        };
        if self.is_trying {
            let added = self.level().attachments[earlier..].iter_mut();
            let checks: Vec<Expr> = added
                .flat_map(|it| {
                    let outer = it.free();
                    guards::lift_failures(it, &outer)
                })
                .collect();
            if !checks.is_empty() {
                value = if_else(or(checks), null(value.ty), value);
            }
        }
        // Only the select list's subqueries are remembered for reuse. Each conjunct needs attachments of its own, and
        // an aggregate in the operand is not allowed in every clause.
        if self.level().clause == super::Clause::Output {
            self.level().subqueries.push((written.clone(), value.clone()));
        }
        Ok(Some(value))
    }

    /// The columns of a query that must not have more than one row.
    pub(super) fn only_row(&mut self, query: &ast::Query) -> Result<Vec<Expr>> {
        let Query { mut rel, outputs, names, .. } = self.inner_query(query)?;
        if self.level().clause == super::Clause::Output {
            self.level().subquery_names.extend(names.into_iter().next().map(|name| (query.clone(), name)));
        }
        if rel.has_at_most_one_row(self.context) {
            let vars = self.context.name_spelled(&mut rel, outputs);
            return self.add_subquery(rel, &vars);
        }
        // `(SELECT at - '1 hour' FROM clock)` is taken as `(SELECT at FROM clock) - '1 hour'`, so that windows of any length
        // share the subquery. That holds for an expression of one column, if it is NULL when there is no row.
        let columns = rel.columns();
        let only_column = |output: &Expr| {
            let read = output.columns();
            columns
                .iter()
                .find(|var| read == [var.id].into() && is_null_without_row(output, &read))
                .map(|var| var.expr())
        };
        let picked: Vec<Expr> = outputs.iter().map(|output| only_column(output).unwrap_or(output.clone())).collect();

        // The count is checked above the join: too many rows are an error only for an outer row that asks for them.
        let calls =
            picked.iter().map(|value| aggregate(AggregateFunction::Min, value.clone())).chain([count_rows(None)]);
        let mut row = self.summarize(rel, calls.collect())?;
        let is_single = scalar::resolve("single_row", row.split_off(row.len() - 1))?;
        let finish = |((output, picked), value): ((&Expr, &Expr), Expr)| {
            let checked = if_else(is_single.clone(), value, null(picked.ty));
            let value = replace(output, &mut |part| (part == picked).then(|| checked.clone()));
            self.context.with_precision(value, self.context.has_precision(output))
        };
        Ok(outputs.iter().zip(&picked).zip(row).map(finish).collect())
    }

    /// Adds an attachment that aggregates all rows of `rel`, and returns the calls' results.
    pub(super) fn summarize(&mut self, rel: Rel, calls: Vec<freshet_plan::AggregateCall>) -> Result<Vec<Expr>> {
        let mut calls: Vec<_> =
            calls.into_iter().map(|call| (self.context.var_from(call.ty, &call.arg), call)).collect();
        let results: Vec<Var> = calls.iter().map(|(var, _)| *var).collect();
        for at in 0..calls.len() {
            let (var, spelled) = (calls[at].0, self.context.spelled_call(&calls[at].1));
            calls.extend(spelled.map(|call| (self.context.new_spelling(var.id, var.ty), call)));
        }
        self.add_subquery(rel.aggregate(Vec::new(), calls), &results)
    }

    /// Whether `rel` has a row. It uses `bool_or`, which unlike a count changes only when the answer does.
    fn exists(&mut self, rel: Rel) -> Result<Expr> {
        Ok(is_not_null(self.summarize(rel, vec![aggregate(AggregateFunction::BoolOr, boolean(true))])?.remove(0)))
    }

    /// Binds the subquery of an `ANY`. Returns its rows, and the comparison of the left operand with one of them.
    fn compared(&mut self, any: &Any) -> Result<(Rel, Expr)> {
        let Query { mut rel, outputs, .. } = self.inner_query(any.query)?;
        let right: Vec<Expr> = self.context.name(&mut rel, outputs).into_iter().map(|var| var.expr()).collect();
        let fields = row_fields(any.left);
        Condition::SYNTAX.unless(fields.len() == right.len(), "subquery has the wrong number of columns")?;
        let left = fields.into_iter().zip(&right).map(|(field, other)| self.expr_near(field, other.ty));
        let mut comparison = compare_rows(left.collect::<Result<_>>()?, any.comparison, right)?;
        self.context.trim_operands(&mut comparison);
        self.context.note_texts(&comparison);
        Ok((rel, self.charge(comparison)?))
    }

    /// Whether the comparison of two single values is NULL for some row of `rel`.
    fn meets_null(&mut self, rel: &Rel, comparison: &Expr) -> Result<Expr> {
        let [left, right] = args(comparison) else { unreachable!("a comparison has two sides") };
        let rel = self.context.copy(rel)?;
        let null_operand = is_null(left.clone());
        if never_null(right, &rel.present(self.context)) {
            return Ok(and(vec![null_operand, self.exists(rel)?]));
        }
        // NULL if there are no rows.
        let has_null =
            self.summarize(rel, vec![aggregate(AggregateFunction::BoolOr, is_null(right.clone()))])?.remove(0);
        Ok(and(vec![is_not_null(has_null.clone()), or(vec![has_null, null_operand])]))
    }

    fn any(&mut self, any: &Any) -> Result<Expr> {
        use AggregateFunction::{BoolOr, Max, Min};
        let (rel, mut comparison) = self.compared(any)?;
        // A join compares the operand for all rows, so it takes NULL where that fails. The error is raised by the result,
        // where the query's guards apply.
        let (columns, mut checks) = (rel.ids(), Vec::new());
        if any.comparison == Comparison::Eq || row_fields(any.left).len() > 1 {
            comparison = replace(&comparison, &mut |part| {
                (!reads_any(part, &columns) && scalar::can_fail(part)).then(|| {
                    checks.push(fails(part.clone()));
                    or_null(part.clone())
                })
            });
        }
        let (holds, unknown) = if row_fields(any.left).len() > 1 {
            let unknown = self.context.copy(&rel)?.filter(vec![is_null(comparison.clone())]);
            (self.exists(rel.filter(vec![comparison]))?, self.exists(unknown)?)
        } else if any.comparison == Comparison::Eq {
            let unknown = self.meets_null(&rel, &comparison)?;
            (self.exists(rel.filter(vec![comparison]))?, unknown)
        } else {
            // Only the extremes matter, which makes it a comparison with one row.
            let [left, right] = args(&comparison) else { unreachable!("a comparison has two sides") };
            let extremes = match any.comparison {
                Comparison::Gt | Comparison::GtEq => vec![Min],
                Comparison::Lt | Comparison::LtEq => vec![Max],
                _ => vec![Min, Max],
            };
            let calls = extremes.into_iter().map(|function| aggregate(function, right.clone()));
            let mut results =
                self.summarize(rel, calls.chain([aggregate(BoolOr, is_null(right.clone()))]).collect())?;
            let has_null = results.pop().expect("the last call");
            let holds = or(results.into_iter().map(|extreme| compare(left.clone(), any.comparison, extreme)).collect());
            let unknown = and(vec![is_not_null(has_null.clone()), or(vec![has_null, is_null(left.clone())])]);
            (coalesce(holds, boolean(false)), unknown)
        };
        Ok(or([vec![holds, and(vec![unknown, null(Type::Bool)])], checks].concat()))
    }

    /// The epoch's time.
    pub(super) fn now(&mut self) -> Result<Expr> {
        if self.level().now.is_none() {
            let now = self.context.var(Type::TimestampTz);
            self.add_attachment(Rel::source(Op::Now, vec![now]))?;
            self.level().now = Some(now);
        }
        Ok(self.level().now.expect("just set").expr())
    }
}

/// Removes a `LIMIT` under `EXISTS`, for which one row is as good as many.
fn without_limit(rel: Rel) -> Rel {
    match &rel.op {
        Op::TopN(top) if top.offset == 0 && top.limit != Some(0) => rel.into_input(),
        _ => rel,
    }
}
