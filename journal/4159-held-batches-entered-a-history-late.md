# 4159: A stopped table's batches entered its history late

**Found by.** An independent test, with the cases `held_batch_enters_history_late` and `resume_takes_back_shown_matches`.

**How it showed.** After a table with a history was stopped and resumed, an as-of join billed a superseded price. It also lost matches that it had shown before the stop.

**Cause.** The log holds a stopped table's batches since the last checkpoint, and feeds them to later epochs. Their versions got the time of those epochs, and the batches of several epochs became one version.

**Fix.** A held input keeps the epoch that sealed it. A table with a history is fed one such epoch at a time, and `Work::held_since` tells all workers which it is.

**Cost.** `Work` has a new field in format 4. Such a table takes one epoch for each held one. So in a pool without backpressure it catches up only in the epochs in which it gets no new batch.

**What remains.** Batches that an earlier release has held have no time, and get that of `RESUME`. Rows that expire during a stop are in [4400](4400-a-stopped-table-keeps-its-own-time.md).
