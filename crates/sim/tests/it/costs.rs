//! Holds the planner to its promises, in runs with costs. The time is simulated.

use std::sync::Mutex;
use std::time::Duration;

use freshet_protocol::status::WorkerState;
use freshet_sim::{Report, Setup, run_with_costs};

use crate::{assert_all_pass, assert_replays};

const SMALL: Setup = Setup { cores: 24, events_per_second: 60_000.0, lasts: Duration::from_secs(30), ..Setup::FITTED };

fn reports(seeds: std::ops::Range<u64>, setup: Setup) -> Vec<Report> {
    let all = Mutex::new(Vec::new());
    assert_all_pass(seeds, |seed| run_with_costs(seed, setup).map(|report| all.lock().unwrap().push(report)));
    all.into_inner().unwrap()
}

#[test]
fn a_steady_load_on_even_machines_moves_nothing_once_it_has_settled() {
    let steady = Setup { is_steady: true, may_have_twins: true, lasts: Duration::from_secs(240), ..SMALL };
    for Report { whole, minutes, .. } in reports(0..2, steady) {
        assert!(whole.events_per_second > 0.95 * SMALL.events_per_second, "{whole:?}");
        assert!(whole.lag_p99 < Duration::from_secs(1) && whole.verdicts_of_slowness == 0, "{whole:?}");
        assert!(minutes[2..].iter().all(|minute| minute.generations == 0), "{minutes:?}");
    }
}

#[test]
fn no_worker_of_a_drifting_machine_is_put_out() {
    for Report { whole, .. } in reports(0..3, Setup { lasts: Duration::from_secs(120), ..SMALL }) {
        assert!(whole.events_per_second > 0.95 * SMALL.events_per_second, "{whole:?}");
        assert_eq!(whole.verdicts_of_slowness, 0);
    }
}

#[test]
fn workers_at_half_speed_keep_a_smaller_share_and_results_stay_fresh() {
    let (events_per_second, lasts) = (150_000.0, Duration::from_secs(120));
    let setup = Setup { is_steady: true, has_slow_workers: true, events_per_second, lasts, ..SMALL };
    for Report { minutes, workers, .. } in reports(0..2, setup) {
        assert!(minutes[1].lag_p99 < Duration::from_secs(1), "{minutes:?}");
        let halved = Vec::from_iter(workers.iter().filter(|worker| (0.4..0.65).contains(&worker.speed)));
        assert!(halved.len() == 4 && halved.iter().all(|worker| worker.state == WorkerState::Active), "{workers:?}");
        // One in a team with time to spare holds nobody up.
        assert!(halved.iter().all(|worker| worker.weight < 0.9 || worker.busy < 0.6), "{halved:?}");
        assert!(halved.iter().any(|worker| worker.weight < 0.8), "{halved:?}");
    }
}

#[test]
fn twins_give_way_to_a_load_that_needs_their_workers() {
    let flood =
        Setup { is_steady: true, may_have_twins: true, events_per_second: 220_000.0, lasts: 4 * SMALL.lasts, ..SMALL };
    for Report { whole, minutes, .. } in reports(0..2, flood) {
        assert!(whole.events_per_second > 0.95 * flood.events_per_second, "{minutes:?}");
        assert!(whole.lag_p99 < Duration::from_secs(8), "{minutes:?}");
    }
}

#[test]
fn large_workers_serve_several_teams() {
    let large = Setup { cores: 144, threads: 6, events_per_second: 200_000.0, has_faults: true, ..SMALL };
    for Report { whole, workers, .. } in reports(0..2, large) {
        assert!(whole.events_per_second > 0.9 * large.events_per_second, "{whole:?}");
        assert!(2 * workers.iter().filter(|worker| worker.teams.len() > 1).count() > workers.len(), "{workers:?}");
    }
}

#[test]
fn workers_of_robbed_machines_are_put_out_once() {
    let robbed = Setup { cores: 144, threads: 6, events_per_second: 400_000.0, has_robbed_machines: true, ..SMALL };
    for Report { whole, workers, .. } in reports(0..1, robbed) {
        assert!(whole.events_per_second > 0.95 * robbed.events_per_second, "{whole:?}");
        assert_eq!(workers.iter().filter(|worker| worker.state == WorkerState::Slow).count(), 2, "{workers:?}");
    }
}

#[test]
fn a_seed_replays_exactly_with_costs() {
    assert_replays(&[0, 1], |seed| run_with_costs(seed, Setup { has_faults: true, may_have_twins: true, ..SMALL }));
}
