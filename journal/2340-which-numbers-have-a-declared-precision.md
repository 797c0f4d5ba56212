# 2340: Which numbers have a declared precision

**How it showed.** An inner `JOIN .. USING` of an integer and `+price`, or a materialized view's `max(price)`, showed `1` where PostgreSQL shows `1.00` (`views.using_misjudges_a_precision`).

**Cause.** PostgreSQL shows the right value if only that needs no conversion, and counts the loss of a declared precision as one ([2002](2002-using-null-and-the-types-of-a-list.md)). Each of our fixed scales comes with a precision, declared or not, so the binder guessed from the operator that made the column.

**Fix.** The binder follows PostgreSQL's rules (`bind/precision.rs`), and the guess is gone. A table's `numeric(p, s)` and a cast to it have a precision. `CASE`, `coalesce`, `greatest`, `least`, an array, a set operation, `VALUES` and a merged column keep it if all their values have the same. `nullif`, a subscript, a subquery and a grouping key keep their operand's. Everything else loses it. Each variable records the answer, and the catalog records it for a view's column where the type suggests otherwise.

**Test.** `using_misjudges_a_precision` in `numerics.slt` joins an integer with more than 80 kinds of column. PostgreSQL 15 wrote the answers. `views.recursion_loses_a_precision` checks the column of a recursion, which that file cannot run.

**Cost.** The catalog's `Declared` has one more variant. Plans are as before, since constant folding removes the casts that carry the fact through an expression.
