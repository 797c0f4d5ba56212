# 1044: A subquery's errors are values until an outer row asks

**How it showed.** `CASE WHEN b <> 0 THEN (SELECT sum(100 / u.b) FROM t u WHERE u.id = t.id) END` divided by zero (`unasked_row_of_subquery_fails`). So did a subquery that no row reached, and one under `TRY`.

**Cause.** Decorrelation computes a subquery for all of its rows at once, before it is joined to the outer rows. [The guards](0801-guards-in-every-clause.md) covered only what depends on the outer row.

**Fix.** In a subquery, an expression that can fail yields NULL, and `Catch` turns its error into a text. `Raise` fails with that text where the subquery's result is read, so the `CASE` or `TRY` of that place applies. The message still names the expression and a value.

The error of the subquery's topmost aggregate or projection is one more column of its row. Any other operator gets a *witness*: a second correlated subquery over only the rows that fail there, which takes along the conditions and joins above it.
A correlated `IN` or `EXISTS` that can fail is no longer a semi join. A lateral subquery with an aggregate, a limit or a window gets its witness in the optimizer, which knows the columns that are read.

We rejected a semi join of the subquery's rows with the outer keys. It does nothing for `TRY`, and stores all rows of the subquery.

**What is left.** An aggregate's own overflow and a series' step of 0 are raised by their operators, which have no way to return an error as a value. A time that overflows below the topmost aggregate is left too, since windows and watermarks recognize their bounds by form (`unasked_sum_overflows`).
Witnesses can double a plan at each level of nesting. A statement that passes the limits on size with them is planned again without any deferral, as 22 of 10,000 fuzzed queries are.

**Tests.** The records marked `unasked_row_of_subquery_fails` in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's, and in `own/try.slt`.

**Cost.** Such an expression is evaluated twice. In an aggregate's argument it adds a `min`, and anywhere else a join that stores the outer rows once more. In a correlated scalar subquery that holds for arithmetic that can only overflow, too.
The outer rows of `x > (SELECT avg(y) * 1.2 .. WHERE correlated)` are all visited again when their group's average moves. No view of Courier has another plan, and five of TPC-DS's 99 have. Their speed was not measured.
