# 3121: As-of joins, histories, closed windows and expiry

## Problem
A lookup in a keyed table applies each edit to all history, so the view must keep every fact. An as-of lookup took three to five operators ([2881](2881-as-of-by-the-outer-key.md)), and none of them forgot. A keyed row could leave only by `DELETE`.

## The as-of join
The operator stores each side once, by key and time. A left row takes one probe, and is not stored at all if it is behind the right side's frontier.

It could have been a node that the binder makes. Then pushdown, pruning and decorrelation would each have needed a case for it. So the optimizer still sees a top-1, a `lead` and a range join, and a last pass turns that shape into the operator.
`ASOF JOIN`, `FOR SYSTEM_TIME AS OF` and `ORDER BY .. LIMIT 1` in a subquery all arrive there. If another pass breaks the shape, the plan is slower but still right.

| 2M Courier events | split by the history's length | operator |
| --- | --- | --- |
| short histories (the last ping of an order) | 0.78 µs an event, 62 MB | 0.44 µs, 41 MB |
| long histories (the last ping of a zone) | 1.09 µs, 96 MB | 0.56 µs, 50 MB |

These are means of two runs of `engine_cost`, in CPU time on a busy machine. They include the table of orders, and the digests are equal. The newer build has other changes too. The split of 2881 is deleted.

## Histories
A keyed table with `history` has a second relation, with a version for each epoch that changed a row. It takes the place that late rows have beside an append-only table, so backfills, one-off queries and restores already knew how to read it.
Its frontier is the epoch's time. A version that leaves the history is not retracted, just as a batch that passes a retention is not.

That rule had a hole. A view that was stopped for longer than the history never saw a delete from that time, and after `RESUME` it would have matched the deleted row for ever.
Retracting the versions that have left would be wrong too, since the operator may have forgotten them. So the resumed view is given a delete that is dated just before the history.

## Expiry and closed windows
A row could expire by a `DELETE` that some node writes to the log. That needs a reader of the table, and races with updates. Instead the table keeps its keys in the order of their deadlines, and deletes the due ones at the start of each epoch.
The epoch's time is in the log, so a replay does the same. `EMIT ON WINDOW CLOSE` holds rows in the same kind of index until their [frontier](3120-frontiers-and-sweeps.md) has passed them.

## Panes
A window that ends at `now()` can't keep panes and stay exact, since each row leaves at its own time. So only a window whose bounds move in steps, such as `date_trunc('minute', now())`, is aggregated by those steps first.
Nothing below the panes may fail. At first a filter could, and its error then stayed after the row had left the window.

## Checks
The fuzzer's command `event-time` compares all of these with their definitions in PostgreSQL. It found nothing in 319 seeds, with 6,456 queries and 902 restored views. A first template for panes gave false findings, because it read `localtimestamp`, which the oracle does not set.

## Open questions
- **A deleted row has no deadline for leaving the store.** Three things keep it. A sorted run is merged only by its tier or at 40% of garbage. A chain lasts 30,000 epochs, however slowly those pass. A keyed batch may share a segment with a retained one.
  For runs, it should be enough to flush a vnode whose newest run is four hours old, and to merge it whole once its oldest is eight hours old.
- **The as-of join is not in the kernel.** Views with different filters do not share it, and it does not spread a hot key.
- It keeps the last right row of each key for ever, even if that is a delete.
- A table that follows PostgreSQL dates its versions by the epoch, and not by the commit there.
- A backfill has no match for a fact from before the history. The store could keep a stopped view's versions, as it keeps its batches.
