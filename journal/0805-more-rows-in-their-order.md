# 0805: More rows keep the order in which they are yielded

**How it showed.** After [0554](0554-the-order-of-yielded-rows.md), `array_agg(item) OVER ()` still sorted the items of an array, and so did any aggregate or window over `(SELECT id, unnest(items) FROM t)` (`order_of_rows_ignored`).
A view took the rows of `VALUES` in another order than the same query did.

**Cause.** A collecting aggregate over a window has an order of its own, which was left empty. A subquery passed on the order of a set-returning function only if it had no `FROM`. Only queries numbered the rows of `VALUES`.

**Fix.** All three get the order that an aggregate over the function itself has.

**Test.** The last records marked `order_of_rows_ignored` in `sql/tests/slt/consistency.slt`.

**Cost.** Those operators store the position too.
