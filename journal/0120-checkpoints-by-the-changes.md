# 0120: A checkpoint costs what changed; short chains come from copying

**Problem.** After ten minutes of overload a small worker with 3.5 GiB of state took 43 s to be fresh again, against a limit of 30.
Every checkpoint added a link to each chain, and a chain of 32 to 64 links was rewritten. So the whole state was dumped and
compressed again every 100 s, however little came in: 36 MB a second on a third of a core. The same rule made frequent
checkpoints dear, and with them short replays.

**Options.**
- *Ration the rewrites by the input, and nothing else.* Then a large state with little input has chains of thousands of links. Not built.
- *Merge each chain when it is long.* Every checkpoint would read bits of many objects, and none would become garbage. Not built.
- *Merge whole layers*, by copying their stored bytes, as a size-tiered LSM tree does. The engine has no part in it.

**Decision.** Layers are merged by eights until they are a twentieth of all. A vnode is rewritten when its chain holds about twice
its size, or has 72 to 96 links, which full layers reach only after more than the state's size in changes. One checkpoint rewrites at most
twice what the last one changed. Sections carry their epochs, so a guest catches up across a merge.

Checkpoints now come every second, and every two with 267 workers or more, where their requests are what costs.

**Measured** with `scripts/bench-overload`, which holds one worker to a third of the time, on a machine shared with a load of 40 to 100.

| code | overload | kept of the peak | p99 first under 2 s | and for good |
| --- | --- | --- | --- | --- |
| old | 7 min | 89% | 79 s | 89 s |
| bac845b, at the same time | 7 min | 90% | 16 s | not within 90 s |
| a draft of it | 5 min | 113% | 14 s | 16 s |
| ccd8ce4, on a **quiet** machine | 10 min | 86% | 6 s | not within 90 s: up to 9.6 s again from the 54th |
| 43043c3 | 10 min | 77% | 14 s | not within 90 s: up to 8 s again |

The first two are spoilt: at about the same moment both clusters stalled for 20 s, the new one after it had recovered, and its CPU
time fell to a third. We take that for the machine, whose run queues were full. Such a worker needs a quiet one.

**So the backlog now drains in time, but none of the ten-minute runs stayed fresh.** They led to the last three corrections below,
of which 43043c3 has only the first. [Scale](../docs/explanation/scale.md) has the latest run.

**Price.** Merging writes more. Eight workers at 3.8M events a second wrote 9.7 GiB in 72 s, input included, against 8.3, and made
530 reads a second against 470; their CPU time was the same (302-311 s against 290-317; a quiet machine, three runs each). In a soak
of bounded views the store levelled off at about 570 MiB instead of 440. The index is still written whole: 0.7 MB for 4,096 vnodes.

## Wrong guesses
- The first rule (2e3b1cd) merged by fours, and only if the result stayed under a limit. Changes of more than a quarter of that were
  never merged, so with a checkpoint every second they would have been rewritten twice as often as before.
- We suspected the cloning of chains at each checkpoint. It does not show in a profile. Reading through a minute of recent changes for
  any rewrite does, so chains that are due now wait for each other.
- Rounding tables to the allocator's sizes ([0122](0122-memory.md)) made all large shards grow together: by 19% in one epoch of a test.
- A few hot little vnodes were always too wasteful to wait, and reading the recent changes for them took a tenth of the engine's time.
- Rewritten vnodes fill layers too, which brings the next rewrites closer. With a limit of 64 links, a state that only grows was
  rewritten at 1.3 times the rate of its changes. We calculate half of that for 96, and have not measured it.
