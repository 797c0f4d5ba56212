//! Deploys with the real dbt and `pg_dump`, named sources, libpq, and other clouds' buckets. The checks are in Python.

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
