# 0150: Workloads written by hand find what random queries can't

**Problem.** The fuzzer says whether an answer is right. It can't say whether a query that people write is refused, or
is right at a cost that grows with its tables. Every cost that we knew was Tidewater's or Nexmark's.

**What we did.** Five workloads in `crates/fuzz/workloads`: a shop with upserts and deletes, payments and fraud, a game
with its advertisements, sensors, and one dashboard for each of many tenants. They have 220 queries, 65 of them
families. Many say one thing in several ways, and some were aimed at what we knew the planner to lack.

    freshet-fuzz answers crates/fuzz/workloads/shop.sql --cluster 'host=127.0.0.1 port=5433 user=freshet' --rounds 8 --events 1000 --family 100
    freshet-fuzz costs crates/fuzz/workloads/shop.sql [--only page_,wanted]

**Answers.** On three worker processes, with half of the views built halfway, 6,551 views of the five equalled PostgreSQL 15.
So did the first four before any change, and all five on another seed with two of four workers killed on the way. Eight queries were refused. Four are now accepted: `string_to_array` and
`regexp_match` under a subscript or `unnest`, and `->>` on a text. Four are not: two have arrays as values, one builds
JSON, and one recurses.

**Costs.** `costs` runs each query alone on one member, for 40 epochs of 10,000 events, and prints the CPU time for an event
early and late. Entries [0151](0151-cliffs.md) and [0152](0152-families.md) have what it found. It uses the system's allocator
and small epochs, and counts all of a workload's events, so its figures are for comparing with each other only. Upkeep of
the keyed tables is in them: about 600 ns in the shop.

**The fuzzer** hardly ever wrote the shapes that the planner has rules for, so it now also draws from a list of them,
`idioms.txt`. With those it found:

| finding | whose | fixed in |
| --- | --- | --- |
| A join with an unread single row was dropped together with its condition `false`: wrong rows | ours, and old | b66ff14 |
| `now()` in both the select list and `HAVING` made the planner panic | ours, and new | 38f11ec |
| A correlated `=` on `count(*) OVER (..)` yields rows for which it is false | PostgreSQL 15's | avoided in a5b1493 |

It ran 226,658 queries on fresh seeds while the engine changed. The last 66,742, at 4f84b5d, had no finding.

**Wrong guess.** We expected wrong answers and refusals from the hand-written queries. They gave none of the first and
few of the second, but dozens of cliffs, and the highest were not in single queries but in families.

**Not measured:** whether one worker gets more than its share. A window's partition, and the values of one group's
percentile, are still one worker's work.
