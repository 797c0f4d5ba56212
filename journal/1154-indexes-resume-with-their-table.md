# 1154: Indexes resume with their table

**How it showed.** After `ALTER TABLE t RESUME`, the table's indexes stayed stopped for good, and queries ran without them.

**Cause.** An index is a view, and a view that has missed rows must be built again. No statement did that for an index.

**Fix.** `RESUME` of a running table builds its stopped indexes again. The gateway does that itself once a resumed table has caught up. If it dies before, the statement can be sent again.

**Test.** `the_indexes_of_a_stopped_table_are_resumed_with_it` in `freshet`.

**Cost.** `RESUME` also waits for that backfill.
