# 1083: A live query outlives the former bearer of its table's name, also if the table is altered

**How it showed.** A view was renamed, a table took its old name, the view was dropped, and the table got a column. A live query on the table that resumed from before the drop got `view_dropped`.

**Cause.** [0822](0822-a-former-name-that-a-table-has-taken.md) took the version in which a table was last redefined for the one in which it got its name.

**Fix.** The record of a drop says whether another relation had the name by then.

**Test.** `a_query_on_a_table_with_a_views_former_name_outlives_that_view` in `crates/gateway/tests/it/live.rs`.

**Cost.** The catalog has one more field for each dropped view.
