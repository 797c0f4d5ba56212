# 5365: A comparison that was solved for `now()` lost its guard

**The problem.** A test of [5302](5302-two-cliffs-a-backfill-of-ranks-and-spellings-of-now.md) against 8af3d21d and PostgreSQL found views that used to answer, and now failed. The manual says to test a time with `isfinite` before taking its epoch. This does so, and one infinite time put it in error:

```sql
WHERE CASE WHEN isfinite(at) THEN extract(epoch FROM now()) - extract(epoch FROM at) < 3600 END
```

A guard by `OR`, or by another comparison with `now()`, was lost too, and so was one against the overflow of a product.
The join sorts all rows by their side of a comparison, also of one within a `CASE`. Solving gave the comparison such a side. One that was written that way had failed in 8af3d21d already.

| Option | Verdict |
| --- | --- |
| Solve no comparison that may be guarded, if the row's side can fail. | Each tick would visit all rows again, and the older fault would stay. |
| Have the join ignore the errors of its order. | It would store other rows than stored views have. |
| **Plan `CASE WHEN side IS NULL THEN NULL ELSE TRY(side) > bound END`.** | Built. The join sorts by a term that can't fail, and the rows that reach the `CASE` still raise the error. |

A solved comparison stays bare if all the join's conjuncts fail for the same rows. So the spellings of 5302 keep their plans.

**What is left.** The sides of a whole conjunct that is written as an inequality with `now()` are computed for every row, as [the manual says](../docs/reference/sql-differences.md#errors). So is a time within a `CASE` that only has a constant added to it. That overflows only past the year 99,999.

## What else was tried

These ran on real processes, and found no wrong answer.

| Judge | Views | Conditions |
| --- | --- | --- |
| DuckDB | Random chains of up to five lookups, with outer joins and windows, over appended and keyed facts | Up to a million facts, several dimensions edited in one transaction, views that come and go, a retention of 3 s, 32 MiB of memory, kills, joins, leaves, and upgrades from format 4 |
| PostgreSQL | Lookups by 18 pairs of key types, and divisions by zero that come and go | An upgrade from format 4 |
| PostgreSQL | Rankings by counts, sums, averages and extremes, with NULLs, NaNs, infinities, ties and offsets | Kills, joins, leaves and an upgrade |
| PostgreSQL | 70 random conditions on `now()` in each run | Three zones, a change of daylight saving during the run, and an upgrade after the rows had expired, followed by `CREATE OR REPLACE` with the same text |
