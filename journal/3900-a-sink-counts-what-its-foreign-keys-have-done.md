# 3900: A sink counts what its foreign keys have done

## Found by
The cases `cascade_through_a_tree_deletes_users_rows`, `row_security_of_referring_table_stops_sink` and `spared_rows_stop_snapshot` in `stamps_and_references`. In the first, a sink deleted a user's note. A review had also read that a cascade between two tables of one sink deletes a row that its view still has.

## Cause
[The earlier fix](3533-a-snapshot-cascaded-to-users-rows.md) predicted a cascade by querying the tables that refer to the sink's. It followed each key once, needed to read those tables, and trusted any cascade within the sink. Each table's deletions also ran before its updates, so a row that had just got another parent went with its old one.

## Fix
The prediction is gone. A commit reads PostgreSQL's counts of the rows that its own transaction has deleted and updated, before and after its statement. It is rolled back if a table of the user's that a cascade can reach has lost a row, or if the sink's tables have had more rows touched than it asked for. The counts need no right, and row security does not affect them.

One statement now changes all tables, so the keys act on the state that the views had together. Every snapshot goes by key, and deletes only the rows that it lacks. That also spares the rows that a user's trigger would delete.

A second unique index is checked row by row, so two rows can't exchange values in an update. That stopped ordinary commits too. If such an index refuses the statement, it runs again, and this time deletes and puts back the rows that change in that index's columns. Then no table at all may lose a row.

## Cost
Each commit has a savepoint and two more reads of the catalog, and no longer reads the referring tables. That was not measured. A sink whose keys have actions needs `track_counts`.
It still waits if rows that exchange unique values are referred to with an action, or if their table has rules. The first names the remedy, which is a `DEFERRABLE` constraint.

## Tests
In `sink_destinations`: `cascade_through_a_tree_deletes_users_rows`, `no_foreign_key_between_a_sinks_tables_touches_a_row_that_its_view_has`, `spared_rows_stop_snapshot` and `a_snapshot_sets_off_no_trigger_on_deletions_for_rows_that_stay`.
