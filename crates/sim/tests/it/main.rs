//! To see why a seed fails: `cargo run --release -p freshet-sim -- SEED --log info`, with `--drill` for a drill.
//!
//! With `--nocapture`, each seed prints its digests. Those of two runs must be the same, or a test could fail by chance.

mod costs;
mod lasting;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::available_parallelism;

use freshet_sim::{
    DRILLS, Drill, for_each_seed, join_while_the_store_takes_no_writes, run, run_beside_a_copy, run_mixed,
    run_with_changes, run_with_forks, run_with_pools, run_with_runaways, run_with_skew, run_with_spilling,
    run_with_sql, run_with_stops, run_with_teams, traced,
};

fn assert_all_pass<T>(
    seeds: impl IntoIterator<Item = u64, IntoIter: Send>,
    run: impl Fn(u64) -> Result<T, String> + Sync,
) {
    let (mut failures, test) = (Vec::new(), std::thread::current());
    let threads = available_parallelism().map_or(1, usize::from).min(8);
    for_each_seed(
        seeds.into_iter(),
        threads,
        |seed| traced(|| run(seed)),
        |seed, (outcome, trace)| {
            println!("{} {seed} has {trace:x?}", test.name().unwrap_or_default());
            failures.extend(outcome.err().map(|broken| format!("seed {seed}: {broken}")));
        },
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn is_timely(drill: Drill, seed: u64) -> Result<(), String> {
    let stall = drill.run(seed, None)?;
    if stall.worst > drill.stall_max() { Err(format!("{drill} costs {stall:?}")) } else { Ok(()) }
}

#[test]
fn every_promise_holds_through_faults() {
    let [merges, rests] = [0, 0].map(AtomicUsize::new);
    assert_all_pass(0..300, |seed| {
        run(seed, None).inspect(|outcome| {
            merges.fetch_add(outcome.has_read_bundle.into(), Relaxed);
            rests.fetch_add(outcome.has_rested.into(), Relaxed);
        })
    });
    let [merges, rests] = [merges, rests].map(AtomicUsize::into_inner);
    eprintln!("{merges} seeds read a bundle, and {rests} rest");
    assert!(merges >= 10 && rests >= 10, "there are too few to test anything");
}

#[test]
fn every_promise_holds_in_each_pool_and_for_backups() {
    assert_all_pass(0..150, |seed| run_with_pools(seed, None));
}

#[test]
fn every_promise_holds_while_vnodes_move_for_their_load() {
    let moves = AtomicUsize::new(0);
    assert_all_pass(0..100, |seed| run_with_skew(seed).map(|outcome| moves.fetch_add(outcome.skew_moves, Relaxed)));
    assert!(moves.into_inner() > 100, "there are too few moves to test anything");
}

#[test]
fn every_promise_holds_beside_runaway_views_and_poison() {
    assert_all_pass(0..100, |seed| run_with_runaways(seed, None));
    // A leader whose clock is hours ahead takes over while a pool is behind.
    assert_all_pass([473], |seed| run_with_runaways(seed, None));
}

#[test]
fn the_real_engine_is_right_through_faults() {
    assert_all_pass(0..12, |seed| run_with_sql(seed, None));
}

#[test]
fn a_subscriber_is_right_while_views_are_moved_and_replaced() {
    assert_all_pass(0..16, |seed| run_with_changes(seed, None));
}

#[test]
fn a_sinks_backlog_has_each_epochs_changes_once() {
    assert_all_pass(0..8, |seed| freshet_sim::run_with_sinks(seed, None));
}

#[test]
fn views_over_a_retention_lose_nothing_by_a_stop() {
    assert_all_pass(0..12, |seed| run_with_stops(seed, None));
}

#[test]
fn views_and_subscribers_are_right_while_teams_split_and_merge() {
    assert_all_pass(0..12, |seed| run_with_teams(seed, None));
}

#[test]
fn views_and_subscribers_are_right_while_views_are_forked_off_and_merged_back() {
    assert_all_pass(0..12, |seed| run_with_forks(seed, None));
}

#[test]
fn a_flood_of_sound_rows_stops_no_view() {
    assert_all_pass(0..4, freshet_sim::run_with_flood);
    assert_all_pass(twin_seeds(2), freshet_sim::run_with_flood);
}

#[test]
fn every_promise_holds_while_owners_and_successors_die_between_relays() {
    let seeds = |count| freshet_sim::RELAY_SEEDS.start..freshet_sim::RELAY_SEEDS.start + count;
    assert_all_pass(seeds(48), |seed| freshet_sim::run(seed, None));
    assert_all_pass(seeds(24), |seed| run_with_runaways(seed, None));
    assert_all_pass(seeds(4), |seed| run_with_teams(seed, None));
}

fn twin_seeds(count: u64) -> Range<u64> {
    freshet_sim::TWIN_SEEDS..freshet_sim::TWIN_SEEDS + count
}

#[test]
fn a_sink_gets_each_epochs_changes_of_a_view_that_is_forked_off() {
    assert_all_pass(0..4, |seed| freshet_sim::run_with_forks_and_sinks(seed, None));
}

#[test]
fn a_sink_gets_each_saved_epoch_of_a_forked_view_that_is_replaced_or_stopped() {
    assert_all_pass(0..4, |seed| freshet_sim::run_with_changes_of_forked_views(seed, None));
}

#[test]
fn every_promise_holds_with_twins_beside_runaway_views() {
    assert_all_pass(twin_seeds(60), |seed| run_with_runaways(seed, None));
    // One entry closes a twin and sends a status.
    assert_all_pass([1000011020], |seed| run_with_runaways(seed, None));
}

#[test]
fn every_promise_holds_with_twins_that_spill() {
    assert_all_pass(twin_seeds(40), |seed| run_with_spilling(seed, None));
}

#[test]
fn a_sinks_backlog_has_each_epochs_changes_once_with_twins() {
    assert_all_pass(twin_seeds(4), |seed| freshet_sim::run_with_sinks(seed, Some(4)));
}

#[test]
fn teams_with_twins_split_and_merge() {
    assert_all_pass(twin_seeds(8), |seed| run_with_teams(seed, None));
}

#[test]
fn teams_with_twins_fork_views_off_and_merge_them_back() {
    assert_all_pass(twin_seeds(8), |seed| run_with_forks(seed, None));
}

/// The time is simulated. Without twins, a silent worker alone costs the failure timeout of a second.
#[test]
fn twins_hide_every_fault_of_a_worker() {
    let seeds = twin_seeds(DRILLS.len() as u64);
    let drill_at = |seed| Drill::of(seed).to_string().starts_with("Worker").then(|| Drill::of(seed).run(seed, None));
    assert_all_pass(seeds, |seed| match drill_at(seed).transpose()? {
        Some(stall) if stall.worst.as_millis() > 500 => Err(format!("{} costs {stall:?}", Drill::of(seed))),
        _ => Ok(()),
    });
}

#[test]
fn every_promise_holds_while_state_is_flushed_merged_and_collected() {
    assert_all_pass(0..150, |seed| run_with_spilling(seed, None));
}

#[test]
fn every_promise_holds_when_all_is_combined_on_unequal_workers() {
    // With the last seed, twins fit into the memory only until they are made.
    assert_all_pass((0..60).chain([1232140011]), |seed| run_mixed(seed, None));
}

#[test]
fn no_node_on_a_copy_of_the_store_joins_reads_or_deposes_the_original() {
    assert_all_pass(0..24, run_beside_a_copy);
}

#[test]
fn a_gateway_that_waits_for_a_log_entry_names_the_store() {
    assert_all_pass(0..8, join_while_the_store_takes_no_writes);
}

#[test]
fn garbage_is_collected_beside_a_replica_that_stands_still() {
    assert_all_pass((0..6).chain(twin_seeds(2)), freshet_sim::run_beside_a_stuck_replica);
}

#[test]
fn dead_pool_keeps_store_past_max_lag() {
    assert_all_pass(0..4, freshet_sim::run_beside_a_dead_pool);
}

#[test]
fn a_full_store_gets_back_the_room_of_checkpoints_that_never_ended() {
    assert_all_pass((0..10).chain(twin_seeds(2)), freshet_sim::run_in_a_full_store);
}

#[test]
fn slow_store_delays_leader() {
    assert_all_pass([7404227, 7405189], |seed| is_timely(Drill::of(seed), seed));
}

#[test]
fn a_link_that_is_slow_only_between_two_workers_is_found() {
    assert_all_pass(0..12, |seed| match Drill::SLOW_LINK.run(seed, None)? {
        stall if stall.stale.as_secs() > 12 => Err(format!("it costs {stall:?}")),
        _ => Ok(()),
    });
}

#[test]
fn results_are_fresh_again_while_a_fault_lasts() {
    assert_all_pass(0..2 * DRILLS.len() as u64, |seed| is_timely(Drill::of(seed), seed));
}

#[test]
fn a_gateway_finds_a_way_around_a_cut_link() {
    assert_all_pass(0..12, |seed| is_timely(Drill::GATEWAY_CUT_FROM_A_WORKER, seed));
}

#[test]
fn a_joiner_that_can_not_load_does_not_keep_a_slow_worker_in() {
    assert_all_pass(0..12, |seed| is_timely(Drill::SLOW_WORKER_BESIDE_A_STUCK_JOINER, seed));
    assert_all_pass(0..12, |seed| is_timely(Drill::STUTTERING_WORKER_BESIDE_A_STUCK_JOINER, seed));
}

#[test]
fn a_member_without_the_store_is_put_out_in_time_beside_a_slow_one() {
    assert_all_pass(0..12, |seed| is_timely(Drill::SLOW_WORKER_BESIDE_A_STORELESS_MEMBER, seed));
}

#[test]
fn a_view_that_explodes_after_a_crash_is_stopped_at_once() {
    assert_all_pass(0..12, |seed| is_timely(Drill::CRASH_BESIDE_AN_EXPLOSION, seed));
}

#[test]
fn an_erratic_link_and_hung_uploads_are_found_in_time() {
    assert_all_pass([30902, 53626, 53678, 27809], |seed| is_timely(Drill::of(seed), seed));
}

/// The time is simulated, so this judges the protocol and not the machine.
#[test]
fn faults_that_can_be_seen_do_not_wait_for_a_longer_timeout() {
    for (name, limit_ms) in [("Leader: Kill", 800), ("Leader: CutLink", 2000), ("Worker: CutLink", 2800)] {
        let drill_at =
            |seed| (Drill::of(seed).to_string() == name).then(|| Drill::of(seed).run(seed, None)).transpose();
        assert_all_pass(0..6 * DRILLS.len() as u64, |seed| match drill_at(seed)? {
            Some(stall) if stall.worst.as_millis() > limit_ms => Err(format!("{name} costs {stall:?}")),
            _ => Ok(()),
        });
    }
}

/// One of the two runs has a new thread, and the other a thread that may have run other seeds before.
fn assert_replays<T: 'static>(seeds: &[u64], run: fn(u64) -> Result<T, String>) {
    let timing = move |seed| traced(|| run(seed)).1.timing;
    let twice = |seed| {
        let elsewhere = std::thread::spawn(move || timing(seed));
        (timing(seed), elsewhere.join().unwrap())
    };
    let mut runs = Vec::new();
    for_each_seed(seeds.iter().copied(), 2, twice, |seed, timings| runs.push((seed, timings)));
    assert!(runs.iter().all(|(_, (first, second))| first == second), "two runs of a seed differ: {runs:?}");
    assert_ne!(runs[0].1, runs[1].1);
}

const REPLAYED_SEEDS: [u64; 2] = [2, freshet_sim::TWIN_SEEDS + 2];

#[test]
fn a_seed_replays_exactly() {
    assert_replays(&Vec::from_iter(0..12), |seed| run(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_pools(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_runaways(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_spilling(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_mixed(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, |seed| freshet_sim::drill(seed, Some(4)));
    assert_replays(&REPLAYED_SEEDS, run_with_skew);
    assert_replays(&REPLAYED_SEEDS, run_beside_a_copy);
    assert_replays(&REPLAYED_SEEDS, join_while_the_store_takes_no_writes);
}

#[test]
fn a_seed_replays_exactly_on_the_real_engine() {
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_sql(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_changes(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_stops(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| freshet_sim::run_with_sinks(seed, Some(3)));
}

#[test]
fn a_seed_replays_exactly_with_teams_and_forks() {
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_teams(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| run_with_forks(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| freshet_sim::run_with_forks_and_sinks(seed, Some(3)));
    assert_replays(&REPLAYED_SEEDS, |seed| freshet_sim::run_with_changes_of_forked_views(seed, Some(3)));
}
