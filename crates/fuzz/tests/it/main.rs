//! A short run of each fuzzer. Those that compare answers need PostgreSQL's programs; see `Server::start`.

use std::time::Duration;

use freshet_fuzz::campaign::{Campaign, Report};
use freshet_fuzz::postgres::Server;
use freshet_fuzz::workloads::{Scale, Workload, measure};
use freshet_fuzz::{decoders, expressions, queries, shapes};

fn seeds(count: u64) -> Campaign {
    Campaign { seeds: 0..count, time: Duration::from_secs(3600), threads: 4, findings: 1 }
}

/// Each of `reached` must have happened at least so often, or the run proves nothing.
fn assert_clean(report: &Report, reached: &[(&str, u64)]) {
    let has_reached = reached.iter().all(|(what, least)| report.tally.0.get(*what) >= Some(least));
    assert!(report.findings.is_empty() && has_reached, "{report}");
}

#[test]
fn dashboards_equal_postgres_through_edits_and_replans() -> anyhow::Result<()> {
    let report = queries::run_dashboards(&seeds(40), &Server::start()?)?;
    let plans = [
        "kernels with paths",
        "kernels without paths",
        "lookups by a general join",
        "sliding windows",
        "facts that expire",
        "shared dimensions",
        "deferred lookups",
    ];
    let plans = plans.map(|plan| format!("epochs of {plan}"));
    let reached =
        plans.iter().map(|plan| (&plan[..], 10)).chain([("replans", 10), ("answers compared: with rows", 2000)]);
    assert_clean(&report, &reached.collect::<Vec<_>>());
    Ok(())
}

#[test]
fn views_equal_postgres_while_tables_are_truncated_and_dropped() -> anyhow::Result<()> {
    let report = queries::run_truncations(&seeds(20), &Server::start()?)?;
    assert_clean(
        &report,
        &[
            ("tables that were truncated under views", 10),
            ("tables that were dropped beside views", 10),
            ("epochs of kernels with paths", 10),
            ("answers compared: with rows", 500),
        ],
    );
    Ok(())
}

#[test]
fn views_equal_postgres_over_infinite_times_and_in_time_zones() -> anyhow::Result<()> {
    let report = queries::run_times(&seeds(24), &Server::start()?)?;
    assert_clean(&report, &[("epochs of facts that expire", 10), ("answers compared: with rows", 1000)]);
    Ok(())
}

#[test]
fn views_that_forget_equal_postgres_while_the_clocks_change() -> anyhow::Result<()> {
    let report = queries::run_clock_changes(&seeds(12), &Server::start()?)?;
    assert_clean(&report, &[("answers compared: with rows", 1000)]);
    Ok(())
}

#[test]
fn as_of_joins_closed_windows_and_expiry_equal_their_definitions() -> anyhow::Result<()> {
    let report = queries::run_event_time(&seeds(24), &Server::start()?)?;
    let reached =
        [("epochs of as-of joins", 300), ("epochs of windows that close", 200), ("answers compared: with rows", 1000)];
    assert_clean(&report, &reached);
    Ok(())
}

#[test]
fn views_over_a_retention_equal_postgres_after_they_are_resumed() -> anyhow::Result<()> {
    let report = queries::run_stops(&seeds(24), &Server::start()?)?;
    let reached =
        [("views that were restored", 50), ("epochs of kernels with paths", 10), ("answers compared: with rows", 500)];
    assert_clean(&report, &reached);
    Ok(())
}

#[test]
fn views_cover_the_rows_that_were_retained_when_they_were_created() -> anyhow::Result<()> {
    let report = queries::run_retentions(&seeds(24), &Server::start()?)?;
    assert_clean(
        &report,
        &[
            ("requests for views after rows had expired", 30),
            ("epochs of views that cover a part of their facts", 30),
            ("answers compared: with rows", 500),
        ],
    );
    Ok(())
}

/// Nodes that a backfill had given part of a dropped table once came to read nodes that had all of it.
#[test]
fn a_table_may_be_dropped_during_a_replan() -> anyhow::Result<()> {
    let campaign = Campaign { seeds: 9_100_174..9_100_175, ..seeds(1) };
    assert_clean(
        &queries::run_truncations(&campaign, &Server::start()?)?,
        &[("tables that were dropped beside views", 1)],
    );
    Ok(())
}

