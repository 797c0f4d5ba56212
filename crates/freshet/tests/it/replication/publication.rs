//! Following a table must not break its updates or its migrations in PostgreSQL, nor fill the disk there.

use super::*;

fn is_updatable(postgres: &Postgres, table: &str) -> bool {
    let writes = format!("UPDATE {table} SET v = v || '+'; DELETE FROM {table} WHERE id < 0");
    postgres
        .client_program("psql")
        .args(["-qX", "-v", "ON_ERROR_STOP=1", "-c", &writes])
        .output()
        .unwrap()
        .status
        .success()
}

#[tokio::test(flavor = "multi_thread")]
async fn pg18_source_updates_break() {
    let postgres = Postgres::start_18();
    postgres.sql(
        "CREATE TABLE stored (id INT PRIMARY KEY, v TEXT, size INT GENERATED ALWAYS AS (length(v)) STORED);
         CREATE TABLE virtual (id INT PRIMARY KEY, v TEXT, size INT GENERATED ALWAYS AS (length(v)) VIRTUAL);
         ALTER TABLE stored REPLICA IDENTITY FULL; ALTER TABLE virtual REPLICA IDENTITY FULL;
         INSERT INTO stored VALUES (1, 'a'); INSERT INTO virtual VALUES (1, 'a')",
    );
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("stored", "id INT PRIMARY KEY, v TEXT, size INT")).await.unwrap();
    let refusal = cluster.client().sql(&postgres.follow("virtual", ID_AND_V)).await.unwrap_err().to_string();
    assert!(refusal.contains("virtual generated column"), "{refusal}");
    assert!(is_updatable(&postgres, "stored") && is_updatable(&postgres, "virtual"));
    postgres.until_equal(&cluster, "stored", "id, v, size").await;

    // This is how earlier releases left the publication.
    cluster.kill("g1").unwrap();
    let name = postgres.sql("SELECT pubname FROM pg_publication");
    postgres.sql(&format!("ALTER PUBLICATION {name} SET (publish_generated_columns = none)"));
    postgres.sql(&format!("ALTER PUBLICATION {name} ADD TABLE virtual"));
    assert!(!is_updatable(&postgres, "stored") && !is_updatable(&postgres, "virtual"));
    cluster.restart("g1").unwrap();
    eventually("both can be updated", || {
        (is_updatable(&postgres, "stored") && is_updatable(&postgres, "virtual")).then_some(())
    });
    postgres.until_equal(&cluster, "stored", "id, v, size").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_loses_its_replica_identity_leaves_the_publication_until_it_is_mended() {
    let postgres = Postgres::start_18();
    postgres.sql(PARTITIONED);
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", ID_AND_V)).await.unwrap();
    for (damage, problem, repair) in [
        ("ALTER TABLE t DROP CONSTRAINT t_pkey", "primary key", "ALTER TABLE t ADD PRIMARY KEY (id)"),
        ("ALTER TABLE low REPLICA IDENTITY NOTHING", "\"low\"", "ALTER TABLE low REPLICA IDENTITY FULL"),
        (
            "ALTER TABLE t ADD size INT GENERATED ALWAYS AS (length(v)) VIRTUAL",
            "virtual generated",
            "ALTER TABLE low REPLICA IDENTITY DEFAULT",
        ),
    ] {
        postgres.sql(damage);
        eventually("it can be updated", || is_updatable(&postgres, "t").then_some(()));
        until_problem(&cluster, &["\"t\"", problem]).await;
        postgres.sql(repair);
        postgres.until_equal(&cluster, "t", "id, v").await;
    }
}

