# 3162: Two errors that differed from PostgreSQL's

**A failing bound failed a query without rows.** In `a.at > (SELECT at FROM clock)` below a join, the semi join computed the bound for its one right row, in order to sort by it. PostgreSQL runs the subquery only when a row asks.

Changing the operator would have changed which rows a released store holds. So the planner now does for any join with a single row what it did for sliding windows: the join takes NULL for a bound that fails, and a check beside it raises the error while any left row exists. That covers `=` too.

**`age(now(), t) < '7 minutes'` answered where PostgreSQL failed,** for a `t` of `-infinity`. We had taken that for our fault. But the error is PostgreSQL 15's, whose `age` computes with the integer that stands for an infinity.
The same seed of the fuzzer agrees with PostgreSQL 18 in all 67 answers. So the engine is unchanged, a test has those rows, and the fuzzer takes that error of a query with `age` for no opinion.
