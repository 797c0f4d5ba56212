//! Following a table must not break its updates in PostgreSQL.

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
