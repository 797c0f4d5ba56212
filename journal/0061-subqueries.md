# 0061: Subqueries become joins that cost what changes

**Problem.** A standing query can't run a subquery once for each row, so every correlation must become a join. And a join
that is fine for one run can be ruinous when it is maintained.

**Decision.** Three steps, cheapest first. Correlated conjuncts move into the join's condition. Failing that, if the outer
variables are equated with inner columns, aggregates, windows and top-Ns below are grouped by those. Failing that, the
subquery is joined with the distinct values of its outer variables, after Neumann and Kemper. The last step always works,
so we refuse no shape for lack of a rule.

**A scalar subquery's row count is checked above the join.** The first interface had an aggregate that fails on a second
row. Grouped by the correlation, it would have failed the view for good over a key that no outer row asks for, where
PostgreSQL answers. It is now a count and a minimum, and the check is an expression on the outer row.

## Shapes that were right but slow
Each pair ran alternately, on three seeds with skewed keys, one worker in one thread, on a machine that others kept
overloaded. The figures are CPU time, and each pair's answers had equal totals. The plain plan is the same code with the
rewrite skipped.

| query | plan | ms to load | ms for an idle epoch | state |
| --- | --- | --- | --- | --- |
| `count(*) FILTER (WHERE at > now() - '1 hour')`, 500,000 rows | join with the time | 197, 201, 199 | 135, 112, 114 | 6.5 MB |
| | **a copy for each outcome, and a semi join** | 2,010, 2,051, 2,087 | 0.7, 0.7, 0.7 | 19.7 MB |
| `GROUP BY current_date - at::date`, 500,000 rows | join with the time | 211, 185, 144 | 148, 74, 74 | 5.4 MB |
| | **join with an aggregate of the time** | 169, 128, 152 | 0.02 | 5.6 MB |
| `ON k = a OR k = b`, 20,000 by 5,000 rows | one join without a key | 4,550, 4,286, 4,130 | | 0.13 MB |
| | **a keyed join for each branch** | 19, 19, 18 | | 0.25 MB |
| the newest earlier row of a key, 20,000 rows | join with all earlier rows, then top-1 | 591, 566, 573 | | 1.9 MB |
| | **`lead` gives each row a span** | 143, 145, 142 | | 1.7 MB |
| `at = (SELECT max(at) .. WHERE k = o.k)`, 500,000 rows | join with the aggregate | 949, 856, 1,005 | | 16.9 MB |
| | **a top-1 with ties** | 763, 759, 836 | | 4.8 MB |

The first rewrite has a real price: ten times the work for each new row (these came in random order of time), and three
times the state. It pays that back in 17 epochs, about three seconds, since the plain plan touches every row in every
epoch. For a scalar subquery that hardly ever moves it is a loss, and we take it: the planner can't tell, and the other
mistake grows with the table.

## What we got wrong
- For `current_date` we first only projected the date before the join. It changed nothing: 88 ms an epoch with and without.
  Nothing nets a projection's output, and sharing is free to move it. An aggregate yields only what changed.
- We turned a join with one row into a semi join as soon as its columns were unused. That hid it from join ordering, and
  `x > (SELECT ..) + (SELECT ..)` kept an inner join that rewrote every row. The plan snapshots showed it.

## Left as it is
A running total written as a correlated `sum(..) WHERE at <= t.at` is quadratic in a key's rows, as it is in PostgreSQL.
A window function is not. And the last rewrite in the table needs both sides to be equal plans: it misses rows that are
themselves aggregates, when a filter has moved below only one of the two copies.
