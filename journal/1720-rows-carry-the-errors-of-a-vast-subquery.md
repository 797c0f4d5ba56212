# 1720: Rows carry the errors of a vast subquery

Cases: `views.unasked_row_of_vast_subquery_fails`, and `views.failed_key_of_vast_subquery_counts`, which showed a flaw of the first attempt.

**How it showed.** A subquery of 90 joins that can each fail, or one nested 60 deep, failed for a row that no outer row asks for.

**Cause.** [Witnesses](1044-a-subquerys-errors-are-values.md) grow quadratically. A plan that passed the limits with them was [made without any deferral](1444-deep-subqueries-have-room-for-their-errors.md).

**Fix.** Before that last resort there is now a way whose size is linear, in `sql/src/optimize/deferral/carry.rs`. A row that fails stays in its relation, with its error as a column. It passes each condition that it might have passed,
and an aggregate hands the error on to its group. [Journal 1440](1440-the-remaining-errors-that-nobody-asked-for.md) rejected this because a join on `key = k OR failed` has no key. So such a row bypasses the join instead:
the join becomes a left join on the same key, and a filter keeps the rows that have matched or failed. A right row whose key fails matches a second copy of each left row, under a key of its own.
At first it marked every left row instead, and then no later join could drop it.

Queries that fit the limits with witnesses have the same plans as before.

**Tests.** `unasked_row_of_vast_subquery_fails` in `sql/tests/it/limits.rs` runs four shapes as views and as one-off queries. By hand, 18 shapes were right, among them outer joins, 169 series, and `IN`, `EXISTS`, groups and limits nested 45 to 60 deep.
With the new way forced for every statement, the fuzzer found one panic in an early version, and then nothing in over 20,000 queries.

**Cost.** Such a statement is planned up to four times. The new attempt takes 0.1 to 4 s, and the failing ones before it up to a minute for deep nesting, as before. A join whose right key can fail stores its left rows twice.

**What is left.** An error in a full join, in an uncorrelated `IN` or in the key of a correlation counts for each outer row that runs such a subquery, as it usually does in PostgreSQL.
A correlation on a column that has itself failed, and an as-of join, still get a witness, so the last resort remains for dozens of those. We found no query that reaches it and is planned within the limit on time, but [1728](1728-a-hundred-subqueries.md) did.
