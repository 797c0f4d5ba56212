# 0321: What a stage waits for on 300 workers

Every stage waits for its slowest worker, and Courier has 15 stages. The runs here had 300 one-thread workers on 50 virtual machines, and are one run each.

| an epoch's critical path, ms | exchange | computing | behind other epochs | the rest | in all |
| --- | --- | --- | --- | --- | --- |
| one row | 159 to 178 | 13 to 17 | 18 to 25 | about 65 | 280 to 290 |
| 400,000 events a second (mean of four samples) | 261 | 155 | 336 | 74 | 826 |

So a barrier takes about 11 ms on this network even when it carries nothing. That alone puts a p99 of 500 ms out of reach for 15 stages.

## Running operators late did not help
Most views are much shallower than the deepest, so their costly operators are spread over all stages. We guessed that if each ran as late as its readers allow, they would
share a few stages and run side by side. `31fe6e5` does that, and `f525f7f` takes it out again.

| | as early as possible | as late as possible |
| --- | --- | --- |
| the engine alone, 300 members, epochs of 60,000 events: ms of computing on the path | 172 | 177 |
| the same with epochs of 200,000 | 301 | 286 |
| real workers at 400,000 events a second for 32 s: median and p99, ms | 1,495 and 3,095 | 1,527 and 2,729 |

The star joins feed each other, so they stay in different stages, and they were the longest. The later schedule also keeps records in memory for longer.
The last of these runs had the kernel's least retransmission timeout lowered from 200 ms to 10 as well, which we had suspected of the slow exchanges. They were as frequent as before.

## Housekeeping is done by all at once
Each worker measured its state, and captured its part of a checkpoint, at a moment of its own. Among 300, one is then at it during every stage. High-performance computing knows this as
operating-system noise, and the cure is the same: all do it at the same time. Workers now measure after the first epoch of each half second, by the epochs' own time, and capture
a checkpoint as soon as its epoch has finished. Only the uploads are spread. Housekeeping had been 14 to 74 ms of the slowest epochs' paths, and was 2 to 6 ms of an average one afterwards,
and about 20 ms of the slowest. A worker that is near its memory budget still measures at every heartbeat.

## Hubs carry more than we thought
[0013](0013-hubs.md) left hubs for a grid at 60 MB a second, as a guess. Courier passes that at about 200,000 events a second. At 300,000 to 400,000 a hub's thread was about
a fifth busy, and the exchange took as long after the change of route as before it. The limit is now 200 MB a second. We still have not seen a hub saturate.

## Not built
- *Stages that can be interrupted,* so that an older epoch need not wait behind a later one. An operator holds rows until its stage ends, so a stage could yield only between two
  operators. On 300 workers the long steps are single calls of one operator.
- *A barrier for each view instead of each stage.* An epoch is shown only when all views have finished it, and the deepest views are also the costliest.
