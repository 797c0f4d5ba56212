# 0633: Draining the last worker ends

**How it showed.** `freshet drain` of a pool's last worker waited for ever, although the worker had exited (`drain_of_last_worker_never_ends`,
`drain_of_last_worker_hangs`). And `freshet status`, which is the Compose file's health check, exited with 0 for that cluster.

**Cause.** The command waited for the worker to hold no vnodes, and there was nobody to take them.

**Fix.** It also ends once all workers of the pool have been down for 3 s, and says that the pool waits for a new one. `freshet status` exits with 1 while the
cluster is `starting` or `unavailable`.

**Test.** `drain_of_last_worker_never_ends` in `freshet/tests/it/commands.rs`.

**Cost.** A script that runs `freshet status` during an outage now sees it fail.
