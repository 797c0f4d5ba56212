//! SQL functions under open screens, and tables with a version column.

use freshet_client::{Replica, Subscription};
use serde_json::json;

use crate::cluster::Cluster;
use crate::sessions::Scene;
use crate::subscribe::{follow, news};

const SCALED: &str = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20);
    CREATE FUNCTION scaled(n int) RETURNS int RETURN n * 2";

fn scale_by(factor: u32) -> String {
    format!("CREATE OR REPLACE FUNCTION scaled(n int) RETURNS int RETURN n * {factor}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_function_changes_a_hundred_views_in_one_message() {
    let names = Vec::from_iter((0..100).map(|n| format!("v{n}")));
    let view = |(n, name)| format!("CREATE MATERIALIZED VIEW {name} AS SELECT sum(scaled(n)) + {n} AS total FROM t;");
    let cluster =
        Cluster::start(&format!("{SCALED}; {}", names.iter().enumerate().map(view).collect::<String>())).await;
    let (mut screen, mut held) = (Subscription::new(cluster.client(1), &names), Replica::default());
    follow(&mut screen, &mut held, cluster.sql(&scale_by(2)).await).await;
    let replaced = cluster.sql(&scale_by(3)).await;
    while held.epoch() < Some(replaced) {
        held.apply(&screen.next().await.unwrap()).unwrap();
        let total = if held.epoch() < Some(replaced) { 60 } else { 90 };
        for (n, name) in names.iter().enumerate() {
            assert_eq!(json!(Vec::from_iter(held.views()[name.as_str()].rows())), json!([[total + n]]));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn live_queries_and_policies_follow_their_functions() {
    let cluster = Cluster::start(&format!(
        "{SCALED}; CREATE MATERIALIZED VIEW v AS TABLE t; CREATE POLICY small ON v USING (scaled(n) < 50);
         CREATE FUNCTION above(least_n int) RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM t WHERE n > $1'"
    ))
    .await;
    let ann = cluster.reader("ann", &["v"]).await;
    assert!(ann.sql("SELECT * FROM above(1)").await.is_err(), "a function has its caller's rights");
    let live = || Subscription::new(cluster.client(1), &[""; 0]).query("v", "SELECT scaled(id) FROM above(15)");
    let mut screens = [Subscription::new(ann, &["v"]), live()].map(|screen| (screen, Replica::default()));
    let first = cluster.sql("INSERT INTO t VALUES (3, NULL)").await;
    for (statement, wanted) in [
        (scale_by(2), [json!([[1, 10], [2, 20]]), json!([[4]])]),
        (scale_by(3), [json!([[1, 10]]), json!([[6]])]),
        (format!("DROP FUNCTION scaled CASCADE; {}", scale_by(4)), [json!([]), json!([[8]])]),
    ] {
        let epoch = cluster.sql(&statement).await.max(first);
        for ((screen, held), wanted) in screens.iter_mut().zip(wanted) {
            follow(screen, held, epoch).await;
            assert_eq!(json!(Vec::from_iter(held.views()["v"].rows())), wanted, "{statement}");
        }
    }
    assert_eq!(news(&mut live().after(Some(first))).await["type"], "snapshot");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_function_keeps_its_meaning_on_any_search_path_and_in_a_transaction() {
    let scene = Scene::start(SCALED).await;
    let link = scene.administrator().await;
    link.run(
        "CREATE SCHEMA s; SET search_path = s, public; CREATE FUNCTION scaled(n int) RETURNS int RETURN -n;
         CREATE FUNCTION public.twice(n int) RETURNS int RETURN scaled(n) * 2;
         CREATE VIEW public.v AS SELECT scaled(n), twice(n) FROM t; CREATE POLICY p ON t USING (scaled(n) = -10);
         CREATE MATERIALIZED VIEW public.m AS SELECT public.scaled(n) FROM t",
    )
    .await;
    link.gets("RESET search_path; TABLE v", "-10,-20 -20,-40").await;
    scene.connect(&scene.token("ann", &["t"], &[]).await).await.gets("SELECT id, scaled(n) FROM t", "1,20").await;
    link.gets(&format!("BEGIN; {}; TABLE m", scale_by(5)), "100 50").await;
    link.gets("ROLLBACK; TABLE m", "20 40").await;
    let row = link.0.query_one("SELECT scaled($1)", &[&4]).await.unwrap();
    assert_eq!(row.get::<_, i32>(0), 8);
    assert!(link.ask("SHOW FUNCTIONS").await.contains("CREATE FUNCTION twice(n integer) RETURNS integer LANGUAGE sql"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_ping_never_replaces_a_newer_one() {
    let scene =
        Scene::start("CREATE TABLE latest (id INT PRIMARY KEY, at INT, note TEXT) WITH (version_column = 'at')").await;
    let link = scene.administrator().await;
    let batch = "id,at,note\n1,5,new\n1,4,old\n2,1,first\n2,1,second\n";
    assert_eq!(scene.cluster.post(0, "/v1/tables/latest/rows", "text/csv", batch).await.0, 200);
    assert_eq!(scene.cluster.post(0, "/v1/tables/latest/rows", "text/csv", "id,at\n3,\n").await.0, 400);
    link.copy("latest", "1\t3\tolder\n").await;
    link.gets("TABLE latest", "1,5,new 2,1,second").await;
    link.run("INSERT INTO latest SELECT 2, n, 'series' FROM generate_series(9, 2, -1) n").await;
    link.run(
        "BEGIN; INSERT INTO latest VALUES (1, 7, 'a'), (2, 8, 'b'); INSERT INTO latest VALUES (1, 6, 'c'); COMMIT",
    )
    .await;
    link.gets("TABLE latest", "1,7,a 2,9,series").await;
    link.run("BEGIN; DELETE FROM latest WHERE id = 1; INSERT INTO latest VALUES (1, 2, 'anew'); COMMIT").await;
    link.gets("TABLE latest", "1,2,anew 2,9,series").await;
    link.gets("BEGIN; INSERT INTO latest VALUES (1, 1, 'stale'); TABLE latest", "0A000").await;
    link.run("ROLLBACK").await;
    assert_eq!(link.0.execute("UPDATE latest SET at = 5", &[]).await.unwrap(), 1);
    link.gets("TABLE latest", "1,5,anew 2,9,series").await;
}
