//! To see why a seed fails: `cargo run --release -p freshet-sim -- SEED --log info`.

use std::thread::available_parallelism;

use freshet_sim::{run, run_all};

fn assert_all_pass(seeds: std::ops::Range<u64>, workers: Option<usize>) {
    let mut failures = Vec::new();
    run_all(seeds, workers, available_parallelism().map_or(1, usize::from).min(8), |seed, outcome| {
        failures.extend(outcome.err().map(|broken| format!("seed {seed}: {broken}")));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_holds_through_faults() {
    assert_all_pass(0..300, None);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        let elsewhere = std::thread::spawn(move || run(seed, Some(4)));
        assert_eq!(run(seed, Some(4)), elsewhere.join().unwrap());
    }
    assert_ne!(run(0, Some(4)), run(1, Some(4)));
}
