# 3911: What a test of the sinks' fixes found

The cases of `triggers_and_rest` showed that the fixes 3900 to 3904 had broken things that worked before, most of them beside users' triggers.

| Case | Cause | Fix |
| --- | --- | --- |
| `failed_join_key_sends_false_delete`, `failed_scalar_subquery_sends_false_deletes` | The planner goes on with NULL there, and raises the error in a branch of its own, so the wrong rows were in doubt. | If any node behind a view can hide a failure, each of its errors puts all rows in doubt. |
| `stamping_trigger_piles_up_rows`, `widened_numeric_doubles_rows`, `second_sink_doubles_one_row` | A row without an indexed key was found only by its values, which a trigger, a cast or a missed write had changed. | If the values find none, the key does, where that is known to be the sink's: it has sent a snapshot, or the checksum proves that sinks wrote the whole table. |
| `sound_row_beside_failed_one_is_passed_over` | A group's change counted as a failed row's own if a row of that group failed in the same epoch. | That holds only where no other row can go into the same row of the view. An aggregate again needs the bad row to have been written alone, which now also counts without `GROUP BY`. |
| `moved_rows_set_off_deletion_trigger` | Putting rows back watched other tables for deletions only. | It watches their updates too. |
| `skipped_updates_hide_truncate` | An update that a trigger skips returns no row, so the row left the checksum. | If fewer rows return than were written, they are read from the table. |
| `trigger_passes_for_foreign_key` | The counts can't tell a trigger's update from a key's. | If they are too high, the statement runs again between two checksums of all tables. Only a change in a view's columns makes the sink wait. |
| `before_trigger_stops_single_statement` | PostgreSQL refuses to change a row that a trigger of the same statement has changed. | The tables are then changed one after the other. |
| `wide_view_has_no_sink` | The staging table had each column twice. | The former values are one array. |
| `resting_sink_misses_truncate` | An idle sink looked at its destination after each checkpoint, and a resting cluster makes none. | It also looks while it waits for one. |

`users_row_stops_one_row_view` stays. With `snapshot = false`, a view of one row has no key by which a row of the user's could be known as its own, so the sink waits until that row is deleted.

Each commit has one more count, and one more lookup for each row without an indexed key. A trigger like that of `trigger_passes_for_foreign_key` costs two reads of the sink's tables in each commit. Nothing was measured.

The tests are `stamping_trigger_piles_up_rows` and `trigger_passes_for_foreign_key` in `sink_destinations`, and `sink_errors::sound_row_beside_failed_one_is_passed_over`. `sink_errors::failed_join_key_sends_false_delete` compares three more views with PostgreSQL. We ran 34 further shapes that way once: four had false events before the fix, and none after it. The others have only their cases.
