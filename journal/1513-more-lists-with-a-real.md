# 1513: More lists with a `real`

**How it showed.** An independent review of [1445](1445-orders-and-lists-that-differed.md) compared 927 statements with PostgreSQL. Two kinds gave other rows.

| Case | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `outer_reals_are_not_rounded` | For a `real` 0.1, `r IN (7, x)` was false if `x` was a `numeric` 0.1 from an outer query or an uncorrelated subquery. So was `min(r) IN (0.1, count(*))`. | 1445 rounded only the items that read no column. PostgreSQL rounds all that read no column of their own query. | [1550](1550-two-more-lists-and-orders.md) fixed the first two. An aggregate that reads no column now counts too. |
| `quoted_number_takes_wrong_type` | `r = ANY (ARRAY['0.1', n])` was true, and `'0.1' IN (r, n)` was false. | The quoted number was read as a `real` in the first, and as a `double precision` in the second. | In an array it takes the type of the numbers beside it. Before `IN` it takes the type of each item in turn. |

**Tests.** The records under these names in `sql/tests/slt/consistency.slt`.

**Cost.** `ARRAY['0.1', 7]` after `ANY` is now an error, as in PostgreSQL, since its items are integers.
