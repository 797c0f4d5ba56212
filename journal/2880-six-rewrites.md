# 2880: Six rewrites for the general operators

## Problem
Each stateful operator spends about half a microsecond on a row. A few common shapes of query sent every fact through two or three of them, and rewriting their SQL by hand made them two or three times cheaper. The optimizer should do that
itself, under three conditions: no answer or error changes, no shape becomes quadratic, and no join that forgets old rows begins to keep them.

## What each gains by itself
The figures are from `engine_cost`, with one member and epochs of 50,000 events. They give the CPU time of the view's operators and of the views below it, in µs an event, as the range of three runs, and their state. Each pair is the build before the rule and
one after it, run in turn on a very busy machine. The digests of changes were equal. Courier's views ran over 2M events. The others ran over 1M events with TPC-H's shapes and uniform random values, without declared keys unless it says so.

| rule, and its file in `sql/src/optimize` | view | µs before | µs after | MB |
| --- | --- | --- | --- | --- |
| 1. `EXISTS` reads each key's extreme: `thresholds` | `silent_couriers` | 0.68-1.46 | 0.20-0.39 | 24 to 3 |
| 2. As-of by the outer key: `short_histories` | `dropped_elsewhere` | 1.22-3.15 | 0.57-0.89 | 73 to 37 |
| | the same by zone, with long histories | 0.59-1.00 | **1.69-2.15** | **65 to 108** |
| 3. Early top-N: `early_limits` | `crawlers` | 0.61-0.99 | 0.19-0.54 | 15 to 15 |
| | the last 20 pings with their couriers | 0.40-0.59 | 0.04-0.05 | 38 to 1 |
| 4. Semi-join reduction: `reducers` | a chain of five tables, filtered at its end | 2.70-2.91 | 1.22-1.83 | 50 to 29 |
| | the same, with a filter that drops nothing | 2.32-3.55 | 2.27-3.96 | **50 to 55** |
| | Q5 | 0.79-1.62 | 0.86-1.17 | **23 to 28** |
| | Q21, after rule 6 | 1.04-1.79 | 0.72-1.07 | 33 to 30 |
| 5. Aggregates for kept keys: `kept_keys` | Q17 | 1.70-2.22 | 0.30-0.40 | 23 to 18 |
| | Q17 with keys | 1.35-2.13 | 0.91-1.11 | 23 to 23 |
| 6. Two searches with `<>`: `differing` | Q21 | 1.94-3.66 | 0.64-2.18 | 68 to 33 |
| | Q21 with keys | 1.57-2.69 | 0.92-1.81 | 47 to 35 |
| 6. A sum solved for its bound: `solving` | `x - (SELECT avg(x) ..) > 100` | 2.85-4.85 | 0.08-0.26 | 7 to 4 |

Over 500,000 events, all of Courier's 1,193 materialized views have the same digests as before, and its nine kernels serve as many views. Stored plans are not optimized again, so old views keep their operators and their state.

## What each rule had to give up
Nearly every rewrite by hand broke one of the three conditions on other data.

1. A semi join with `at > now() - ..` forgets old facts, whereas `max(at)` keeps a row for each key for ever. So that bound is left alone. So is an input that retracts, whose maximum stores every value.
2. See [2881](2881-as-of-by-the-outer-key.md).
3. A top-N below a lookup takes the view off the shared join, so it goes there only if it stores just its first rows. Its first version changed errors in two ways. It filtered out NULLs, which could keep the only row from a failing bound; now it sorts them last.
   And **a failing bound is an error without any fact if it is below a general join, but only with a fact if it is a sliding window.** Moving a top-N between the two changes which it is. So nothing below the top-N may be able to fail, which excludes Courier's `overdue`.
   That view had gained nothing anyway (1.21 against 1.14 µs with its tables), since its left join spends its time on storing the right side.
4. See [2882](2882-reducing-joins-without-statistics.md).
5. A semi join below an aggregate stores every fact, and replays a key's facts whenever the key passes the filter anew. So the rule needs the outer query to have that very join. With declared keys the semi join is a lookup, which `sharing` defers
   until after the aggregate, and most of the gain is lost.
6. A left join with a filter visits all rows of a key when an extreme changes, so the merged join is a semi join, and two anti joins stay apart. Moving a term across a comparison changes where integers overflow and how floats round, so only
   `numeric`s of known size are solved.

## Tests
`sql/tests/it/rules.rs` sees each rule chosen and not chosen. The fuzzer's command `rules` ran 38,450 queries from seed 710,000 without a finding. A temporary counter saw each of the seven rewrites fire between 3,200 and 8,500 times in that run.
Those shapes raise no errors. What errors the rules keep rests on their `can_fail` conditions and on `rules.slt`.

## Open questions
- `sharing` should not defer a lookup whose facts the same view stores anyway. Q17 with keys would then gain as much as without.
- A general join should not fail for its bound while it has no left row. PostgreSQL does not. Rule 3 could then drop a condition.
- `x * count > total` could be solved by an exact floor division. `EXISTS` in a select list has not been checked for rule 1.
