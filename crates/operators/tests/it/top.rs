use freshet_plan::{Counting, Op, Task, TopN, Type};
use rand::prelude::*;

use crate::cluster::{Bag, Cluster};
use crate::data::{History, column, input, int, op, partitions, random_sort, sort_value};

fn recompute(top: &TopN, input: &Bag) -> Bag {
    let mut output = Bag::default();
    for rows in partitions(input, &top.partition, &top.order) {
        let orders: Vec<_> = rows.iter().map(|row| sort_value(&top.order, row)).collect();
        let ranks: Vec<_> = orders.chunk_by(|a, b| a == b).map(|peers| &peers[0]).collect();
        for (at, row) in rows.into_iter().enumerate() {
            let number = match top.counting {
                Counting::Rows => at,
                Counting::Ranks => orders.partition_point(|order| *order < orders[at]),
                Counting::DenseRanks => ranks.partition_point(|order| **order < orders[at]),
            } as u64;
            if number >= top.offset && top.limit.is_none_or(|limit| number < top.offset + limit) {
                output.add(row, 1);
            }
        }
    }
    output
}

fn random_top(rng: &mut StdRng) -> TopN {
    let orders = [vec![], vec![column(1)], vec![column(2), op(column(1), "%", int(3))]];
    TopN {
        partition: vec![column(0); rng.random_range(0..2)],
        order: orders.choose(rng).unwrap().iter().map(|expr| random_sort(rng, expr.clone())).collect(),
        offset: *[0, 0, 1, 4].choose(rng).unwrap(),
        limit: *[None, Some(0), Some(1), Some(1), Some(3), Some(10), Some(300)].choose(rng).unwrap(),
        counting: *[Counting::Rows, Counting::Rows, Counting::Ranks, Counting::DenseRanks].choose(rng).unwrap(),
    }
}

#[test]
fn every_epoch_equals_a_recomputation() {
    for seed in 0..600 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (top, inputs) = (random_top(rng), [input(rng.random())]);
        let history = History::random(rng, &inputs, 8, 80);
        let mut cluster = Cluster::new(Task::Op(Op::TopN(top.clone())), &inputs, vec![Type::Int8; 3], 2, seed);
        cluster.run(&history.steps, |at, output| {
            assert_eq!(*output, recompute(&top, &history.contents[at][0]), "seed {seed}")
        });
    }
}

#[test]
fn a_shortlist_has_the_same_top() {
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (top, inputs) = (random_top(rng), [input(false)]);
        let history = History::random(rng, &inputs, 6, 300);
        let mut cluster = Cluster::new(Task::Shortlist(top.clone()), &inputs, vec![Type::Int8; 3], 3, seed);
        if seed % 2 == 1 {
            cluster = cluster.placed_as(freshet_plan::Lanes::SHORTLIST.place_apart(freshet_plan::Width::SMALL, 5));
        }
        cluster.run(&history.steps, |at, output| {
            assert_eq!(recompute(&top, output), recompute(&top, &history.contents[at][0]), "seed {seed}");
        });
    }
}
