# 1799: An independent review of 1790 to 1793

It found two regressions, [1797](1797-a-drop-waited-for-lanes-that-take-turns.md) and [1798](1798-a-flood-among-large-cheap-batches.md). Everything below ran on three crowded cores.

| Tried | Before or after those fixes | Result |
| --- | --- | --- |
| Courier's 1,200 views, `overload` at 6,000 events a second on two workers | before | Passed, with `--no-timing`. |
| The same views, `chaos` at 1,500 events a second | after | Passed, with `--no-timing`. |
| The class `stops`, and 23 more of the original cases about stops | before | None stands. |
| 17 more cases of `audit/cases` about trials, drops and slow disks | before | One stood, see below. |
| The 48 tests of `runaways::`, twice | after | Passed. |
| A backfill of 45 batches at 4 ms a row, and one batch of 12,000 rows at about 2 ms, over a retention | before | Nothing was stopped. |
| A `DROP` of a stuck view, with all coordinators or all nodes killed just before it, or the coordinators just after it, with and without a worker | before | It took effect within 2.3 s. A view over an expired retention kept every row, also after another restart. |
| A `DROP` in a replay under a new leader, with a newer view that shares the state | before | The newer view went on. |

`runaway_stops_slow_neighbour` stood in its one run, and the cause was not established. It has no retention and no `DROP`, so none of the reviewed rules applies.
Its view's cost is estimated from an earlier measurement, and the machine's load kept changing. [1796](1796-a-review-of-1403-1410-and-1411.md) saw the same.

[1794](1794-an-implied-name-halved-a-script-that-moves-rows.md) was not reviewed.

## The three replaced assertions

They are justified. Each demanded that a view is not stopped although it takes 40 s or more in one epoch for one batch. The interface allows a stop for "seconds of CPU time in one epoch", and P58 demands it.

They are not as strict in what they forbid: a single batch of 16 to 60 s, or many edits of 2 s in all, may now stop a view. That is the change itself, and 1790 records it as its cost.
What they were there for is guarded as strictly. Each old workload must now get its rows back, and each has a neighbour just below the new bound that must not be stopped.
The assertions that a flood and a merely slow view are not stopped are unchanged.
