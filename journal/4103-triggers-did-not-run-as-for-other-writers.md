# 4103: Triggers did not run as for other writers

**Found by.** An independent test, whose cases are `sink_sessions` and `moved_rows`. They are also the tests.

| Case | Cause | Fix |
| --- | --- | --- |
| `trigger_stamps_in_wrong_zone`, `unqualified_name_in_trigger_stops_sink` | The sink's session was in UTC, with only `pg_catalog` on its path, and so were the user's defaults and triggers. | Each statement that writes runs under the database's own settings. The checksum within it takes its texts from a temporary function that has the sink's. |
| `appending_sink_skips_rules` | `COPY` runs no rules. | An appending sink stages its rows too, and inserts them from there. |
| `move_through_a_view_erases_users_column` | A row that was deleted and put back lost the columns that the view hides. | No row is moved through a view. The sink waits. |
| `move_lets_insert_trigger_overwrite_users_column` | A trigger took the row that was put back for a new one. | The statement compares the user's columns before and after. The sink waits if they differ. |
| `move_sets_off_deferred_deletion_trigger` | A deferred trigger ran after the sink had counted its effects. | Deferred triggers are run before the counts. |
| `routing_trigger_doubles_updated_rows` | `ON CONFLICT` does not see a row that a trigger has put into an inheriting table. | The sink waits if a key would have two rows. |

**Cost.** An appending sink writes each row twice, once to a temporary table. A keyed sink calls a function for each written value that is neither a text nor an exact number. Neither was measured.
