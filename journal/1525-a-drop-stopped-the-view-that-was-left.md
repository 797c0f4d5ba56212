# 1525: A DROP stopped the view that was left

Cases: `workers.drop_stops_costly_sharer`, `workers.drop_fills_disk_of_sharer`.

**How it showed.** Some views that shared a join were dropped, and the last one was stopped seconds later, though it got no input. A review had suspected this.
In one case the join's pairs had come over 300 epochs, and now took too long. In the other, the worker's disk had been two thirds full.

**Cause.** After a `DROP`, a narrower join is backfilled beside the old one. That backfill made no view and was no replan, so nobody could cancel it, and its time and space were charged to the views that would read it.

**Fix.** It is now a replan with unchanged statistics. If it passes a limit or finds no room, it is cancelled, and the views keep the wide join. Gateways cancel it even with `--no-replan`.
A replan is cancelled in all pools at once, so this one begins only if no pool is building a view or is about to.

**Tests.** `drop_stops_costly_sharer` in `dataflow/tests/it/failures.rs`, and `a_narrower_join_is_a_replan_and_begins_only_while_no_pool_builds_a_view` in `sharing/tests/it/graphs.rs`.

**Cost.** If the backfill is cancelled, or another pool is building at the time of the `DROP`, the join stays wide until views are next created or dropped.
A backfill that fills the disk holds producers back for 15 to 20 s before it is undone.

**What held.** The review also suspected that a cancelled replan frees its disk so slowly that views are stopped. Caches of 96 and 256 MiB were filled by a replan. Each had its space back about 6 s after the cancellation, and nothing was stopped.
