# 0052: Joins to keyed tables are lookups

**Problem.** BI tools join a fact to any subset of its dimensions, in any order, inner or left, with any filter. A join
must keep every fact, since a dimension row may change. Joins that are merely equal are few, so each view would keep the facts again.

## Options
1. **Lift filters above joins, and share the joins that are then equal.** We do this for all other joins.
2. **One chain of lookups for each table.** A left join on a whole key adds columns and never rows. So JOIN, LEFT JOIN,
   EXISTS and NOT EXISTS are all that one join and a condition, and any view can read a chain that has more than it needs.
3. **Aggregate first**, by the view's groups and the join keys, and join the groups.

Measured as 0051 says, on the 122 views of the BI mix that read `pings` and its two small dimensions, in turn:

| | ns an event | state after 1.6M events |
| --- | --- | --- |
| 1. equal joins only | 2,805, 3,491, 2,940 | 397 MB |
| 2. one chain | 2,272, 2,187, 2,354 | 310 MB |
| 3. every view that can aggregates first | 1,631, 1,503, 1,601 | 277 MB |

With just two views over `pings` and `carriers`, option 3 took 106, 115 and 103, and option 2 took 299, 359 and 302.

**Decision.** Up to four aggregates of an append-only table go first, and with more they all share a chain. Option 3 would
be better for more, if the dimensions are small. But each such view has its own copy of the dimension and a group for each
key, and the planner can't tell 150 carriers from 2 million trucks: views may be made on empty tables. We chose the plan
whose worst case is bounded. Sizes in the catalog would let it choose better, and are the next thing to try.

A dimension's own lookups are done on the dimension (2b541b9), so a ping passes three joins instead of five. On 180 views
of `moves` that took 1,343, 825 and 1,038 against 1,672, 1,107 and 1,088, and a third fewer bytes through the exchange. It
costs two more copies of the trucks, so after 1.6M events it held more: 541 MB against 397.

## What we got wrong
We were sure that option 3 would lose with 122 views, each having up to 75,000 groups, and had built the rule around that
before measuring. Skewed keys make the groups that an epoch touches far fewer, and below the join a minimum needs no heap.

## Price
Each lookup keeps the fact with all columns so far, which is the largest part of the BI mix's memory. A change of one
carrier redoes all its pings. A lifted filter that can fail does so only for rows that the join yields, whereas PostgreSQL
may also fail on the others.
