use freshet_operators::{Input, Watermarks};
use freshet_plan::{Expr, Join, JoinKey, JoinKind, Op, Task, Type, Value};
use freshet_rows::Batch;
use freshet_scalar::Program;
use rand::prelude::*;

use crate::cluster::{Bag, Cluster, Row};
use crate::data::{History, SECOND, column, input, int, op, random_row, time, timed};

const KINDS: [JoinKind; 5] = [JoinKind::Inner, JoinKind::Left, JoinKind::Full, JoinKind::Semi, JoinKind::Anti];

/// By nested loops.
fn recompute(join: &Join, inputs: &[Input], contents: &[Bag]) -> Bag {
    let types = [&inputs[0].types[..], &inputs[1].types[..]].concat();
    let yields_pairs = !matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
    let keys_match = |left: &Row, right: &Row| {
        let column = |key: &JoinKey| key.left.as_column().unwrap();
        join.keys
            .iter()
            .all(|key| left[column(key)] == right[column(key)] && (key.nulls_equal || left[column(key)] != Value::Null))
    };
    let all = contents[0].rows.iter().flat_map(|left| contents[1].rows.iter().map(move |right| (left, right)));
    let all = all.filter(|(left, right)| keys_match(left.0, right.0));
    let pairs: Vec<_> = all.map(|(left, right)| ([&left.0[..], right.0].concat(), left.1 * right.1)).collect();
    let condition = join.condition.clone().unwrap_or(Expr::literal(Value::Bool(true), Type::Bool));
    let batch = Batch::from_values(&types, &pairs);
    let (truth, failures) = Program::compile(&condition).evaluate(&batch.columns, batch.len());
    let mut output = Bag { errors: failures.iter().map(|failure| pairs[failure.row].1).sum(), ..Bag::default() };
    let mut unmatched = contents.to_vec();
    for (pair, count) in batch.filter(arrow::array::AsArray::as_boolean(&truth)).to_values() {
        let semi = unmatched[0].rows.remove(&pair[..3]).filter(|_| join.kind == JoinKind::Semi);
        semi.inspect(|copies| output.add(pair[..3].to_vec(), *copies));
        unmatched[1].rows.remove(&pair[3..]);
        if yields_pairs {
            output.add(pair, count);
        }
    }
    let nulls = vec![Value::Null; if yields_pairs { 3 } else { 0 }];
    if matches!(join.kind, JoinKind::Left | JoinKind::Full | JoinKind::Anti) {
        unmatched[0].copies().for_each(|row| output.add([&row[..], &nulls].concat(), 1));
    }
    if join.kind == JoinKind::Full {
        unmatched[1].copies().for_each(|row| output.add([&nulls[..], row].concat(), 1));
    }
    output
}

fn cluster(join: &Join, inputs: &[Input], workers: usize, seed: u64) -> Cluster {
    let sides = if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) { &inputs[..1] } else { inputs };
    let outputs = sides.iter().flat_map(|side| side.types.clone()).collect();
    Cluster::new(Task::Op(Op::Join(join.clone())), inputs, outputs, workers, seed)
}

fn keys(nulls_equal: bool) -> Vec<JoinKey> {
    vec![JoinKey { left: column(0), right: column(0), nulls_equal }]
}

fn random_join(rng: &mut StdRng) -> Join {
    let compare =
        |rng: &mut StdRng, left, right| op(left, ["<", "<=", ">", ">=", "=", "<>"].choose(rng).unwrap(), right);
    let conjunct = |rng: &mut StdRng| match rng.random_range(0..9) {
        0 | 1 => compare(rng, column(1), column(4)),
        2 => compare(rng, op(column(4), "+", int(3)), column(1)),
        3 => compare(rng, op(column(1), "-", int(2)), op(column(4), "*", int(2))),
        4 => compare(rng, column(2), column(5)),
        5 => compare(rng, column(2), int(1)),
        6 => compare(rng, int(2), column(5)),
        7 => op(compare(rng, column(1), column(4)), "or", compare(rng, column(2), column(5))),
        _ => op(compare(rng, column(4), column(1)), "or", compare(rng, column(2), int(1))),
    };
    Join {
        kind: *KINDS.choose(rng).unwrap(),
        keys: if rng.random_ratio(2, 3) { keys(rng.random()) } else { Vec::new() },
        condition: Expr::all((0..rng.random_range(0..3)).map(|_| conjunct(rng)).collect()),
    }
}

