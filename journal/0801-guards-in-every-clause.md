# 0801: Guards hold in every clause

**How it showed.** After [0555](0555-guards-around-subqueries.md), a correlated subquery still failed for rows that never reach it (`guard_does_not_guard`): in a window's argument, `HAVING`, an outer join's condition or the operand of `IN`; behind `FILTER`, `AND` or `OR`; and whenever the failing value was a date or a timestamp.
`(SELECT count(*) .. WHERE t.b <> 0 AND u.id = t.a / t.b)` divided by zero, and `TRY` around such a subquery caught nothing.

**Cause.** A subquery was guarded only if nothing later could read it, and only by `CASE` and `coalesce`. Its key was computed for every outer row.

**Fix.** A subquery is guarded wherever it is joined, by the conditions of all its readers, including those of later clauses. A key takes along the conjuncts on the outer row. Under `TRY` a key that fails is NULL, and its error is raised where `TRY` catches it.

**Tests.** The records marked `guard_does_not_guard` in `sql/tests/slt/consistency.slt`, and the last two in `own/try.slt`.

**Cost.** A guarded subquery that shifts an outer timestamp is evaluated for each combination of that timestamp and the guard's columns.
