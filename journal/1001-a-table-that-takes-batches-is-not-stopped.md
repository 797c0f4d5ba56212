# 1001: A table that takes batches is not listed as stopped

**How it showed.** In the scenario `retention` of the promise check, `stopped_views` named a table, and yet a batch for it got 200 in place of `table_stopped` (P59).

**Cause.** Every pool keeps a copy of every keyed table. One batch was too large for all workers. The default pool took it in a trial, because a view over a retention reads the table there. A pool without backpressure stopped its copy.
Since [0591](0591-a-pool-without-backpressure-refuses-no-batch.md) such a stop refuses no batch, but the status still listed a table that any pool had stopped.

**Fix.** A table is listed only if the default pool or one with backpressure has stopped it. Otherwise `problems` names the table and the pool, as it does for a view that another pool still serves. The views that are stopped with the copy are listed as before.

**Test.** `a_table_that_takes_batches_is_a_problem_and_is_not_listed_as_stopped` in `gateway`. Three older tests expected such a table in the list. Two now give the pool backpressure, and one looks in `problems`.

**Cost.** An alert on `stopped_views` alone no longer notices such a copy, unless a view is stopped with it.