/// Checks every epoch, on a cluster that changes its size halfway.
fn check(join: &Join, inputs: &[Input], history: &History, seed: u64) -> Cluster {
    let (mut cluster, half) = (cluster(join, inputs, 3, seed), history.steps.len() / 2);
    for (start, steps) in [(0, &history.steps[..half]), (half, &history.steps[half..])] {
        cluster.resize(2 + start % 3);
        cluster.run(steps, |at, output| {
            let expected = recompute(join, inputs, &history.contents[start + at]);
            assert!(*output == expected, "seed {seed}, epoch {}: {join:?}", start + at);
        });
    }
    cluster
}

#[test]
fn every_epoch_equals_a_recomputation() {
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (join, inputs) = (random_join(rng), [input(rng.random()), input(rng.random())]);
        check(&join, &inputs, &History::random(rng, &inputs, 8, 25), seed);
    }
}

#[test]
fn an_error_lasts_as_long_as_its_pair() {
    for seed in 0..50 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let condition = op(op(column(1), "/", op(column(2), "-", column(5))), ">", int(1));
        let join = Join { kind: KINDS[seed as usize % 5], keys: keys(false), condition: Some(condition) };
        let inputs = [input(false), input(false)];
        check(&join, &inputs, &History::random(rng, &inputs, 8, 25), seed);
    }
}

#[test]
fn a_right_side_of_one_row_for_each_key_is_updated() {
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let join = Join { kind: *[JoinKind::Semi, JoinKind::Anti].choose(rng).unwrap(), ..random_join(rng) };
        let history = History::new(2, 8, |_, input, contents| {
            let gone = contents.copies().filter(|_| input == 1 || rng.random_ratio(1, 9)).map(|row| (row.clone(), -1));
            let gone: Vec<_> = gone.collect();
            gone.into_iter().chain((0..[30, 1][input]).map(|_| (random_row(rng, 1, 50), 1))).collect()
        });
        check(&join, &[input(false), input(false)], &history, seed);
    }
}

#[test]
fn an_inner_join_may_leave_out_its_right_columns() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (join, inputs) = (Join { kind: JoinKind::Inner, ..random_join(rng) }, [input(false), input(false)]);
        // Most epochs replace one of a few right rows, which is what makes a bound move.
        let history = History::new(2, 8, |epoch, input, contents| {
            let gone = contents.copies().choose(rng).map(|row| (row.clone(), -1));
            let added = if input == 0 { 30 } else { 1 + usize::from(epoch % 3 == 0) };
            gone.into_iter().chain((0..added).map(|_| (random_row(rng, 1, 50), 1))).collect()
        });
        let mut cluster = Cluster::new(Task::Op(Op::Join(join.clone())), &inputs, inputs[0].types.clone(), 3, seed);
        cluster.run(&history.steps, |at, output| {
            let mut expected = Bag::default();
            for (pair, count) in recompute(&join, &inputs, &history.contents[at]).rows {
                expected.add(pair[..3].to_vec(), count);
            }
            assert!(*output == expected, "seed {seed}, epoch {at}: {join:?}");
        });
    }
}

fn timed_row(key: i64, micros: i64) -> Row {
    vec![Value::Int(key), Value::Int(micros), Value::Int(0)]
}

#[test]
fn a_join_on_time_forgets_without_changing_an_answer() {
    for (kind, seed) in KINDS.into_iter().cycle().zip(0..20) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let condition = op(op(time(4, 0), ">=", time(1, -1)), "and", op(time(4, 0), "<=", time(1, 2)));
        let mut join = Join { kind, keys: keys(false), condition: Some(condition) };
        if seed >= 10 {
            let time = Expr::column(1, Type::Timestamp);
            join.keys.push(JoinKey { left: time.clone(), right: time, nulls_equal: false });
            join.condition = None;
        }
        let inputs = [timed(true), timed(true)];
        let mut history = History::new(2, 60, |epoch, _, _| {
            let mut row = || {
                timed_row(
                    rng.random_range(0..[30, 4][seed as usize / 5 % 2]),
                    (epoch as i64 + rng.random_range(0..3)) * SECOND,
                )
            };
            (0..4).map(|_| (row(), 1)).collect()
        });
        let unbounded = check(&join, &inputs, &history, seed).size();
        for (step, epoch) in history.steps.iter_mut().zip(0..) {
            step.watermarks = Watermarks(vec![vec![None, Some(epoch * SECOND), None]; 2]);
        }
        assert!(check(&join, &inputs, &history, seed).size() < unbounded / 3);
    }
}

