# 0152: Families that did not share their joins

**Problem.** Two hundred views that differ in a constant share a join if the constant's filter can rise above it. In
[the tenants' workload](0150-workloads-by-hand.md) it often could not, and each view kept the other side for itself.
Measured as in [0151](0151-cliffs.md); the state is at the end of the run, or where it was given up.

| family of 200 | why not | before | after | MB |
| --- | --- | --- | --- | --- |
| `heaviest` | its own top 10, then the names | 4,329, 3,189, 3,405 | 1,330, 1,184, 1,075 | 229 to 18 |
| `ranked` | the same with `row_number()` | 5,285, 3,050, 3,134 | 963, 993, 1,255 | 228 to 17 |
| `of_complainers` | `IN (SELECT .. WHERE tenant = n)` | 45,357, 40,971, 46,047 | 973, 789, 795 | 284 to 5 |
| `wanted` | the same with `EXISTS` | 24,319, 24,892, 24,375 | 1,763, 1,961, 1,122 | 194 to 24 |
| `slower` | the constant did not cross a key | 294,803, 294,136, 296,873 | 5,198, 4,614, 4,106 | 202 to 22 |
| `ratio` | `a.millis * 2 > e.code` can overflow | 87,231, 60,526, 54,533 | 588, 563, 692 | 447 to 14 |
| `next_id` | so can the key `a.id + 1` | 52,432, 37,242, 31,149 | 636, 600, 1,065 | 416 to 11 |
| `habit` | so can `2 * (SELECT avg ..)` | 367,444, 254,265, 332,035 | 5,163, 3,964, 3,539 | 193 to 13 |

Only `wanted` was also run on a quiet machine: 15,078, 14,905, 21,088 before and 947, 1,298, 979 after.
None of this changes a plan of Tidewater's standard or BI mix.

## A constant below an aggregate
We built only the third.
1. **Let joins read a table's own state.** No copy at all, but several epochs are in flight, so the table would need versions.
2. **One join for the union of the members' inputs, with a tag.** It works for any filter. But all members are then upstream
   of all, so one's failure or memory would end the others, and each new member would rebuild the rest.
3. **From the fifth member on, group by the pinned column, and filter afterwards.** [0050](0050-sharing-by-contents.md)
   rejected that for aggregates by themselves, and it stays rejected there. Below a join it replaces 200 copies of a table.

Its price: the aggregate covers all tenants, even if the views ask for five of a million. That is what one view without the
filter costs, which is the worst case that we can bound. It needs `=`, and nothing below it that can fail, since rows that no view
wants are evaluated. Every computed `numeric` had counted as able to overflow; we now bound its digits, so that
`sum(price * quantity)` qualifies. Sums of floats and products of integers do not.

## A join that can fail
One view's row must not fail another view, so such joins were private. But keys and bounds are computed for each row
alone. The shared join now takes NULL where they fail, and each view evaluates them again on its own rows, only for the
error. Lifting the comparison above the join would have been simpler, and would have lost the probing of ranges.

## Rankings of narrow parts
Running all workloads again showed one family twice as dear as before. Rankings of the same groups had meanwhile been
merged into leagues, which suits filters that overlap. For 200 that do not, in one run each:

| filter | before leagues | in leagues | apart again (8cdabde) |
| --- | --- | --- | --- |
| `BETWEEN n AND n + 2` | 3,960 | 8,981 | 3,760 |
| `IN (n, n + 2)` | 2,748 | 7,646 | 3,125 |
| `LIKE '%/n'` | 3,267 | 15,712 | 3,818 |

Sixteen equal aggregates that differ in such a filter now stay apart. That is a guess at selectivity, and a family of wide
ranges will lose by it.

## Left as it is
Families that differ in the moving bound itself (`outliers` 106,000, the shop's `recent` 46,000) keep all rows once for each
member. `ranged_top` and `product_top` keep a copy of the users for each, about 220 MB. `intersect` (12,000) counts its common side for each.
