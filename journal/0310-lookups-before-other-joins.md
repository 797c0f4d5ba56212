# 0310: Lookups that drop rows go before other joins

**Problem.** [TPC-DS](../workloads/tpcds) cost 21 µs and 1,700 bytes a row in the engine alone, even with
[star joins](0170-star-joins.md). Ordinary joins were half of the CPU time and 58% of the state. Joins ran in the order in which they were
written, and these queries name their tables of facts first. So a query joined all sales to all returns, and then had a chain of
lookups of its own, with its filters at the end. Query 72 made 1.1 million pairs, of which next to none reached its result.

## Options
1. **One stored copy of a table for each key, shared by all joins.** We expected to need this, and did not build it. It would not have
   touched the chains, which store intermediate results. After option 2, most large joins read filtered rows that no other join wants.
2. **Look up first, if that drops rows.** The lookups then belong to the table's star join, which stores the facts anyway.
3. **Always look up first.** Not built. Views could then no longer share a join of two tables, and it could not forget rows by watermark.

We built the second. It needs no statistics, which matters because views are made on empty tables. The figures are of the engine alone,
at scale 0.1 with two members. They are single runs on a shared machine, so the times are good to about 15%. Every view's changes had the same digest in every run.

| Change | Thousand rows a CPU-second | State, MB | Joins: µs and bytes a row |
| --- | --- | --- | --- |
| None (c444caf) | 48 | 1,365 | 10.7, 982 |
| Lookups that drop rows go first (4878d51) | 71 | 1,085 | 3.9, 457 |
| Chains start with their filters, single rows are joined after aggregates, and no view aggregates before three lookups | 78 | 1,000 | 3.2, 381 |
| In place of that limit of three, no view aggregates first if a star stores its facts (b4b0783). Small bags keep one page (dac2319) | 87 | 860 | 3.2, 327 |

We tuned nothing on TPC-H. Its 22 queries went from 128 to 169 thousand rows a CPU-second, and from 307 to 253 MB, with the same digests.
Courier, the BI mix and Tidewater kept their digests, and took 1% to 2% more time and up to 4% less state, with both builds sharing one core.

## Whole clusters
Commit 29569e8 took turns with a8b21c5, which also has other work on operators and on the allocator, and was built without link-time optimization.
There were two one-thread workers, which shared two cores with the gateway and the load. All 99 answers of a8b21c5 were right in every run.

| Facts | Commit | Thousand rows a CPU-second | Bytes of state a row when the load ends | When idle, one run |
| --- | --- | --- | --- | --- |
| Append-only, 1% updates | 29569e8 | 23.4, 28.3, 31.9 | 2,488, 2,399, 2,425 | 2,376 |
| | a8b21c5 | 65.9, 64.9, 61.1 | 1,237, 1,200, 1,214 | 967 |
| Keyed, 5% updates | 29569e8 | 26.3, 27.5, 23.3 | 2,665, 2,718, 2,667 | |
| | a8b21c5 | 45.2, 43.5, 49.2 | 1,282, 1,286, 1,186 | |

## Why updates used to add gigabytes
At scale 0.3 we sent 189,000 updates of dimensions after the facts. In 29569e8 the state rose from 4.8 GB to a peak of 9.1, and ended at 6.4.
It rose and fell by 1 to 2 GB again and again on the way. An update retracts and adds all of its facts in every later join of a chain, and
that takes memory in two places:

- The journal keeps each of those changes until the second checkpoint after it, so that an epoch can be undone. That part comes back.
- A join's bag appends retractions, and cancels them against their rows only once there are many. That part stays, though it is bounded.
  In the new code, joins that only got updates grew by half to one and a half times in this way.

A star join stores no looked-up columns, so a replay writes nothing to it. In a8b21c5 the state went from 2.1 GB to a peak of 2.7, and ended at 2.2.
The updates took 48 CPU-seconds in place of 282.

## Wrong guesses
- The first version took the later of two tables that are joined on both their keys for the facts. With keyed facts, the sales then became
  a dimension of the returns, and the state grew from 1,259 to 1,553 MB. Now the table that is written first stays the facts: 1,039 MB.
- We tried to file a small bag's first rows at once, to spare its backlog. It saved 2% of the state and cost 1% of the time, so we left it out.
- Replans by statistics changed almost nothing here (862 and 864 MB), but their backfills raised the state of a run from about 1,100 to 1,400 bytes a row.

## What is left
At b4b0783 the stars' copies of the facts were 40% of the state and a quarter of the time. The store's sales are kept nine times, once for each
lookup, although several of those dimensions are never edited. With keyed facts, each table is also stored by its own key, and the gain in CPU time is only 1.7 times.
