# 0323: The full run of Courier, and why it misses 2M events a second

[The page on many machines](3321-runs-on-many-machines-before-the-first-release.md#300-workers-for-ten-minutes) has the two final runs. This page has the runs before them, and what the stalls were.

## The earlier runs
All had 300 workers on 50 machines, 40,000 subscribers and seed 5. The first, the next two and the last were each on another set of machines, and the code changed in between.

| events a second | what happened | what we changed |
| --- | --- | --- |
| 200,000 for 120 s | A replan never ended, and epochs took 3 to 6 s. The load had not finished when we stopped it. | [0322](0322-backfills-and-moves-on-300-workers.md) |
| 400,000 for 32 s, twice, without replans | The median was 1.5 s and the p99 3.1 and 2.7 s, at 200 µs an event. | [0320](0320-which-worker-joins-a-fact.md), [0321](0321-what-a-stage-waits-for.md) |
| 200,000 for 150 s | Epochs took 0.6 to 1.3 s during two replans. One worker's replay took over 2 s, and **127 views were stopped**. | [0320](0320-which-worker-joins-a-fact.md) |
| 300,000 for 270 s, with eight faults | The p99 was 1.9 s in the first minute. The worst freshness was 2.5 s through a join, 2.9 through a leave, 3.3 through a kill and 4.8 with a slow worker. Then a replan began, and it rose to 27 s. 239 views were right. | [0322](0322-backfills-and-moves-on-300-workers.md) |

The final runs were slower than the last of these, at lower rates. They had other views and other machines, and we do not know how much each matters.

## The stalls of the final runs
The leader logged the critical paths of 159 epochs over a second in the first run, and of 104 in the second. It leaves out an epoch that only waited behind another slow one, and
logs only a path's eight longest steps, which here were two thirds of the time. Of those steps:

| share of the time | 200,000 a second | 100,000 a second |
| --- | --- | --- |
| a stage's slowest worker computing | 24% | 33% |
| a worker being in the middle of another epoch | 25% | 20% |
| records and barriers on their way | 19% | 24% |
| reading input from the store | 16% | 9% |
| waiting for a new generation, and loading vnodes | 13% | 9% |
| checkpoints, pauses and the log | 5% | 5% |

These are all the logged epochs over 3.5 s in the first run, and over 2.4 s in the second.

| run | after | the epoch took | its longest steps |
| --- | --- | --- | --- |
| 1 | the join | 3.5 s | 1.3 s for the handover, which waits for the open epochs and a checkpoint |
| 1, 2 | the kill | 4.1 s, 2.4 s | 1.0 and 0.8 s until the new generation, 0.6 and 0.2 s to load vnodes, and then the replay |
| 1 | the slow worker | 4.0 s | 1.0 s until the new generation, and 1.3 s behind the replay |
| 1, 2 | the loss of power | 6.9 s, 3.8 s | 1.8 and 0.8 s until the new generation, 1.1 and 1.2 s to load vnodes, and then the replay |
| 1, 2 | the partition | 4.3 s, 3.9 s | 1.6 and 1.7 s until the new generation, and 1.0 and 0.3 s to load vnodes |
| 1, 2 | the return of those six workers, which took two generations | 6.0 and 7.0 s, 2.7 s | handovers of 3.9 and 4.5 s, and of 0.9 s. Checkpoints were taking 4 to 7 s in the first run. |
| 1 | no fault, five times | 3.7 to 5.5 s | reads of 0.4 to 1.9 s from the store, and large replays: up to 0.9 s for stage 9's records, and 0.75 s to join them |
| 1 | a move for load, and a change of route | 4.6 s, 4.8 s | handovers of 2.0 and 2.4 s |
| 1 | `freshet check` dropping its views | 8.0 s | 1.4 s until a new generation, 1.0 s to load, and 4.3 s behind the replay. `62b61a48` has since removed that generation. |
| 2 | no fault, twice | 2.5 s, 2.4 s | 0.5 s for one stage's records; 0.5 s in one operator of one view |

Subscribers were later than any one epoch, because batches also wait to be admitted while the workers are behind. We know which link or read an epoch waited for, but not why the
network or the store was slow just then.

## What would have to change
1. **Fewer workers for each operator.** At 100,000 events a second a worker spent about 70 ms on an epoch that had about 90 events for it. Pooling mended that for the readers of a star. Small
   aggregates, joins and sinks should likewise live on a few vnodes each.
2. **No serial work in a stage.** One worker reading the facts that a hot key had before it was spread was in a fifth to a quarter of the paths. Three views had an operator that took 0.3 to 0.6 s on one worker, again and again.
3. **Replays that do not grow with the history.** An event cost 357 µs in the first tenth of the first run and 643 in the last, and 637 and 908 in the second.
4. **A recovery that is faster than real time.** It replays every epoch on every worker, through the same 15 barriers. With epochs of a second, that can't be done within 3 s.
5. **No optional moves while the store is slow.** The six returning workers added 2% of capacity, and cost the first run a minute of lateness.

## A long epoch interval
`--epoch-interval 500ms` had given a p99 of 17 s. Four workers at 20,000 Courier events a second now have a median of 557 ms and a p99 of 887 ms with it, at 90 µs an event (one run of 30 s).
Under a flood at that interval, the busier of two workers was 98% to 100% busy in four runs.
