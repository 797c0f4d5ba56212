//! Prepared statements and cursors go wrong where PostgreSQL's do.

use tokio_postgres::types::Type;

use crate::cluster::Cluster;
use crate::sessions::Scene;

/// Also `changed_result_error_lacks_its_routine`.
#[tokio::test(flavor = "multi_thread")]
async fn prepared_select_swaps_columns() {
    let scene = Scene::start("CREATE TABLE t (a INT, b INT); CREATE VIEW v AS SELECT 1 AS a, 2 AS b").await;
    let link = scene.administrator().await;
    for (query, change) in [
        ("TABLE v", "CREATE OR REPLACE VIEW v AS SELECT 2 AS b, 1 AS a"),
        ("TABLE t", "ALTER TABLE t DROP b, ADD c INT"),
        ("TABLE t", "ALTER TABLE t ADD d INT"),
    ] {
        let prepared = link.0.prepare(query).await.unwrap();
        link.0.query(&prepared, &[]).await.unwrap();
        link.run(change).await;
        let error = link.0.query(&prepared, &[]).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!((error.code().code(), error.routine()), ("0A000", Some("RevalidateCachedQuery")), "{change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn surplus_parameter_is_ignored() {
    let scene = Scene::start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)").await;
    let (cluster, link): (&Cluster, _) = (&scene.cluster, scene.administrator().await);
    for sql in ["UPDATE t SET n = $1", "DELETE FROM t", "SELECT n FROM t WHERE id = $1"] {
        assert_eq!(cluster.post(0, "/v1/sql?params=[1,2]", "text/plain", sql).await.0, 400, "{sql}");
    }
    assert_eq!(cluster.get(0, "/v1/fetch?query.q=SELECT+n+FROM+t&params.q=[1]").await.0, 400);
    // A parameter whose type is declared need not be used.
    let rows = link.0.query_typed("SELECT n FROM t WHERE id = $1", &[(&1, Type::INT4), (&2, Type::INT4)]).await;
    assert_eq!(rows.unwrap().len(), 1);
    crate::postgres::psycopg_passes("surplus_parameter_is_ignored").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_shows_rolled_back_rows() {
    let scene = Scene::start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)").await;
    let (link, other) = (scene.administrator().await, scene.administrator().await);
    link.run("BEGIN; DECLARE older CURSOR WITH HOLD FOR TABLE t; COMMIT").await;
    let declare = "UPDATE t SET n = 0; DECLARE c CURSOR WITH HOLD FOR TABLE t";
    for (end, outcome) in
        [("ROLLBACK", ""), ("ROLLBACK TO s; COMMIT", ""), ("SELECT 1 / 0", "22012"), ("COMMIT", "40001")]
    {
        link.run(&format!("BEGIN; SAVEPOINT s; {declare}")).await;
        other.run("UPDATE t SET n = n + 1").await;
        link.gets(end, outcome).await;
        link.gets("COMMIT; FETCH ALL FROM c", "34000").await;
    }
    link.gets(&format!("{declare}; SELECT 1 / 0"), "22012").await;
    link.gets("FETCH ALL FROM c", "34000").await;
    link.gets(&format!("BEGIN; {declare}; SAVEPOINT s; ROLLBACK TO s; FETCH ALL FROM c"), "1,0").await;
    link.gets("DISCARD ALL", "25001").await;
    link.gets("ROLLBACK; FETCH ALL FROM older", "1,1").await;
}
