# 3563: Sinks and snapshots read what had not been copied

Seven cases found it: `sink_sends_rows_of_incomplete_copy`, `sink_sends_uncopied_column_as_null`, `anti_join_sink_sends_before_first_copy`, `added_column_is_null_in_snapshot`, `snapshot_reads_uncopied_column_as_null`, `added_column_is_null_after_lost_slot` and `reordered_enum_sends_false_alert`.
Webhooks got alerts for rows that PostgreSQL never had, and queries gave NULL for a column that has none there.

Each kind of reader asked the coordinator for a mark of the last copy, and guessed from a count of columns in it. Sinks did not ask, snapshots asked only half, a lost slot reset the count, and an enum's order was not in it.

The catalog now says, for each column of a followed table, since which version it has had its source's values. One function derives that from the catalogs before and after any statement, and the follower changes the catalog once a copy is sealed.
`complete_from` turns it into the first epoch that a query or a subscription may read. A worker treats a sink's view that awaits a copy like one that is being backfilled, so `snapshot = false` also begins after the copy.

We first meant to keep the epochs in marks. But workers do not see marks, and a gateway can't tell where the gap of a paused sink began if its view has been replaced since.

A first copy now costs a second change of the catalog, and can be read a moment later. A subscription to a table without its first copy is refused, where it used to get an empty view. The catalog has a new field, which an import fills in from the old marks.

A trial of the fix found one more reader: the transaction that created a table read it as empty. Its own catalog now goes through the same function.

A statement that waits for a copy also used to stop at any problem whose text had its table's name. Gateways now tell each other the ids of the tables that are held up.

The tests are in `replication::copies`.
