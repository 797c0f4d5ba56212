# 5540: Maps on an idle machine

`scripts/bench-maps --worker-cores 0-3 --gateway-cores 4-5 --phase 7s`, three times, on 32 idle cores of an AMD EPYC. The builds before (1fd02cfa) and after the changes below ran side by side, on other cores each.

| 200,000 positions a second, 50,000 fences of 32 corners | Before | After |
| --- | --- | --- |
| Workers' µs a position, storing and the join | 12.7, 13.1, 11.2 | 10.3, 11.7, 10.0 |
| The same with 5,000 maps | 11.7, 13.2, 12.0 | 13.6, 10.4, 13.2 |
| The gateway's µs a position, with the maps | 8.0, 8.5, 8.3 | 7.9, 8.8, 8.5 |
| Freshness at p99 with the maps, ms | 575, 655, 481 | 595, 695, 619 |
| The same with 20 new viewports a second | 951, 1,343, 915 | not measured |
| A new viewport's first rows at the median, ms | 89, 2,127, 211 | not measured |

PostGIS took 41.6, 44.0 and 44.4 µs for the join alone, by the clock. So the earlier p99 of 2.7 to 3.7 s came from the busy machine, and the target was met before these changes.
The runs after them began with PostGIS, and our time limit ended them before their last phase and their final comparison. So e675d899, which has other changes of the engine too, ran three more times, alone and with `--phase 8s`. All maps and the join were right.

| At e675d899 | |
| --- | --- |
| Workers' µs a position, storing and the join | 10.0, 9.1, 9.7 |
| Freshness at p99 with the maps, ms | 547, 519, 707 |
| The same with 20 new viewports a second | 483, 531, 931, and 1,231 at worst |
| A new viewport's first rows at the median, ms | 42, 76, 174 |

The gateway then uses 1.6 to 1.85 of its two cores, so it is what would bind next.

With 10,000 fences of 1,000 corners and 100,000 positions a second, the workers took 55, 73 and 69 µs before, and 31, 51 and 60 after. PostGIS took 50 to 53. **So large fences still miss the factor of two.**

## What changed

- The join keeps the fences' rows back to back beside their tree, if the worker has room for a cache. Finding them in the ordered state was 18% of a worker with small fences, and 33% with large ones.
- A column's decoder remembers where it has seen a long value, so a fence that many pairs of one batch have is decoded once.
- The workers sieve the scans of up to 16 new viewports, where it was 4.

A large fence is still copied for each pair, because an Arrow column of bytes can't refer to one value twice. That takes a column of views throughout the evaluator, or a test of the pair inside the join.

## Parameters

A drag still opens a new query, which the hook hides ([5323](5323-live-maps-and-where-a-position-costs.md)). Changing the parameters in place would save sending the overlap again. It would not save the scan for the new strip, which is what takes the time, so we did not build it.
