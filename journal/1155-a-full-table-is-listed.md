# 1155: A table that refuses batches is listed as stopped

**How it showed.** A review of [1001](1001-a-table-that-takes-batches-is-not-stopped.md) found it. A pool without backpressure holds at most 100,000 slices for a table that it has stopped. After that the table's batches got `table_stopped`, and the status did not list it.

**Cause.** The gateway went only by the pool's backpressure, and could not see what the pool held.

**Fix.** A pool's status names such tables in `full_tables`, and they are listed.

**Test.** `a_table_is_listed_as_stopped_once_a_pool_can_hold_no_more_of_its_batches` in `gateway`. The two tests that 1001 gave backpressure now run without it too.

**Cost.** One more field in the status.
