//! A sink's backlog outlasts a full disk and a pool's outage.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

fn check(name: &str) {
    let script = in_repository("crates/freshet/tests/it/scripts/sink_backlogs.py");
    succeeds(Command::new("python3").arg("-B").arg(script).args([BINARY, name]));
}

#[test]
fn a_backlog_that_outgrows_the_disk_holds_no_producer_back() {
    check("backlog_beyond_the_disk");
}
