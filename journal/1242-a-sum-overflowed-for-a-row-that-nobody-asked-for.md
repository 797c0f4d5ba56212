# 1242: A sum overflowed for a row that nobody asked for

**How it showed.** `(SELECT sum(x) FROM u WHERE u.k = t.id)` failed because the sum of another group overflowed (`unasked_sum_overflows`). So did a step of 0 in `generate_series`.
A comparison with PostgreSQL showed the same for arithmetic that overflows in a lateral subquery, in a correlated `IN`, and in an uncorrelated subquery under a `CASE`.

**Cause.** [Deferring errors](1044-a-subquerys-errors-are-values.md) covered only expressions, and these two are raised by operators. Overflows were deferred only in correlated scalar subqueries, to keep plans small.

**Fix.** In a subquery, an aggregate that can overflow yields NULL instead, and its values are counted. An expression above it raises the error if there are values and no result, and is deferred like any other.
A series' step gets such an expression too. Overflows of numbers are deferred in all subqueries.

**What is left.** A time that overflows below the topmost aggregate is still raised (`unasked_time_overflows`), since windows and watermarks recognize their bounds by form.
An error in the condition of a `FULL JOIN` counts for all outer rows (`unasked_row_of_full_join_fails`).

**Test.** The records marked `unasked_sum_overflows` in `sql/tests/slt/consistency.slt`.

**Cost.** Such an aggregate keeps one more count, and shares no state with the same aggregate outside a subquery. A lateral or `IN` subquery with arithmetic that can overflow stores its outer rows once more.
One of Courier's 1,200 views now has deferred errors in its plan, and eight of TPC-DS's 99. Their speed was not measured.
