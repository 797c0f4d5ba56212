//! Runs with costs show what was measured on 150 real workers, which journal 5101 has. The time is simulated.

use std::sync::Mutex;
use std::time::Duration;

use freshet_sim::{Figures, Setup, run_with_costs};

use crate::{assert_all_pass, assert_replays};

const SMALL: Setup = Setup { cores: 24, events_per_second: 60_000.0, lasts: Duration::from_secs(30), ..Setup::FITTED };

fn figures(seeds: std::ops::Range<u64>, setup: Setup) -> Vec<Figures> {
    let all = Mutex::new(Vec::new());
    assert_all_pass(seeds, |seed| run_with_costs(seed, setup).map(|report| all.lock().unwrap().push(report.whole)));
    all.into_inner().unwrap()
}

/// This holds the simulator to the present controllers' faults. Whatever mends those should turn it into a test of its own.
#[test]
fn uneven_machines_saturate_a_cluster_whose_workers_are_mostly_idle() {
    let flood = Setup { events_per_second: 1e6, lasts: Duration::from_secs(60), ..Setup::FITTED };
    let runs = figures(1..4, flood);
    for run in &runs {
        assert!((300_000.0..900_000.0).contains(&run.events_per_second), "{run:?}");
        assert!((0.15..0.36).contains(&run.busy_share) && run.useful_share < run.busy_share, "{run:?}");
        assert!(run.lag_p99 > Duration::from_secs(10), "{run:?}");
    }
    let sum = |count: fn(&Figures) -> u64| runs.iter().map(count).sum::<u64>();
    assert!(sum(|run| run.verdicts_of_slowness) >= 5 && sum(|run| run.generations) >= 20, "{runs:?}");
}

#[test]
fn even_machines_keep_up_with_a_moderate_load_and_none_is_found_slow() {
    for run in figures(0..2, Setup { is_steady: true, ..SMALL }) {
        assert!(run.events_per_second > 0.95 * SMALL.events_per_second, "{run:?}");
        assert!(run.lag_p99 < Duration::from_secs(1) && run.verdicts_of_slowness == 0, "{run:?}");
        // An event costs about 45 microseconds while there is little state.
        assert!((0.09..0.14).contains(&run.useful_share), "{run:?}");
    }
}

#[test]
fn a_seed_replays_exactly_with_costs() {
    assert_replays(&[0, 1], |seed| run_with_costs(seed, Setup { has_faults: true, may_have_twins: true, ..SMALL }));
}
