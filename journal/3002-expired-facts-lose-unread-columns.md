# 3002: Expired facts lose the columns that no view reads

## The problem

A kernel over a table with a retention stores all columns, so that a later view can move to it ([2741](2741-coverage-is-a-filter-on-the-epoch.md)). It kept them after the rows had expired, although no later view covers such a row.

## The choice

The kernel rewrites a block without its unread columns, from a minute after the retention has passed. It does a little of that in each step, and is woken once a minute if it has no input. A `DROP` that frees a column begins the sweep again.

The danger is a view that covers a row, and moves to the store only after that row has expired. So the plan lists the columns that *any* store of the table is read for, each with the version since which it has been listed.
A view moves only to a store that has kept its columns since the view was created. Otherwise it keeps its own store, which costs memory and no answer.

- *Rejected: never storing an unread column.* Each view that needs another column would then begin another store.
- *Rejected: a new version of the catalog for each sweep.* Erasing would then depend on a gateway.

The first test found no memory freed. A map gives memory back when entries are removed, and not when they shrink, so a page is now removed and put back. The sweep was not timed.

## Open questions

- A row that a backfill has stored counts as having arrived then, so it may keep its columns for up to twice the retention.
- A store keeps the epochs that only dropped views covered.
- Once rows have expired, a store does not begin to forget by windows when its last reader without a window is dropped.
