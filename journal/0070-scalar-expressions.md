# 0070: Our own scalar functions, with errors that belong to rows

**Problem.** Many views share one evaluation of an expression, and a retraction must cancel the error that its row once
caused. So an error has to belong to a row. Arrow's kernels and DataFusion's functions fail a whole batch, and their
answers are not PostgreSQL's in the corners: NaN, intervals, rounding, the scale of a quotient.

**Decision.** A function is one line of a table: a name, its types, and a body for one row. The table serves the binder
and the evaluator, so the two can't disagree. A macro inlines the body into one loop over columns. Every subexpression is
computed for all rows and yields its errors as a sparse list; `CASE`, `COALESCE`, `AND` and `OR` then drop the errors of
rows that did not need the operand. Arrow still does comparisons, Kleene logic and `interleave`.

**Not built.** Wrapping DataFusion's functions, and bisecting a batch that fails. A guarded division fails in nearly every
batch, and each function would have needed checking against PostgreSQL anyway. Nor did we evaluate each branch of a `CASE`
on its own rows only: that costs a filter of every column for each branch. The price is that an expensive branch is
computed for rows that do not take it.

## Speed
`cargo run --release -p freshet-scalar --example evaluate_speed`: batches of 8,192 rows, two runs with different seeds on a
machine shared with other builds. In ns a row:

| expression | runs | expression | runs |
| --- | --- | --- | --- |
| `n > 80` | 0.8, 1.1 | `n + n` | 2.3, 2.2 |
| `s = 'loaded'` | 2.7, 3.0 | `n::bigint` | 1.3, 1.2 |
| `n IN` (5 values) | 1.3, 1.2 | `date_trunc('minute', t)` | 4.9, 4.2 |
| `CASE` of 1 and 0 | 3.9, 3.8 | `d * 0.908` | 11.2, 11.5 |
| `CASE` of 3 texts | 12.7, 12.7 | `d / 7` | 36.7, 36.5 |
| `s LIKE '%ed'` | 17.1, 17.4 | `floor(extract(epoch FROM t))::bigint` | 24.8, 25.8 |

The last three rows miss the aim of a few ns. The epoch is three passes over 128-bit values, which we have not fused.
We guessed that a hash set would suit every `IN` list. For two texts it took 10.6 ns and plain comparisons 5.2 (one run
each), so lists of under four texts are compared.

## Numerics
PostgreSQL gives each value its own scale; a column of 128-bit integers needs one for all. Sums keep the greater scale and
products the sum of the two, up to 18. Quotients get 18, the most that leaves room for every `bigint` before the point.
With 20, comparing an average with a large `bigint` would overflow. The price: a quotient near 10^-6 has 12 significant
digits, and one above 10^20 fails. We first printed all 18 places, and a bare `numeric` column gave `12.5` back as
`12.500000000000000000`; that type now prints without trailing zeros.
