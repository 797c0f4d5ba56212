# 3904: A view of one row deleted the user's rows

The case `one_row_view_deletes_users_rows` found it. A sink with `snapshot = false` sent a view with `WHERE region = 'eu'`, and its first change deleted all other regions from the user's table.

A view that can have only one row has an empty key, so every row of the table had that key. The cases `null_key_deletes_users_rows` and `sink_deletes_from_inheriting_archive` then showed the same for a NULL, and for a table that inherits from the sink's. No unique index covers those.

Its row is now found by all its former values, which the event has. So is a row with NULL in its key. If any staged row matches several, the sink waits. Both kinds are now updated in place. They were deleted and inserted with each change, which lost what the user had in other columns.
A snapshot still deletes them, once the table has been proved to be the sinks' own.

Values alone turned out [not to be enough](3911-what-a-test-of-the-sinks-fixes-found.md). Each deleted row is looked up once more, which was not measured. The tests are `one_row_view_deletes_users_rows` and `null_key_deletes_users_rows` in `sink_destinations`.
