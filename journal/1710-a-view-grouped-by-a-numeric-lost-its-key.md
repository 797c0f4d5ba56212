# 1710: A view that grouped by a plain `numeric` lost its key

This is an independent review of [1700](1700-each-numeric-has-its-own-scale.md). It found no wrong answer, and two things that had worked before and no longer did.

## A view's key

**How it showed.** `SELECT price, count(*) .. GROUP BY price` had no key if `price` was a plain `numeric`, a quotient or `coalesce(price, 0)`. Nor had a view of a table whose primary key has such a column beside another.
Subscribers got a multiset, a lookup by the whole key read all rows, and the planner did not see that a join on such a key finds one row. [The reference](../docs/reference/sql.md#a-views-key) promises these keys.

**Cause.** Keys are derived from rules of the form "rows that agree on these columns agree on those". Equal values of a plain `numeric` may be spelled differently, so `price` does not determine `price::text`.
The rules therefore left such columns out, except for one that is a table's whole primary key.

**Fix.** A rule now says whether rows agree on a column's bytes or only on its value. An equality or a selected column gives the value, an expression needs the bytes, and a key needs only the values and gives the bytes of the whole row. The exception for primary keys is gone.

**Test.** `plain_numeric_is_no_key`, in `sql/tests/it/plans.rs`. It also has four queries that must not get a key.

**Cost.** None. If a group's spelling changes, subscribers get a `delete` of the old key and a `put` of the new row.

## An index on `numeric[]`

`CREATE INDEX` refused an array of plain `numeric`s, because the key of such a column is not a part of the row's bytes. It is now decoded and encoded again, which costs that much for each row of such an index. The test is `numeric_array_has_no_index`, in `rows/src/lookup/mod.rs`.

## What held

The values were such as `0`, `0.000`, `1`, `1.0`, `1.00`, `-1.500`, `1e-25`, `0e-256` and numbers of 41 digits. The comparisons are with PostgreSQL 15.

| Tried | Result |
| --- | --- |
| Over 100 standing queries on three workers with two threads each, under inserts, updates and deletes: groups, joins of all kinds and with other types of number, subqueries, set operations, windows, rankings, and sums whose longest value is deleted. Half were backfilled. Three runs, of which one had 64 MiB for each worker; the tables were too small to spill. | Equal to PostgreSQL, in every digit wherever it defines the spelling. A view is spelled as the same query run once, and the same after a worker is killed. |
| Five views of 150,000 rows on two workers of 64 MiB, with over half of the state on the disk, under updates, deletes and kills. | Equal in every digit. |
| About 6,000 random standing queries, after the fix of keys. | No finding. |
| Up to 196 subscriptions on two gateways, with `filter.`, `every_ms`, indexes and live queries, held by a client that compares keys as text. | Each equals a `SELECT`, and no `delete` missed its row. |
| About 130 statements on casts, rounding, arrays, JSON, `ON CONFLICT` and the catalog, also against the version before 1700. | Only the index above had been lost. `NaN` is refused, as it was. The merged column of an inner `JOIN .. USING` of two scales has the left side's, where PostgreSQL showed the right side's. |
| 200 prepared queries with parameters and results in text and in binary. | Equal. |
| The tests that 1700 changed. | The six new expected values are what PostgreSQL prints. The fuzzers have only lost tolerances. |
| `debezium_keys_merge_by_declaration`, which now has a hint for its other column too. | As strict: each key is read as before, and the refusal must still name the key. |

The Python and TypeScript clients were only read: they keep a `numeric` as the text that was sent.

**What 1700 costs.** These are a worker's milliseconds of CPU time to backfill 300,000 rows, from one run on a busy machine. The first line should not have changed, and so shows how large the noise is. `d` is a `numeric(10, 2)`, and `x` a plain `numeric`.

| Query | Before | After |
| --- | --- | --- |
| `sum(d)` | 28 | 77 |
| `sum(x)` | 26 | 48 |
| `sum(CASE WHEN .. THEN d ELSE 0 END)` | 34 | 131 |
| `sum(coalesce(d, 0) * i)` | 24 | 123 |
| `sum(x * (1 - d / 100))` | 69 | 179 |
| `count(*) .. GROUP BY x` | 379 | 658 |
| `sum(coalesce(d, 0))` over a join | 247 | 549 |
| `sum(sqrt(d))` | 709 | 173 |

`ELSE 0.00` and `coalesce(d, 0.00)` have one scale, and so keep to 128-bit integers.
