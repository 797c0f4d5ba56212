# 2740: A kernel is planned as stores and edges

## The problem

A star join was four kinds of node whose columns and bits depended on all of its readers. So a view that could not be planned again froze the whole star, and later views got another. A dropped view's lookups stayed in it.
The kernel has to take and lose readers while it runs.

## The choice

The planner's circuit has no kernel. It has a store of facts and a store for each dimension, which are shared by their contents like any node. Each reader is an edge from the facts, and lists its own lookups.
`fuse` unites the lookups of all those edges into the kernel, as it already united their filters, and `split` takes them apart again. Backfills, `DROP`, `RESUME` and the splitting of teams needed no code for kernels.

- *Rejected: one kernel node that is planned for all readers,* as the star was. It needs the old reservations, and a pass that removes unread lookups.
- *Rejected: a kernel node for each reader, united later.* Those nodes would need ids, and every pass would have to know that they have no state.

A dimension's store has all columns of its table, so that no new view has it built again. A kernel is chosen for four readers or for any window. A few aggregates over an append-only table still go before their lookups, since then no fact is stored at all.

## What was deleted

Plans no longer depend on statistics. The workers' sampling, the cost model, the deferral of edited dimensions and the gateways' loop that replanned are gone, with the planning of stars. Commit 496a63bc still has them.
A ranking always has 48 salts, as it had before a cluster's first replan. The replan after a `DROP` stays. Tests begin a replan by changing `Catalog::strategy`, which is also how the fuzzer runs the same queries with kernels and without.

## What went wrong

- A shared ranking took the edge of its first member, which lacked the lookups of the others.
- A store that no view reads during a backfill still needs its kernel, since that writes the shards. So every store gets one, with the same id during the backfill and after it.

## Open questions

- One to three aggregates over a keyed table get ordinary joins, and an edit of a busy dimension row replays all its facts. Statistics used to defer that lookup after a while. Such views should get a kernel once heavy cells make it the cheaper one.
- A new lookup is indexed for all stored facts in the epoch in which its view's backfill ends. It could be listed from the backfill's start, and be indexed over many epochs.
- A window in an `OR`, or over a looked-up column, is still an ordinary join.
