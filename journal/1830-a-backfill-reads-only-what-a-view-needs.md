# 1830: A backfill waited for damaged objects that no view needed

## After a DROP

Case: `durability.damaged_input_outlasts_its_resumed_view` ([1468](1468-a-damaged-batch-outlasts-its-view.md)).

**How it showed.** One request resumed or created two views, and only one needed a damaged object. After a `DROP` of that one, their pool still stood still.

**Cause.** A worker read all that a step of a backfill lists, although its engine then ignored what no running view takes.

**Fix.** A worker that can't read a step asks its engine which parts of it any running node would take, and reads only those (`Engine::trim`). The coordinator already stops a dropped view in the epochs that are stuck, so its batches and its kept checkpoint fall away.
The log is unchanged, and members need not agree, since what is left out had no effect.

**Tests.** `damaged_input_outlasts_its_resumed_view_no_more_..` in `freshet/tests/it/requests.rs`. In `dataflow`'s local cluster every second member now trims every step, so the engine's tests and the fuzzer check that this changes no answer.

**Cost.** An epoch that can't be read has its catalog read and decoded once more.

## In a replan

Case: `durability.damaged_input_wedges_replan`, which an independent review found.

**How it showed.** A `DROP` had a shared join rebuilt without that view's columns. The backfill met an old batch that was damaged, and all views of the pool stood still. Nobody had asked for that backfill, so there was nothing to drop.

**Fix.** If a member reports damage and no epoch has finished for a second, a running replan that reads the store is stopped. Its steps are then empty, and a gateway cancels it as it does one that does not fit.

**Test.** `damaged_input_wedges_replan_no_more` in `coordinator/src/steer/tests_of_room.rs`.

**Cost.** Damage elsewhere cancels a replan too. The views keep their older plans.

## What is left

Case: `durability.damaged_input_outlasts_view_that_shared_a_join`, which [2080](2080-a-drop-gives-up-a-rebuilt-join.md) has since fixed. If the dropped view had an older view's join rebuilt, and the request made another view too, that join is still wanted, and so are its batches. Dropping the other view ends the wait.

No fix was built. The `DROP` would have to give up the rebuilt join, and the stuck epochs before it would need a new kind of stop that says so. A plain stop will not do: the same view may be dropped after its backfill has ended, when the join is in use.
