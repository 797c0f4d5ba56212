# 0522: Epochs, backfill steps and feeds are sized in bytes

**Problem.** Admission and backfills counted rows. Twelve producers of 10 MB batches made one epoch (`flood_stops_table`), and a backfill read 200 MB of wide rows (`backfill_stops_view`),
or a million rows of a view over a thousand (`backfill_of_large_view`), in one step. The swap file of [0223](0223-a-swap-file-for-large-epochs.md) only hid that.
And a stage's own input did not count against its room (`batch_outgrows_worker`).

**Fix.** A `Slice` has its size before compression. An epoch takes batches until they fill an eighth of the workers' memory, and twice that may wait for the workers. A step of a backfill has the same bound.
It scans no more vnodes than fit by the size of the pool's whole state, but at least 64. A resumed table is fed 2 MiB an epoch. A stage's input counts beyond 32 MiB, so a table that can't take a batch is stopped in time.

**Tests.** `batch_outgrows_worker_never_since_..`, `flood_stops_table_never_since_a_few_wide_rows_fill_the_backlog` and `backfill_stops_view_never_since_its_steps_are_sized_in_bytes`.

**Price.** A slice takes a few more bytes in the log. Where the state is many times the memory, even a small backfill takes up to 64 epochs.

**A failed attempt.** For `ingest_passes_memory` we also limited the input since the last checkpoint to a sixteenth of the memory. A worker of 1 GiB still reached 1,381 MiB, so that was taken out.
The peaks come with checkpoints, whose sections, rewrites and flushes are copied several times and are not counted.
