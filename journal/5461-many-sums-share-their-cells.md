# 5461: Many sums by one key share their cells

**The problem.** Since [kernels have no cells](5280-a-replay-is-a-scan-and-cells-are-gone.md), views that only add up a long history get slower as it grows, because each edit replays more facts.
Up to four such views aggregate before their lookups, and have no such cost. The fifth gave them all a kernel.

## The choice

From the fifth on, the views that look up one key share one first aggregate. Each view's condition on the facts becomes a filter of its calls, and a count tells whether a cell has any of its rows.
The planner normalizes the views again until those calls have stopped growing. A kernel is still chosen for views with several keys, for over four groupings or 32 calls, for an expression that can run away, and if other views need the facts stored.

| Option | Result |
| --- | --- |
| Bring back the kernel's cells | They adapt to the data, but are 1,950 lines that gained nothing on dashboards. |
| Raise the limit of four | Each view would send a record for each cell. |
| **Shared cells** | Below. |

Each figure is from one run of `engine_cost` on one member, beside the other build, with equal digests. Each workload is twelve sums with six conditions on the facts.

| µs an event | A kernel | Shared cells |
| --- | --- | --- |
| Pings by 600 zones, at 5,000 events a second, in minutes 2, 5, 8 and 10 | 0.55, 0.78, 1.15, 1.15 | 0.72, 0.73, 0.73, 0.81 |
| App events by customers, in the same run | 0.51 | 0.52 |
| App events by customers, at 100,000 a second for a minute, in epochs of 6,000 | 0.86 | **1.19** |
| Pings by couriers, in the same run, where nearly each fact of an epoch has its own cell | 1.20 | **3.79** |

With the kernel's own cells, the first row took 0.6 to 0.9 µs throughout.

## The trade

**Shared cells lose up to three times where an epoch's facts seldom share a key.** The planner has no statistics by which to tell that, since views are mostly created before their tables have rows.
We chose them because their cost and their state are bounded by the keys, while a kernel's grow for ever. The rule for up to four views makes the same trade more cheaply: four of the views by couriers take 1.53 µs.

The cost still grows with the history for sums by several keys, and for sums over a table that other views have a kernel for. That includes all of plain Courier, and views that are created after a table's rows have begun to expire.

Three cases in `audit/cases` made a kernel out of five such views. Their views now compare a fact with its dimension, which keeps the kernel.

## Taken back
The change is `fcd54afc`, and was reverted on the same day. It gains a third after ten minutes on a coarse key, but loses up to three times from the start on a fine one, such as couriers or customers, and dashboards have both. A stored view keeps its plan, so a wrong choice could not be mended later. Sums over a long history therefore still get slower as it grows, and the changelog says what to do.
