//! Random inputs, and short ways to write expressions.

use freshet_operators::Input;
use freshet_plan::{Expr, Function, SortKey, Type, Value};
use rand::prelude::*;

use crate::cluster::{Bag, Row, Step};

pub fn column(index: usize) -> Expr {
    Expr::column(index, Type::Int8)
}

pub fn int(value: i64) -> Expr {
    Expr::literal(Value::Int(value), Type::Int8)
}

pub fn op(left: Expr, operator: &str, right: Expr) -> Expr {
    match operator {
        "and" => Expr::call(Function::And, vec![left, right], Type::Bool),
        "or" => Expr::call(Function::Or, vec![left, right], Type::Bool),
        _ => freshet_scalar::binary(operator, left, right).unwrap(),
    }
}

pub fn evaluate(expr: &Expr, row: &[Value]) -> freshet_scalar::Result<Value> {
    freshet_scalar::constant(&expr.substitute(&|index, ty| Expr::literal(row[index].clone(), ty)))
}

/// Three integers: a key and two others.
pub fn input(append_only: bool) -> Input {
    Input { types: vec![Type::Int8; 3], append_only, is_clock: false, concerns: None, is_only_counted: false }
}

pub const SECOND: i64 = 1_000_000;

/// As [`input`], but the second column is a timestamp.
pub fn timed(append_only: bool) -> Input {
    Input {
        types: vec![Type::Int8, Type::Timestamp, Type::Int8],
        append_only,
        is_clock: false,
        concerns: None,
        is_only_counted: false,
    }
}

pub fn time(column: usize, plus_seconds: i64) -> Expr {
    let shift = Expr::literal(Value::Interval { months: 0, days: 0, micros: plus_seconds * SECOND }, Type::Interval);
    op(Expr::column(column, Type::Timestamp), "+", shift)
}

pub fn random_row(rng: &mut StdRng, keys: i64, values: i64) -> Row {
    [keys, values, 4]
        .map(|n| if rng.random_ratio(1, 12) { Value::Null } else { Value::Int(rng.random_range(0..n)) })
        .into()
}

pub fn random_sort(rng: &mut StdRng, expr: Expr) -> SortKey {
    SortKey { expr, descending: rng.random(), nulls_first: rng.random() }
}

/// Sorts as the rows do under `order`.
pub fn sort_value(order: &[SortKey], row: &[Value]) -> Vec<i64> {
    let value = |sort: &SortKey| match evaluate(&sort.expr, row).unwrap() {
        Value::Int(int) if sort.descending => -int,
        Value::Int(int) => int,
        _ if sort.nulls_first => i64::MIN,
        _ => i64::MAX,
    };
    order.iter().map(value).collect()
}

/// Each partition's rows in order, with ties broken on the whole row.
pub fn partitions(input: &Bag, partition: &[Expr], order: &[SortKey]) -> Vec<Vec<Row>> {
    let whole = (0..3).map(|index| SortKey { expr: column(index), descending: false, nulls_first: false });
    let order: Vec<_> = order.iter().cloned().chain(whole).collect();
    let key = |row: &Row| partition.iter().map(|expr| evaluate(expr, row).unwrap()).collect::<Vec<_>>();
    let mut rows: Vec<_> = input.copies().map(|row| (key(row), sort_value(&order, row), row.clone())).collect();
    rows.sort();
    rows.chunk_by(|a, b| a.0 == b.0).map(|rows| rows.iter().map(|row| row.2.clone()).collect()).collect()
}

/// The changes of some inputs, and what they add up to after each epoch.
#[derive(Default)]
pub struct History {
    pub steps: Vec<Step>,
    pub contents: Vec<Vec<Bag>>,
}

impl History {
    /// `change` makes one input's changes of one epoch, given its contents so far.
    pub fn new(inputs: usize, epochs: usize, mut change: impl FnMut(usize, usize, &Bag) -> Vec<(Row, i64)>) -> Self {
        let (mut history, mut bags) = (Self::default(), vec![Bag::default(); inputs]);
        for epoch in 0..epochs {
            let changes: Vec<_> = (0..inputs).map(|input| change(epoch, input, &bags[input])).collect();
            for (bag, changes) in bags.iter_mut().zip(&changes) {
                changes.iter().for_each(|(row, count)| bag.add(row.clone(), *count));
            }
            history.steps.push(Step { changes, ..Step::default() });
            history.contents.push(bags.clone());
        }
        history
    }

    /// Insertions and, where they are allowed, retractions, some of rows that came in the same epoch.
    pub fn random(rng: &mut StdRng, inputs: &[Input], epochs: usize, rows_max: usize) -> Self {
        let (keys, values) = (*[1, 3, 20].choose(rng).unwrap(), *[5, 40, 1000].choose(rng).unwrap());
        Self::new(inputs.len(), epochs, |_, input, contents| {
            let len = *[0, 1, 3, rows_max].choose(rng).unwrap();
            let mut changes: Vec<_> =
                (0..len).map(|_| (random_row(rng, keys, values), rng.random_range(1..3))).collect();
            if !inputs[input].append_only {
                let share = *[0.0, 0.02, 0.2, 0.9].choose(rng).unwrap();
                let present = contents.copies().chain(changes.iter().map(|(row, _)| row));
                let gone: Vec<_> = present.filter(|_| rng.random_bool(share)).map(|row| (row.clone(), -1)).collect();
                changes.extend(gone);
            }
            changes
        })
    }
}
