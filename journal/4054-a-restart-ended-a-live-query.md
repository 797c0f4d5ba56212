# 4054: A restart ended a live query

## Found by
The case `rewrite_ends_large_live_queries`. [2061](2061-a-live-query-was-ended-for-others.md) has an attempt that failed.

## Cause
A query that has no room for a large epoch starts afresh. That took several copies of its rows, which counted against its own limit and against those of the others.

## Fix
We made three changes together, and did not measure them apart.
- A new evaluator takes its rows in parts of 512 KiB.
- A query that has run is blamed for a shortage only if the rows of all queries do not fit.
- Large queries take turns to start afresh.

Nobody is ended in the case now. Its subscribers still get snapshots.

## Test
`live_query_is_ended_for_others` in `crates/delivery/src/live/memory.rs` covers the blame. The case takes over a minute.
