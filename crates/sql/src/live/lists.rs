//! The *lists* of a live query: the few rows of other relations that it joins, such as its reader's watch list.
//!
//! Each list is followed as a live query of its own, under its relation's policies. The query itself then has those rows as
//! constants, and so still reads one relation, of which it looks up only the rows that match them.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Column, Comparison, Expr, ExprKind, Function, Join, JoinKind, Op, Plan, Type, Value};
use freshet_protocol::results::Source;
use freshet_rows::{Batch, value_at};
use freshet_scalar::{Program, can_fail};

use super::{LiveSelect, refusal};
use crate::Result;
use crate::narrowing::{narrow, source_of, sources_of};

/// A list, and its place in a query's plan.
#[derive(Clone, Debug, PartialEq)]
pub struct LiveList {
    pub select: LiveSelect,
    /// The inputs that lead from the top of the plan to its join.
    path: Vec<usize>,
    side: usize,
}

impl LiveSelect {
    /// Its plan with these rows in the place of each of its lists. That reads nothing but its `source`.
    pub fn plan_with(&self, rows: &[&[Vec<Value>]]) -> Plan {
        let mut plan = self.plan.clone();
        // A list comes before those below it, whose paths may lead through its join.
        for (list, rows) in self.lists.iter().zip(rows).rev() {
            let join = list.path.iter().fold(&mut plan, |plan, input| &mut plan.inputs[*input]);
            fill(join, list.side, rows);
        }
        plan
    }
}

/// Returns a plan's lists, and the one relation that it reads beside them, unless it reads none.
pub(super) fn find(catalog: &Catalog, plan: &Plan) -> Result<(Vec<LiveList>, Option<Source>)> {
    let (mut lists, mut sources) = (Vec::new(), BTreeSet::new());
    visit(catalog, plan, &mut Vec::new(), (&mut lists, &mut sources))?;
    if sources.len() > 1 {
        return Err(refusal("a set operation over several views or tables"));
    }
    Ok((lists, sources.pop_first()))
}

fn visit(
    catalog: &Catalog,
    plan: &Plan,
    path: &mut Vec<usize>,
    (lists, sources): (&mut Vec<LiveList>, &mut BTreeSet<Source>),
) -> Result<()> {
    sources.extend(source_of(plan));
    let mut followed = Vec::from_iter(0..plan.inputs.len());
    if joins_relations(plan) {
        let Op::Join(join) = &plan.op else { return Err(refusal("a search for the nearest of another relation")) };
        let side = list_side(catalog, join, &plan.inputs)?;
        followed.remove(side);
        lists.push(LiveList { select: as_select(&plan.inputs[side]), path: path.clone(), side });
    }
    for input in followed {
        path.push(input);
        visit(catalog, &plan.inputs[input], path, (lists, sources))?;
        path.pop();
    }
    Ok(())
}

fn has(plan: &Plan, test: &impl Fn(&Plan) -> bool) -> bool {
    test(plan) || plan.inputs.iter().any(|input| has(input, test))
}

fn joins_relations(plan: &Plan) -> bool {
    matches!(plan.op, Op::Join(_) | Op::Nearest(_)) && plan.inputs.iter().all(|input| !sources_of(input).is_empty())
}

/// The side of a join that is taken for the reader's own few rows. The answer is the same for either, unless it has too many.
fn list_side(catalog: &Catalog, join: &Join, inputs: &[Plan]) -> Result<usize> {
    let can_be_list = |side: &usize| {
        sources_of(&inputs[*side]).len() == 1 && !has(&inputs[*side], &|it| joins_relations(it) || it.op == Op::Now)
    };
    let fitness = |side: &usize| {
        let (plan, source) = (&inputs[*side], sources_of(&inputs[*side]).pop_first().expect("it reads one"));
        let is_narrowed = catalog.is_protected(source.into()) || has(plan, &compares_with_constant);
        let key = match source {
            Source::View(id) => catalog.views[&id].materialized.as_ref().and_then(|view| view.key.as_ref()),
            Source::Table(id) | Source::Late(id) => catalog.tables[&id].key.as_ref(),
        };
        let joined = join.keys.iter().filter_map(|key| stored_column(plan, [&key.left, &key.right][*side]));
        let is_looked_up = key.is_some_and(|key| key.iter().all(|column| joined.clone().any(|it| it == *column)));
        // What is joined by its whole key is what a list points to, or else a small table of names.
        (is_narrowed, is_narrowed != is_looked_up)
    };
    let sides = if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) { 1..2 } else { 0..2 };
    sides.filter(can_be_list).max_by_key(fitness).ok_or_else(|| refusal("a list that has a join or reads now()"))
}

