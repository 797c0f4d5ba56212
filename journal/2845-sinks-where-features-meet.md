# 2845: Sinks, where features meet

This is a review of [2840](2840-a-sinks-backlog-is-state.md) by somebody who did not write it. Three faults lost changes, and all three needed a second feature.

## A sink to Kafka hung when it opened

Eight plain transactional producers on one partition of Tansu reproduced it, without Freshet. In one round of 13, all 24 commits had returned, and the committed end was still 0 of 48.
By its source, Tansu completes a transaction only if the earlier ones on its partitions have ended, and otherwise leaves that to a transaction with later offsets, which need not come.

The cause on our side was that all sinks kept their positions in one partition. Apache Kafka would suffer from that too, for a minute: a gateway that dies in a transaction hides every later position.
Each topic now has its own topic of positions. Committing a nonce and reading until it comes back was the earlier suggestion. It was not built, since a fetch stops at the same offset.

## What lost changes

- **A successor with another placement.** Differences are worked out vnode by vnode, and each aggregate now has its own seed. After a rename, or `DROP` and `CREATE`, every row was sent as a delete and an insert, in either order.
  For upserts, a delete that comes second erases a live key. The workers now note such a switch, and the gateway regroups that span by the plain hash of the key, in passes of 128 MiB.
  Inheriting the placement would be cheaper, but a view that is renamed has its placement already.
- **A predecessor that goes on running.** Its rows were taken to be frozen, which holds only if it is dropped or stopped. What it got after losing the name was never sent. The backlog now follows its rows until the switch,
  and the switch then compares all vnodes at once. The simulator found this on 3 of 12 seeds, as soon as it renamed views.
- **`snapshot = false` on a view of another team.** The sink began only once the view had moved, so the writes of its own transaction were missing. The view is now moved first, by a change of the catalog of its own.

Four smaller faults were mended. Two sinks could share a topic of upserts, where a rewrite deletes all keys. A deleted topic was created again without its snapshot.
PostgreSQL cuts names at 63 bytes, so two views could share a table. A view named `excluded` was refused.

## The simulator

Its seeds had steps or stops, and never both. They now have both, and also renames, splits and merges.

Two of 32 new seeds missed the time for recovery, as two had for the author. A trace of two such seeds showed only rounds with tiny pages giving up. On a spilled backlog such a page has one vnode, so a span takes 4,096 round trips.
A round that follows one that gave up now has pages of the product's size. The limits are unchanged, and a slow reader is still slow in every round.

## What held

Transactions and rollbacks, added and dropped columns, `CASCADE`, a second pool, and a pool past its `max_lag` with both kinds of `RESUME` behaved as the manual says.
Quotes, backslashes and newlines in names stayed text in SQL, JSON and metrics. A reader's token saw no secret, URL or row in the status or the metrics. A row that PostgreSQL refuses is quoted in the gateway's log.

## Open questions

- A backlog still has no limit in bytes, and holds ingestion back once it fills the disks.
- Comparing at once delays an epoch by the size of the view. A queue of the predecessor's later changes would let it be spread out.
- Regrouping reads a span once for each 128 MiB, which is quadratic for views of many gigabytes.
- Nothing has met Apache Kafka, so the check of its records still allows repeats with equal ids.
