//! Every promise holds, at every epoch, while nodes come, go and fail. `freshet check` is the judge.

use freshet_launch::Layout;

use crate::support::{cluster, eventually, freshet, succeeds};

fn check(workers: usize, faults: &str) -> std::process::Command {
    freshet(&format!(
        "check --spawn --workers {workers} --gateways 2 --coordinators 2 --duration 15s --faults {faults}"
    ))
}

#[test]
fn workers_join_and_leave() {
    succeeds(&mut check(3, "1s:join,4s:drain:w1,8s:join,8s:join,8s:drain:w2"));
}

#[test]
fn workers_crash_also_in_the_middle_of_a_move() {
    succeeds(&mut check(4, "1s:kill:w1,4s:restart:w1,7s:join,7100ms:kill:w2,11s:drain:w3,11050ms:kill:w4"));
}

#[test]
fn a_worker_and_the_leader_wake_after_they_were_given_up() {
    succeeds(&mut check(3, "1s:pause:w2,5s:resume:w2,7s:pause:leader,12s:resume:c1,12s:resume:c2"));
}

#[test]
fn the_leader_and_the_gateways_die() {
    succeeds(&mut check(2, "1s:kill:leader,5s:kill:g1,7s:restart:g1,9s:pause:g2,13s:resume:g2"));
}

#[test]
fn a_worker_turns_slow_and_recovers() {
    succeeds(&mut check(4, "1s:slow:w1,11s:resume:w1"));
}

#[test]
fn relays_die_like_any_worker() {
    succeeds(check(9, "2s:kill:w5,6s:join,9s:pause:w1,13s:resume:w1").env("FRESHET_ROUTE", "hubs"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stall_names_the_worker_that_stood_still() {
    let (_directory, mut cluster) = cluster(|layout| Layout { workers: 3, ..layout }).await;
    let client = cluster.client();
    client.sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t").await.unwrap();
    cluster.pause("w2").unwrap();
    client.sql("INSERT INTO t VALUES (1)").await.unwrap();
    let mut command = freshet(&format!("slow-epochs --gateway {}", client.gateways()[0]));
    let names_it = |report: String| report.contains("after the crash of w2").then_some(());
    eventually("the pause is explained", || names_it(succeeds(&mut command)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_waited_for_a_sleeping_gateway_sees_the_ddl_before_it() {
    let (_directory, mut cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let (sleeper, other) = (cluster.client_of("g1"), cluster.client_of("g2"));
    for turn in 0..10 {
        cluster.pause("g1").unwrap();
        other.sql(&format!("DROP VIEW IF EXISTS v; CREATE VIEW v AS SELECT {turn}")).await.unwrap();
        let wake = async {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            cluster.resume("g1").unwrap();
        };
        assert_eq!(tokio::join!(sleeper.sql("SELECT * FROM v"), wake).0.unwrap().rows, [[turn]]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_slept_through_ddl_does_not_answer_by_the_old_catalog() {
    let (_directory, mut cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let (sleeper, other) = (cluster.client_of("g1"), cluster.client_of("g2"));
    sleeper.sql("CREATE VIEW v AS SELECT 'old'; SELECT * FROM v").await.unwrap();
    cluster.pause("g1").unwrap();
    // So that the news is not waiting for it when it wakes.
    cluster.kill("c1").and_then(|()| cluster.restart("c1")).unwrap();
    while other.sql("DROP VIEW v; CREATE VIEW v AS SELECT 'new'").await.is_err() {}
    cluster.resume("g1").unwrap();
    assert_eq!(sleeper.sql("SELECT * FROM v").await.unwrap().rows, [["new"]]);
}
