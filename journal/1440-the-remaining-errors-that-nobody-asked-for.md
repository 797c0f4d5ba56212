# 1440: The remaining errors that nobody asked for

**How it showed.** A subquery failed for a row that no outer row asks for, if a time overflowed in its condition (`unasked_time_overflows`) or the row met a `FULL JOIN` (`unasked_row_of_full_join_fails`), and from a depth of five to nine subqueries on.
A comparison with PostgreSQL showed the same for `k = t.id AND x * 2 > t.y`, for a window with a `RANGE` offset, and for a lateral union or series.

**Cause.** [Deferral](1044-a-subquerys-errors-are-values.md) had an exception for each of these. And each witness copied the witnesses of the subqueries below it, so that a deep plan passed the limits and was planned again without any.

**Fix.** The exceptions are gone, but for the bounds that let state expire: a time that is shifted from a clock, and the sides of a comparison of times in a subquery that reads a table with a watermark. Those are computed for every row, as in a join outside a subquery.
In a full join a witness is repeated with NULLs for its side, since the row that fails also decides whether others are padded. The conditions above it then apply as everywhere else.
A plan that grows too large is made again *frugally*: a subquery's value does not depend on its witness, and only the one witness that raises its error keeps it. The size is then quadratic in the depth, and the limit is 20,000 operators. Eighteen levels take about 1,000 to 1,600.

The conditions of one filter or join share a witness if their errors depend on the same operators. Before, hundreds of conditions over dozens of joins each copied those joins (`unasked_row_of_huge_subquery_fails`).

Copies of a CTE are now recognized by their sources and their sort keys, since deferral changes the operators between those.

**What failed.** A witness still copies the joins below it, and decorrelation copies those again. Nested `IN` subqueries pass the limits between 12 and 16 levels, and others between 20 and 24. Such a query works today if no row fails, so it is still planned without deferral (`unasked_row_of_deep_subquery_fails`). [Journal 1444](1444-deep-subqueries-have-room-for-their-errors.md) has what became of that.
Errors that travel as columns through every operator would keep the size linear. We did not build that, since a join on `key = k OR failed` has no key, and a limit that sorts failed rows first is no longer an as-of join.

**Tests.** The records under the first two names in `sql/tests/slt/consistency.slt`, and those after them, and `unasked_row_of_huge_subquery_fails` in `sql/tests/it/limits.rs`.

**Cost.** A correlated condition that can overflow now has a witness, which stores the outer rows once more, and its `EXISTS` is no longer a semi join. None of Courier's 1,200 views had another plan before conditions came to share witnesses.
A deep query is planned up to three times. On a busy machine, twenty levels took 1 to 3 s. Nested `IN` took 5 s for eight levels, nearly a minute for twelve, and longer for 24.
