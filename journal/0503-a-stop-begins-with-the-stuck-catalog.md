# 0503: A stop begins with the catalog of the stuck epoch

Cases: `workers.new_sharer_is_stopped`, `workers.drop_stops_sharer`.

**How it showed.** A new view was stopped when an older view whose state it shared exploded, or was dropped before a slow epoch.

**Cause.** A stop held from the last checkpoint on. If the newer view was made after that, the replay left the shared operator out until then, and so could not give it to that view.

**Fix.** `StoppedSince` records the catalog version of the first unfinished epoch with each stop. Under older catalogs the replay still computes the view, as it has done once already.
If the view is in the way there too, the stop holds for all epochs. A related fault is gone as well: a view that was planned while the epoch was stuck, and needed rows that a narrowed join had missed,
got the join's older views stopped. Now only its own `CREATE` fails.

**Tests.** `blame::new_sharer_is_stopped`, `blame::drop_stops_sharer` and `blame::a_view_that_comes_too_late_for_a_narrowed_join_does_not_take_the_older_ones_with_it` in `dataflow`.

**Cost.** A generation's log entry and a worker's assignment have one more field.
