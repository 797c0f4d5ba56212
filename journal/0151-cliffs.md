# 0151: Queries whose cost followed their state

**Problem.** In [the workloads](0150-workloads-by-hand.md), ordinary queries cost ten to a hundred times their neighbours,
and most of them more with every epoch.

CPU nanoseconds for an event in the last tenth of the run, on three seeds, at 6d152cd and 18b3f0e in turn, on a machine that
others kept overloaded. A query is given up after 3 s of CPU, so some figures on the left are from smaller tables.

| query | what it was | before | after | what it is |
| --- | --- | --- | --- | --- |
| `leaders_by_place` | `row_number()` with `LIMIT` | 4,256, 3,958, 5,848 | 316, 257, 277 | a top-N below the window |
| `podium_with_count` | a bounded rank beside `count(*) OVER` | 14,012, 22,406, 17,681 | 185, 136, 152 | the same, and a join |
| `page_with_count` | `count(*) OVER ()` with `LIMIT` | 13,239, 13,468, 13,380 | 778, 813, 448 | the limit below the join |
| `above_status_average` | compared with `avg() OVER (PARTITION ..)` | 8,357, 9,494, 7,124 | 1,213, 1,255, 799 | a moving bound |
| `first_scores` | `DISTINCT .. first_value()` | 2,866, 3,363, 2,530 | 201, 245, 180 | a join with a top-1 |
| `records_left` | `LEFT JOIN .. > .. WHERE id IS NULL` | 40,656, 47,418, 38,877 | 648, 889, 616 | an anti join with a top-1 |
| `other_country` | `EXISTS (.. <> ..)` | 5,819, 6,947, 3,764 | 326, 358, 475 | a join with `min` and `max` |
| `in_dollars_max` | `= (SELECT max(since) .. <= at)` | 64,332, 83,021, 66,598 | 886, 818, 1,198 | an as-of join |
| `previous_max` | the same, of a table with itself | 19,038, 19,232, 21,353 | 9,261, 5,597, 7,261 | the same: flat, but dear |
| `spans` | three `FILTER (WHERE at > now() - ..)` | 9,730, 11,819, 7,088 | 1,664, 1,637, 2,293 | a filtered copy for each |
| `blocked_ips` | `ip BETWEEN low AND high`, 2,000 ranges | 34,111, 46,631, 44,150 | 617, 667, 866 | one pass for all probes |
| `tails` | three percentiles of three groups | 8,692, 6,191, 6,897 | 2,076, 2,564, 2,287 | a bookmark in the values |
| `candles` | `(array_agg(.. ORDER BY ..))[1]` | 1,300, 1,114, 1,175 | 628, 457, 656 | one value: 34 MB to under 1 |
| `unpivoted` | `LATERAL (VALUES ..)` | 3,421, 2,591, 3,836 | 246, 156, 224 | no state: 63 MB to under 1 |
| (not kept) | `HOP`, 60 windows a row, 100 groups | 3,231, 3,447, 4,012 | 2,205, 2,564, 2,836 | each slide added up once |

The named ones but `unpivoted` were run again on a machine that did nothing else, at 6d152cd and b24194f in turn, three times
on one new seed. The medians, in the table's order: 6,488 to 249; 16,485 to 258; 8,316 to 531; 6,836 to 806; 2,965 to 161; 41,774 to 486;
5,396 to 435; 63,402 to 1,046; 17,684 to 4,159; 7,528 to 1,707; 41,489 to 733; 5,551 to 1,495; 955 to 569.

## Choices
We built one option in each case, so the others have no figures.

**A whole partition is an aggregate.** The window operator could have kept a total, but it would still visit every row to
show it. As a join, the value is open to the rules for limits and moving bounds. The price is that the input is read twice.
So we leave the window where its input is an aggregate and all its rows are shown, or where two copies could break ties differently.

**A limit goes below a join only if the other side is computed.** Below a lookup in a table it would save more for one
view. But views share lookups, and each would then keep the table for itself.

**Intervals need no index of their own.** We thought of classes by width, or of keeping the greatest width. The first
multiplies probes, and one open-ended row ruins the second. A running minimum of the starts, made anew for each chunk of
probes, has no state and costs about what two probes did. It does not help a key that is probed once or twice in an epoch.

**A percentile needs no counted tree.** It moves by no more values than have changed.

**Hops** gained less than we expected, and their state rose from 5 to 19 MB, since a `max` over slides must allow for
retractions. With as many groups as events the second stage is pure loss. We keep it for large clusters, where a worker
sees few rows of a group and would send a record for each window; that we did not measure.

## Left as it is
Late figures of one run, all still growing: `podium_counted` (a correlated `count(*)` by `>`) 36,000; `last_with_before` and
`last_two` (a descending `row_number()` that no filter bounds by itself) 26,000 and 13,000; `top_percent_rank` 21,000;
`z_scores` (the row's value inside a quotient) 14,000; `fan_out` (two facts joined to one dimension) 11,000; `open_ended`
(`now()` inside a sum) 11,000. Solving a z-score for the row's value would round differently, and so could change an answer.
