# 0520: The swap file is gone

This supersedes [0223](0223-a-swap-file-for-large-epochs.md). [1060](1060-a-swap-file-that-is-verified.md) brings a swap file back, with checksums.

**Problem.** A worker allocated in a mapped file once its heap was full. The kernel wrote and read those pages unseen, so a disk that returned wrong bytes could give wrong answers, and a checkpoint could keep them.

| Option | Outcome |
| --- | --- |
| Verify each page as it comes back | Not built. It needs paging in a `SIGSEGV` handler, and any system call that is given a paged-out buffer then fails with `EFAULT`. `userfaultfd` is not allowed in most containers. |
| **Remove the file and `--no-swap`** | Chosen. |

Every other read of the local disk, direct or not, goes through `RunReader::read`. That hands the bytes only to a callback that checks the block's checksum, which is tied to its run and place.
`answers_are_exact_through_crashes_moves_and_bad_disks` and `answers_are_as_exact_past_the_page_cache` corrupt those files.

A large epoch still stops no innocent view. Work that is in proportion to the rows that an epoch reads may pass `--memory`, by at most `--cache-size` and half of the machine's other memory.
The tests are `batch_stops_view_never_if_its_rows_are_ordinary` and `edit_stops_join_never_although_it_replays_a_large_spilled_key`, for the cases `batch_stops_view` and `edit_stops_join`.

**Price.** One batch or one edit that does not fit by itself now takes a worker past `--memory` plus 200 MiB, and so may a runaway that is spread over many threads.
Three tests no longer check that bound. A keyed table is stopped by such a batch, as it was before 0223, unless [0521](0521-a-stop-needs-proof.md) protects it.
