# 3904: A view of one row deleted the user's rows

The case `one_row_view_deletes_users_rows` found it. A sink with `snapshot = false` sent a view with `WHERE region = 'eu'`, and its first change deleted all other regions from the user's table.

A view that can have only one row has an empty key, so every row of the table had that key.

Its row is now found by all its former values, which the event has. It is updated in place, and so is a row with NULL in its key. Both were deleted and inserted with each change, which lost what the user had in other columns.
A snapshot still deletes them, once the table has been proved to be the sinks' own.

If the user edits the one row in a column of the view, it becomes hers, and the sink inserts another. The cost in speed was not measured. The test is `sink_destinations::one_row_view_deletes_users_rows`.
