# 1797: A DROP waited for threads that take turns

Case: `workers.drop_waits_for_lanes_that_take_turns`. It is a regression of [1792](1792-a-drop-leaves-other-slow-epochs-alone.md).

**How it showed.** An epoch outgrew `--memory` on a worker with four threads, and one thread got stuck on a view. A `DROP` of that view was acknowledged, but the pool stayed stuck. Before 1792 it took effect within seconds.

**Cause.** In such an epoch the threads go on one at a time. The three that waited for their turn were reported as working for the view in whose operator they waited. So most of the time seemed to go into a view that had not been dropped.

**Fix.** A thread that waits for its turn does not count as working.

**Test.** `drop_waits_for_lanes_that_take_turns_no_more_since_only_the_one_whose_turn_it_is_is_working`, in `dataflow/src/blame/turns.rs`. The case stands without the fix, and is gone with it.

**Cost.** None.
