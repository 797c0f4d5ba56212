//! `WITH RECURSIVE`. The dataflow has no cycles, so its rows are found while the query is planned, and become constants.
//!
//! A step that reads a table or a view can't be run here. The session runs it as a query of its own, and plans the statement
//! again with that result among its [`Recursions`].

use std::collections::{BTreeSet, HashMap};

use freshet_plan::{Column, Declared, Element, Op, Plan, Type, Value};
use freshet_rows::Codec;
use freshet_scalar as scalar;
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::query::{alias_columns, unsupported_recursion};
use super::{Binder, Query};
use crate::limits::RECURSION_STEPS_MAX;
use crate::optimize::optimize;
use crate::rel::Rel;
use crate::rel::exprs::reads_any;
use crate::{Condition, Error, Result};

type Rows = Vec<Vec<Value>>;

/// What the recursions of one statement have read so far.
#[derive(Default)]
pub struct Recursions {
    /// The results of the plans that the session has run.
    pub results: HashMap<Plan, Rows>,
    /// The first plan whose result was lacking. It has been taken as empty, so the statement's own plan is of no use yet.
    pub wanted: Option<Plan>,
    /// What the steps of each recursion have given, by its number in the statement. They are not planned again.
    steps: HashMap<usize, Vec<Rows>>,
    /// That of the next recursion. One within another's step has none, since it is not met each time.
    next_number: Option<usize>,
}

impl Recursions {
    /// For planning the statement from its start.
    pub fn rewound(self) -> Recursions {
        Recursions { next_number: Some(0), ..self }
    }
}

