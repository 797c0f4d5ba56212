# 3963: A new column failed a running query

**Found by.** An independent test of the core, with `added_column_fails_running_query`.

**How it showed.** A query of an append-only table got 500, "a slice is damaged".

**Cause.** A query was not bound again if its table had only grown. That is for commits, which read keyed tables. A slice can't be decoded without all its columns.

**Fix.** Only keyed tables are spared.

**Cost.** None.

**Test.** `added_column_fails_running_query`.
