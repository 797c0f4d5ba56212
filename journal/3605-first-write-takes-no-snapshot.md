# 3605: A transaction that began with a write lost updates

**Found by.** The reviews of applications and of backlogs, with the cases `repeatable_read_overwrites_update` and `repeatable_read_overwrites_update_after_copy`.

**How it showed.** A `REPEATABLE READ` transaction began with an `INSERT` or a `COPY`, and committed over another session's later update of that row.

**Cause.** Only a query took the snapshot, so the rows of an earlier write expected nothing. A key then kept that for all later writes.

**Fix.** `Session::begin_write` takes the snapshot before any write is bound. A key that expects nothing takes on the first real expectation. Under `READ COMMITTED` that also covers an update from a view of the table.

**Cost.** Such a first write waits for the newest epoch, and reads the rows of its keys.

**Tests.** `repeatable_read_overwrites_update` and `an_update_from_a_view_is_checked_after_a_write_of_the_whole_row`.
