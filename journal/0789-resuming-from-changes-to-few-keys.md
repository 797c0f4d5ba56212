# 0789: Resuming from changes to few keys: an attempt that was undone

**How it shows.** With four workers, 24 MB of changes to one key give a snapshot after 11 s, although a delta is promised up to 64 MiB (`resume_budget_is_divided`). This bug still stands.

**Cause.** The 64 MiB are divided by the number of workers, but a view's changes may all be on one.

**Attempt.** Each worker was let keep 64 MiB of a view's changes. That mended the case. But an heir loads all the recent changes of the vnodes that it takes over, and only then trims them. When five of six workers with `--memory 256MiB` left, the last one took 1,040 MiB, where it had taken 430. That is worse than a snapshot, so the change was undone.

**What is left to try.** Let the leader divide the budget by each worker's reported share of a view's changes, or let an heir trim recent changes while it loads them.