/// A session that has run these statements in a transaction, which stays open until the session is dropped.
fn open_transaction(postgres: &Postgres, sql: &str) -> std::process::Child {
    let mut psql = postgres.client_program("psql");
    let session = psql.args(["-qX", "-c", &format!("BEGIN; {sql}"), "-f", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    until_activity(postgres, "state = 'idle in transaction' AND application_name = 'psql'");
    session
}

fn until_activity(postgres: &Postgres, condition: &str) {
    let query = format!("SELECT pid FROM pg_stat_activity WHERE {condition}");
    eventually(condition, || (!postgres.sql(&query).is_empty()).then_some(()));
}

/// That is the lock of `CREATE INDEX CONCURRENTLY` and of `VACUUM`.
const BUILD_INDEX: &str = "LOCK t IN SHARE UPDATE EXCLUSIVE MODE";

#[tokio::test(flavor = "multi_thread")]
async fn a_table_can_be_updated_while_the_index_of_its_next_key_is_built() {
    let postgres = Postgres::start();
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    for table in ["t", "other"] {
        postgres.sql(&format!("CREATE TABLE {table} ({ID_AND_V}); INSERT INTO {table} VALUES (1, 'a'), (2, 'b')"));
        cluster.client().sql(&postgres.follow(table, ID_AND_V)).await.unwrap();
    }
    cluster.kill("g1").unwrap();
    postgres.sql("ALTER TABLE t DROP CONSTRAINT t_pkey");
    let mut build = open_transaction(&postgres, BUILD_INDEX);
    cluster.restart("g1").unwrap();
    eventually("it can be updated", || is_updatable(&postgres, "t").then_some(()));
    postgres.sql("UPDATE other SET v = 'unpublished'; DELETE FROM other WHERE id = 2");
    build.wait().unwrap();
    postgres.sql("ALTER TABLE t ADD PRIMARY KEY (id)");
    for table in ["t", "other", "t", "other"] {
        postgres.until_equal(&cluster, table, "id, v").await;
        assert!(is_updatable(&postgres, table));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_table_ends_no_concurrent_index_build_in_a_deadlock() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V}); CREATE TABLE other ({ID_AND_V})"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("other", ID_AND_V)).await.unwrap();
    // The build waits for this writer first, and later for every snapshot that is older than its own.
    let mut writer = open_transaction(&postgres, "INSERT INTO t VALUES (1, 'a')");
    let mut build =
        postgres.client_program("psql").args(["-qXc", "CREATE INDEX CONCURRENTLY ON t (v)"]).spawn().unwrap();
    until_activity(&postgres, "query LIKE 'CREATE INDEX%' AND wait_event_type = 'Lock'");
    let (client, ddl) = (cluster.client(), postgres.follow("t", ID_AND_V));
    let created = tokio::spawn(async move { client.sql(&ddl).await.map(drop) });
    until_activity(
        &postgres,
        "query LIKE '%ALTER PUBLICATION%' AND wait_event_type = 'Lock' AND now() - query_start > '1.1 s'",
    );
    writer.wait().unwrap();
    assert!(build.wait().unwrap().success());
    created.await.unwrap().unwrap();
    postgres.sql("INSERT INTO t VALUES (2, 'b')");
    until_no_problem(&cluster).await;
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_gives_way_to_a_statement_that_waits_for_its_lock() {
    let postgres = Postgres::start();
    postgres.sql(&format!(
        "CREATE TABLE t ({ID_AND_V}); INSERT INTO t SELECT n, repeat('x', 100000) FROM generate_series(1, 3000) n"
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    // The copy would take five minutes.
    let ddl = postgres.follow("t", ID_AND_V).replace(&postgres.port, &slow_link(&postgres.port).await.to_string());
    let client = cluster.client();
    let created = tokio::spawn(async move { client.sql(&ddl).await.map(drop) });
    until_activity(&postgres, "query LIKE 'SELECT \"id\"%'");
    postgres.sql("SET lock_timeout = '60s'; TRUNCATE t; INSERT INTO t VALUES (1, 'a')");
    created.await.unwrap().unwrap();
    until_no_problem(&cluster).await;
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tables_that_wait_keep_only_so_much_of_the_log() {
    let postgres = Postgres::start();
    postgres.sql("ALTER SYSTEM SET max_wal_size = '32MB'");
    postgres.sql(&format!("SELECT pg_reload_conf(); CREATE TABLE t ({ID_AND_V}); CREATE TABLE gone ({ID_AND_V})"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&(postgres.follow("t", ID_AND_V) + &postgres.follow("gone", ID_AND_V))).await.unwrap();
    postgres.sql("DROP TABLE gone");
    until_problem(&cluster, &["\"gone\"", "no such table"]).await;
    let write = "INSERT INTO t SELECT count(*), 'a' FROM t; SELECT pg_switch_wal(); CHECKPOINT";
    let start = postgres.sql("SELECT pg_current_wal_lsn()");
    let is_released = format!("SELECT restart_lsn > '{start}' FROM pg_replication_slots");
    eventually("the slot lets the log go", || {
        postgres.sql(write);
        std::thread::sleep(Duration::from_millis(500));
        (postgres.sql(&is_released) == "t").then_some(())
    });
    cluster.client().sql("DROP TABLE gone").await.unwrap();
    postgres.until_equal(&cluster, "t", "id, v").await;
}

/// That is how it is after a restore.
#[tokio::test(flavor = "multi_thread")]
async fn what_another_cluster_has_left_breaks_no_update_and_is_named() {
    let postgres = Postgres::start();
    postgres.sql("ALTER SYSTEM SET max_wal_size = '32MB'");
    postgres.sql(&format!("SELECT pg_reload_conf(); CREATE TABLE t ({ID_AND_V})"));
    let ((_first, mut gone), (_second, cluster)) = tokio::join!(cluster(|layout| layout), cluster(|layout| layout));
    gone.client().sql(&postgres.follow("t", ID_AND_V)).await.unwrap();
    gone.kill("g1").unwrap();
    let slot = postgres.sql("SELECT slot_name FROM pg_replication_slots");
    cluster.client().sql(&postgres.follow("t", ID_AND_V)).await.unwrap();
    (0..4).for_each(|id| _ = postgres.sql(&format!("INSERT INTO t VALUES ({id}, 'a'); SELECT pg_switch_wal()")));
    until_problem(&cluster, &["another cluster", &slot]).await;
    postgres.sql("ALTER TABLE t DROP CONSTRAINT t_pkey");
    eventually("it can be updated", || is_updatable(&postgres, "t").then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_takes_anybody_for_its_standby_is_not_followed() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V})"));
    postgres.sql("ALTER SYSTEM SET synchronous_commit = local");
    let name_standbys = |names: &str| {
        postgres.sql(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
        postgres.sql("SELECT pg_reload_conf()");
    };
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", ID_AND_V)).await.unwrap();
    name_standbys("ANY 1 (*)");
    until_problem(&cluster, &["synchronous_standby_names"]).await;
    let standbys = "SELECT count(*) FROM pg_stat_replication WHERE sync_state <> 'async'";
    eventually("Freshet is no standby", || (postgres.sql(standbys) == "0").then_some(()));
    postgres.sql(&format!("INSERT INTO t VALUES (1); CREATE TABLE u ({ID_AND_V})"));
    let refusal = cluster.client().sql(&postgres.follow("u", ID_AND_V)).await.unwrap_err();
    assert!(refusal.to_string().contains("synchronous_standby_names"), "{refusal}");
    name_standbys("");
    postgres.until_equal(&cluster, "t", "id").await;
}
