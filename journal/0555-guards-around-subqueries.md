# 0555: Guards around a comparison with a subquery

**How it showed.** `CASE WHEN b <> 0 THEN a / b IN (SELECT ..) END` divided by zero, and overflows escaped CASE and TRY likewise (`guard_does_not_guard`).

**Cause.** The comparison became the condition of a join, which computed its operand for every row.

**Fix.** The join takes NULL where the operand fails. The operand is computed once more in its own place, where the guards apply, and fails only there. A comparison whose bound can overflow under a guard is not moved into a join. Inside a correlated subquery, what depends on the outer row and can fail is put under the conditions of the `CASE` or `coalesce` around it.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** An operand that can fail is computed twice. A guarded comparison with such a bound is computed again for every row when the subquery changes.
