# 1408: Threads that flush while they swap

Case: `workers.threaded_flush_passes_memory`.

**How it showed.** One batch gave two views 100,000 small partitions of wide rows. A worker of 32 MiB with 32 threads stayed at 208 MiB throughout the epoch, and then took over 750 MiB. With one thread it stayed at 208 MiB.

**Cause.** [1481](1481-threads-take-turns-when-memory-is-short.md) has the threads take turns only within a stage. At the next checkpoint all 32 read their state out of the swap file at once, until the guard against thrashing raised the limit.

**Fix.** While the swap file has any pages, the threads' shards are saved, loaded, restored and rolled back one after another.

**Test.** `threaded_flush_passes_memory_never_since_swapping_lanes_go_one_after_another`, in `dataflow/src/engine.rs`.

**Cost.** That work has one thread for as long as the worker swaps.
