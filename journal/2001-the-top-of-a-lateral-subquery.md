# 2001: The top of a lateral subquery

Case: `views.unasked_result_of_lateral_fails`.

**How it showed.** `LEFT JOIN LATERAL (SELECT coalesce(4 / max(b), 1) FROM u WHERE k = id GROUP BY k)` failed for a key that no outer row has. So did a `HAVING`, and an inner join that used the result as a key. Random lateral joins found it, over a table whose only zero nobody asks for.

**Cause.** The errors of a lateral subquery were deferred only below its topmost filters and projections. Those were expected to move above the join, which they do only in some inner joins.

**Fix.** They are left out only as long as they can't fail.

**Test.** The case's name, in `sql/tests/slt/subqueries.slt`. Of 780 random lateral joins over such a table, 23 had failed needlessly, and now none does.

**Cost.** A lateral subquery with an aggregate, a limit or a window now gets a witness if its select list or `HAVING` can fail, as it already did if anything below them could. That is one more join for such a view. We did not time it.
