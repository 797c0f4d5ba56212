use freshet_operators::Watermarks;
use freshet_plan::{
    AggregateCall, AggregateFunction, Bound, Expr, Frame, Lanes, Op, SortKey, Task, Type, Value, Width, Window,
    WindowCall,
};
use rand::prelude::*;

use crate::cluster::{Bag, Cluster, Row};
use crate::data::{
    History, SECOND, column, evaluate, input, int, op, partitions, random_sort, sort_value, time, timed,
};

fn frame<'a>(window: &Window, frame: &Frame, rows: &'a [Row], orders: &[Vec<i64>], at: usize) -> Vec<&'a Row> {
    let edge = |bound: &Bound| match bound {
        Bound::Range(limit) => sort_value(&window.order, &[Value::Null, evaluate(limit, &rows[at]).unwrap()]),
        _ => orders[at].clone(),
    };
    let edges = [edge(&frame.start), edge(&frame.end)];
    let side = |bound: &Bound, end: usize, other: usize| match bound {
        Bound::Unbounded => std::cmp::Ordering::Equal,
        Bound::Rows(offset) => (other as i64).cmp(&(at as i64 + offset)),
        _ => orders[other].cmp(&edges[end]),
    };
    let within = |other: &usize| side(&frame.start, 0, *other).is_ge() && side(&frame.end, 1, *other).is_le();
    (0..rows.len()).filter(within).map(|other| &rows[other]).collect()
}

/// Every argument is the third column, and every filter asks that it be over 0.
fn value(window: &Window, call: &WindowCall, rows: &[Row], orders: &[Vec<i64>], at: usize) -> Value {
    let pick = |row: Option<&&Row>| row.map_or(Value::Null, |row| row[2].clone());
    let mut before: Vec<_> = orders.iter().filter(|order| **order < orders[at]).collect();
    match call {
        WindowCall::RowNumber => Value::Int(at as i64 + 1),
        WindowCall::Rank => Value::Int(before.len() as i64 + 1),
        WindowCall::Ntile(tiles) => {
            let size = |tile| rows.len() / *tiles as usize + usize::from(tile < rows.len() % *tiles as usize);
            let mut tiles = (0..*tiles as usize).flat_map(|tile| std::iter::repeat_n(tile, size(tile)));
            Value::Int(tiles.nth(at).unwrap() as i64 + 1)
        }
        WindowCall::SessionFirst { .. } | WindowCall::SessionLast { .. } => {
            unreachable!("it is compared with PostgreSQL instead")
        }
        WindowCall::DenseRank => {
            before.dedup();
            Value::Int(before.len() as i64 + 1)
        }
        WindowCall::Shift { offset, .. } => {
            rows.get(at.wrapping_add_signed(*offset as isize)).map_or(rows[at][0].clone(), |row| row[2].clone())
        }
        WindowCall::NthValue(_, skipped, edges) => pick(frame(window, edges, rows, orders, at).get(*skipped as usize)),
        WindowCall::FirstValue(_, edges) => pick(frame(window, edges, rows, orders, at).first()),
        WindowCall::LastValue(_, edges) => pick(frame(window, edges, rows, orders, at).last()),
        WindowCall::Aggregate(call, edges) => {
            let rows = frame(window, edges, rows, orders, at);
            let ints = rows.iter().filter_map(|row| if let Value::Int(int) = row[2] { Some(int) } else { None });
            let ints = ints.filter(|int| call.filter.is_none() || *int > 0);
            let result = match call.function {
                AggregateFunction::Count => Some(ints.count() as i64),
                AggregateFunction::Sum => ints.reduce(|a, b| a + b),
                AggregateFunction::Min => ints.min(),
                _ => ints.max(),
            };
            result.map_or(Value::Null, Value::Int)
        }
    }
}

fn recompute(window: &Window, input: &Bag) -> Bag {
    let mut output = Bag::default();
    for rows in partitions(input, &window.partition, &window.order) {
        let orders: Vec<_> = rows.iter().map(|row| sort_value(&window.order, row)).collect();
        for (at, row) in rows.iter().enumerate() {
            let values = window.calls.iter().map(|call| value(window, call, &rows, &orders, at));
            output.add(row.iter().cloned().chain(values).collect(), 1);
        }
    }
    output
}

fn aggregate(function: AggregateFunction, filter: Option<Expr>, frame: Frame) -> WindowCall {
    WindowCall::Aggregate(
        AggregateCall { function, arg: Some(column(2)), distinct: false, filter, ty: Type::Int8 },
        frame,
    )
}

