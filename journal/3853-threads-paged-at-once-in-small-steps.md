# Threads paged at once in small steps

Found by the case `workers.threaded_flush_passes_memory`, which passed at the first release.

**How it showed.** With 32 threads, a worker of 32 MiB took 370 to 425 MiB, and one of 256 MiB took 605.

**Cause.** Threads took turns only in a stage that had outgrown its room. Since epochs run in steps, no stage does, but the state that it touches may be in the swap file. All threads then missed pages at once, and the guard against thrashing raised the limit.
The regression test checked only that saving goes lane by lane, and measured no process.

**Fix.** A lane that pages takes the turn too. Flushes run four at a time, and one more for each 32 MiB of the budget. The worker of 256 MiB then took 436.
The one of 32 MiB then did not finish in 150 s, since the heaps of its threads left the swap file's pages almost no memory. So a worker starts at most four threads, and one more for each 8 MiB.

**Wrong guess.** Each thread passes its fuel by one batch, so we made the batches smaller. That halved the largest flush and changed no peak, and was taken back.

**Cost.** Work on swapped state runs on one thread at a time, and a very small worker uses fewer threads than `--threads`.

**Tests.** `many_threads_keep_a_small_worker_within_its_budget_through_steps_and_flushes`, which measures the process, and `threaded_flush_passes_memory_never_since_a_lane_that_pages_takes_the_turn`.
