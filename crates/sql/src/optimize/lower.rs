//! Turns variables into positions, and gives the plan its canonical form.
//!
//! A computed column is evaluated where it is used and not where it was written, and lists whose order has no meaning
//! are sorted. So aliases, subqueries in `FROM` and the order of conjuncts or calls leave no trace in the plan, and
//! equivalent views can be shared.

use std::collections::BTreeMap;

use freshet_plan::{Aggregate, Expr, Join, JoinKey, JoinKind, Op, Plan, Type};
use freshet_scalar::fold;

use super::clock_terms::solve_for_now;
use super::differences::separate;
use super::predicates::{conjuncts, normalize};
use crate::limits::INLINED_NODES_MAX;
use crate::rel::exprs::{as_key, as_literal, intern, is_over, replace, size};
use crate::rel::{Ids, Rel, Var, ids, is_null_with, op_exprs_mut};

pub fn lower(rel: Rel, outputs: &[Var]) -> Plan {
    let Lowered { plan, vars } = Lowered::new(rel, ids(outputs));
    project(plan, outputs.iter().map(|var| vars[&var.id].clone()).collect())
}

struct Lowered {
    plan: Plan,
    /// Each variable as an expression over the plan's columns.
    vars: BTreeMap<usize, Expr>,
}

impl Lowered {
    /// `above` has the variables that the operators above it read.
    fn new(rel: Rel, above: Ids) -> Self {
        let needed = &above | &rel.reads();
        let Rel { mut op, mut inputs, defines } = rel;
        let types = defines.iter().map(|var| var.ty).collect();
        match op {
            Op::Join(join) => {
                return Self::join(
                    join,
                    Self::new(inputs.remove(0), needed.clone()),
                    Self::new(inputs.remove(0), needed),
                );
            }
            Op::Union => {
                let branches = inputs.into_iter().map(|input| lower(input, &defines));
                let flat = branches.flat_map(|plan| if plan.op == Op::Union { plan.inputs } else { vec![plan] });
                return Self::defining(Plan { op, inputs: flat.collect(), types }, BTreeMap::new(), &defines);
            }
            _ if inputs.is_empty() => {
                return Self::defining(Plan { op, inputs: Vec::new(), types }, BTreeMap::new(), &defines);
            }
            _ => {}
        }
        let Self { plan, mut vars } = Self::new(inputs.remove(0), needed);
        for expr in op_exprs_mut(&mut op) {
            *expr = resolve(expr, &vars);
        }
        match op {
            Op::Project(exprs) => {
                vars.extend(defines.iter().map(|var| var.id).zip(exprs));
                Self { plan, vars }.compute(|expr| size(expr) > INLINED_NODES_MAX)
            }
            Op::Filter(predicate) => Self { plan: filter(plan, predicate), vars },
            Op::Unnest(array) => {
                vars.retain(|id, _| above.contains(id));
                Self { plan, vars }.unnest(array, &defines)
            }
            Op::Aggregate(aggregate) => Self::aggregate(plan, aggregate, &defines),
            op => Self::defining(
                Plan { op, types: [plan.types.clone(), types].concat(), inputs: vec![plan] },
                vars,
                &defines,
            ),
        }
    }

    /// `defines` are the plan's last columns.
    fn defining(plan: Plan, mut vars: BTreeMap<usize, Expr>, defines: &[Var]) -> Self {
        let first = plan.types.len() - defines.len();
        vars.extend(defines.iter().zip(first..).map(|(var, at)| (var.id, Expr::column(at, var.ty))));
        Self { plan, vars }
    }

    /// Gives the array a column of its own, and drops the columns that no variable reads: a row is copied for each item.
    fn unnest(mut self, array: Expr, defines: &[Var]) -> Self {
        let read: Ids = self.vars.values().flat_map(Expr::columns).collect();
        for expr in self.vars.values_mut() {
            *expr = expr.remap(&|at| read.range(..at).count());
        }
        let op = Op::Unnest(Expr::column(read.len(), array.ty));
        let columns = read.iter().map(|at| Expr::column(*at, self.plan.types[*at])).chain([array]).collect();
        let input = project(self.plan, columns);
        let types = input.types.iter().copied().chain(defines.iter().map(|var| var.ty)).collect();
        Self::defining(Plan { op, inputs: vec![input], types }, self.vars, defines)
    }

    /// Evaluates the expressions for which `is_due` holds here, as columns, and does not defer them to where they are
    /// used.
    fn compute(mut self, is_due: impl Fn(&Expr) -> bool) -> Self {
        let mut columns = identity(&self.plan.types);
        for expr in self.vars.values_mut().filter(|expr| is_due(expr)) {
            *expr = Expr::column(intern(&mut columns, expr.clone()), expr.ty);
        }
        Self { plan: project(self.plan, columns), vars: self.vars }
    }

    /// Prepares an input of an outer join, which pads unmatched rows with NULLs. An expression such as `coalesce(x, 0)`
    /// must be NULL in those rows too, so it is evaluated before the join.
    fn nullable(self) -> Self {
        let columns = (0..self.plan.types.len()).collect();
        self.compute(|expr| !is_null_with(expr, &columns))
    }