/// `shifted` gives the sort key plus some amount.
fn random_call(rng: &mut StdRng, shifted: fn(i64) -> Expr) -> WindowCall {
    use AggregateFunction::*;
    let mut bound = |unbounded| match rng.random_range(0..3) {
        _ if rng.random_bool(unbounded) => Bound::Unbounded,
        0 => Bound::Rows(rng.random_range(-4..4)),
        1 => Bound::Peers,
        _ => Bound::Range(shifted(rng.random_range(-9..9))),
    };
    let frame = Frame { start: bound(0.4), end: bound(0.1) };
    let filter = rng.random_bool(0.3).then(|| op(column(2), ">", int(0)));
    match rng.random_range(0..12) {
        0 => WindowCall::RowNumber,
        1 => WindowCall::Rank,
        2 => WindowCall::DenseRank,
        3 | 4 => WindowCall::Shift { arg: column(2), offset: rng.random_range(-3..4), default: column(0) },
        5 => WindowCall::FirstValue(column(2), frame),
        6 => WindowCall::LastValue(column(2), frame),
        _ => aggregate([Count, Sum, Sum, Min, Max].choose(rng).unwrap().clone(), filter, frame),
    }
}

#[test]
fn every_epoch_equals_a_recomputation() {
    for seed in 0..600 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let window = Window {
            ties: Vec::new(),
            partition: vec![column(0); rng.random_range(0..2)],
            order: vec![random_sort(rng, column(1))],
            calls: (0..rng.random_range(1..4)).map(|_| random_call(rng, |by| op(column(1), "+", int(by)))).collect(),
        };
        let inputs = [input(false)];
        let history = History::random(rng, &inputs, 10, 30);
        let mut cluster = Cluster::new(Task::Op(Op::Window(window.clone())), &inputs, Vec::new(), 2, seed);
        cluster.run(&history.steps, |at, output| {
            assert!(*output == recompute(&window, &history.contents[at][0]), "seed {seed}, epoch {at}: {window:?}");
        });
    }
}

#[test]
fn tiles_are_the_same_in_ranges_on_many_workers() {
    let mut received = [0; 3];
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let in_ranges = seed % 4 != 0;
        let window = Window {
            ties: Vec::new(),
            partition: vec![column(0); usize::from(!in_ranges && rng.random())],
            order: vec![random_sort(rng, op(column(1), "*", op(column(2), "-", int(1))))],
            calls: vec![WindowCall::Ntile(*[1, 2, 3, 10, 50, 1000].choose(rng).unwrap())],
        };
        let inputs = [input(false)];
        let history = History::random(rng, &inputs, 12, 60);
        let mut cluster = Cluster::new(Task::Op(Op::Window(window.clone())), &inputs, Vec::new(), 2, seed);
        if in_ranges {
            cluster = cluster.placed_as(Lanes::RANGES.place(Width::of_pool(300), 5).unwrap());
        }
        for half in [0, 6] {
            cluster.resize(3);
            cluster.run(&history.steps[half..half + 6], |at, output| {
                let expected = recompute(&window, &history.contents[half + at][0]);
                assert!(*output == expected, "seed {seed}, epoch {}: {window:?}", half + at);
            });
        }
        cluster.received.sort();
        received.iter_mut().zip(&cluster.received).for_each(|(sum, own)| *sum += own * usize::from(in_ranges));
    }
    assert!(received[2] < 4 * received[0], "{received:?}");
}

#[test]
fn rows_far_behind_a_watermark_go_without_changing_an_answer() {
    let (mut kept, mut trimmed) = (0, 0);
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let window = Window {
            ties: Vec::new(),
            partition: Vec::new(),
            order: vec![SortKey { expr: Expr::column(1, Type::Timestamp), descending: false, nulls_first: false }],
            calls: (0..rng.random_range(1..3)).map(|_| random_call(rng, |by| time(1, by))).collect(),
        };
        let mut history = History::new(1, 30, |epoch, _, _| {
            let mut int = |range| Value::Int(rng.random_range(range));
            let mut row = |second| vec![int(0..9), second, int(0..4)];
            let second = |late: usize| {
                if late == epoch { Value::Null } else { Value::Int((3 * epoch + late % 7) as i64 * SECOND) }
            };
            (0..4).map(|at| (row(second((seed as usize + epoch * 5) * at % 30)), 1)).collect()
        });
        for size in [&mut kept, &mut trimmed] {
            let mut cluster = Cluster::new(Task::Op(Op::Window(window.clone())), &[timed(true)], Vec::new(), 1, seed);
            cluster.run(&history.steps, |at, output| {
                assert!(*output == recompute(&window, &history.contents[at][0]), "seed {seed}, epoch {at}: {window:?}");
            });
            *size += cluster.size();
            for (step, epoch) in history.steps.iter_mut().zip(0..) {
                step.watermarks = Watermarks(vec![vec![None, Some(3 * epoch * SECOND), None]]);
            }
        }
    }
    assert!(trimmed < kept / 2, "{trimmed} of {kept}");
}
