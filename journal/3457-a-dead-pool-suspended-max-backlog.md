# 3457: A dead pool suspended `max_backlog`

The case `backlogs.dead_pool_suspends_max_backlog` found it. With 10 s allowed and its pool's worker dead, a sink was 80 s behind and not stopped.

The check ran only when the workers had answered a survey. It now runs each second, on the last known change. That alone would not stop a sink that had sent everything, although the log is kept for its pool or its fork.
So the lag of the pool's first team counts as the age of an unsent change, once it is over 5 s. So does a fork's while the sink waits for it.

The test is `sink_gaps::dead_pool_suspends_max_backlog`, whose sink has no known change.
