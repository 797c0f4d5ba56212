# 1060: A swap file whose pages are verified

This supersedes the first half of [0520](0520-the-swap-file-is-gone.md).

**How it showed.** Workers passed `--memory` by far more than 200 MiB: in one large batch or edit (`batch_passes_memory`, `edit_passes_memory`, `replay_passes_memory`), before a runaway on 32 threads was found
(`spread_runaway_passes_memory`), under steady ingestion (`ingest_passes_memory`), and as a small joiner (`small_joiner_passes_promise`).

**Cause.** An epoch can't be divided, and its changes are held as payloads, as records, in the tables, in the undo journal, in the views' recent changes, and several times in a checkpoint.
In the first case even one copy is larger than the worker may be, so making fewer copies can't bound it.

| Option | Outcome |
| --- | --- |
| Let each of those structures spill to sorted runs within an epoch | Not built, for the reasons in [0223](0223-a-swap-file-for-large-epochs.md). It would leave the operators' own buffers, and runaways. |
| Page with `userfaultfd` | Not built. Most containers forbid it. |
| **Page in a handler for `SIGSEGV`** | Chosen. |

**Fix.** While the heap is full, allocations come from an arena of private memory (`allocator/src/swap`). A page that is evicted is write-protected, hashed, written and made inaccessible. Its checksum has 128 bits and a random seed, and stays in memory.
When the page is touched, the handler reads it into a new buffer, verifies that, and moves it into place with `mremap`. So a page is seen as it was left, or not at all.
If it can't be had, the worker starts afresh without a swap file. If it can't be written, it stays in memory.

0520 gave up on this because a system call fails with `EFAULT` on such a page. The binary now has its own `read`, `write` and five of their relatives, which copy a buffer in the arena through the stack.
The buffer for direct I/O is page-aligned, which keeps it in the heap. The CPU time of paging is not charged to views, but for a 64th, so that one that spins on swapped memory is still found.
A stage's memory was judged each time that one thread had allocated 32 MiB, so 32 threads took a gigabyte between two reviews. They now share that amount.

**Tests.** `crates/allocator/tests/swap.rs` flips bits, empties the file, puts back stale pages and fills the disk. `a_spoiled_swap_file_changes_no_answer_and_stops_no_view` does so under a worker.
The three tests in `runaways.rs` that lost their bound on memory in 0520 have it again. `so_it_is_if_its_trial_keeps_killing_the_workers` now turns swapping off, since its worker would not grow enough to be killed.

**Cost.** Each figure is one run on a machine with a load average of 60 to 90. All answers were right.

| One batch | `--memory` | Peak before and after | CPU time before and after |
| --- | --- | --- | --- |
| 2M rows into a join, on two workers | 32MiB | 338 and 201 MiB | 2.3 and 3.4 s |
| 3M new groups | 32MiB | 608 and 200 MiB | 2.4 and 5.0 s |
| 1.5M rows into `count(DISTINCT)` | 64MiB | 874 and 232 MiB | 3.7 and 23 s |
| 1.5M rows into one partition of a window | 64MiB | 770 and 233 MiB | 5.8 and 24 s |

These were measured when swapping began 8 MiB earlier than it does now, and the next figures when it began 8 MiB later. That was too late: one worker came within 2 MiB of its bound.

Courier's 1,200 views keep two workers of 64MiB above their memory for good. Without the swap file they reached 280 MiB, where 264 are allowed, and took 85 s of CPU time for 300,000 events.
With it they reached 250 MiB and took 146 s, under a somewhat higher load. Those answers were not checked.

The file stayed in the kernel's page cache, so we have not measured a disk that really has to be read. A worker whose disk hangs while it swaps stops answering, and is replaced.
Every allocation of 512 bytes or more is counted with an atomic addition again.

**What still stands.** What fits neither in `--memory` nor in `--cache-size` stays in memory (`full_swap_passes_memory`). The alternative is to stop a view that has done nothing wrong.

And we failed to bound work that jumps about in more pages than fit (`large_sort_passes_memory`). A percentile over a million new texts of 180 bytes missed at nearly every comparison, at 40 µs each, and had not finished after two minutes.
So `thrashing.rs` allows 200,000 misses, and 6 more for each page that is used, and then raises the limit until the work gets on. Allocations of under 512 bytes, such as the leaves of a large key's tree, are never swapped.

**A later look at `full_swap_passes_memory`** measured its batch, which adds 180 MB to a view. The swap file has 620 MiB when the epoch is computed and 980 MiB during its checkpoint, where the case allows 384. So even a checkpoint that copied nothing would not fit.
Compressing the pages should pass that case, whose rows are mostly spaces, but not the same case with random rows. Paging to the store would have the signal handler wait for threads that can themselves miss a page. Neither was built.
