//! To see why a seed fails: `cargo run --release -p freshet-sim -- SEED --log info`, with `--drill` for a drill.

use std::ops::Range;
use std::thread::available_parallelism;

use freshet_sim::{DRILLS, Drill, drill, for_each_seed, run};

fn assert_all_pass<T>(seeds: Range<u64>, run: impl Fn(u64) -> Result<T, String> + Sync) {
    let mut failures = Vec::new();
    for_each_seed(seeds, available_parallelism().map_or(1, usize::from).min(8), run, |seed, outcome| {
        failures.extend(outcome.err().map(|broken| format!("seed {seed}: {broken}")));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_holds_through_faults() {
    assert_all_pass(0..300, |seed| run(seed, None));
}

#[test]
fn results_are_fresh_again_while_a_fault_lasts() {
    assert_all_pass(0..2 * DRILLS.len() as u64, |seed| match drill(seed, None)? {
        stall if stall.worst > Drill::of(seed).stall_max() => Err(format!("{} costs {stall:?}", Drill::of(seed))),
        _ => Ok(()),
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        let elsewhere = std::thread::spawn(move || run(seed, Some(4)));
        assert_eq!(run(seed, Some(4)), elsewhere.join().unwrap());
    }
    assert_ne!(run(0, Some(4)), run(1, Some(4)));
}
