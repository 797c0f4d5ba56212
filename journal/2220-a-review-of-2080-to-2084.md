# 2220: A review of 2080 to 2084

An independent review tried to break [2080](2080-a-drop-gives-up-a-rebuilt-join.md) and [2081](2081-a-drop-raced-with-the-end-of-a-backfill.md). It looked for other changes of the catalog whose plan is out of date when they commit.
It found no bug, and changed no code.

## By reading

A plan depends on four things that may change while it is made.

| What changes | Why the plan does no harm |
| --- | --- |
| The catalog | The coordinator refuses a change whose base is not the newest version. Every start, reduction and cancellation of a backfill is such a version. |
| A backfill ends | Only `Cancel` and `Reduce` take their graph from the backfill's own, and both are then refused. `Keep` has the graph that the end switches to. A gateway's newest epoch never goes back, also under a new leader, so it can't miss a backfill that runs. |
| A view is stopped | The workers record the operators that they have left out, and the joins that they have narrowed. A view that counts on either is stopped, and gives no answer. That covers the operators that a reduction gives up. |
| The log lets go of a kept checkpoint | The coordinator refuses a `RESUME` that needs it. |

## With processes

Two clients sent random DDL through two gateways, while rows arrived and workers were paused for up to 350 ms at a time. Plain views in the same request made most changes slow to plan.
A third client compared each view with its own query, in one statement. The views were joins, star joins and rankings that share operators.

On a build from before 2081, that found a wrong view within a minute. On this one, it found none in 13,172 comparisons, over eleven runs with about 2,500 changes.

- About 400 of the changes dropped a view, a table or a column as soon as the catalog showed the request that was building a view on it.
- The others created, dropped, replaced and moved views, truncated tables, and added and dropped columns.
- Some runs had a second pool. In some, coordinators were killed 94 times in all, and workers 44 times.
- In others, views were stopped for their CPU time, some of them over a retention. 34 requests resumed those and created views too.

Five requests had no answer within the client's 60 s. All were of the kinds that had been made slow to plan, on a crowded machine. In later runs we looked at each request that passed 25 s. The cluster was healthy, the other client's changes kept
going through, and the request succeeded. So the five most likely kept losing the race to commit, which a gateway tries up to 200 times.

Replans by statistics were only read, and not run.

## 2083 and 2084

We read both and ran their cases, and found nothing. The TypeScript client still sends an instance of a user's class that has only private fields as `{}`, as `JSON.stringify` does.
