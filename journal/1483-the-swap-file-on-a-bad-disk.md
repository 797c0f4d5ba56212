# 1483: The swap file on a bad disk, and under a limit on the address space

Cases: `workers.hung_swap_file`, `workers.slow_swap_file` and `workers.limited_address_space_passes_memory`.

We made the swap file of one of three workers fail from its hundredth call on, in the middle of a large epoch. The answers were right each time, and no view was stopped.

| The disk | Outcome |
| --- | --- |
| Reads and writes fail with `EIO`. | The worker starts afresh. |
| Writes fail with `ENOSPC`, or are short and fail now and then. | The pages stay in memory, and the worker goes on. |
| Each call hangs, or takes 300 ms. | The worker is relieved as a slow one after 3 s. |
| The same, in a stage that has read sorted runs from that disk. | **It was kept, and all results stood still for good.** |

**Cause.** A stage that has waited for the disk is excused for being slow, and the waits that were reported to the leader were only those for sorted runs.

**Fix.** The swap file counts its calls. The time in which one is always unfinished, and fewer than 100 finish, is reported as a wait for the disk. After 5 s the worker is given up, and the status names its disk.

**The address space.** Under `ulimit -v` with less than 8 GiB to spare, the arena could not be mapped, and a worker of 32 MiB silently took 1,159 MiB. With a little more, the arena left nothing for the heap.
It is now halved until it leaves as much again, and that worker takes 208 MiB.

**Tests.** `hung_swap_file_and_slow_swap_file_are_told_from_a_busy_one` and `limited_address_space_passes_memory_never_since_a_smaller_arena_is_taken` in `allocator`, and `hung_swap_file_is_reported` in `worker`.

**Cost.** Two atomic additions for each call.