#[test]
fn a_clock_costs_the_rows_that_cross_it_and_frees_them() {
    let recent = op(time(1, 0), ">", time(4, -10));
    let conditions = [
        op(time(1, 0), "<", time(4, -10)),
        op(recent.clone(), "and", op(time(1, 0), "<=", time(4, 0))),
        op(recent.clone(), "or", op(column(0), "=", int(3))),
        recent,
    ];
    let mut history = History::new(2, 80, |epoch, input, contents| {
        let now = epoch as i64 * SECOND;
        let old = contents.copies().take(1).map(|old| (old.clone(), -1));
        let new = (0..[20, 1][input]).map(|key| (timed_row(key, now + [key + 1, 0][input]), 1));
        old.chain(new).collect()
    });
    for (step, epoch) in history.steps.iter_mut().zip(-1..) {
        step.watermarks = Watermarks(vec![vec![], vec![None, Some(epoch * SECOND), None]]);
    }
    let inputs = [timed(false), Input { is_clock: true, ..timed(false) }];
    for (condition, kind) in conditions.iter().flat_map(|condition| KINDS.map(|kind| (condition, kind))) {
        let cluster = check(&Join { kind, keys: Vec::new(), condition: Some(condition.clone()) }, &inputs, &history, 0);
        if matches!(kind, JoinKind::Semi | JoinKind::Anti) {
            let rows = 20 * history.steps.len();
            assert!(
                cluster.emitted <= 4 * rows && cluster.size() < 8 * rows as u64,
                "{} {}",
                cluster.emitted,
                cluster.size()
            );
        }
    }
}

#[test]
fn a_hot_key_is_spread_while_its_partners_change() {
    const EPOCHS: usize = 60;
    let spreadable = [JoinKind::Inner, JoinKind::Left, JoinKind::Semi, JoinKind::Anti, JoinKind::Inner];
    for (kind, seed) in spreadable.into_iter().cycle().zip(0..10) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let join = Join { kind, keys: keys(false), condition: (seed >= 5).then(|| op(column(1), "<", column(4))) };
        let (hot, append_only) = (usize::from(seed % 5 == 4), seed % 2 == 0);
        let inputs = [0, 1].map(|side| input(side == hot && append_only));
        let history = History::new(2, EPOCHS, |_, side, contents| {
            let share = if side != hot {
                0.4
            } else if append_only {
                0.0
            } else {
                0.5
            };
            let gone = contents.copies().filter(|_| rng.random_bool(share)).map(|row| (row.clone(), -1));
            let gone: Vec<_> = gone.collect();
            gone.into_iter()
                .chain((0..if side == hot { 1500 } else { 1 }).map(|_| (random_row(rng, 1, 30), 1)))
                .collect()
        });
        let received = check(&join, &inputs, &history, seed).received;
        assert!(received.iter().all(|records| records * 4 < 3 * received.iter().sum::<usize>()), "{received:?}");
    }
}

#[test]
fn a_key_with_few_new_rows_is_spread_once_its_old_ones_are_met_in_every_epoch() {
    let (join, inputs) =
        (Join { kind: JoinKind::Inner, keys: keys(false), condition: None }, [input(true), input(false)]);
    let row = |n: usize| [0, 0, n as i64].map(Value::Int).to_vec();
    // Each 16 epochs bring too few rows for the key to be hot by its changes. Its partner is edited only in the last 30.
    let history = History::new(2, 75, |epoch, side, contents| match (side, epoch) {
        (0, _) => (0..100).map(|n| (row(100 * epoch + n), 1)).collect(),
        (_, 0 | 45..) => contents.copies().map(|old| (old.clone(), -1)).chain([(row(epoch), 1)]).collect(),
        _ => Vec::new(),
    });
    let mut cluster = cluster(&join, &inputs, 3, 0);
    let busy_workers = |cluster: &Cluster| cluster.received.iter().filter(|records| **records > 100).count();
    cluster.run(&history.steps[..45], |_, _| {});
    assert_eq!(busy_workers(&cluster), 1);
    cluster.run(&history.steps[45..], |_, _| {});
    assert_eq!(busy_workers(&cluster), 3, "{:?}", cluster.received);
    assert!(cluster.output == recompute(&join, &inputs, &history.contents[74]));
}
