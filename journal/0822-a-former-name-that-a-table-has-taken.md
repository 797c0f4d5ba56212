# 0822: A live query is not ended for the former bearer of its table's name

**How it showed.** A view was renamed, a table took its old name, and the view was dropped. A live query on that table got `view_dropped` if it resumed across the drop.

**Cause.** A drop is recorded under all of a view's former names, and was matched to a query by name alone.

**Fix.** A drop does not count for a query whose relation already had the name at that time.

**Test.** `a_query_on_a_table_with_a_views_former_name_outlives_that_view` in `crates/gateway/tests/it/live.rs`.

**Cost.** None.
