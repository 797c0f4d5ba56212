# 1900: A test raced with the closing of a pool

**How it showed.** `query_waits_for_stuck_pool` failed in two of four runs of the cluster tests beside other load. Its query had the right answer, but the paused worker was no longer in the status.

**Cause.** The test was wrong. It means to show that the query is answered while the stuck worker still counts as running. But it read the status only after the view's move had ended too, which takes 11 s when the old pool is stuck.
By then the pool has no views and has been silent for 10 s, so the next checkpoint rightly closes it.

**Fix.** The test reads the status as soon as the query has its answer, which is after 2.5 s. It demands the same of it.

**Test.** It still fails without [the fix that it guards](1511-a-query-waited-for-a-stuck-pool.md), since the query is then answered only when the pool has been closed.

**Cost.** None.
