# 1180: A live query follows a rename

**How it showed.** A live query over a renamed table ended at once, and one over a renamed view could not resume (`rename_ends_live_query`). There was a wrong answer beside it.
If a table took the view's old name, an open query stayed with the view, but the same query was bound to the table when it resumed, and got that table's deltas.

**Cause.** A live query is planned from its SQL on each resume and after each redefinition, and the binder knew only present names. An open query judged its names by the rule for subscribed views, which ignores tables.

**Fix.** The catalog keeps the names that tables and views have vacated, until any relation takes them. A query that resumes, or is planned again, falls back on those. An open query now uses the same rule, so it moves, with a snapshot, to whatever takes its name.
A token for a materialized view's old name may resume a query over it, as it may resume the view. A renamed table needs a right to its new name, so that no token gains rows by this change.

**Tests.** `rename_ends_live_query_no_more` and `a_live_query_moves_to_a_table_that_takes_its_views_old_name`, in `crates/gateway/tests/it/changes.rs`.

**Cost.** The catalog has one more entry for each rename. A query over a table gets a snapshot at the rename. An open query over a renamed view ends if a table takes the old name and the query does not fit that table.
