# 5375: A rollback that differed from a reload

**The problem.** The SQL fuzzer hit the guard of [5120](5120-guards-before-the-engine-changes.md) on the seeds 68008 and 68028 of `retentions`, and 68020 and 68030 of `stops`. That could have been lost state after a fault.

**The guard was wrong, and no row was.** The shrunk scenarios all end with a checkpoint at the last epoch of a backfill, and then two or more stops with no epoch between them.

1. That checkpoint has the state of the plans which the backfill has replaced, since only the next epoch drops them.
2. In the first recovery a survivor gets more vnodes. It loads none of that state for them, on purpose (`NeededState`), but its circuit still lists those nodes.
3. In the second recovery the guard compared all nodes of that circuit with an engine that loads everything.

The first guess, that the guard compares the nodes of stopped views, was wrong. Plain crashes do it too.

## The evidence

A build printed each node that is in a member's circuit and that its loads skip. On three seeds there were 1,005. None was in the catalog's graph, and none was on a member that had begun an epoch in its generation.
With those left out, the seeds run to their ends, and all answers equal PostgreSQL's, after the views are resumed too.
Seed 68030 no longer failed, since the cluster's draws have changed. With another seed for the cluster alone it failed at the same stop, and passes now.

A worker can't come to read such a node: `Lane::open` asserts, for each new circuit, that a recovery would load every node that it keeps.

## The choice

| Option | Result |
| --- | --- |
| Compare only the nodes of the checkpoint's graph | Weaker. A node that was born after the checkpoint must be empty after a rollback, and would not be looked at. |
| **Leave out the nodes that the member's own loads have skipped, as of before the restart** | The first rollback after any epoch compares all that it did before, the replaced plans too. |

`crashes_in_a_row_at_the_end_of_a_replan_change_no_answer` fails with the old guard. It also edits the dimension afterwards, and checks the answer.

## More seeds

Then 166 seeds of `stops`, 288 of `retentions` and 849 of nine other modes found nothing. Of 86 seeds of `geofences`, two differ from PostGIS, both on shapes that are not valid. The manual allows that.

- In 537523 a line of one repeated point lies on another shape. PostGIS says that they intersect with the arguments in one order, and not in the other. Freshet says so in both.
- In 537528 a polygon of one repeated point lies on a line. Freshet says that they intersect, and PostGIS does not.
