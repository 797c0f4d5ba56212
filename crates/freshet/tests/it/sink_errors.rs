//! What sinks of events send of the epochs at which their views were in error.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

fn check(name: &str) {
    let script = in_repository("crates/freshet/tests/it/scripts/sink_errors.py");
    succeeds(Command::new("python3").arg("-B").arg(script).args([BINARY, name]));
}

#[test]
fn every_certain_event_of_an_error_is_sent_and_no_other() {
    check("certain_events");
}

#[test]
fn a_sink_sends_the_certain_events_before_it_waits() {
    check("sound_rows_of_a_failed_group");
}

#[test]
fn no_sink_waits_for_the_events_of_a_failed_row() {
    check("own_events_of_failed_rows");
}

#[test]
fn an_error_that_a_replacement_ends_has_its_certain_events_sent() {
    check("mended_by_replacement");
}

#[test]
fn an_error_of_too_many_rows_is_named_and_netted() {
    check("too_many_failed_rows");
}

#[test]
fn sound_row_beside_failed_one_is_passed_over() {
    check("sound_row_beside_failed_one");
}

#[test]
fn failed_join_key_sends_false_delete() {
    check("deferred_errors");
}

#[test]
fn a_sink_names_and_awaits_an_error_that_may_bear_on_all_rows() {
    check("all_rows_in_doubt");
}
