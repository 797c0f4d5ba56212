# 5190: Where the time goes on 300 cores

## The question
Courier's `--forever` form has never run on many machines. When 300 cores of workers are offered 2M events a second, for 40,000 subscribers and with default settings, how much do they take, and what do they do with their time?

One machine can't say. It has no network, no store that is far away and no machines of uneven speed, and its teams have at most 24 members.

## The runs
The build is `f2f21c0e`, which is `6e37a777` with the traces, and has no link-time optimization. `scripts/full-run` ran it with seed 7301, and `scripts/time-table` made the figures from ten seconds of each minute.
There were 50 machines of 7 cores for the workers, six gateways and one coordinator. The store was SeaweedFS 4.18 on 17 machines. All were virtual, with a round trip of 3 ms through tunnels that use their own cores.
**Each run was made once, and its views were not compared with DuckDB's**, since most events were never sent. `freshet check` ran beside both and found no wrong row. In run A, four of its batches were still unacknowledged when it gave up.

- **Run A** had 300 workers of one thread, for 390 s. The store's disks were full from 372 s on, which lowers the rate of its last minute.
- **Run B** had 50 workers of six threads, for 130 s. The store had not yet freed A's room, and refused checkpoints before the load began. That ended B's twins.

## The table
| | A, minutes 2 and 3, with twins | A, minutes 5 and 6, without | B, minutes 1 and 2, without |
| --- | --- | --- | --- |
| **Events taken in a second, of 2M** | **980,000** | **190,000** | **780,000** |
| The limit, at the engine's 88 µs an event | 3.4M, or 1.7M with twins | 3.4M | 3.4M |
| The limit of the hardware, at the roofline's 9 µs | 33M | 33M | 33M |
| Times as long as those two limits allow | 3.5 and 34 | 18 and 170 | 4.4 and 42 |
| **An epoch of the app events' team, in ms** | 33 members | 88 members | 7 members |
| From one epoch to the next | 304 | 401 | 284 |
| Writing its log entry; reading its input | 62; 27 | 63; 21 | 71; 24 |
| Its 13 stages summed, until half had finished each | 451 | 321 | 272 |
| until 90% had | 820 | 604 | 428 |
| until the last had | 1,449 | 1,176 | 686 |
| The mean member's own work in those | 156 | 72 | 86 |
| The whole epoch: typical; slowest 1% | 1,469; 2,886 | 848; 4,091 | 1,043; 5,319 |
| **All members' time, in %** | | | |
| Computing stages | 36 | 13 | 21 |
| Checkpoints, loading and housekeeping | 4 | 3 | 6 |
| Reading the store | 3 | 4 | 4 |
| Records on their way | 14 | 13 | 11 |
| Waiting for the first 90% of a stage | 8 | 8 | 7 |
| Waiting for its last tenth | 17 | 19 | 9 |
| Waiting within divided epochs | 1 | 2 | 9 |
| Waiting for an epoch, which another team held back | 17 | 37 | 32 |
| **Why a stage's last member was late, in %** | | | |
| It was busy with another epoch | 64 | 53 | 64 |
| It was busy with answers, a checkpoint or housekeeping | 8 | 13 | 8 |
| Its input came late | 11 | 15 | 14 |
| Its process did not get to run | 10 | 9 | 2 |
| It had more work in that stage | 5 | 8 | 9 |
| Its machine took more CPU time in every stage | 1 | 1 | 1 |
| **The median machine, in % of its cores** | | | |
| User; kernel; disk; idle | 31; 13; 0; 50 | 19; 10; 0; 65 | 10; 7; 0; 77 |
| Stolen, and on the worst machine | 4, 23 | 4, 25 | 5, 25 |
| Sent, in MB a second | 52 | 27 | 21 |
| The five worst machines' share of all lateness | 42 | 44 | 40 |

The limits are 300 cores divided by the cost of a steady event, as measured and as counted for the roofline on `8af3d21d`. A young run's events cost less, and B's took 56 µs in all. The rates are from the status, in A over the first three minutes of the load and over its last three.
B's members count as computing while any of their six threads does. Its subscribers' freshness was 63 s at the median and 106 s at the 99th percentile, most of it the time for which producers were held back. A's benchmark did not finish, so it has no such figure.

Clocks differed by up to 80 ms, and are aligned by the quickest messages between each two machines. A first alignment used only each stage's last two members. It missed a machine whose clock was ahead, since nobody else was ever last there, and gave negative times. The bytes sent were counted on three stacked interfaces, and are divided by three here.

## What it says
**The machines mostly waited, so the way in which they coordinate must change.** A member of the slowest team worked for a ninth of the time that an epoch's stages took.

1. **A short stage waits behind a long one.** Stages 9 to 12 have 1 ms of work and took 64 to 77 ms each. Among 30 members, one is always inside a long job of another epoch, and a job can't be interrupted. We had expected the tail to be uneven work within the stage, which is only a twentieth of it. The two have one root, though: the long jobs were mostly kernels' replays on one vnode, of up to 1.5 s.
2. **More members make a team slower.** The dealer gave the app events' team 88 and then 118 workers. They were a quarter busy at most, and every other team waited for them.
3. **The controllers cause the collapse.** A had 127 generations without any fault of ours. Its twins lasted four minutes while half of the load was refused, and `workers_needed` fell to 26 as less was admitted. In B, idle workers were judged two to four times slow and taken back 5 s later, at 2.5 to 3.3 s for each new generation.
4. **Overload is taken for a costly view.** `overdue_1`, a ranking on one vnode, was forked off in minute 2. All views of the order items' kernel followed in minute 5. That replay reached no interruption point, so its workers started afresh.
5. **A wrote 276 GiB for 261M events**, and filled the store.
