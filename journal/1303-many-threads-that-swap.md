# 1303: Many threads that swap wait for each other

Cases: `workers.swapping_runaway_holds_up_pool`, which still stands, and `workers.spread_runaway_passes_memory`, which stands again.

**How it showed.** On a busy machine, the runaway of [1172](1172-a-runaway-that-swaps.md) held up its pool for 98 s, and once for longer than the two minutes that its test waits.

**Cause.** Thrashing is bounded by a number of misses, each of which is taken to cost 40 µs. But the kernel changes a process's mappings one at a time, so with 32 threads a miss took several times as long.

**Fix.** Beyond the first few, each other thread that is in the handler makes a miss count once more. The limit on resident pages then rises sooner.

**Test.** `swapping_runaway_holds_up_pool_no_longer_for_having_many_threads`, in `allocator/src/swap/thrashing.rs`.
`a_runaway_that_is_spread_over_many_threads_is_stopped` is as it was before the swap file came back, without a bound on memory. The case `spread_runaway_passes_memory` has that bound, and runs as expected to fail.

**Cost.** This undoes the swap file's gain for that case in part. With three such clusters on one busy machine, the view is stopped after 25 s, and the worker peaks at about 530 MiB, where 456 are allowed. Without a swap file it is 4 s and 1.8 GB.
