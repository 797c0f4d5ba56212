# 1728: A hundred subqueries

Cases: `views.unasked_row_of_many_subqueries_fails`, and `views.unasked_row_fails_in_deepest_plan`, which stands.

**How it showed.** No query was known to reach [the last resort](1720-rows-carry-the-errors-of-a-vast-subquery.md), which defers no errors, so we removed it. A select list of 100 as-of subqueries that can fail was then refused, though it had worked.
With the last resort, it failed for a row that no outer row asks for.

**Cause.** Each such subquery takes two joins, one of them for its witness, and a plan may have only 200 stages on top of each other.

**Fix.** When rows carry their errors, more than 32 of those joins are made in groups of 16. That fits 190 subqueries over a table without a key.

**Test.** The first case's name, in `sql/tests/it/limits.rs`.

**Cost.** None for a statement that fits in one of the earlier ways.

**What is left.** The attempt failed where the outer table has a key: 100 subqueries still do not fit, and we did not find which pass makes that plan deep again.
A plan that is within a few stages of the limit without witnesses has no room for them either, as with 16 subqueries over 170 nested aggregates. Removing the last resort was undone, since it refuses such queries even if no row fails.