#[test]
fn views_equal_postgres_at_every_epoch() -> anyhow::Result<()> {
    let report = queries::run(&seeds(40), &Server::start()?)?;
    assert_clean(
        &report,
        &[
            ("queries", 500),
            ("answers compared: with rows", 2000),
            ("answers compared: failures", 10),
            ("views that healed", 1),
        ],
    );
    Ok(())
}

#[test]
fn idioms_equal_postgres() -> anyhow::Result<()> {
    let report = queries::run_idioms(&seeds(40), &Server::start()?)?;
    assert_clean(&report, &[("queries", 500), ("answers compared: with rows", 2000)]);
    Ok(())
}

#[test]
fn rewritten_queries_equal_postgres() -> anyhow::Result<()> {
    let report = queries::run_rules(&seeds(30), &Server::start()?)?;
    assert_clean(
        &report,
        &[("epochs of joins with joined dimensions", 10), ("epochs of bounds for values that can fail", 10)],
    );
    assert_clean(&report, &[("queries", 500), ("answers compared: with rows", 2000)]);
    Ok(())
}

#[test]
fn large_aggregates_equal_postgres_on_clusters_of_any_size() -> anyhow::Result<()> {
    let report = queries::run_large(&seeds(8), &Server::start()?)?;
    let plans = ["shared rankings", "distinct values that are only counted", "kernels without paths"];
    let plans = plans.map(|plan| format!("epochs of {plan}"));
    let reached = plans.iter().map(|plan| (&plan[..], 10)).chain([("answers compared: with rows", 500)]);
    assert_clean(&report, &reached.collect::<Vec<_>>());
    Ok(())
}

#[test]
fn scalar_functions_equal_postgres() -> anyhow::Result<()> {
    let report = expressions::run(&seeds(10_000), &Server::start()?)?;
    assert_clean(&report, &[("equal values", 8000), ("equal errors", 500)]);
    Ok(())
}

#[test]
fn scalar_functions_equal_postgres_in_other_zones_and_with_parameters() -> anyhow::Result<()> {
    let report = expressions::run_in_sessions(&seeds(5000), &Server::start()?)?;
    assert_clean(&report, &[("equal values", 4000), ("calls with a parameter", 1000)]);
    Ok(())
}

#[test]
fn spatial_functions_equal_postgis() -> anyhow::Result<()> {
    let report = shapes::run(&seeds(30_000), &Server::with_postgis()?)?;
    let reached = [("true", 2000), ("false", 2000), ("equal values", 8000), ("equal errors", 200)];
    assert_clean(&report, &reached);
    assert!(report.tally.0.get("differences for invalid shapes") <= Some(&5), "{report}");
    Ok(())
}

#[test]
fn spatial_joins_equal_postgis_while_shapes_move() -> anyhow::Result<()> {
    let report = queries::run_geofences(&seeds(16), &Server::with_postgis()?)?;
    let operators = [("epochs of searches for the nearest", 20), ("epochs of spatial joins with periods", 10)];
    assert_clean(&report, &[&[("answers compared: with rows", 500)][..], &operators].concat());
    Ok(())
}

#[test]
fn decoders_survive_damage() -> anyhow::Result<()> {
    let report = decoders::run(&seeds(500), None)?;
    assert_clean(
        &report,
        &[
            ("arrow: accepted", 10),
            ("sql: accepted", 10),
            ("wkt: accepted", 10),
            ("wkb: accepted", 10),
            ("geojson: accepted", 10),
            ("block: accepted", 10),
        ],
    );
    Ok(())
}

#[test]
fn workloads_can_be_planned_and_run() -> anyhow::Result<()> {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/workloads"))? {
        let workload = Workload::parse(&std::fs::read_to_string(file?.path())?)?;
        measure(&workload, Scale { rounds: 2, events: 200, family: 5, seed: 0 })?;
    }
    Ok(())
}

/// PostgreSQL was once given a literal there, which takes the type of each bound in turn.
#[test]
fn a_parameter_before_between_keeps_the_type_of_the_first_bound() -> anyhow::Result<()> {
    let server = Server::start()?;
    for seed in [213_153, 224_184] {
        let report = expressions::run_in_sessions(&Campaign { seeds: seed..seed + 1, ..seeds(1) }, &server)?;
        assert_clean(&report, &[]);
    }
    Ok(())
}
