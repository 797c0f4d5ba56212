# Any thread takes any task

## The problem
A worker of eight threads carried half of what eight workers of one did. Each thread was a *lane* with `vnode % threads`, its own state and its own circuit. All lanes joined after each of 14 stages, and every save, answer and reading of the meter stopped them all.

These runs are of 6e37a777 on ten cores of a busy machine, at `--rate max`, one run each.

| Thousand events a second; cores used | Eight workers of one | One worker of eight | One worker of one |
| --- | --- | --- | --- |
| Courier, 2M events | 140; 7.4 | 72; 4.0 | |
| Its share of orders | 92; 6.6 | 43; 2.7 | 25; 1.2 |

`engine_cost` showed both kinds of loss, for epochs of 40,000 Courier events. Its members stand for lanes.

| Members | Courier: CPU-seconds; the stages' busiest over their mean | Orders |
| --- | --- | --- |
| 1 | 33 | 5.5 |
| 8 | 41; 1.37 | 8.6; 1.50 |
| 24 | 57; 1.89 | 11.6; 2.08 |

So at 24 lanes half of the time went into barriers, and half of the rest into work that one lane would not do. On orders, pre-aggregations grew 3.3 times from 1 to 24, kernels 2.2 times, and owners of groups 1.6 times.
The longest single operators were a kernel with its readers. The next stage had over a thousand independent operators.

## The designs
| Design | Verdict |
| --- | --- |
| More lanes than threads, each taken as a whole | Not built. It multiplies the waste above. |
| One state for the worker, with each node divided as far as it needs | Not built. Sorted runs and sections are by vnode across all nodes, and their caches are for one thread. It remains the way to give each operator its own width. |
| Whole lanes as tasks, without barriers | Built, as a switch in a578d122. It idles a quarter to two fifths of the cores. |
| One job for all stages that can run, with a join after each | Not built. By the stages' times it would have used 55% to 75% of the cores on orders. |
| **Tasks by lane and operator, of all open stages** | Chosen. Several threads work in one lane, so there can be fewer lanes than threads. |

- A task *claims* the vertices that it runs, and the board starts no two that overlap. So no task waits once it has begun. Each vertex is in a cell that panics at a second borrow, so a wrong claim is loud.
- It *borrows* its node's tables from the lane's `State`. Nodes have only the vnodes' sizes in common, which each borrower counts in a column of its own. No operator changed.
- It runs on a copy of the epoch's `Flight`, which is added back afterwards. To fuel, errors and blame, a morsel is like one more lane. Threads that start at once each see the lane's whole fuel, so a stage may pass it by one fuel for each thread.
- Rayon gives the threads and their sleep. It has neither priorities nor exclusion, so the board is ours, in 100 lines.
- Payloads are sorted by lane once, in parallel. A worker's records for itself are no longer joined, and never leave the engine.
- The worker starts stages through a handle, and not as jobs. A job would wait for the meter, which waits for the longest task.
- With one thread there is no pool, and the caller runs the tasks in order. So a seed is still one run in the simulator. Tests run several lanes in that way, and draw the order.

## What each change gained
These are of a578d122 on an idle machine of 32 cores, at `--rate max`, one run each, with answers unchecked. Courier had 6M events in steps of 80,000. The share of orders was cut from 16M, in steps of 200,000.

| Thousand events a second; µs an event | Courier | Orders |
| --- | --- | --- |
| 24 workers of one thread | 213; 80 | 278; 67 |
| One of 24, with whole lanes as tasks | 348; 52 | 244; 60 |
| One of 24, with morsels, on 24 lanes | 403; 59 | 359; 56 |
| The same on 12 lanes | 550; 40 | 304; 47 |
| The same on 8 lanes | 532; 39 | 266; 42 |
| On 12 lanes, without second sending halves | | 279; 51 |
| Four of six, on six lanes each | 424; 54 | 322; 59 |
| The same without spare threads | 394; 57 | 308; 62 |
| The same on three lanes each | 463; 45 | 284; 50 |
| 24 workers of one, each with a pool and a spare thread | 240; 81 | 278; 70 |

Courier has seven kernels, which fill the threads however few the lanes are. Orders has one, and its calls are the epoch's critical path.
So the first eight threads get a lane each, and further ones half a lane. That is a compromise, which a width for each operator would end.

Workers of one thread were left without a pool. It gained 13% on Courier, but they then took 19.1 cores in place of 16.6. On many machines it may pay more, since it ends the queueing behind long stages that journal 5190 found.

