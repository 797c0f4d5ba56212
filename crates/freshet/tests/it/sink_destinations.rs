//! Sinks whose destinations hold the rows of others, or change under them.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

fn check(name: &str) {
    let script = in_repository("crates/freshet/tests/it/scripts/sink_destinations.py");
    succeeds(Command::new("python3").arg("-B").arg(script).args([BINARY, name]));
}

/// Also `appending_sink_lets_next_delete_rows`.
#[test]
fn stale_receipt_lets_sink_delete_rows() {
    check("others_rows");
}

/// Also `moved_sink_deletes_other_databases_rows`.
#[test]
fn resume_deletes_rows_of_no_sink() {
    check("rewrite_of_others_rows");
}

/// Also `unlogged_table_loses_sent_rows`.
#[test]
fn sink_goes_on_in_recreated_table() {
    check("changed_tables");
}

#[test]
fn a_sink_goes_on_in_a_restored_dump_of_its_database() {
    check("restored_dump");
}

#[test]
fn text_key_keeps_stale_row() {
    check("spelled_keys");
}

#[test]
fn sink_alters_values_that_fit() {
    check("wider_types");
}

#[test]
fn two_sinks_may_be_the_first_in_a_schema() {
    check("created_at_once");
}

#[test]
fn caseless_table_merges_sinks_keys() {
    check("caseless_keys");
}

#[test]
fn sink_skips_rows_after_disk_goes_back() {
    check("store_goes_back");
}

#[test]
fn original_takes_destination_back() {
    check("original_resumes_late");
}

#[test]
fn sink_goes_on_in_recreated_topic() {
    check("recreated_topic");
}

/// Also `rewrite_leaves_keys_in_old_partition`, and two spellings of a broker's host.
#[test]
fn rewrite_deletes_live_keys() {
    check("rewritten_topic");
}

#[test]
fn no_key_moves_when_its_topic_gains_partitions() {
    check("more_partitions");
}

#[test]
fn no_avro_key_moves_when_its_schema_gets_another_id() {
    check("other_registry");
}

#[test]
fn killed_gateway_leaves_extra_parquet_file() {
    check("killed_in_a_file");
}

#[test]
fn rewrite_deletes_respelled_keys() {
    check("respelled_topic");
}

#[test]
fn snapshot_cascades_to_users_rows() {
    check("referred_rows");
}

#[test]
fn delete_rule_stops_sink() {
    check("ruled_tables");
}

#[test]
fn view_hides_emptied_table() {
    check("table_behind_a_view");
}

#[test]
fn wider_column_stops_sink() {
    check("retyped_columns");
}

/// Also `row_security_of_referring_table_stops_sink`.
#[test]
fn cascade_through_a_tree_deletes_users_rows() {
    check("tree_of_rows");
}

#[test]
fn no_foreign_key_between_a_sinks_tables_touches_a_row_that_its_view_has() {
    check("tables_that_refer_to_each_other");
}

#[test]
fn spared_rows_stop_snapshot() {
    check("exchanged_unique_values");
}

#[test]
fn a_snapshot_sets_off_no_trigger_on_deletions_for_rows_that_stay() {
    check("snapshot_beside_a_trigger");
}

#[test]
fn a_sink_notices_the_values_that_a_change_of_type_has_altered() {
    check("altered_values");
}

#[test]
fn one_row_view_deletes_users_rows() {
    check("unindexed_keys");
}

#[test]
fn appending_sink_rounds_after_alter() {
    check("narrowed_column");
}

#[test]
fn a_key_with_its_columns_in_another_order_stays_in_its_partition() {
    check("reordered_key");
}

#[test]
fn all_spellings_of_a_key_have_one_partition() {
    check("respelled_key");
}

#[test]
fn a_sink_gets_past_the_values_that_postgresql_cannot_store() {
    check("unstorable_values");
}

/// Also `sink_deletes_from_inheriting_archive`.
#[test]
fn null_key_deletes_users_rows() {
    check("lookalike_rows");
}

/// Also `before_trigger_stops_single_statement` and `skipped_updates_hide_truncate`.
#[test]
fn trigger_passes_for_foreign_key() {
    check("triggers_on_own_tables");
}

/// Also `second_sink_doubles_one_row`.
#[test]
fn stamping_trigger_piles_up_rows() {
    check("altered_unindexed_rows");
}

#[test]
fn foreign_keys_hold_while_tables_are_changed_apart() {
    check("keys_beside_triggers");
}

#[test]
fn a_view_of_one_row_goes_by_its_tables_key() {
    check("occupied_row");
}

#[test]
fn a_checksum_does_not_depend_on_the_databases_settings() {
    check("other_settings");
}

#[test]
fn a_table_that_equals_its_view_is_the_sinks_without_a_receipt() {
    check("receipt_without_contents");
}
