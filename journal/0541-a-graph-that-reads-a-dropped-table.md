# 0541: A graph that reads a dropped table

**How it showed.** TRUNCATE and DROP TABLE made the workers panic, and stopped views that had no more use for the old table (`truncate_stops_its_views`, `truncate_of_bound_stops_view`, `drop_table_stops_other_views`).

**Cause.** A shared join keeps the lookups of dropped views until it is planned again. So the graph still named a table that the catalog no longer had.

**Fix.** With each change of the catalog, `sharing` puts an empty `VALUES` in the place of every dropped table, in the graph and in a running backfill. Nothing after it ever meets an unknown table.

That was not enough, as the fuzzer showed. If the table goes during a backfill, the new nodes have seen only part of it, and disagree with the older nodes that they were to be joined up with. So in that case every view keeps the nodes that it reads during the backfill, until the next replan.

**Test.** `truncate_stops_its_views_no_more`, `drop_table_stops_other_views_no_more` and `a_table_that_is_dropped_during_a_build_leaves_the_other_views_right`, in `dataflow`. The fuzzer's mode `truncations` plays both statements among views that share operators.

**Cost.** The shared join keeps its copy of the dropped table's rows until it is planned again.
