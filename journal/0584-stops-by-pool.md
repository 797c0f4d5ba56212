# 0584: What is stopped is judged for each pool, with all that a view reads

**How it showed.** In `resume_of_running_view_loses`, a table that one pool had stopped made a running view of another pool count as stopped. In `stopped_view_passes_for_served`, a copy that was only an input counted as serving.
In `swap_takes_stopped_view`, a running view was replaced by one that was stopped through its input. In `stopped_view_select_waits`, a `SELECT` of a stopped view waited for a pool without workers.

**Cause.** Each place had its own idea of what is stopped. The first two had been mended by `Catalog::stopped_in`, which the swap and `SELECT` did not use.

**Fix.** A swap fails if a pool has stopped a staged view or its input, unless the view that it replaces was stopped there as well. A query that has to wait looks for stops twice a second.

**Tests.** `resume_of_running_view_loses_nothing_as_a_table_is_stopped_only_in_one_pool`, `stopped_view_passes_for_served_no_more_where_another_pool_only_reads_it`, `refused_move_applies_the_rest_no_more` and `stopped_view_select_waits_no_more`.

**Cost.** None.