fn compares_with_constant(plan: &Plan) -> bool {
    let is_equality = |conjunct: &&Expr| match &conjunct.kind {
        ExprKind::Call(Function::Compare(Comparison::Eq), args) => args.iter().any(|arg| arg.columns().is_empty()),
        _ => false,
    };
    matches!(&plan.op, Op::Filter(condition) if condition.conjuncts().iter().any(is_equality))
}

/// The column of a stored relation that an expression over the plan's rows repeats.
fn stored_column(plan: &Plan, expr: &Expr) -> Option<usize> {
    let column = freshet_rows::lookup::column_of(expr)?;
    match &plan.op {
        Op::Filter(_) => stored_column(&plan.inputs[0], expr),
        Op::Project(exprs) => stored_column(&plan.inputs[0], &exprs[column]),
        _ => source_of(plan).map(|_| column),
    }
}

fn as_select(plan: &Plan) -> LiveSelect {
    let source = sources_of(plan).pop_first().expect("a list reads one relation");
    let columns = (0..).zip(&plan.types).map(|(at, ty): (usize, _)| Column { name: at.to_string(), ty: *ty });
    LiveSelect::of_relation(plan.clone(), source, columns.collect())
}

/// Puts a list's rows in its place, and has the other side of its join leave out what can't match them.
fn fill(plan: &mut Plan, side: usize, rows: &[Vec<Value>]) {
    let Op::Join(join) = &plan.op else { unreachable!("a list is a side of a join") };
    let types = plan.inputs[side].types.clone();
    let batch = Batch::from_values(&types, &Vec::from_iter(rows.iter().map(|row| (row.clone(), 1))));
    let tests = join.keys.iter().filter(|key| !key.nulls_equal).filter_map(|key| {
        let [own, other] = if side == 0 { [&key.left, &key.right] } else { [&key.right, &key.left] };
        is_among(other, own, &batch)
    });
    let tests = Vec::from_iter(tests);
    let is_whole_join = tests.len() == 1 && join.keys.len() == 1 && join.condition.is_none();
    let keeps_unmatched = match join.kind {
        JoinKind::Inner | JoinKind::Semi => false,
        JoinKind::Left | JoinKind::Anti => side == 1,
        JoinKind::Full => true,
    };
    let (kind, other) = (join.kind, &mut plan.inputs[1 - side]);
    if !keeps_unmatched {
        tests.into_iter().for_each(|test| narrow(other, test));
    } else if kind == JoinKind::Anti && is_whole_join {
        let is_listed = [tests, vec![Expr::literal(Value::Bool(false), Type::Bool)]].concat();
        narrow(
            other,
            Expr::call(Function::Not, vec![Expr::call(Function::Coalesce, is_listed, Type::Bool)], Type::Bool),
        );
    }
    if matches!(kind, JoinKind::Semi | JoinKind::Anti) && is_whole_join {
        *plan = plan.inputs.swap_remove(0);
    } else {
        plan.inputs[side] = Plan { op: Op::Values(rows.to_vec()), inputs: Vec::new(), types };
    }
}

/// Tests whether `value` is equal to what `listed` gives for one of the rows. `None` if either may fail.
fn is_among(value: &Expr, listed: &Expr, rows: &Batch) -> Option<Expr> {
    let (results, failures) = Program::compile(listed).evaluate(&rows.columns, rows.len());
    let mut values = BTreeSet::from_iter((0..rows.len()).map(|row| value_at(&results, row)));
    values.remove(&Value::Null);
    let test = if values.is_empty() {
        Expr::literal(Value::Bool(false), Type::Bool)
    } else {
        let literals = values.into_iter().map(|it| Expr::literal(it, listed.ty));
        Expr::call(Function::In, [value.clone()].into_iter().chain(literals).collect(), Type::Bool)
    };
    (failures.is_empty() && !can_fail(value)).then_some(test)
}
