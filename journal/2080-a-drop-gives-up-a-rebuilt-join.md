# 2080: A damaged batch outlasted the view that had a join rebuilt

Case: `durability.damaged_input_outlasts_view_that_shared_a_join`, which [1830](1830-a-backfill-reads-only-what-a-view-needs.md) had left.

**How it showed.** One request made two views, and one of them had an older view's join rebuilt so as to share it. A batch of that join was damaged. After a `DROP` of that view, the pool still stood still.

**Cause.** The older view was still to be switched to the rebuilt join, so the backfill still wanted its batches.

**Fix.** If a `DROP` takes a view out of a running backfill, and that would then read some old batches only for older views, every view keeps the operators that it reads during the backfill. The planner already did that when a table was dropped.
It now tells the coordinator, with `BuildChange::Reduce`. The ledger lists the operators that were given up among the pool's dropped views, as `ViewId::of_given_up`. So they are stopped in earlier epochs that are stuck, as any dropped view is, and their batches are trimmed away.

**Tests.** The one of the case's name in `freshet/tests/it/requests.rs`, and `a_drop_gives_up_the_join_..` in `dataflow/tests/it/tables.rs`, which checks the answers with and without a replay.

**What else was tried.** With three workers, the pool went on with right answers in nine variants: in another pool, in two pools, with a keyed dimension, with two such views dropped one after the other, after a `DROP` of an unrelated view,
and with the coordinators killed before or after the `DROP`, or the workers after it. A build of the fuzzer that dropped a view of most backfills, and reduced the backfill each time, found nothing in 885 reductions. In 186 of them it replayed without the operators that were given up.

**Cost.** The log's record of a backfill has one more field. After such a `DROP` the views share less until the next `CREATE` plans them afresh, also where nothing was damaged.

A view that is left still waits if its own operators read the damaged batch. Those may be a join that it shares with other views of the request, which also looks up their tables. Dropping it ends that wait.
