# 5191: 300 cores with shared threads and the planner

## The question
[Journal 5190](5190-where-the-time-goes-on-300-cores.md) found that the machines mostly waited. Since then a worker's threads share all open stages, one planner places the work, the epochs' interval follows the load, and successors keep copies. What do 50 workers of six threads take now, do they hold a rate once facts leave the windows, and are the answers right?

## The runs
The machines and the method are those of 5190, with 21 machines for the store, which began each run empty. All runs had 50 workers of six threads and 24 GiB, 40,000 subscribers and default settings. These were other virtual machines than in 5190, and **each run was made once, so the two entries do not make a controlled comparison.**
**No run's views were compared with DuckDB's**, since none took all its events. `freshet check` ran beside D and E, and found no wrong row.

| Run | Build | Offered, and for how long | Taken in a second | Workers' µs an event |
| --- | --- | --- | --- | --- |
| B of 5190 | `f2f21c0e` | 2M, 130 s | 620,000 | 56 |
| C | `c6a31423` | 2M, 190 s | about 600,000 | about 110 |
| E | `2aac6c0f` | 2M, 170 s | **1,080,000** | 94 |
| D | `2aac6c0f` | 700,000, 440 s | **510,000** | 140 |

B's and E's figures are the benchmark's, over the whole run. C's and D's are from the status. C and E had seed 7301, and D had 7302.
**No rate was held.** E's freshness was 61 s at the median and 91 s at the 99th percentile, most of it the time for which producers were held back.

## Two faults of the planner, which run C showed
For two and a half minutes, 8 workers served three heavy teams at up to 330% of what they could carry, while 32 served three lighter ones.

- **The first plan came before the first worker.** A home without workers has an endless strain, which passed for a load that says something. So every team's weight became zero, and the teams that were split off later got their least number of workers.
- **No deal counted while an earlier move went on**, and an overloaded team never ends its catching up. Each end of twins began that wait of 90 s anew. A deal now counts meanwhile, if it would pay even with a strain half as high again as the forecast.

`2aac6c0f` mends both, and they were not timed apart. In E no deal was needed, so its gain is that of the first.

## The table
| | E, minutes 2 and 3 | D, minutes 7 and 8 |
| --- | --- | --- |
| **Events taken in a second** | **1,260,000 of 2M** | **590,000 of 700,000** |
| Times as long as the limits of 5190 allow, 3.4M and 33M | 2.7 and 26 | 5.8 and 56 |
| Workers' µs an event | 81 | 170 |
| **An epoch of the app events' team, in ms** | 21 members | 20 members |
| From one epoch to the next | 313 | 354 |
| Writing its log entry; reading its input | 33; 18 | 59; 13 |
| Its stages summed, until half had finished each | 302 | 272 |
| until 90% had | 527 | 467 |
| until the last had | 900 | 870 |
| The mean member's own time in those | 149 | 143 |
| The whole epoch: typical; slowest 1% | 826; 2,499 | 732; 1,330 |
| **All members' time, in %** | | |
| Computing stages | 15 | 14 |
| Checkpoints, loading, answers and housekeeping | 4 | 5 |
| Reading the store | 2 | 1 |
| Records on their way | 20 | 18 |
| Waiting for the first 90% of a stage | 6 | 7 |
| Waiting for its last tenth | 24 | 26 |
| Waiting within divided epochs | 1 | 3 |
| Waiting for an epoch, which another team held back | 26 | 27 |
| **Why a stage's last member was late, in %** | | |
| It was busy with another epoch | 34 | 23 |
| Its stage took longer than its CPU time | 31 | 41 |
| Its input came late | 19 | 22 |
| It had more work in that stage | 7 | 7 |
| Anything else | 9 | 7 |
| **The median machine, in % of its cores** | | |
| User; kernel; disk; idle | 29; 16; 0; 52 | 23; 14; 0; 57 |
| Stolen, and on the worst machine | 2, 25 | 2, 31 |
| Sent, in MB a second | 50 | 24 |
| The five worst machines' share of all lateness | 50 | 55 |

A member is one worker in one team, and most workers served three teams, so a worker computed for about three times a member's share. The script gives a stage the process's CPU time since its last activity in any team. That is too little where stages overlap, so the second reason above also has the waiting for the worker's other teams.

## What stands in the way
Half of the cores are still idle, and what one machine gained did not carry over. These are in the order in which we would try them. The causes are read from the logs, and none has been proven by a change.

1. **Generations.** E had 142 and D had 195, without any fault of ours. They had 33 and 66 verdicts of slowness, each for one seat. A worker's three teams each have a pool of threads, and waiting for one another counts as slowness, so load itself makes a worker seem slow. One verdict begins three generations, and the slowest epochs waited 6 s for one. A process needs one pool of threads, and one speed.
2. **An event costs far more than on one machine.** A group of 21 workers spreads each operator over 126 lanes, and [journal 5200](5200-any-thread-takes-any-task.md) found the cost rising from 40 to 59 µs between 12 and 24. The kernel's share, with the tunnels, is over a third of the CPU time that is used.
3. **A stage costs 40 to 50 ms even with 2 ms of work**, and an epoch has twelve or more. Half of the members need 15 ms just to get their records through a hub.
4. **One view stalls its team for seconds.** In every run, an operator that serves `overdue_1` took over 2 s in one stage, and up to 5.9 s. Its view was forked off, and in C and E a worker was lost at that moment. Its log says that the operator could not be interrupted.
5. **Teams that are split off under load start too small.** D's three late teams got five workers for both twins in the first 16 s of the load, and the first minute took under half of what was offered. Twins lasted 30 to 50 s into each overload.
6. **The planner swings.** D moved 13 workers to one group, and 10 of them back two minutes later.

`freshet check` also reported unequal shares in D and E. It allowed a difference of one vnode, where a worker in three teams may have one more in each. The check now allows one for each team, which the counts that it printed meet.