impl Binder<'_> {
    /// Binds `first UNION [ALL] step`, in which the step reads the CTE itself.
    pub(super) fn recursion(&mut self, name: &str, cte: &ast::Cte) -> Result<Query> {
        let ast::Query { body, with: None, order_by: None, limit_clause: None, fetch: None, .. } = &*cte.query else {
            return Err(unsupported_recursion(name));
        };
        let SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right: step } = &**body else {
            return Err(unsupported_recursion(name));
        };
        let mut first = self.body(left)?;
        first.rename(&alias_columns(&cte.alias))?;
        let has_precision: Vec<_> = first.outputs.iter().map(|output| self.context.has_precision(output)).collect();
        // The step may give a `numeric` any scale.
        for output in &mut first.outputs {
            let ty = match output.ty {
                Type::Numeric { .. } => Type::VarNumeric,
                Type::Array(Element::Numeric { .. }) => Type::Array(Element::VarNumeric),
                _ => continue,
            };
            *output = scalar::coerce(output.clone(), ty)?;
        }
        let (columns, keeps_repeats) = (first.columns(), *set_quantifier == SetQuantifier::All);

        let kind = |(output, has_precision): (_, bool)| {
            self.context.declared_exactly(output).or(has_precision.then_some(Declared::Precision(true)))
        };
        let kinds: Vec<_> = first.outputs.iter().zip(has_precision).map(kind).collect();

        let outer = first.rel.free();
        if !outer.is_empty() {
            // The first query is correlated, so its rows differ for each outer row. The result is still known if the
            // step adds nothing to any of the rows that it could have.
            let possible = Query { rel: without_outer_filters(first.rel.clone(), &outer), ..first.clone() };
            let possible = self.rows_now(name, &self.plan_now(name, possible)?)?;
            let next = self.step(name, step, (&columns, &kinds), possible)?;
            let is_done = keeps_repeats && self.rows_now(name, &next)?.is_empty();
            return if is_done { Ok(first) } else { Err(unsupported_recursion(name)) };
        }

        // Duplicates are found by their keys, so that equal values count as one however they are spelled.
        let keys = Codec::keys(&columns.iter().map(|column| column.ty).collect::<Vec<_>>());
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        let mut newest = self.rows_now(name, &self.plan_now(name, first)?)?;
        let number = self.recursions(|known| known.next_number.take()).flatten();
        let mut steps = self.recursions(|known| known.steps.remove(&number?)).flatten().unwrap_or_default();
        for depth in 0..RECURSION_STEPS_MAX {
            newest.retain(|row| keeps_repeats || seen.insert(keys.encode_values(row)));
            all.extend_from_slice(&newest);
            // The step is bound at least once, so that its errors and the types of its parameters are found.
            newest = if let Some(rows) = steps.get(depth).filter(|_| depth > 0) {
                Rows::clone(rows)
            } else {
                let plan = self.step(name, step, (&columns, &kinds), newest)?;
                let rows = self.rows_now(name, &plan)?;
                if depth == steps.len() && self.recursions(|known| known.wanted.is_none()) == Some(true) {
                    steps.push(rows.clone());
                }
                rows
            };
            if newest.iter().all(|row| !keeps_repeats && seen.contains(&keys.encode_values(row))) {
                self.recursions(|known| {
                    known.steps.extend(number.map(|number| (number, steps)));
                    known.next_number = number.map(|number| number + 1);
                });
                return Ok(self.in_listed_order(self.known_rows(all, &columns, &kinds)?));
            }
        }
        let message = format!("the recursion of \"{name}\" has not ended after {RECURSION_STEPS_MAX} steps");
        Err(Error::new(Condition::TOO_COMPLEX, message)
            .hint("Check the condition that ends it. For a sequence of numbers or times, use generate_series."))
    }

    /// The plan of the step when the CTE has these rows.
    fn step(
        &mut self,
        name: &str,
        step: &SetExpr,
        (columns, kinds): (&[Column], &[Option<Declared>]),
        rows: Rows,
    ) -> Result<Plan> {
        let (defined, start) = (self.ctes.len(), self.context.reserve(0));
        let newest = self.known_rows(rows, columns, kinds)?;
        self.add_cte(name, newest.clone(), start);
        let next = self.body(step);
        self.ctes.truncate(defined);

        let mut both = [newest, next?];
        self.align(&mut both, "UNION query")?;
        let [_, next] = both;
        let keeps_types = next.outputs.iter().zip(columns).all(|(expr, column)| expr.ty == column.ty);
        let message =
            format_args!("the step of \"{name}\" changes a column's type; cast the first query's to that type");
        Condition::DATATYPE_MISMATCH.unless(keeps_types, message)?;
        self.plan_now(name, next)
    }

    /// `kinds` says which of the columns are of the type `char(n)` or the like.
    fn known_rows(&self, rows: Vec<Vec<Value>>, columns: &[Column], kinds: &[Option<Declared>]) -> Result<Query> {
        let query = self.source(Op::Values(rows), columns)?;
        let declared = query.rel.defines.iter().zip(kinds).filter_map(|(var, kind)| Some((var.id, (*kind)?)));
        self.context.declared.borrow_mut().extend(declared);
        Ok(query)
    }

    fn plan_now(&self, name: &str, query: Query) -> Result<Plan> {
        let known = query.rel.ids();
        let is_closed = query.outputs.iter().all(|expr| crate::rel::exprs::reads_only(expr, &known));
        if self.context.environment.is_none() || !query.rel.free().is_empty() || !is_closed {
            return Err(unsupported_recursion(name));
        }
        Ok(optimize(self.context, query.rel, query.outputs)?.plan)
    }

    fn rows_now(&self, name: &str, plan: &Plan) -> Result<Rows> {
        // It may read a recursion that is not complete, and then fail or never end.
        if self.recursions(|known| known.wanted.is_some()) == Some(true) {
            return Ok(Rows::new());
        }
        if !is_constant(plan) {
            let read = |known: &mut Recursions| {
                let rows = known.results.get(plan).cloned();
                known.wanted = rows.is_none().then(|| plan.clone());
                rows.unwrap_or_default()
            };
            return self.recursions(read).ok_or_else(|| unsupported_recursion(name));
        }
        let mut rows = Vec::new();
        for (row, count) in (self.context.environment.expect("it has planned the step").evaluate)(plan)? {
            let count = usize::try_from(count).unwrap_or(0);
            self.context.budget.spend(count.saturating_mul(1 + row.len()))?;
            rows.extend(std::iter::repeat_n(row, count));
        }
        Ok(rows)
    }

    /// `None` if the statement can't recurse over tables.
    fn recursions<T>(&self, change: impl FnOnce(&mut Recursions) -> T) -> Option<T> {
        self.context.environment?.recursions.borrow_mut().as_mut().map(change)
    }
}

fn is_constant(plan: &Plan) -> bool {
    (!plan.inputs.is_empty() || matches!(plan.op, Op::Values(_))) && plan.inputs.iter().all(is_constant)
}

/// Removes the topmost filters on outer variables. If nothing else reads those, the result has every row that the
/// relation has for any of their values.
fn without_outer_filters(rel: Rel, outer: &BTreeSet<usize>) -> Rel {
    match rel.op {
        Op::Filter(_) => {
            let kept = rel.conjuncts().into_iter().filter(|conjunct| !reads_any(conjunct, outer)).collect();
            without_outer_filters(rel.into_input(), outer).filter(kept)
        }
        Op::Project(_) => rel.map_inputs(|input| without_outer_filters(input, outer)),
        _ => rel,
    }
}
