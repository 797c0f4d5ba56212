# 1481: Threads take turns when a stage does not fit

Cases: `workers.swapping_runaway_holds_up_pool` and `workers.spread_runaway_passes_memory`. This supersedes [1172](1172-a-runaway-that-swaps.md), and what [1303](1303-many-threads-that-swap.md) left open.

**How it showed.** A runaway on 32 threads was stopped after 27 s, and took a worker of 256MiB to 571 MiB.

**Cause.** The threads evicted each other's pages, until the guard against thrashing raised the limit. And each thread has credit for its own rows, so all of them used that up before one had proof.

**Fix.** Once a stage has passed its room, a thread that allocates more waits for its turn, and keeps that until it has finished the stage. No limit on views has changed.
The CPU time of the turns counts as the stage's own, so that the leader does not take the waiting for a slow processor.
The thread that tends the swap file evicts 6 MiB ahead of need. With [1480](1480-a-full-heap-kept-its-free-pages.md), the worker peaks at 433 MiB, where 456 are allowed.

| Threads at a time | The whole case, three runs on four busy cores |
| --- | --- |
| **One** | 5, 5 and 7 s |
| Two | 9, 9 and 10 s |
| Four | 9, 14 and 15 s |

**Tests.** `swapping_runaway_holds_up_pool_no_longer_since_one_lane_goes_on_at_a_time`, in `dataflow`. `a_runaway_that_is_spread_over_many_threads_is_stopped_within_the_budget` has its bound on memory again.

**Cost.** The part of a stage that does not fit in `--memory` runs on one thread. That is slower if it computes far more than it allocates.