    fn aggregate(input: Plan, written: Aggregate, defines: &[Var]) -> Self {
        let Aggregate { group, calls } =
            Aggregate { group: sorted(written.group.clone()), calls: sorted(written.calls.clone()) };
        let of_group = written.group.iter().map(|expr| group.binary_search(expr));
        let of_calls = written.calls.iter().map(|call| calls.binary_search(call).map(|at| group.len() + at));
        let positions = of_group.chain(of_calls).map(|at| at.expect("sorting loses nothing"));
        let vars = defines.iter().zip(positions).map(|(var, at)| (var.id, Expr::column(at, var.ty))).collect();
        let types = group.iter().map(|expr| expr.ty).chain(calls.iter().map(|call| call.ty)).collect();
        Self { plan: Plan { op: Op::Aggregate(Aggregate { group, calls }), inputs: vec![input], types }, vars }
    }

    fn join(Join { kind, condition, .. }: Join, left: Self, right: Self) -> Self {
        let Self { plan: left, vars: left_vars } = if kind == JoinKind::Full { left.nullable() } else { left };
        let mut right = if matches!(kind, JoinKind::Left | JoinKind::Full) { right.nullable() } else { right };
        let width = left.types.len();
        let mut all_vars = left_vars.clone();
        all_vars.extend(right.vars.iter().map(|(id, expr)| (*id, expr.remap(&|at| at + width))));
        let on = conjuncts(condition.iter().map(|condition| resolve(condition, &all_vars)).collect());
        let left_ids: Ids = (0..width).collect();
        let ids_of = |right: &Plan| -> Ids { (width..width + right.types.len()).collect() };
        let separated = on.iter().map(|it| separate(it, &left_ids, &ids_of(&right.plan)).unwrap_or_else(|| it.clone()));
        let mut on: Vec<Expr> =
            separated.flat_map(|it| it.conjuncts().into_iter().cloned().collect::<Vec<_>>()).collect();
        let is_filter = matches!(kind, JoinKind::Semi | JoinKind::Anti);
        if is_filter && right.plan.op == Op::Now {
            on = solve_for_now(&on, &left_ids, &ids_of(&right.plan));
            right.plan = project(right.plan, extract_bounds(&mut on, width));
        }

        let right_ids = ids_of(&right.plan);
        let mut keys = Vec::new();
        on.retain(|conjunct| {
            let Some(key) = as_key(conjunct, &left_ids, &right_ids) else { return true };
            let right = key.right.remap(&|at| at - width);
            keys.push(JoinKey { left: key.left.clone(), right, nulls_equal: key.nulls_equal });
            false
        });
        let (vars, types) = match is_filter {
            true => (left_vars, left.types.clone()),
            false => (all_vars, [left.types.clone(), right.plan.types.clone()].concat()),
        };
        let op = Op::Join(Join { kind, keys: sorted(keys), condition: Expr::all(on) });
        Self { plan: Plan { op, inputs: vec![left, right.plan], types }, vars }
    }
}

/// Takes the expressions over the time, which is column `now`, out of a join's condition. Computed before the join,
/// `date_trunc('day', now())` changes once a day and not in every epoch.
fn extract_bounds(on: &mut [Expr], now: usize) -> Vec<Expr> {
    let mut bounds = Vec::new();
    for conjunct in on {
        *conjunct = replace(conjunct, &mut |part| {
            is_over(part, &[now].into()).then(|| Expr::column(now + intern(&mut bounds, part.remap(&|_| 0)), part.ty))
        });
    }
    bounds
}

fn resolve(expr: &Expr, vars: &BTreeMap<usize, Expr>) -> Expr {
    normalize(fold(expr.substitute(&|id, _| vars[&id].clone())))
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items.dedup();
    items
}

pub fn identity(types: &[Type]) -> Vec<Expr> {
    types.iter().enumerate().map(|(at, ty)| Expr::column(at, *ty)).collect()
}

pub fn filter(mut input: Plan, predicate: Expr) -> Plan {
    let mut predicates = vec![predicate];
    if let Op::Filter(earlier) = input.op {
        predicates.push(earlier);
        input = input.inputs.remove(0);
    }
    match Expr::all(conjuncts(predicates)) {
        Some(predicate) => Plan { op: Op::Filter(predicate), types: input.types.clone(), inputs: vec![input] },
        None => input,
    }
}

pub fn project(mut input: Plan, mut exprs: Vec<Expr>) -> Plan {
    if let Op::Project(earlier) = &input.op
        && let Some(picked) = exprs.iter().map(|expr| Some(earlier[expr.as_column()?].clone())).collect()
    {
        exprs = picked;
        input = input.inputs.remove(0);
    }
    if exprs == identity(&input.types) {
        return input;
    }
    let types = exprs.iter().map(|expr| expr.ty).collect();
    if let Op::Values(rows) = &input.op {
        let value = |row: &Vec<_>, expr: &Expr| {
            as_literal(&fold(expr.substitute(&|at, ty| Expr::literal(Clone::clone(&row[at]), ty)))).cloned()
        };
        if let Some(rows) = rows.iter().map(|row| exprs.iter().map(|expr| value(row, expr)).collect()).collect() {
            return Plan { op: Op::Values(rows), inputs: Vec::new(), types };
        }
    }
    Plan { op: Op::Project(exprs), inputs: vec![input], types }
}
