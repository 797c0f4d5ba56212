# 1527: The promises that the documents had weakened

[The list of promises](../audit/promises/README.md) marks fifteen for which the documents once promised less. Each was looked up again in `docs/`.

| Promise | What the documents say now |
| --- | --- |
| P10, P26, P31, P54, P56, P65, P77 | The promise, without the old exception. |
| P18, P29, P30 | The promise. Where it does not hold yet, [the known issues](../docs/reference/known-issues.md) say so. |
| P17 | The promise, for views. A live query that costs its gateway too much is stopped, and gets an `end`. |
| P57 | A flood and a cancelled replan stop nothing. One exception was still described as design: a runaway halves the limit of the other views in its epoch. |
| P66 | The promise. Only a `SUBSCRIBE` whose columns change must be run again, since PostgreSQL's protocol can't change a result's columns ([1500](1500-a-query-that-no-longer-fits-is-in-error.md)). |
| P68 | The promise. A stalled pool still holds up a second replacement or script ([1520](1520-a-backfill-for-each-pool.md)). |
| P76 | A copy elsewhere is refused. One in the original's place is accepted if it lacks nothing, or if nothing is left to tell that it does ([1460](1460-epochs-numbers-are-never-used-twice.md)). |

The exception to P57 is a bug, and is now the known issue `runaway_stops_slow_neighbour`. We did not try to fix it. Giving every view the whole limit would, but three runaways in one epoch would then make the others over 6 s late. [1406](1406-one-runaway-costs-no-neighbour.md) has since fixed it for one runaway.
To keep both promises, a view that is caught by the halved limit must be tried again with the whole one, once the others have caught up.
