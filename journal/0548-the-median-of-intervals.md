# 0548: The median of intervals

**How it showed.** `percentile_cont(0.5)` of 1 hour and 3 hours was 1 hour (`median_of_intervals`, `median_interval_is_wrong`).

**Cause.** Only floats were interpolated.

**Fix.** Intervals are interpolated as PostgreSQL does it: the lower one plus a fraction of the difference.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** None.
