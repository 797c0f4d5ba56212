# 5440: A kernel's readers stay in their lanes

## The problem
Every lane runs every reader of a kernel on its own small batches, and sends its own partial records. [Journal 5200](5200-any-thread-takes-any-task.md) blamed that for the cost of wide workers, and proposed to divide the readers by views.
**That was built, and it lost.** Its answers were right, but it saved no CPU time unless it ran on one thread, and the kernel's stage took half as long again. [5441](5441-a-small-operator-runs-in-few-lanes.md) has the change that did pay.

## What width costs
These are of `engine_cost` on shares of `--forever` at 500,000 events a second, with 50 epochs of 150,000 events. Five members stand for five workers with one lane, and thirty for the same with six. A lane then gets what it would in a team of 21 at the full rate.
Each is one run on a busy machine.

| CPU-seconds; millions of records in | App events, 5 members | 30 members | Orders, 5 members | 30 members |
| --- | --- | --- | --- | --- |
| Pre-aggregations | 14.3 | 19.9 | 7.4 | 12.1 |
| The kernel | 5.0 | 6.6 | 4.9 | 6.6 |
| Totals and rankings | 9.3; 17 | 12.3; 28 | 5.0; 11 | 6.7; 16 |
| Distinct values | 9.5; 33 | 9.7; 34 | 2.4; 10 | 2.9; 12 |
| All samples of `perf`, with the loading | 61 | 78 | 45 | 60 |

So **six lanes cost a quarter to a third more than one**, which bounds any gain. The difference is spread over hundreds of functions, none of which has a tenth of it. On orders a lane makes about 35 batches in an epoch, most of them replays of under 100 facts.

## What was built
It is in commit 31e1e5d6, and 5faf06ce adds spare lanes and switches.

- A kernel's batches from all lanes went to one pool for the worker. A full pool left the rows to their own lane's readers, so no task waited.
- Batches with the same columns were joined, and the lanes' small dictionaries were translated into one that lasted from epoch to epoch.
- The readers were timed, laid end to end, and cut into equal *parts*, each a task. A part's batches had the other readers' rows marked as of no concern, so no operator changed. A reader that was longer than half a part had its rows divided too.
- *Spare* lanes had no vnodes and only ran parts, so that the state could be in fewer lanes than there are threads.

All digests equalled those of the lanes. The guards of [5120](5120-guards-before-the-engine-changes.md) were not run on it.

## Results
One worker of six threads ran on one core, so that only the work counts. The variants ran at the same time and swapped cores each second, once each. Epochs had 30,000 events.

| CPU-seconds | Orders, first minute | App events, first minute | Orders, after minute five | App events, after minute five |
| --- | --- | --- | --- | --- |
| Six lanes | 13.6 | 16.4 | 14.2 | 25.9 |
| Pooled, in one part | 13.3 | 16.0 | 13.8 | 25.7 |
| Pooled, in three parts | 13.7 | 15.9 | 14.3 | 26.2 |
| Three lanes | 11.6 | 14.1 | 12.4 | 24.4 |
| One lane | 10.1 | 14.4 | 10.1 | 21.4 |

The next two tables are from an idle machine of 32 cores, with one run each. Parts were meant to take 8 ms. Without a pool, the two mechanisms at the end of this entry were off too.

| One worker of six, 50 epochs of 60,000: the kernel's stage in CPU-seconds; seconds on the clock | Orders | App events | Pings |
| --- | --- | --- | --- |
| Six lanes | 6.2; 1.24 | 8.0; 1.62 | 10.9; 2.10 |
| Pooled | 6.8; 1.87 | 8.8; 2.30 | 12.1; 3.20 |
| Pooled, on three lanes and three spare ones | 5.8; 1.78 | 8.7; 2.44 | 12.0; 3.19 |

