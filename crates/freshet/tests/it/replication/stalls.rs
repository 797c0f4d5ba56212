//! What can never be followed is refused, and whatever else holds the tables up is named and does PostgreSQL no harm.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn pending_detach_stalls_all_tables() {
    let (postgres, _directory, cluster) = following(
        &format!(
            "CREATE TABLE t ({ID_AND_V}) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF t FOR VALUES IN (1);
             CREATE TABLE rest PARTITION OF t FOR VALUES IN (2, 3); INSERT INTO t VALUES (1), (2)"
        ),
        ID_AND_V,
    )
    .await;
    let start = |sql: &str| {
        let mut session = postgres.client_program("psql");
        session.args(["-c", sql]).stdout(Stdio::null()).stderr(Stdio::null());
        spawn(session)
    };
    let until = |query: &str| eventually(query, || (postgres.sql(query) == "1").then_some(()));
    let _report = start("SELECT pg_sleep(600) FROM t");
    until("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    let _upkeep = start("ALTER TABLE t DETACH PARTITION one CONCURRENTLY");
    until("SELECT count(*) FROM pg_inherits WHERE inhdetachpending");
    for query in ["ALTER%", "SELECT pg_sleep%"] {
        postgres
            .sql(&format!("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE query LIKE '{query}'"));
    }
    postgres.sql("INSERT INTO t VALUES (3)");
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[2], [3]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_grows_while_tables_wait() {
    let (postgres, _directory, cluster) = following(&format!("CREATE TABLE t ({ID_AND_V})"), ID_AND_V).await;
    postgres.sql("ALTER SYSTEM SET max_wal_size = '32MB'");
    postgres
        .sql("SELECT pg_reload_conf(), pg_create_physical_replication_slot('s' || n) FROM generate_series(2, 10) n");
    postgres.sql(&format!("ALTER TABLE t ALTER v SET NOT NULL; CREATE TABLE u ({ID_AND_V})"));
    until_problem(&cluster, &["replication slots"]).await;
    let refusal = cluster.client().sql(&postgres.follow("u", ID_AND_V)).await.unwrap_err();
    assert!(refusal.to_string().contains("max_replication_slots"), "{refusal}");
    for id in 0..4 {
        postgres.sql(&format!("INSERT INTO t VALUES ({id}, 'a'); SELECT pg_switch_wal()"));
    }
    let is_near = "SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn) <= 32 << 20 FROM pg_replication_slots";
    eventually("the slot lets the log go", || (postgres.sql(is_near) == "t").then_some(()));
    postgres.sql("SELECT pg_drop_replication_slot('s2')");
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_or_too_few_rights_are_accepted_and_never_read() {
    let mut postgres = Postgres::start();
    postgres.sql(&format!(
        "CREATE TABLE t ({ID_AND_V}); CREATE PUBLICATION p FOR TABLE t;
         CREATE ROLE odd LOGIN REPLICATION; GRANT SELECT (id, v) ON t TO odd"
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let create = postgres.follow("t", ID_AND_V).replace("WITH (", "WITH (postgres_publication = 'p', ");
    let refusal = cluster.client().sql(&create.replace("postgres@", "odd@")).await.unwrap_err();
    assert!(refusal.to_string().contains("SELECT on the whole table"), "{refusal}");
    postgres.while_stopped("touch data/standby.signal");
    let refusal = cluster.client().sql(&create).await.unwrap_err();
    assert!(refusal.to_string().contains("is a standby"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn enum_label_stays_after_rollback() {
    let types = "CREATE TYPE state AS ENUM ('open'); CREATE TYPE pair AS (a INT);
        CREATE TABLE t (id INT PRIMARY KEY, v state, w pair)";
    let (postgres, _directory, mut cluster) = following(types, "id INT PRIMARY KEY, v TEXT, w TEXT").await;
    for steps in [
        ["TYPE state RENAME VALUE 'open' TO 'new'", "(1, 'new')", "TYPE state RENAME VALUE 'new' TO 'open'"],
        ["TYPE pair ADD ATTRIBUTE b INT", "(2, NULL, '(1,2)')", "TYPE pair DROP ATTRIBUTE b"],
    ] {
        cluster.kill("g1").unwrap();
        for (command, rest) in ["ALTER", "INSERT INTO t VALUES", "ALTER"].into_iter().zip(steps) {
            postgres.sql(&format!("{command} {rest}"));
        }
        cluster.restart("g1").unwrap();
        postgres.until_equal(&cluster, "t", "id, v::text, w::text").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_whose_slot_is_lost_can_not_move_to_an_unrelated_database() {
    let create = format!("CREATE TABLE t ({ID_AND_V})");
    let ((postgres, _directory, mut cluster), other) = (following(&create, ID_AND_V).await, Postgres::start());
    other.sql(&create);
    lose_slot(&postgres, &mut cluster).await;
    let to_other =
        format!("ALTER TABLE t SET (postgres_url = 'postgresql://postgres@127.0.0.1:{}/postgres')", other.port);
    let refusal = cluster.client().sql(&to_other).await.unwrap_err();
    assert!(refusal.to_string().contains("another database"), "{refusal}");
}

#[test]
fn two_publications_split_transactions() {
    let mut catalog = Default::default();
    let mut follow = |table: &str, more: &str| {
        let options = format!("postgres_url = 'postgresql://u@h/d', postgres_table = 't'{more}");
        let sql = format!("CREATE TABLE {table} (id INT PRIMARY KEY) WITH ({options})");
        freshet_sql::define(&mut catalog, &freshet_sql::parse(&sql).unwrap()).is_ok()
    };
    assert!(follow("a", ", postgres_publication = 'p'") && follow("b", ", postgres_publication = 'p'"));
    assert!(!follow("c", ", postgres_publication = 'q'") && !follow("d", ""));
}

/// The log refuses a batch that was made for an earlier alteration of its table, as a source's may be for a moment.
#[test]
fn new_expiry_nulls_large_value() {
    let mut catalog = Default::default();
    let parse = |sql| freshet_sql::parse(sql).unwrap();
    freshet_sql::define(&mut catalog, &parse("CREATE TABLE t (id INT PRIMARY KEY, seen TIMESTAMPTZ)")).unwrap();
    catalog.version = catalog.version.next();
    freshet_sql::define(&mut catalog, &parse("ALTER TABLE t SET (ttl_expiration_expression = 'seen')")).unwrap();
    assert!(catalog.tables.values().all(|table| table.alterations.version == catalog.version));
}

pub(super) async fn lose_slot(postgres: &Postgres, cluster: &mut Cluster) {
    cluster.kill("g1").unwrap();
    let drop = "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots WHERE NOT active";
    eventually("the slot is dropped", || (postgres.sql(drop) == "1").then_some(()));
    cluster.restart("g1").unwrap();
    until_problem(cluster, &["is lost"]).await;
}
