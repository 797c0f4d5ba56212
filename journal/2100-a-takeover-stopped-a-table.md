# 2100: A takeover stopped a table

Case: `workers.takeover_stops_table`. It was a regression of [1832](1832-a-full-workers-loss-stopped-all-results.md), and [1914](1914-a-takeover-stops-a-table.md) describes it.

**How it showed.** Two of four workers died before an epoch of 60 MB was saved. The others computed it again, and stopped its table with `out_of_memory`.

**Cause.** A keyed table was stopped as soon as an epoch did not fit in memory, on the assumption that its batch was too large for the pool. But this epoch had been sealed for twice as many workers.

**Fix.** The leader notes the newest epoch whenever a pool's members change. If that epoch or an older one does not fit, it first gets a trial, in which a table may swap. The table is stopped only if it fails there too.
A new leader does not know for whom the earlier epochs were sealed, so it treats them all in that way. The takeover itself comes as soon as before.

**Test.** `takeover_stops_table_only_after_a_trial`, in `coordinator/src/steer/tests_of_room.rs`. The case now also demands the right answer, and that the survivors stay within 200 MiB of their budgets.
It also passed with the leader killed together with the workers, and with the leader and a survivor killed during the trial.

**Cost.** Such a recovery takes one more rollback, and runs in small steps. A batch that is too large for any of the workers is swapped, and delays its pool, if it happens to meet a change of members or of the leader. It used to stop its table.
