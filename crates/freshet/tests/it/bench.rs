//! The benchmark itself.

use std::{fs, process::Command, thread};

use freshet_launch::Layout;

use crate::support::{cluster, fails, freshet, in_repository, succeeds};

#[test]
fn text_formats_and_a_hot_key_give_right_answers() {
    for options in ["--format ndjson --hot-share 0.3", "--format csv --producers 3 --processes 2"] {
        let report = succeeds(&mut freshet(&format!("bench --spawn --mix core --rate max --events 300k {options}")));
        assert!(report.contains("right: 27 of 27 views"), "{report}");
    }
}

#[test]
fn what_an_overload_leaves_unsent_is_counted_and_the_rest_is_right() {
    let report = succeeds(&mut freshet("bench --spawn --mix core --overload 1000M:1s --rate 10k --duration 2s"));
    assert!(report.contains("abandoned") && report.contains("right: 27 of 27 views"), "{report}");
}

fn with_oracle(arguments: &str) -> Command {
    let mut command = freshet(arguments);
    command.arg("--oracle").arg(in_repository("workloads/oracle"));
    command
}

#[test]
fn workloads_in_folders_agree_with_duckdb() {
    let directory = tempfile::tempdir().unwrap();
    let bench = |folder: &str, options: &str| {
        let mut command = with_oracle(&format!("bench --spawn --workers 2 --workload {folder} {options}"));
        command.current_dir(&directory);
        command
    };
    let run = |program: &str, arguments: &[&str]| {
        succeeds(Command::new(in_repository(program)).args(arguments).current_dir(&directory));
    };
    run("workloads/courier/generate", &["--seed=7", "--views-seed=7", "--events=80000", "--out=courier"]);
    let report = succeeds(&mut bench("courier", "--rate max --verify-views 300"));
    assert!(report.contains("80,000 events") && report.contains("right: 300 of 1200 views"), "{report}");

    run("workloads/courier/generate", &["--forever", "--seed=7", "--events=60000", "--rate=1000", "--out=forever"]);
    let report = succeeds(&mut bench("forever", "--rate max --step 0 --verify-views 60"));
    assert!(report.contains("right: 60 of 1200 views"), "{report}");

    run("workloads/python", &[in_repository("crates/freshet/tests/it/scripts/shop.py").to_str().unwrap()]);
    for options in ["--rate max --step 1k --producers 3", "--rate 10k --duration 1s --processes 2 --format csv"] {
        let report = succeeds(&mut bench("shop", options));
        assert!(report.contains("right: 2 of 2 views"), "{report}");
    }
    assert!(fails(&mut bench("shop", "--rate 1M --duration 1s")).contains("needs 1000000 events"));
    // DuckDB counts a negative position from the end of the text, and PostgreSQL does not.
    let differing = "CREATE MATERIALIZED VIEW v AS SELECT sum(n), substr('abc', -1, 2) FROM sales";
    fs::write(directory.path().join("shop/views.sql"), differing).unwrap();
    assert!(fails(&mut bench("shop", "--rate max --step 0")).contains("wrong"));
}

#[tokio::test]
async fn shards_make_one_run_and_a_wrong_row_fails_it() {
    let (directory, cluster) = cluster(|layout| Layout { workers: 2, gateways: 2, ..layout }).await;
    let gateways = cluster.client().gateways().iter().map(|url| url.to_string()).collect::<Vec<_>>().join(",");
    let here = |arguments: &str| {
        let mut command = freshet(arguments);
        command.current_dir(&directory).env("FRESHET_GATEWAY", &gateways);
        command
    };
    thread::scope(|scope| {
        for n in 0..3 {
            let mut bench = here(&format!("bench --mix core --rate 20k --duration 3s --shard {n}/3 --record bench{n}"));
            let mut check = here(&format!("check --duration 3s --name run --shard {n}/3 --record check{n}"));
            scope.spawn(move || succeeds(&mut bench));
            scope.spawn(move || succeeds(&mut check));
        }
    });
    succeeds(&mut here("check --merge check0 check1 check2"));
    assert!(succeeds(&mut here("bench --merge bench0 bench1 bench2")).contains("60,000 events"));
    assert!(fails(&mut here("bench --merge bench0 bench1")).contains("3 shards"));

    let path = directory.path().join("bench0");
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record[0]["cluster"]["answers"]["blind_reefers"]["Ok"][0][0] = 1_000_000.into();
    fs::write(&path, record.to_string()).unwrap();
    assert!(fails(&mut here("bench --merge bench0 bench1 bench2")).contains("wrong"));
}

#[test]
fn nexmark_gives_the_batch_answers() {
    for query in (0..=9).chain([11]).chain(15..=20) {
        let options = format!("--mix nexmark-q{query} --rate max --events 20k --per-minute 5k --subscribers 2");
        let report = succeeds(&mut with_oracle(&format!("bench --spawn --workers 2 {options}")));
        assert!(report.contains("right: 1 of 1 views") && !report.contains("(0 rows)"), "{report}");
    }
}

#[test]
fn the_bi_mix_gives_the_batch_answers() {
    let report = succeeds(&mut with_oracle("bench --spawn --mix bi --rate max --events 100k --verify-views 100"));
    assert!(report.contains("right: 100 of 1200 views"), "{report}");
}
