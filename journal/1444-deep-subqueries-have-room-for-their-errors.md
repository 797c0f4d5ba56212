# 1444: Deep subqueries have room for their errors

**How it showed.** Subqueries that can fail, nested 28 deep, failed for a row that no outer row asks for (`unasked_row_of_deep_subquery_fails`). With a `GROUP BY` in each, 20 levels were enough.

**Cause.** [Journal 1440](1440-the-remaining-errors-that-nobody-asked-for.md) blamed the number of operators, but those plans have only about 2,000. They passed the limit on depth, since the witnesses make each level six or seven operators deep. So they were planned again without deferral.

**Fix.** A plan that defers its errors frugally may be 600 operators deep. At most 200 of those may have state, as before, because a view can have only 254 shuffles.
Finding a relation's columns and free variables now takes one walk over it. Each took a walk for every operator, which made such plans too slow to make.

**Tests.** `unasked_row_of_deep_subquery_fails` in `sql/tests/it/limits.rs`, which has 36 levels and decodes the catalog on a small stack. By hand, views and one-off queries were right at 28 levels in three shapes, and at 50 levels in one.

**What is left.** A plan that passes the limits even so is still made without deferral, since it works if no row fails, and refusing it would take that away. It can give a needless error, but never a wrong row.
We saw that with 90 joins that can each fail in one subquery (`unasked_row_of_vast_subquery_fails`), and with `IN` nested 60 deep. The parser allows about 65 levels.
Witnesses grow quadratically, so higher limits only move this edge. Errors that travel as columns would remove it, at the price of joins without a key, and were not built.

**Cost.** Such a query now keeps its witnesses, which are about 2,000 operators in place of 120 at 30 levels. On a busy machine, planning takes 1 to 6 s at 28 levels, and up to 50 s at 50 levels, which is close to the default limit on a statement's time.
