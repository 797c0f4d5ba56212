# 1170: Thrashing that never ends

**How it showed.** [The swap file](1060-a-swap-file-that-is-verified.md) is to give work more memory if it keeps missing the same pages. In three situations it never did.

- Random reads of 600 MiB under a limit of 300 MiB stayed at 168 MiB, and made 30,000 reads a second for as long as we watched.
- With a disk that takes 1 ms for each read, a batch of two million groups had not finished after 100 s.
- An arena of over 10 GiB could not be resident at all. We found that by reading, and did not try it.

**Cause.** A process has at most 20,000 runs of resident pages, since each is a mapping. Once half were taken, pages came in singly however much memory was free, so the runs stayed taken.
The limit also rose only from what was resident, which was short of it. And 2,000 misses a second were always allowed, which a slow disk never reaches.

**Fix.** Whole blocks come in whenever memory is ample, and the limit rises from its last value. The arena has 8 GiB, which is fewer blocks than there may be runs.
Each 40 µs that a read waits for the disk counts as a miss. Waiting for a processor does not count, so a busy machine changes no verdict.

**Tests.** `whole_blocks_come_in_if_memory_is_ample_although_runs_are_scarce_and_for_a_favored_thread`, `the_limit_goes_on_rising_although_it_is_not_quite_used` and `thrashing_ends_as_soon_on_a_slow_disk`, in `crates/allocator`.
The random reads now end after 41 s, and the batch after 59 s.

**Cost.** What an epoch needs beyond 8 GiB stays in memory. On a slow disk a worker passes `--memory` sooner: that batch took 1,160 MiB.
Reading and writing in order is still bounded only by the disk. At 100 MB/s, a batch that adds 360 MB to a view took 79 s, and 4 s without a swap file.
