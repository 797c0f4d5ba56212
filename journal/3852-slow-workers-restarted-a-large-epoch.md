# Slow workers restarted a large epoch

Found by the case `caveats.slow_workers_restart_large_epoch` ([2206](2206-slow-workers-restart-a-large-epoch.md)).

**Cause.** A move that sheds a slow worker stepped back at once if results were late. With workers that are slow by turns, no generation lasted until a checkpoint within the epoch.

**Fix.** From the second such move in one epoch on, the move waits for a checkpoint, for as long again as the epoch has taken so far. So the time between two lost attempts doubles, and a worker that is stuck is still shed.

The test showed a second fault. A handover for a join, a leave or a route waited without a limit for a member that turned slow during it. It is now called off after 2 s, and the next move sheds that member.

**Cost.** A second worker that gets stuck in the same epoch is shed later.

**Test.** `slow_workers_restart_large_epoch_ever_more_rarely`. The case itself depends on the machine: before the fix, one run on crowded cores made no move at all.
