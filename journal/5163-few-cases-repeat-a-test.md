# 5163: Few cases repeat a test

**The problem.** CI is to take 20 minutes with no test dropped or weakened. The names of 234 of its cases also stand in `crates/freshet/tests/it` or `crates/serve/tests/it`, as a test or in a test's comment. The guess was that most of those run twice.

**The rule.** A case goes only if the Rust test does the same on real processes, at no smaller size, and asserts all that the case does. A Rust test goes only if the case is plainly the stricter. In doubt, both stay.

**The guess was wrong.** Of 134 pairs that were compared by reading, 116 differ. A test was usually written with the fix, with fewer rows, more variants and another way to the same state. So 16 cases and two tests went.
`scripts/suite/costs.txt` gave those cases 47 s and 30 CPU-seconds in all, not counting those under 5 s. The costliest names all keep their cases, so this is no way to a short CI.

A first reading dropped 21 cases. An independent second one put five back, since their tests reach the bug by another way.

The other 100 pairs were not compared, and stay. Nearly all take under 5 s, and have their test in `crates/serve`, whose cluster is one process with other timers and a store in memory.

The table has the costliest first. A pair has the name of its case.

| Pair | Kept | Why |
| --- | --- | --- |
| `libraries.clients_never_finish_on_slow_link` | Both | The case has a slow link. The test fakes the clock. |
| `records.rested_query_gets_row_twice` | Both | The case rests after the default minute, on processes. |
| `records.now_goes_back_on_new_gateway` | Both | The case rests after the default minute, and restarts a process. |
| `handovers.sink_skips_writes_during_copy` | Both | An open transaction holds the copy in the case, and a bad value in the test. |
| `operators.sink_skips_rows_after_disk_goes_back` | Both | Only the case writes past the lost epochs. The test has three kinds of sink. |
| `connectors.sink_goes_on_in_recreated_topic` | Both | The case has 100 rows and a restart. The test has two envelopes. |
| `backlogs.sink_goes_on_in_recreated_table` | Both | The case has 100 rows and a restart. The test has seven changes. |
| `screens_and_sinks.other_pools_alerts_are_not_sent` | Both | The leader survives in the case, and restarts in the test. |
| `delivery.relay_beside_lagging_pool_is_cut` | Both | The case subscribes afresh after 200 epochs. The test resumes after four. |
| `upkeep.resume_of_sink_is_undone` | Both | The backfill ends only in the case. |
| `backlogs.resume_deletes_rows_of_no_sink` | Both | Only the case has `snapshot = false` and a crash. |
| `admitted.pool_outage_discards_saved_backlog` | Both | The case saves 20 rows, and restarts only the worker. |
| `backlogs.moved_sink_deletes_other_databases_rows` | Both | Only the case moves to another database. |
| `records.read_goes_back_after_restart` | Both | Only the case restarts all processes under writes. |
| `sources.pg_restored_tables_disagree` | Both | The case watches two workers for 15 s. The test goes on to the repair. |
| `security.slow_update_holds_up_producers` | Both | The case has four updates, and allows no refused batch. |
| `edges.new_expiry_nulls_large_value` | Both | The test checks only the catalog. |
| `handovers.view_hides_emptied_table` | Both | The case has about 100 rows, and the test a few. |
| `security.revoked_token_keeps_reading` | Both | Only the case has expiry and `/v1/sql`. |
| `admitted.query_misses_answered_insert` | Both | The case has 3 million rows. The test stops a worker. |
| `admitted.replacing_spinner_drops_shown_alerts` | Both | The case has one worker, and replaces the view soon after a checkpoint, as soon as it is forked. The test waits for 2 s of lag. |
| `operators.original_takes_destination_back` | Both | Only the case writes a new row to the original. |
| `feeds.rewrite_leaves_keys_in_old_partition` | Both | Only the case has a sink write to the narrower topic. |
| `security.idle_readers_fill_memory` | Both | Only the case measures a process's memory. |
| `sources.kafka_truncated_log_skipped` | Both | The case shortens a log under a running gateway. The test makes a topic anew. |
| `backlogs.dead_pool_suspends_max_backlog` | Both | Only the case has a saved backlog. |
| `security.repeated_column_outgrows_gateway` | Both | Only the case measures a process's memory. |
| `sources.kafka_first_records_skipped` | Both | The case drops 100 records. The test has two partitions. |
| `sources.pg_failover_to_an_earlier_point` | Both | The case loses 100,000 rows, and then one. |
| `feeds.killed_gateway_leaves_extra_parquet_file` | Both | They kill at different moments. |
| `triggers_and_rest.skipped_updates_hide_truncate` | Both | Only the case truncates. |
| `feeds.sink_sends_rows_of_incomplete_copy` | Both | Only the case adds a column. |
| `triggers_and_rest.failed_join_key_sends_false_delete` | Both | The case has a webhook. The test has random writes and files. |
| `admitted.rewrite_deletes_live_keys` | Both | The case has 50 rows and allows no tombstone. |
| `times_and_replies.two_gateways_give_out_one_microsecond` | Both | The case races two gateways. The test stages the clash. |
| `sources.kafka_backlog_goes_late` | Both | The case has an outage and 160,000 records. |
| `imports_and_clocks.gateway_ahead_stamps_its_own_time` | Both | Only the case shifts the clock of a process. |
| `admitted.truncated_source_looks_fresh` | Both | Only the case has rows around the truncation. |
| `admitted.cut_off_gateway_serves_old_rows` | Both | Only the case cuts a link and revokes a right. |
| `snapshots_and_time.snapshot_has_an_earlier_now` | Both | The case races a producer. The test stages one epoch. |
| `leftovers.stop_drops_events_that_readers_saw` | Both | The view itself spins in the case, and its input in the test. |
| `admitted.reordered_enum_sends_false_alert` | Both | An open transaction holds the copy in the case, and a bad value in the test. |
| `handovers.rewrite_deletes_respelled_keys` | Both | The case has more rows, and a table that reads the topic. |
| `drivers_and_destinations.appending_sink_rounds_after_alter` | Rust test | `narrowed_column` narrows the same way, and demands the wait and then the exact value. |
| `triggers_and_rest.sound_row_beside_failed_one_is_passed_over` | Both | Only the case has `emit = 'inserts'`. |
| `admitted.error_drops_other_keys_alerts` | Both | The case has five alerts and a running sink. The test has two, and pauses. |
| `security.long_series_outgrow_gateway` | Both | Only the case measures a process's memory. |
| `feeds.log_grows_while_tables_wait` | Both | The case writes more log, and to another table. |
| `admitted.resume_on_new_cluster_keeps_old_rows` | Both | Only the case has the Python client. |
| `statements.snapshot_loses_expired_rows` | Both | The cases and the tests expire their rows in different ways. |
| `imports_and_clocks.backup_passes_shortened_log_as_whole` | Both | Only the case waits for later checkpoints. |
| `drivers_and_destinations.sink_deletes_from_inheriting_archive` | Both | The sink owns its table only in the case. |
| `sources.ingest_resumes_other_files` | Both | Only the case checks the rows after the refusal. |
| `sources.ingest_confirms_unsent_table` | Both | The case changes table and file at once. |
| `snapshots_and_time.added_column_fails_running_query` | Both | The case has three readers for 6 s. |
| `security.hidden_value_by_memory` | Both | Only the case searches for the hidden value. |
| `sources.pg_restored_from_a_snapshot` | Both | The case writes more. The test allows no waiting. |
| `triggers_and_rest.stamping_trigger_piles_up_rows` | Both | The case has five changes under the trigger, and begins with no row. |
| `upkeep.shortened_log_cannot_be_restored` | Both | The case restarts a coordinator. The test edits golden stores. |
| `statements.snapshot_moves_with_own_write` | Both | A row leaves the window only in the case. |
| `snapshots_and_time.window_closes_within_repeatable_read` | Both | Only the case restarts a worker. |
| `delivery.typescript_drops_sign_of_zero` | Rust test | `values.mjs` sends and reads -0, and subscribes to it. |
| `triggers_and_rest.trigger_passes_for_foreign_key` | Both | The triggers and the keys differ. |
| `times_and_replies.view_deletes_what_now_has_not_copied` | Both | The case moves 500 jobs. The test checks error codes. |
| `feeds.sink_misses_first_epoch_of_new_view` | Both | The case has Parquet files, and the test a webhook. |
| `connectors.text_key_keeps_stale_row` | Both | Only the case groups by the key, and deletes it at the end. |
| `connectors.stale_receipt_lets_sink_delete_rows` | Both | The case has about 100 rows, and the test a few. |
| `stamps_and_references.default_now_deletes_unarchived_rows` | Both | The default is on different tables. |
| `security.revoked_token_writes` | Both | The test is within one process. The case has real ones. |
| `libraries.proxy_500_doubles_named_load` | Both | The case loads three rows, and the test one. |
| `libraries.named_load_skips_new_table_in_schema` | Both | The case loads three rows, and the test one. |
| `backlogs.update_revives_expired_row` | Both | The test is within one process, and has more statements. |
| `applications.snapshot_loses_expired_rows` | Both | The cases and the tests expire their rows in different ways. |
| `delivery.typescript_stores_json_of_bytes` | Rust test | `values.mjs` sends the same Buffer, and demands that an invalid Date is refused. |
| `delivery.typescript_stores_blob_as_braces` | Both | Only the case sends a Response, and a boxed NaN to a float. |
| `delivery.typescript_rounds_json_integers` | Rust test | `values.mjs` sends and reads the same integer, as a field and as an item. |
| `delivery.typescript_empty_list_hides_rows` | Rust test | `values.mjs` demands the rows of `IN` and `NOT IN`, as queries and live. |
| `libraries.proxy_500_loses_next_batch` | Both | The 500 answers a producer's first batch only in the case. |
| `feeds.pending_detach_stalls_all_tables` | Both | Only the case watches another table. |
| `triggers_and_rest.before_trigger_stops_single_statement` | Both | Only the test has a foreign key. |
| `stamps_and_references.cascade_through_a_tree_deletes_users_rows` | Both | The notes are a plain table that the sink may read only in the case. |
| `sources.pg_partition_detached_and_attached` | Case | Same statements and check, on two workers and within 25 s. |
| `handovers.wider_column_stops_sink` | Both | The case has about 100 rows, and the test a few. |
| `handovers.snapshot_cascades_to_users_rows` | Both | The case has about 100 rows, and the test a few. |
| `handovers.delete_rule_stops_sink` | Both | The case has about 100 rows, and the test a few. |
| `feeds.latest_skips_records_after_creation` | Both | The case cuts off a leader. The test names no live broker. |
| `cursors.cursor_of_a_cluster_of_the_same_age_gets_a_delta` | Both | The case is 200 epochs ahead, and the test 20. |
| `backlogs.appending_sink_lets_next_delete_rows` | Both | The case has about 100 rows, and the test a few. |
| `times_and_replies.now_goes_back_on_another_gateway` | Both | The case has ten turns, on processes. |
| `sources.debezium_keys_merge_by_spelling` | Both | Only the case has `numeric`. |
| `delivery.typescript_misses_foreign_bytes` | Rust test | `values.mjs` sends both kinds of buffer from another realm. |
| `delivery.running_view_is_called_failed` | Both | The case has four times the rows. |
| `triggers_and_rest.second_sink_doubles_one_row` | Rust test | `altered_unindexed_rows` has the same steps, and demands the one row. |
| `statements.concurrent_writes_lost` | Both | Only the case has other columns and producers. |
| `sources.pg_partition_reload_shows_half` | Both | The case reloads three times on two workers. The test also detaches. |
| `sources.pg_partition_beside_its_parent` | Both | They follow the tables in opposite orders. |
| `sources.kafka_backlog_stops_the_table` | Both | The case has 40 batches and looks for panics. The test has one. |
| `delivery.watch_mangles_json` | Both | Only the case has a delta, and an exponent. |
| `admitted.unavailable_value_becomes_null` | Both | Only the case has Debezium and `NOT NULL`. |
| `stamps_and_references.select_over_claims_mixes_rows` | Both | Only the case checks her rows. |
| `sources.pg_unlogged_partition` | Both | The table is unfit from the start in the case, and later in the test. |
| `sources.pg_partition_with_own_identity` | Both | The table is unfit from the start in the case, and later in the test. |
| `sources.pg_keys_merge_under_nested_domains` | Both | The keys come in the copy in the case, and in the stream in the test. |
| `sources.pg_key_dropped_for_a_load` | Case | Same load and check, with one more row, on two workers and within 25 s. |
| `sources.pg_inherited_rows_are_skipped` | Both | The table is unfit from the start in the case, and later in the test. |
| `sources.pg_char_keeps_padding_under_nested_domains` | Rust test | Same types and row. It checks the copy and the stream. |
| `sources.pg_char_keeps_padding` | Both | Only the case compares with a constant. |
| `sources.pg_bit_domain_key_is_refused` | Both | Only the case has both keys. |
| `sources.debezium_null_in_not_null` | Both | The case has two workers. The test checks more. |
| `sources.debezium_arrays_not_converted` | Both | The case has two workers. The test checks more. |
| `screens_and_sinks.sound_row_with_null_counts_as_failed` | Rust test | Its `noted` view is the case. It demands both events at their epochs. |
| `screens_and_sinks.mended_row_holds_sink` | Rust test | Same query and values, and two more queries. It checks every shown epoch. |
| `operations.up_takes_other_cluster_for_own` | Both | A demo holds the port only in the case. |
| `operations.demo_fills_other_cluster` | Rust test | `up_takes_other_cluster_for_own` starts the same demo, and demands exit 1 and no view. |
| `libraries.python_client_cannot_send_nan` | Both | Only the case has an infinity outside an array. |
| `libraries.null_partition_gets_the_default` | Both | Only the case has a second partition. |
| `libraries.forked_producer_loses_batches` | Both | The case sends 100 batches from forks, and the test nine. |
| `libraries.cut_reply_crashes_python_producer` | Rust test | `proxy_500_loses_next_batch` cuts at the same byte, and checks the table. |
| `leftovers.sink_without_snapshot_skips_its_request` | Both | Only the case checks a later write to the same sink. |
| `imports_and_clocks.secret_with_newline_locks_administrator_out` | Rust test | Its token ends in a newline too, and must be taken. The case passed if the gateway died. |
| `imports_and_clocks.backup_under_snapshots_wedges_coordinator` | Rust test | Same backup and restart on S3, for three folders. It also reads a row. |
| `handovers.policy_reads_uncopied_column` | Both | Only the case has a guarded gateway, and a value of another type. |
| `feeds.printable_key_deletes_another_row` | Both | Only the case has a text key. |
| `feeds.enum_label_stays_after_rollback` | Both | The column is an enum only in the case. |
| `feeds.added_column_is_null_after_lost_slot` | Rust test | Same steps. It demands the refusal, where the case took any error. |
| `edges.two_publications_split_transactions` | Both | The test checks only the catalog. |
| `edges.sink_alters_values_that_fit` | Both | The sink is keyed in the case, and appends in the test. |
| `edges.one_json_value_ends_python_subscribers` | Both | Only the case has a keyed view, and nests nothing but arrays for Python. |
| `edges.caseless_table_merges_sinks_keys` | Both | Only the case has a primary key. The test has unique indexes. |
| `drivers_and_destinations.one_row_view_deletes_users_rows` | Both | Only the case has an aggregate. |
| `drivers_and_destinations.null_key_deletes_users_rows` | Rust test | `lookalike_rows` begins with the same steps, and demands both rows at its end. |
| `delivery.python_stores_repr_of_bytes` | Both | Only the case has bytes that do not print. |
| `cursors.jwt_without_subject_mixes_rows` | Both | Only the case checks her rows. |
| `connectors.unlogged_table_loses_sent_rows` | Both | Only the case starts with a plain unlogged table. |
