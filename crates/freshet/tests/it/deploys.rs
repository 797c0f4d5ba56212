//! Deploys with the real dbt and `pg_dump`. The checks are in Python.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

fn check(name: &str) {
    let script = in_repository("crates/freshet/tests/it/scripts/deploys.py");
    succeeds(Command::new("python3").arg(script).args([BINARY, name]));
}

#[test]
fn a_thousand_screens_outlast_the_guide_to_dbt_under_faults_and_after_a_restore() {
    check("screens");
}

#[test]
fn the_adapter_passes_dbts_own_tests() {
    check("suite");
}

#[test]
fn plain_dbt_postgres_shows_no_hidden_row() {
    check("plain_dbt");
}

#[test]
fn a_dump_of_postgresql_loads() {
    check("dump");
}
