# 1818: A `TRUNCATE` ended a live query as failed

Case: `delivery.truncate_of_stuck_table_ends_live_query`.

**How it showed.** A table was truncated during a slow epoch. A live query over it got an `end` with the error `table_stopped`, and the advice to resume a table that was running.

**Cause.** A `TRUNCATE` replaces its table. If an epoch is stuck on what has been dropped, the coordinator stops that, so that a replay leaves it out.
Workers then answer for such a view that it was dropped, and its subscribers look for what has taken its place. For a table, they answered that it was stopped.

**Fix.** They answer for the table as for a view. The live query goes on with a snapshot, and after a `DROP TABLE` it ends with `view_dropped`.

**Test.** The one of the case's name, in `crates/dataflow/src/lane.rs`.

**Cost.** None.