| `freshet bench --rate max`: thousand events a second; the workers' CPU-seconds | Courier | Orders | Pings |
| --- | --- | --- | --- |
| Four workers of six, first and last in the series | 380; 224 and 427; 205 | 312; 87 and 338; 77 | 816; 145 and 835; 141 |
| Pooled | 389; 222 | 287; 93 | 810; 144 |
| Pooled, with three more lanes that are spare | 397; 221 | 306; 90 | 831; 145 |
| Pooled, on three lanes and three spare ones | 467; 184 | 324; 73 | 826; 134 |
| Three lanes, not pooled | 456; 176 | 304; 61 | 688; 118 |
| One worker of 24, on 16 lanes | 500; 174 | 343; 68 | 843; 122 |
| Pooled | 462; 181 | 217; 75 | 694; 129 |
| Pooled, on eight lanes and eight spare ones | 493; 168 | 252; 66 | 653; 120 |

Courier had 4M events in steps of 80,000, and the shares were cut from 12M, in steps of 200,000. The answers were not checked.

## Why it lost
- **Readers share their terms.** Each part evaluates and codes those again, above all the keys of groups. Up to six parts took a seventh to two fifths more than one in the kernel's stage, which is more than six lanes take.
- **The kernel still makes its batches on every lane**, each with 500 columns. Pooled in one part, the readers' own functions took what one lane's do. But joining the batches, and freeing them on another thread, took most of that gain.
- **The lanes were even already.** Six threads were busy for 82% to 87% of the kernel's stage. A pool puts a barrier and a serial step into it.
- Pooling did send a sixth to a fifth fewer partial records, which made the next stage up to 15% cheaper.

The wrong guess came from the table of members. Part of their difference is in the kernel and on the receiving side, which no division of the readers reaches.

**Three lanes for six threads** save a sixth to a quarter of the CPU time. That raises the rate of a team with seven kernels, and lowers that of a team with one, whose epochs get longer. The teams on 300 cores have one each and leave cores idle, so a worker keeps a lane for each thread.
Spare lanes mended that loss at six threads and not at 24. They also halve the threads of a worker that has spilled.

## Long tasks
In teams of 18 lanes with epochs of 330,000 events, the busiest lane had 1.1 to 1.25 times the mean of the kernel's stage, on five shares. The owners of aggregates were no longer the long tasks: none that a stage waited for took over 5 ms in the mean.
The 300 ms that a cluster's logs put down to `merchant_dishes_1` are most likely the kernel of `order_items`, which is named after its first view. It takes 19 of its stage's 22 ms here, on all lanes alike.

A hot key's facts are dealt to all lanes, and so are those that expire together. So their replays use all lanes. The replay that stays on one lane is that of a *warm* key, which has too few rows in each batch to count as hot.

Journal 5200 left two mechanisms to prove themselves. Both stay.

| Mechanism | The case | With it | Without |
| --- | --- | --- | --- |
| Idle threads help a long kernel | One edit of a key with 1.5% of 20M facts and 12 readers, on six threads of a busy machine: ms on the clock, twice | 118, 99 | 168, 174 |
| A kernel hands over its rows for joins | Orders on four workers of six: thousand events a second, three times in turn | 341, 346, 345 | 279, 297, 335 |
| | Courier, the same | 448, 480, 432 | 457, 447, 417 |
| | Orders on one worker of 24 | 356, 357, 360 | 352, 355, 365 |

The case for handing over is weak. Its two slow runs also took more CPU time, which waiting for a claim does not explain, and equal runs of Courier differed by a tenth.

## What stands in the way
- The joining of a warm key's facts stays on one thread, so help can at most about halve that replay.
- Only readers that share one evaluation among threads could be divided for nothing. A chunk's terms and dictionaries would have to be safe for several threads, and one task would wait for another's term.
- Fewer lanes for a kernel with few facts would save most of the rest. But a lane has a fixed share of the memory, and the lanes of facts that can be retracted follow from their stored places.
