# 1480: A full heap kept its free pages

Cases: `promises.restart_on_full_disk_passes_memory`, and in part `workers.spread_runaway_passes_memory`.

**How it showed.** A worker of 32 MiB took 250 to 300 MiB when many wide rows were deleted on a full disk. We had blamed deletes that meet in one epoch. That was wrong: each epoch had one batch.

**Cause.** At the peak, the worker had allocated 65 MiB and its heap took 203 MiB. mimalloc returns free pages only in the course of allocating, and each thread only its own.
Those pages counted against the heap's limit, so that further allocations went to the swap file's arena, and mimalloc was hardly called again. After a runaway had been rolled back, 6 MiB of allocations kept 340 MiB.

The heap and the arena could also both take the same free memory between two measurements, which are far apart on a busy machine.

**Fix.** Within 64 MiB of its limit, the thread that tends the swap file returns the heap's free pages, and asks the other threads to return theirs when they next allocate or free a megabyte.
Between two measurements, the heap and the arena may each take a third of the free memory. The first case now peaks at 184 MiB.

**Test.** `restart_on_full_disk_passes_memory_never_since_free_pages_are_given_back`, in `crates/allocator/tests/swap.rs`.

**Cost.** A worker that is over 112 MiB past `--memory` has more page faults. An allocation of over a third of the free memory goes to the arena, though it might have fitted in the heap. We measured neither.
