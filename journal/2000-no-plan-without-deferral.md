# 2000: No plan is made without deferring its errors

Cases: `views.unasked_row_fails_in_deepest_plan` and `views.unasked_row_of_chained_lookups_fails`.

**How it showed.** A statement that was too large with its witnesses was planned without them, and could then fail for a subquery's row that no outer row asks for ([1728](1728-a-hundred-subqueries.md)).
That took less than we had thought. Twenty lateral subqueries were enough, if each read the one before it.

**Cause.** Even where [rows carry their errors](1720-rows-carry-the-errors-of-a-vast-subquery.md), three things still grew faster than the query, and the limits left no room for the rest.

- An as-of lookup and a lateral subquery each got a witness. A witness often needs the distinct outer values, which are a copy of all joins before it, so each such subquery doubled the plan.
- A subquery whose key is computed, as in `2 / b IN (..)`, copied all subqueries before it for the same reason.
- A plan could have only 200 stages, because the number of a stage had 8 bits.

**Fix.** The last resort is gone. The way in which rows carry their errors is now the last, and has changed as follows. Statements that fit in an earlier way keep their plans.

- An as-of lookup keeps a failed row in its place in the order, and fails if that is the row which it finds. PostgreSQL does the same when it scans an index.
- A lateral subquery's rows carry their errors through the join, and raise them above it.
- The distinct outer values are computed from the smallest part of the plan that has what their key reads.
- Such a plan may have 40,000 operators and 600 stages. The number of a stage has 16 bits, and a pool may have 1,024 stages.

**Tests.** `unasked_row_fails_in_deepest_plan`, in `sql/tests/it/limits.rs`, has nine shapes, of which one needs more than 256 stages.
By hand, we found for each of 46 shapes the largest size that had been accepted without deferral, and planned it again. With the last way forced for every statement, the fuzzer found nothing in 4,352 queries, and 1,140 random lateral joins had no wrong row.

**Cost.** The format of the messages between workers has changed, and a stage from the 25th on starts with a quarter of the credit that it had.
A statement that does not fit even so is refused with `statement_too_complex`, where it used to run as long as no row failed. Of the 46 shapes, these are now refused, or take longer to plan than a statement may, at their largest sizes:

| Inside one subquery, where each step can fail | Was accepted up to |
| --- | --- |
| Uncorrelated `IN`s, each over the CTE before it. The plan grows quadratically, or six operators deep for each. | 194 steps |
| `NOT IN`s with computed operands. Ordering their joins takes 7 s for 20 of them. | 65 |

Planning also takes over a minute on a busy machine for 190 chained subqueries whose keys can overflow, and for as-of lookups nested 18 deep. Most of that is spent in the earlier attempts, as before.

If a right row's key does fail in each of a hundred joins of one subquery, the failed rows double at each join. Such a view then runs away, where it used to be in error. That already held for smaller plans that carry their errors.
