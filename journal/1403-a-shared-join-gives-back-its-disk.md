# 1403: A shared join gives back its disk

Case: `workers.full_disk_stops_sharer`.

**How it showed.** A view's join filled the disk. A view of one row that shared the join was stopped in its place, and the large one ten seconds later.

**Cause.** A join's state was divided equally among its views. And a narrowed join kept the rows that it had stored, so the disk stayed full until its last view was stopped ([1003](1003-four-stops-that-stand.md)).

**Fix.** While the disk is full, the meter tests each view's filters on a sample of the largest join's rows, and names the views that want the most of them. If all views together want less than half, it asks for the join to be narrowed instead.

A narrowed join on a full disk makes one pass over its vnodes, about 1 MiB in each epoch, and deletes the rows that its filters would turn away. Its readers hide those rows anyway, so each worker does this when it likes, and no progress is stored.

A view over a retention was never stopped for a full disk, and held its producers back for good. Since [1400](1400-a-stop-keeps-the-views-state.md) a stop costs it no rows, so that exception is gone.

**Tests.** `full_disk_stops_sharer`, in `dataflow/tests/it/full_disk.rs`. The fuzzer's `stops` now has full disks from its first stop on, and so compares purged joins with PostgreSQL.
`a_full_worker_stops_no_irreplaceable_view` has gone with the exception. It guarded that a full worker costs such a view no rows, and an independent review added two tests that do:
`a_full_worker_stops_an_irreplaceable_view_only_with_its_checkpoint_and_input_kept` in `coordinator`, and `a_full_worker_costs_a_view_over_a_retention_no_rows` in `dataflow`.

**Cost.** A pool with a narrowed join computes its empty epochs too, as one with `now()` does. A vnode in which one side has over 64 MiB is not purged.
Star joins and other shared operators are still divided equally.
