# 5221: What real workers add to the engine's CPU time

## The question
One run on four workers took 92 µs for an event, about twice what `engine_cost` takes. Smaller epochs were the guess.

## The account
Both programs got the same 4M events of plain Courier, with five members, epochs of 20,000 events and a checkpoint about every four. They are commit 6e37a777, sampled by `perf` on a busy machine, once each. Samples are sorted by their symbols.

| µs an event | `engine_cost` | Five workers | The gap |
| --- | ---: | ---: | ---: |
| Operators, state and codecs | 36.0 | 40.0 | 4.0 |
| The allocator, and copies | 5.4 | 6.0 | 0.6 |
| Page faults, in all threads | 1.4 | 1.8 | 0.4 |
| Describing checkpoints | 1.0 | 1.8 | 0.8 |
| Compressing them | | 4.1 | 4.1 |
| The sockets' thread: system calls; TLS; copies; all else | | 1.3; 0.7; 0.8; 1.3 | 4.1 |
| Reading and writing the store | | 0.3 | 0.3 |
| The meter, answers, clocks and the scheduler | 0.8 | 1.1 | 0.3 |
| **All** | **44.6** | **59.2** | **14.6** |

**For equal epochs the factor is 1.33, and not 2.** No single cause has more than 7% of the whole. The operators' share probably comes from caches and cores that five workers share, which we could not count here.

The rest of the factor is in how the cluster runs. 24 workers with default settings on six cores took 30,000 `--forever` events a second for 45 s, at 154 µs each:

| µs an event | |
| --- | ---: |
| The engines' threads, for two twins and epochs of 3,000 events | 117 |
| The sockets' threads: compression; system calls; all else | 9; 7; 19 |
| Spinning to measure a crowded machine, which is partly in the first row | about 8 |

So twins double the cost, and small epochs do the rest: 24 workers without twins took 84 µs for an event in epochs of 18,000, and 43 µs in those of 90,000 on average.

## What closes it
| Change | CPU time | |
| --- | --- | --- |
| Epochs that lengthen under load | −17% | [5220](5220-the-interval-with-the-least-lag.md) |
| A checkpoint every 4 s, and not every second | −7% and −9%, and 30% fewer bytes | Not taken. It costs 20% to 45% more memory, and a crash replays four times as much. |
| mimalloc never returns pages | none | We had guessed that purging caused the page faults. They are first touches of growing state. |
| No copies in the exchange | at most 1.4% | Not built. Eight copies of each byte take 0.8 µs together. |

## Where the idle time goes
This is `scripts/time-table` for 24 workers in six teams on a quiet machine, with plain Courier at full speed and the dealer of 6e37a777.

| % of the members' time | All | The heaviest team | The lightest |
| --- | ---: | ---: | ---: |
| Computing stages | 55 | 69 | 45 |
| Checkpoints, answers and housekeeping | 4 | 5 | 4 |
| Waiting for other members | 10 | 9 | 10 |
| Records on their way | 6 | 5 | 6 |
| No epoch to work on | 24 | 13 | 33 |

Teams of two to seven whole workers can't be even, and all go at the pace of the heaviest. That is the largest loss, and no change to epochs mends it. With no idle time at all, these workers would carry 1.7 times as much.
