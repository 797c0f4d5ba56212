# 1411: A dropped view counted as a second runaway

**How it showed.** One epoch had a runaway, and a view that needed 70% of `--view-cpu-limit`. Half a second after the runaway was stopped, a client dropped an unrelated view. The slow view was then stopped at half of the limit.

**Cause.** [1406](1406-one-runaway-costs-no-neighbour.md) halves the limit at an epoch's second stop. A view that is dropped during a slow epoch is stopped in that epoch too, and it counted.

**Fix.** Dropped views do not count. The same run then stopped only the runaway, unless it met [1412](1412-a-drop-in-a-replay-stopped-a-sharer.md).

**Test.** `runaway_and_drop_stop_slow_neighbour_no_more_since_a_dropped_view_is_no_culprit`, in `dataflow/src/lane.rs`. It checks the count alone. The run with real processes is `workers.runaway_stops_slow_neighbour` with a limit of 4 s and a `DROP` of its view `timed`. It depends on timing, so it is not a case.

**Cost.** A runaway that is dropped before it is found lowers no limit for the next one.
