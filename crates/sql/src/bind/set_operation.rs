//! `UNION`, `INTERSECT` and `EXCEPT`. Each is planned as a `UNION ALL` with at most one aggregate above it.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, Op, Type};
use freshet_scalar as scalar;
use sqlparser::ast::{SetExpr, SetOperator, SetQuantifier};

use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::exprs::{aggregate, bigint, boolean, compare, count_rows, not};
use crate::rel::{Rel, Var};
use crate::{Condition, Result};

impl Binder<'_> {
    pub(super) fn set_operation(&mut self, body: &SetExpr) -> Result<Query> {
        let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return self.body(body) };
        let is_plain = matches!(set_quantifier, SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None);
        refuse(!is_plain, "BY NAME")?;
        let all = *set_quantifier == SetQuantifier::All;

        // A long chain of unions is flattened into one, which also avoids deep recursion.
        let (mut first, mut others) = (&**left, vec![&**right]);
        while let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier: earlier, right } = first
            && *op == SetOperator::Union
            && earlier == set_quantifier
        {
            first = left;
            others.push(right);
        }
        let written: Vec<_> = [first].into_iter().chain(others.into_iter().rev()).collect();
        let mut branches = written.iter().map(|branch| self.body(branch)).collect::<Result<Vec<_>>>()?;
        let vars = self.align(&mut branches, &format!("{op} query"))?;
        let mut outputs: Vec<Expr> = vars.iter().map(|var| var.expr()).collect();
        let vars = self.context.spell_branches(&vars, &mut branches);
        let names = branches[0].names.clone();
        let branches = branches.into_iter().map(|branch| (branch.rel, branch.outputs)).collect();

        let rel = match op {
            SetOperator::Union if all => Rel::union(vars, branches),
            SetOperator::Union => {
                let group = self.group_by_all(&mut outputs);
                let spellings = self.context.spell_group(&group);
                Rel::union(vars, branches).aggregate(group, spellings)
            }
            _ => self.compare_counts(*op == SetOperator::Intersect, all, vars, branches, &mut outputs)?,
        };
        Ok(Query { rel, names, outputs, order: Vec::new() })
    }

    /// Plans `INTERSECT` and `EXCEPT` by counting each row's copies on either side.
    fn compare_counts(
        &self,
        intersect: bool,
        all: bool,
        mut vars: Vec<Var>,
        mut sides: Vec<(Rel, Vec<Expr>)>,
        outputs: &mut [Expr],
    ) -> Result<Rel> {
        let is_left = self.context.var(Type::Bool);
        vars.push(is_left);
        for ((_, row), tag) in sides.iter_mut().zip([true, false]) {
            row.push(boolean(tag));
        }
        let [left, right, copy] = [(); 3].map(|()| self.context.var(Type::Int8));
        let mut calls = vec![(left, count_rows(Some(is_left.expr()))), (right, count_rows(Some(not(is_left.expr()))))];
        let group = self.group_by_all(outputs);
        // The result has rows of the left side, whose values the right side may spell otherwise.
        for (output, (_, column)) in outputs.iter_mut().zip(&group).filter(|(output, _)| !output.ty.has_one_form()) {
            let call = AggregateCall {
                filter: Some(is_left.expr()),
                ..aggregate(AggregateFunction::spelling(column.ty), column.clone())
            };
            *output = calls.push_mut((self.context.var(column.ty), call)).0.expr();
        }
        let of_left = |(var, call)| (var, AggregateCall { filter: Some(is_left.expr()), ..call });
        calls.extend(self.context.spell_group(&group).into_iter().map(of_left));
        let counted = Rel::union(vars, sides).aggregate(group, calls);
        if !all {
            let of_right = if intersect { Comparison::Gt } else { Comparison::Eq };
            let conditions =
                vec![compare(left.expr(), Comparison::Gt, bigint(0)), compare(right.expr(), of_right, bigint(0))];
            return Ok(counted.filter(conditions));
        }
        let copies = match intersect {
            true => scalar::resolve("least", vec![left.expr(), right.expr()])?,
            false => scalar::binary("-", left.expr(), right.expr())?,
        };
        Ok(counted.then(Op::Series { start: bigint(1), stop: copies, step: bigint(1) }, vec![copy]))
    }

    /// Makes a grouping column of each expression, and replaces the expression with that column.
    pub(super) fn group_by_all(&self, exprs: &mut [Expr]) -> Vec<(Var, Expr)> {
        let group = |expr: &mut Expr| {
            let var = self.context.var_from(expr.ty, [&*expr]);
            (var, std::mem::replace(expr, var.expr()))
        };
        exprs.iter_mut().map(group).collect()
    }

    /// Gives each column one type in all branches, and returns new variables of those types.
    pub(super) fn align(&self, branches: &mut [Query], what: &str) -> Result<Vec<Var>> {
        let width = branches[0].outputs.len();
        let same_width = branches.iter().all(|branch| branch.outputs.len() == width);
        Condition::SYNTAX.unless(same_width, format_args!("each {what} must have the same number of columns"))?;
        let align = |at: usize| {
            let mut column = scalar::unify(branches.iter().map(|branch| branch.outputs[at].clone()).collect())?;
            self.context.trim_alike(&mut column);
            let var = self.context.var_from(column[0].ty, &column);
            for (branch, expr) in branches.iter_mut().zip(column) {
                branch.outputs[at] = expr;
            }
            Ok(var)
        };
        (0..width).map(align).collect()
    }
}
