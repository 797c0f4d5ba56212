# 0523: A shortage that the cluster has caused stops no view

**Problem.** A worker that stayed full for 10 s got its largest view stopped, even if the cause was a leave (`leave_stops_view`), a slow peer whose vnodes it had taken (`slow_worker_stops_view`), or its own threads (`threads_stop_view`).
And five of six workers could leave all their state to the last (`leaves_overfill_survivor`).

**Cause.** Only a crash excused a shortage, and only after a crash was it checked that the state fits. Each thread could keep 1 MiB of recent changes, so 32 threads could fill 32 MiB.

**Fix.** Any loss of a member excuses a shortage for a minute, and a live worker that is no member excuses it for as long as it is there. The threads share one allowance.
Workers whose state would fill the others' memory are told to flush it first, and leave once it fits. Leaving in instalments was tried first, and still took the last worker to 881 MiB. `problems` names the workers that wait.

**Tests.** Those in `steer/tests_of_room.rs` that are named after the cases, and `threads_stop_view_never_since_they_share_the_memory_for_recent_changes`.

**Price.** Producers wait for longer in those cases. A leave may take seconds longer, or wait until workers are added.
