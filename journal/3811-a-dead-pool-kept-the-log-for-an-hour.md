# 3811: A dead pool kept all batches for an hour

The case `backlogs.dead_pool_keeps_store_past_max_lag` found it. Once `max_lag` had stopped a pool's views, the pool went by the default hour, which is meant to give its workers time to load.

A pool without workers now goes by its own `max_lag` if that is shorter. Other teams' checkpoints [no longer depend on it](3800-state-is-collected-by-its-author.md).

The test is the simulator's `dead_pool_keeps_store_past_max_lag`.
