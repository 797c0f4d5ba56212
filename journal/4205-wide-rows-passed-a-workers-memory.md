# 4205: Wide rows passed a worker's memory

**Found by** the promise check's `stopped_table`, as a breach of P30. Sampling the workers during that scenario showed two causes.

## A slice was bounded by its rows alone

4,096 rows of 60 KB took a worker of 32 MiB to 282 MiB, and stopped their table. Steps also counted a slice by its compressed size, which was a 250th of the truth.

A slice is now cut at 1 MiB. If its strings would shrink to under a quarter, and are over 128 bytes a row, they are left as they are and the whole block is compressed instead. The log has always had a block's unpacked size,
so admission, steps and backfills now see the real one. A new field in the log would have done the same, but changed the format. The same rows now take the worker to 54 to 66 MiB.

A keyed table also announces its copies of a slice before it makes them, so a single row that can't fit stops the table first. At first that was done before the slice counted as read. The table then looked like a runaway, and `RESUME` failed with any disk.
It still failed once that was mended, where a small row replaced the wide one. A table no longer counts as a runaway, so only a lack of memory and disk stops it.

**Cost.** Such slices are encoded twice, and their batches are admitted at the pace of their real size. Slices that were stored earlier stay as wide as they are.

## An expression made 128 MiB of text at a time

The scenario's view that spins keeps only a sum, and took a worker to 302 MiB. Several rows now share 32 MiB before they are evaluated apart. A single row still has 128 MiB, so no result changes.

## Tests

`room.wide_rows_pass_memory`, `room.wide_rows_stop_table`, `text_that_is_not_kept_is_made_in_small_pieces` and `wide_rows_are_cut_by_their_size_and_do_not_hide_it`.

The tests of stopped tables [relied on wide batches](3374-stopped-tables-are-tested-in-the-real-mode.md). They now send one row of 28 or 36 MB, and assert what they did before.
The wide column is no longer generated, and an `INSERT` that leaves a column out replaces no row. So one test now gives that column, and two cases insert a new key.

`full_swap_passes_memory` and `slow_disk_passes_memory`, for which P30 was weakened, no longer stand: the peaks were 207 and 128 MiB of 232.

## What stays open

`room.huge_row_passes_memory`: one row of 250 MB is unpacked before anything can refuse it. A fix needs rows in pieces, or a limit on a row that would refuse what large workers take today.

The guard against thrashing also still takes memory so that undivided work ends. Three tries with `percent_rank()` over two million rows and a slow disk stayed at 208 to 221 MiB for 45 s, so we have no case of that.
