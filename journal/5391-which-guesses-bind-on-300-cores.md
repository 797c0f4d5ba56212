# 5391: Which of the guesses bind on 300 cores

## The question
[Journal 5191](5191-300-cores-with-shared-threads-and-the-planner.md) named six causes, and proved none. What is left when the verdicts of slowness, the forks, the twins and the hubs are switched off? Is a worker better used in one team or in three? And where does the CPU time of a real worker go?

One machine can't say, since its teams have at most four large members, and its network costs nothing.

## The runs
The build is `d3e48a0e` with two switches that were never committed: one for the most teams of a worker, and one that ends all verdicts of slowness. The flags were `--no-twins --route direct --view-cpu-limit 1h`. The machines and the method are those of [5190](5190-where-the-time-goes-on-300-cores.md).
Each run was offered 1.2M `--forever` events a second for 110 s, with seed 8301 and 40,000 subscribers. **Each was made once, no answer was compared with DuckDB's, and no fact had left a window yet.** In F2 the store did not sync its writes or keep the log apart, by a mistake.

| Run | Workers of six threads | Teams of a worker | Taken in a second, in the second minute | Workers' µs an event |
| --- | --- | --- | --- | --- |
| F1 | 50 | three | 770,000 | 88 |
| F2 | 50 | one | 920,000 | 78 |
| F3 | 45, without the five worst machines | three | 1,100,000 | 87 |

| The same teams | Members | Stages until the last had finished, ms | The mean member's work in those | µs an event |
| --- | --- | --- | --- | --- |
| Orders, payments and order items, F1 | 29, shared | 1,020 to 1,190 | 75 to 80 | 38 |
| F3 | 11, shared | 410 to 460 | 90 to 100 | 24 |
| F2 | 3 each | 460 to 880 | 170 to 310 | 27 |
| Pings, app events and the rest, F1 | 17, shared | 980 to 1,430 | 100 to 240 | 47 |
| F3 | 32, shared | 860 to 1,620 | 50 to 130 | 60 |

## What they showed
1. **Beyond about twelve members, a team gets slower and costlier.** Eleven workers did in 500 ms what 29 did in 1,200. The planner widened any team that was behind, from 16 to 32 in F3, and gained nothing. No worker used over 3.2 of its six cores, even in the team that held all others back.
2. **Five of the 50 machines lost 60% to 75% of the CPU time that they asked for**, all along. They made 70% of all lateness in F1, at about 100 ms a stage whatever their share. The planner cut their vnodes in 23 generations, to no effect. Both earlier clusters had three to five such machines.
3. **So many verdicts of slowness in 5191 were true**, which we had taken for self-inflicted. The fault was to take such a worker back, since it looks well while it idles.
4. **Hubs were not the cause.** 5191 was wrong there: its teams had direct links already. An empty stage took 13 ms at the median of 8 members, and 23 ms at that of 32.
5. Of a worker machine's busy time, the computing threads had 64%, the worker's other threads 14%, the tunnels 15% and the S3 server 4%. No function of ours had over 3% of the computing threads' time.

**A wrong guess.** Page faults were 14% of the computing threads' time in F1, and we suspected the allocator's purging. In F3 they were 1% with and without it. A fresh virtual machine pays for the first touch of each page.
