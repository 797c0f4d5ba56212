# 0546: Copies of a subquery break ties alike

**How it showed.** A CTE with a LIMIT, DISTINCT ON or `row_number()` gave each of its readers other rows. Shares of a total added up to 131%, a ROLLUP's total was not the sum of its rows, and joins lost rows (`ties_differ_within_a_query`, `copies_break_ties_apart`).

**Cause.** The planner copies a relation for each reader of a CTE, each grouping set, each alternative of a join and the domain of a correlated subquery. Each copy was trimmed to the columns that its reader needs, and ties broke on those.

**Fix.** An operator that is copied gets a key of its input at the end of its order, or else all columns that are not computed from others. A window has a separate list for this, `ties`, so that its peers stay peers.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** A copied top-N or window over rows without a key stores all their columns. Others are planned as before. The stored format of a window changed.
