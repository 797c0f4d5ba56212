# 2620: A review of the import and of the clocks

Somebody who wrote neither tried [the import of format 2](2500-a-one-way-import.md) and [the cluster's time](2580-the-cluster-keeps-its-own-time.md) on clusters of real processes.
Each run was made once.

## The import held

The released build made each store and was killed. After the upgrade we wrote, edited and deleted rows, made a view, restarted all nodes, and compared the views with DuckDB.

| The store had | Outcome |
| --- | --- |
| views that were stopped because their pool was too far behind, one over a retention | right after `RESUME` |
| a `RESUME` that had not been answered | right |
| a move between pools that had not been answered | finished, and right |
| a replacement of two views that had not been answered | finished, and right |
| 1.6 million groups on workers of 64 MiB, each of which had been killed under load | right |
| a replan that had just begun | right |

53 views, with 21 kinds of conditions on time and the functions that have been corrected since, were compared with a second cluster that stayed on the released build. All but one read a table whose rows had expired.
None differed after new views, edits, a rename or an added column. Infinite times put two of them in error, as they should, and stopped none.
Old policies still hid their rows, also after a swap by renames and after the last policy was dropped. The data folder of `freshet up` is refused with the command that upgrades it.

**A wrong guess** was that the planner's new form of a shifted window would rebuild an old view over a retention. The planner never plans such a view again, so its nodes stay whatever their hashes are.

An old gateway that wakes after an upgrade answers a `SELECT` with its last epoch. That is what any gateway without a leader does, and no release can change the old one, so the manual now says so.

## The clocks did not hold everywhere

A clock that was a day ahead or behind did no harm on a standby that took over, a leader that started cold, or a worker. Nor did ten years on the machine that backed up and restored.
A leap of all clocks aged no row for a backfill, and a subscriber resumed across it. A date can't have a watermark, so the code for that case was deleted. These did not hold:

| Fault | Remedy |
| --- | --- |
| A gateway whose clock was behind accepted expired tokens. One that was ahead made tokens that lasted a day too long, and deleted every token that would expire within that day. | Tokens go by the median of the clocks. |
| All clocks were ahead, and the coordinators restarted before the five minutes were over. Windows and retained rows were gone at once. | A gateway tells a new leader the time that it has kept. |
| A standby that was paused for 20 s took the last epoch for a new one, and `now()` was 20 s behind. | The same. |
| A batch that was sent again was not told of its late rows, and that is the only answer which its sender gets. | The log remembers the watermarks of the last 1,024 such batches. |
| `freshet sql` dropped the reply's count of late rows. `INSERT` and `COPY` on the PostgreSQL port, in a transaction or not, and `freshet ingest` told theirs. | It prints a warning. |
| A row from the future moved the watermark to the present. From the code, that makes a backlog late, and all rows of senders who write a western zone's local time. | Such a row is ignored, or counts as a day old. |

### Which time a token goes by

The cluster's own time was the obvious choice, and is wrong. It is up to five minutes behind after a machine has slept, which would prolong tokens. It can also be a day ahead for ten days, which would refuse every JWT.
So the leader tells the plain median beside it. A token is deleted only once it has expired by both.

### What a row from the future does

2580 capped it at the present, because a table whose senders are all ahead must still discard state. But correct rows are often far behind the present, and then the cap makes them late.
Now a batch's other times count if it has any, and otherwise it counts as one day old. The price is up to a day's more state for senders that are all ahead. A replay that is older than a day can still be made late by a batch that has only future times.

## What is left

- If the gateways start together with the coordinators while most clocks are wrong, nobody knows better.
- A gateway whose clock is 5 to 30 s ahead reports that as lag. The status names its clock.
- We did not get the released build to stop a table, and did not try senders' clocks through Kafka.
