use freshet_placement::{Cost, Size};
use freshet_protocol::{Generation, Rank, VNODES};

use super::*;

/// Eight workers of six threads share two teams, and are 60% busy. Gives the first second in which vnodes move, and in how many of
/// the teams. In each second, `hot` is a vnode that costs as much as half a worker, and the first worker has this `speed`.
fn first_relief(hot: fn(usize) -> Option<usize>, speed: fn(usize) -> f64) -> Option<(usize, usize)> {
    let (mut bench, even) = (Bench::new(8, 1, 6, &[0.5]), 0.3 * 48.0 / VNODES as f64);
    bench.survey.teams.iter_mut().for_each(|team| team.load = Some(load_of_one(14.4, 8)));
    let mut costs = vec![Cost { time: even, state: 1e5 }; VNODES];
    (0..600).find_map(|second| {
        let latest = Vec::from_iter((0..VNODES).map(|vnode| even + 1.5 * f64::from(hot(second) == Some(vnode))));
        costs.iter_mut().zip(&latest).for_each(|(cost, latest)| cost.time += (latest - cost.time) / 3.0);
        let size = |rank| Size { threads: 6, speed: if rank == 0 { speed(second) } else { 1.0 } };
        let spread = |team: &Team| Spread {
            replica: Replica::of(&team.id),
            generation: Generation(1),
            members: bench.survey.workers.iter().zip(0..).map(|(it, rank)| (it.name.clone(), size(rank))).collect(),
            owners: (0..VNODES as u16).map(|vnode| Rank(vnode % 8)).collect(),
            is_tight: false,
            costs: costs.clone(),
            latest: latest.clone(),
        };
        bench.survey.spreads = bench.survey.teams.iter().map(spread).collect();
        let Plan { layout, reliefs, .. } = plan(&bench.survey, &bench.layout);
        bench.layout = layout;
        (!reliefs.is_empty()).then_some((second, reliefs.len()))
    })
}

#[test]
fn what_lasts_is_relieved_within_seconds_in_all_of_a_workers_teams_at_once() {
    for relief in [first_relief(|_| Some(7), |_| 1.0), first_relief(|_| None, |_| 0.5)] {
        assert!(matches!(relief, Some((..=8, 2))), "{relief:?}");
    }
}

#[test]
fn bursts_that_fall_on_another_worker_each_time_and_a_slightly_slower_worker_move_nothing() {
    assert_eq!(first_relief(|second| Some(second * 3 % VNODES), |_| 1.0), None);
    assert_eq!(first_relief(|_| None, |second| [0.75, 0.9][second / 5 % 2]), None);
}
