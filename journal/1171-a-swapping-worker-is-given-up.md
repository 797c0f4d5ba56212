# 1171: A worker that swaps is given up

**How it showed.** Three workers of 32MiB shared three cores with nine busy processes, and took a batch that adds 540 MB to a view (`swapping_worker_is_given_up`).
Two were given up, one after the other, and the last had not finished after 70 s. Without a swap file the batch took 11 s.

**Cause.** Each turn of a worker's loop took one message and framed 2 MiB of the result. Those bytes had to be swapped in, a few pages at a time, so a turn took a tenth of a second.
The leader's tick waited in one queue behind the peers' frames, and was echoed too late.

**Fix.** While a large result is leaving, the loop frames more only when nothing else is waiting. Its thread also gets a whole block for each miss, and leaves eviction to the others.
Yielding by the clock did not help, and is not kept.

**Tests.** The case, which depends on a race, and `whole_blocks_come_in_if_memory_is_ample_although_runs_are_scarce_and_for_a_favored_thread`. The order of the loop's turns has no test in the crates, since the simulation takes no time to compute.

**Cost.** A worker may keep 4 MiB more of the arena resident. The batch takes 24 s.

**Also.** A worker starts afresh from the thread that tends its swap file. That thread lacked the signal for the parent's death, so such a worker outlived a launcher that was killed.
It has it now (`the_thread_that_starts_a_worker_afresh_still_dies_with_the_parent`).
