# 1832: The loss of one full worker stopped all results

Cases: `workers.hung_disk_of_full_worker_stops_results` and `workers.crash_of_full_worker_stops_results`.

**How it showed.** Two workers of 32 MiB had just computed an epoch of 60 MB, when the disk of one hung, or it died. Results then stood still for good, although the other could have held the state on its disk.
The case `hung_disk` had once failed on crowded cores, where flushes fall behind. This would explain that, but its logs are gone.

**Cause.** Survivors were given the state only if its part in memory fitted 1.25 times their budgets. Only a checkpoint flushes that part, and none can come without the lost worker. So an estimate from a bad moment never fell.
A worker with a hung disk was kept as a member meanwhile.

**Fix.** It is also enough that the survivors have half of the members' memory. They then get about twice their budgets at the most beside what was swapped already, and swap until they have flushed it.
After a crash they first wait for 30 s, since the worker may be restarted. A hung disk is not waited for, and its worker is never chosen as a last resort. In both cases the survivor stays within 180 MiB of its budget.

**Tests.** `hung_disk_of_full_worker_stops_results_no_more` and `crash_of_full_worker_stops_results_only_..` in `coordinator/src/steer/tests_of_room.rs`.

**Cost.** The survivors are slow until they have flushed. One that can't swap passes its budget. They also compute the unsaved epochs again, so an epoch that only fitted all workers together could stop its table until `RESUME`, where all results used to wait. [2100](2100-a-takeover-stopped-a-table.md) has fixed that.
With less than half of the memory, results still wait for more workers, and the status says so.

## `freshet drain` never ended in a shortage

Case: `membership.drain_in_shortage_never_ends`, found by an attack on [1526](1526-a-leaver-in-a-shortage-and-a-move-that-was-not-reported.md).

**Cause.** The worker now exits, but nobody takes its vnodes, and the command gave up waiting for that only [if the whole pool was down](0633-draining-the-last-worker-ends.md).

**Fix.** It ends once that worker has been down for 3 s. **Test.** The one of the case's name, in `freshet/src/drain.rs`. **Cost.** None.
