# 5321: The nearest few are a spatial join with a reach

**The problem.** `ORDER BY a <-> b LIMIT 3` in a `LATERAL` kept every pair of a load and a truck, and the plan had that join twice.

| Option | Why, or why not |
| --- | --- |
| An operator that measures distances and keeps each row's first k | It would need its own ties, further sort keys, ranks, errors and NULLs, all of which the top-N has. |
| A fixed radius | It is wrong where trucks are sparse, and wasteful where they are dense. |
| **A join that yields a few more pairs than are needed, under the ordinary top-N** | It reads only boxes, and the answer is the top-N's by construction. |

Each left row has a *reach*: a box that is sure to meet its k nearest rows. It follows from the k-th least bound on a distance that boxes give, so it is a function of the right rows and not of their order of arrival.
That is why a skipped epoch, a rollback or a backfill gives the same state. A change of a right row finds the reaches that it is in, as in any spatial join, and those are worked out again.

One check had 10,000 trucks and 200 loads, which are two million pairs. The view's state is 5 MiB.

**Why the plan was built twice.** An expression that may fail in a subquery's select list or order is computed only for the outer rows that need it, which took a second copy of the subquery. What stands above a top-N is now computed late, in one copy.
The same deferral made `EXISTS` with `ST_Covers` test all pairs twice, although the manual said that it tested only near ones. Spatial calls between the two sides are now exempt, so only near pairs can fail, as under an index in PostGIS.

**What remains.** Without an equality the search runs on one vnode. Spreading it needs the right side broadcast, and a reach for each lane. A condition on both sides that few pairs pass makes a reach grow until it holds everything.
