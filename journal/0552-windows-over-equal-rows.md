# 0552: Windows over equal rows

**How it showed.** Of the values 5, 5, 3, `nth_value` gave 3 as the second, and `lag` disagreed with an `ntile` beside it (`nth_value_of_equal_rows`).

**Cause.** Both were planned as two window operators, and the second ordered peers otherwise than the first.

**Fix.** The window operator computes `nth_value` itself. An `ntile` is computed first, and the other calls over its window take peers in the order of their tiles.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** None. Plans have a new window function.
