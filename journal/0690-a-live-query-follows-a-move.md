# 0690: A live query that is starting follows a move

**How it showed.** A live query that began while its view's pool was dead never started, even after the view had moved
(`live_query_waits_for_former_pool`).

**Cause.** It waited for its first rows from the pools that the view had at that time.

**Fix.** It asks again when the view gets other pools or ends, as the reads for snapshots do.

**Test.** `live_query_waits_for_former_pool`, in `freshet/tests/it/pools.rs`.

**Cost.** None.
