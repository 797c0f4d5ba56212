# 1025: Coverage outlived its views

**How it showed.** The ledger kept a record for every backfill over a table with a retention, until that table was dropped. Each snapshot had them all, and so did the status that gateways get four times a second.

**Cause.** The coordinator does not read the catalog, and so did not know when the last view of a backfill was dropped.

**Fix.** A pool's rules list the catalog versions that made its views. The records of other versions are dropped.

**Test.** `coverage_outlives_its_views` in `coordinator/src/log/tests.rs`.

**Cost.** `PoolRules` has a new field, which changes the log and the messages to the coordinator.

**What is left.** Two other things grow for as long as a cluster runs, and neither was changed.

- The ledger lists a page of history for every 13 s or so of retained input. By calculation, a year of steady input without a retention makes 2.4 million. Merging pages would delete some that a query is reading, so it needs a tree of pages.
- The log leaves an empty `retired/` marker for every 256 entries, up to 3,400 a day. Nothing lists them. One that was deleted would let a stalled leader trust its entry, unless each append first waited for a further read.
