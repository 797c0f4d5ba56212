//! Deploys with the real dbt and `pg_dump`, named sources, libpq, transactions, and other clouds' buckets. The checks are in Python.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

fn check(script: &str, name: &str) {
    let script = in_repository("crates/freshet/tests/it/scripts").join(script);
    succeeds(Command::new("python3").arg(script).args([BINARY, name]));
}

#[test]
fn a_thousand_screens_outlast_the_guide_to_dbt_under_faults_and_after_a_restore() {
    check("deploys.py", "screens");
}

/// Also the cases `dbt_cannot_rename_a_guarded_column` and `dbt_build_fails_on_unchanged_seed`.
#[test]
fn dbt_threads_conflict_over_a_reader() {
    check("deploys.py", "edits");
}

#[test]
fn the_adapter_passes_dbts_own_tests() {
    check("deploys.py", "suite");
}

#[test]
fn plain_dbt_postgres_shows_no_hidden_row() {
    check("deploys.py", "plain_dbt");
}

#[test]
fn a_dump_of_postgresql_loads() {
    check("deploys.py", "dump");
}

#[test]
fn a_role_that_owns_nothing_imports_a_schema_which_outlasts_faults_a_move_and_a_restore() {
    check("named_sources.py", "import_and_move");
}

#[test]
fn a_given_publication_loses_no_change() {
    check("named_sources.py", "publications");
    check("named_sources.py", "publications_18");
}

#[test]
fn a_topic_of_protobuf_keeps_its_start_through_faults_a_move_and_a_restore() {
    check("named_sources.py", "kafka");
}

#[test]
fn imported_enums_are_ordered_as_in_postgresql() {
    check("named_sources.py", "enums");
}

#[test]
fn a_kafka_table_and_a_sink_renew_their_oauth_tokens() {
    check("named_sources.py", "oauth");
}

#[test]
fn the_store_can_be_in_azure() {
    check("clouds.py", "azure");
}

#[test]
fn the_store_can_be_at_google() {
    check("clouds.py", "google");
}

#[test]
fn a_source_trusts_no_certificate_that_libpq_does_not() {
    check("libpq.py", "as_client");
}

#[test]
fn psql_18_describes_relations_over_direct_tls() {
    check("libpq.py", "as_server");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_that_a_swap_overtakes_reads_old_view() {
    let (_directory, mut cluster) =
        crate::support::cluster(|layout| freshet_launch::Layout { workers: 1, gateways: 1, ..layout }).await;
    let client = cluster.client();
    client.sql("CREATE TABLE t (n INT PRIMARY KEY) WITH (on_conflict = 'replace')").await.unwrap();
    for (schema, release) in [("prod", 1), ("next", 2)] {
        let query = format!("SELECT {release} AS number, count(*) FROM t");
        let views =
            format!("CREATE MATERIALIZED VIEW {schema}.stored AS {query}; CREATE VIEW {schema}.plain AS {query}");
        client.sql(&format!("CREATE SCHEMA {schema}; {views}")).await.unwrap();
    }

    let side = cluster.add_to_pool("side").unwrap();
    cluster.settle().await.unwrap();
    client.sql("CREATE MATERIALIZED VIEW slow WITH (pool = 'side') AS TABLE t").await.unwrap();

    cluster.pause(&side).unwrap();
    let written = client.sql("INSERT INTO t VALUES (1)").await.unwrap().epoch;
    let replies = ["stored", "plain"].map(|view| {
        let (client, query) = (client.clone(), format!("SELECT number, n FROM prod.{view}, slow"));
        tokio::spawn(async move { client.select(&query, written).await.unwrap() })
    });
    let checkpoint_after = async |epoch| loop {
        let newest = client.sql("INSERT INTO t VALUES (1)").await.unwrap().epoch;
        let pools = client.status().await.unwrap().pools;
        if pools.iter().any(|pool| pool.others["checkpoint_epoch"].as_u64() > Some(epoch)) {
            break newest;
        }
    };
    checkpoint_after(written).await;
    let swapped = client.sql("ALTER SCHEMA prod SWAP WITH next").await.unwrap().epoch;
    // By then the default pool has let go of the epochs before the swap.
    checkpoint_after(checkpoint_after(swapped).await).await;
    cluster.resume(&side).unwrap();
    for reply in replies {
        let reply = reply.await.unwrap();
        assert_eq!(serde_json::json!(reply.rows), serde_json::json!([[if reply.epoch < swapped { 1 } else { 2 }, 1]]));
    }
}

#[test]
fn interleaved_transactions_go_as_in_postgresql() {
    check("interleavings.py", "2");
}

#[test]
fn interleaved_transactions_replace_rows_as_upserts_do_in_postgresql() {
    check("interleavings.py", "1");
}

#[test]
fn fork_breaks_repeatable_read() {
    check("forked_snapshots.py", "fork_breaks_repeatable_read");
}
