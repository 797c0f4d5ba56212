# 1320: A flushed state fits a lone survivor

**How it showed.** `neither_is_the_survivor_of_workers_that_die_one_after_another` failed in one of 20 runs on a busy machine. The status never said "add workers",
and the last of eight workers took over the whole state.

**Cause.** The test was wrong. It assumed that its table always needs 127 MiB of memory, where a worker of 64 MiB is given up to 80. But if a checkpoint finds
the journals of nearly all the inserts, every worker is past the limit for flushing, and keeps only about 9 MiB of the table in memory. Eight times that fits.
With `--checkpoint-interval 60s` it happens each time, also in builds without the swap file.

The survivor then counts all rows, and peaks at 244 MiB, where 264 are allowed. With the test's `--cache-size` of 64 MiB it peaks at up to 340 MiB, since its
swap file has no room, which is the known issue `full_swap_passes_memory`.

**Fix.** The test, and `a_lone_survivor_is_not_given_more_than_it_can_hold` with it, has twelve workers. They don't reach the limit for flushing, and what they would
keep after a flush is still too much for one. The rows, the memory, the pauses, the time limit and the assertions are the same. It passes with that interval too.

**Cost.** Four more processes in two tests.
