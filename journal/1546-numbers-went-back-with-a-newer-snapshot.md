# 1546: Epochs' numbers went back with a newer snapshot

Case: `promises.newer_snapshot_after_older_one_strands_readers`.

**How it showed.** An old snapshot of the whole disk was put back, and then the newest one. A subscriber who had read from the first got no message from the healthy cluster, and a query with its `min_epoch` got 503, both for good.

**Cause.** [The gap](1460-epochs-numbers-are-never-used-twice.md) was as long as the time since a copy's own last epoch. So the older copy skipped further, and its numbers lay years ahead of the newer one's.

**Fix.** All copies count from one time, which the ledger records with its first epoch. A coordinator that leaves a gap skips to the microseconds since then, so whichever copy starts later has the higher numbers.
A restore moves that time back by its own margin, and so does an epoch whose number a wrong clock has put ahead of it.

**Test.** `newer_snapshot_after_older_one_strands_readers`, in `coordinator/src/log/tests.rs`.

**Cost.** The ledger has one more field. The numbers jump further, by 3e13 for each year of the cluster's age, which JavaScript counts exactly for 285 years.
