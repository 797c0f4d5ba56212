# 3122: A Courier that runs for ever

## Problem
Courier keeps every event and reads its time from a table. Its state grew by 660 bytes an event, so no run of it could show whether the engine levels off.

## Decision
A second workload would drift away from the first. So `generate --forever` rewrites Courier's own 1,200 views: they read the wall clock, and most look back five minutes. Events get a watermark and a retention, and orders expire.
The bench shifts each time to the start of its run, and the oracle is given that shift and the time of each answer.

The catalog's [bounds](3120-frontiers-and-sweeps.md) guided the rewrite. They named one view that nothing bounded, whose subquery looked for any later payment, and it now looks two minutes ahead.
Of the 1,200 views, 697 are bounded by a window, 461 by their keys and 42 by a constant.

## Results
Both are single runs on a few cores that builds and tests also used, so their freshness says little. In both, all 1,200 views equalled DuckDB's at the end.

| minute | 2 | 4 | 6 | 8 | 10 | 12 | 16 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 events a second on one worker: state, MiB | 138 | 241 | 310 | 369 | 386 | 384 | 380 | 404 |
| its memory, MiB | 347 | 480 | 559 | 650 | 671 | 689 | 693 | 761 |
| the cluster's CPU time, µs an event | 663 | 717 | 769 | 779 | 815 | 714 | 763 | 796 |
| 2,000 a second on two workers, one replaced each minute: state, MiB | 319 | 591 | 911 | 1,099 | 1,210 | 1,249 | | |
| their memory, MiB | 719 | 1,170 | 1,157 | 1,345 | 1,371 | 1,342 | | |
| the cluster's CPU time, µs an event | 405 | 506 | 618 | 650 | 614 | 622 | | |

The first run's store had 449, 474 and 519 MiB in minutes 8, 12 and 18. Its p99 was 0.62 s in minute 10 and 0.67 s in minute 20, but 11 s in minute 18, while tests ran on its cores. Its memory rose by 60 MiB in that minute and stayed there.

We expected the state to level off after five minutes, and it took nine or ten. We did not find out why.

## Open questions
- The aim is an hour at 50,000 events a second, with a worker replaced every minute, and no figure more than a tenth above that of the third ten minutes. That has not been run.
- The second run was too short to show that its state is flat. It also reported about three times the state for twice the rate, which we have not explained.
- Some totals by customer or courier still grew in minute 18. Their keys bound them, but take long to fill at so low a rate.
- With times that follow the wall clock, the bench does not compare what its subscribers hold.