## Where the time went
| Share of the threads' time | Operators | Sorting, opening, closing | Saves, meter | Idle for claims | Idle with no task | Idle with no stage |
| --- | --- | --- | --- | --- | --- | --- |
| Courier, one of 24 on 24 lanes | 85% | 3% | 7% | 1% | 1% | 0% |
| Courier, on 12 lanes | 85% | 3% | 3% | 5% | 1% | 0% |
| Courier, four of six | 79% | 3% | 5% | 0% | 3% | 9% |
| Orders, one of 24 on 24 lanes | 77% | 3% | 4% | 4% | 3% | 0% |
| Orders, on 12 lanes | 53% | 2% | 2% | 24% | 10% | 1% |
| Orders, four of six | 69% | 3% | 4% | 5% | 6% | 13% |

*No stage* is waiting for other workers or for input. The benchmark keeps only three steps under way, so on orders an epoch's latency bounds the rate.

## Wrong guesses and faults
- `vnode % threads` put all of a kernel's retractable facts on one thread, since their homes lie at a stride of 16. We took that for the whole of the loss on orders. Mending it alone changed nothing that a busy machine could show. The lane is now `vnode * 767 % 4096` scaled to the lanes, which a search found to be even for every stride that is a power of two.
- We thought that claims would seldom collide. But a kernel claims the sending half of every aggregate that it feeds, and those receive the epoch before at that very time. So most operators have a second instance, which only sends. A join can't, since its halves share its hot keys. Its receiving half, three stages deeper, waited 50 to 70 ms for the next epoch's kernel. A kernel now hands its rows for joins to a task of their own.
- A divided backfill's next round and the next epoch could both need the engine's own thread. The worker asserted that only one would, and panicked in the promise check `large_epochs`.
- With stages beside the jobs, a stuck engine's thread no longer stopped the CPU time by which it is found. So no stage starts beside a job that is over half a second old.

## The result
Each figure is one run on an idle machine of 32 cores, with new seeds and the same sizes as above. The old and the new build took turns. The new one is 7c3684f5, which is 712d7af6 with a trace of its tasks, and so has that day's cheaper kernels and state too.

| Thousand events a second | Courier | Times the old | Orders | Times the old |
| --- | --- | --- | --- | --- |
| 8af3d21d, 24 workers of one thread | 192, 220, 217 | | 259, 254, 254 | |
| 24 workers of one thread | 269 | 1.2 | 274 | 1.1 |
| One worker of 24, on 16 lanes | 517, 506, 494 | 2.3 | 332, 325, 322 | 1.3 |
| Four workers of six | 417, 433, 400 | 1.9 | 316, 322, 311 | 1.2 |

- The aim was twice the old rate. **It is met only by one worker of 24 on Courier.** These runs did not check their answers.
- Four workers of six took `--forever` at 160,000 events a second for one minute, with 3,200 subscribers. The p99 was 541 ms, they used 13.2 cores, and 6 of 6 sampled views were right. Facts begin to leave only in the sixth minute, so that does not show the steady state.
- One worker of 16 threads took 8.5M of Tidewater's events a second, against 4.9M (one run each). At 20 events a second on eight threads, the median and p99 freshness were 62 and 65 ms, against 62 and 66.

| Share of the threads' time | Operators | Sorting, opening, closing | Saves, meter | Idle for claims | Idle with no task | Idle with no stage |
| --- | --- | --- | --- | --- | --- | --- |
| Courier, one of 24 | 86% | 4% | 4% | 2% | 1% | 0% |
| Courier, four of six | 81% | 4% | 4% | 1% | 2% | 7% |
| Orders, one of 24 | 63% | 3% | 3% | 14% | 7% | 0% |
| Orders, four of six | 64% | 3% | 4% | 6% | 7% | 13% |

**Two later changes showed no gain.** On orders with 24 threads, the rate was 329,000 without handing a kernel's rows for joins to other tasks, and 325,000 without idle threads helping a long kernel. With both it was 322,000 to 332,000.
The help is meant for a replay that is far longer on one lane than on the others, which this run lacks. The handing is meant for an older epoch's latency. Neither case has been timed, so each should prove itself there or go.
Pooling few facts on few lanes, and judging a hot key by lanes, were not timed by themselves.

## What stands in the way
- **Courier is bound by work, and no longer by waiting.** An event costs 40 µs on 12 lanes, 44 on 16 and 54 to 59 on 24. Four workers of six have 24. Most of the difference is in the kernels' stage, since every lane runs every reader.
- **Orders is bound by its one kernel.** Its longest call takes 35 ms of an epoch's 66, and the next epoch's facts wait for it, since the two share their tables. At 53 µs an event, even 24 busy cores would carry only 1.8 times the old rate.
- Both need a kernel's readers divided by views, and each operator spread over only as many lanes as its cost needs.
- New facts still go to workers by their vnodes, and not by who has time. A hub is not divided. A checkpoint is compressed on one thread.
