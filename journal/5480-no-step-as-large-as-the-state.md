# 5480: No step as large as the state

## The problem

In every run on 300 cores, the top-N of Courier's `overdue_1` took 2 to 6 s in one stage and came to no interruption point. Its view was forked off, and a worker exited.
We had guessed that the filter on `now()` was the cause. It was not. `engine_cost` showed the same stalls with 90 s of orders at 2M events a second, and worse ones in `zone_queue_7`, which has no `now()`. There were three causes.

1. **The view had no shortlist.** Over 32 top-Ns read `orders`, and so many were taken to spread by themselves. Forty of them are panels of one zone or customer, and this one takes all late orders, on one vnode.
2. **Its heap netted all its pages at once.** A large heap files its changes singly, so that it never has to. But a top-N without a shortlist gets pages, and those were exempt. They were netted whenever they had grown three to five times.
3. **Neither the netting nor its check had an interruption point.**

The heap of a `min` or `max` of numbers had the second fault too. Courier hides it, since its times have only 19,200 values in five minutes. With times in microseconds, one group of a large window has hundreds of millions.

## What was built

- **A top-N without partitions keeps its shortlist** until its source has 32 top-Ns for each unit of the pool's width, which is 512 on 300 cores.
- **A heap of over 1 MiB is swept** in slices of 128 KiB, by two bytes for each that is filed. The sweep only reads until it finds that a quarter of a slice is retractions, or that the values of its round repeat.
- **A heap of rows then files singly**, also what comes in pages, and the sweep does the same with the older pages.
- **A heap of ranks nets each slice and files it again in order**, since single ranks would take ten times the room. What overlaps the next slice is carried into it. So pages in order of time are sorted once, and scattered ones are merged in a few passes.
- **A step of a backfill may have as many rows as add no more to a checkpoint's memory than its fixed part.** That part is found by a line through the last two checkpoints, as that of a step's time is. A step at most doubles, and producers' rows are admitted as before.

## What failed

| Attempt | Why it went |
| --- | --- |
| A shortlist for every top-N of a large pool, also with partitions | That of `customer_history` is partitioned by customer, and passed on all of its rows for 90 ms an epoch. |
| `e188f620`: shortlists in small pools too, by counting panels apart, and large heaps that file singly or sort whether or not they have waste | The BI mix lost 10%. Its rows are seldom retracted, so its top-Ns took twice the time and its aggregates half as much again. It is now level. |
| Looking for repeats within each slice | A test showed that values which outnumber a slice then repeat without bound. The sweep now carries a sample of 32 through its round. |
| Merging the pages of rows as those of ranks are | Scattered rows were each sorted about four times, which is no cheaper than filing singly. And when the input stopped, the waste outlived the rows, and the last refill read all 14 MB of it. |

A heap of ranks still has that last step, once, if all of a large group's scattered values leave. It can be interrupted.

## Results

These are the longest steps on one of 12 members, in ms, in epochs of 300 ms from second 60 to 90 of orders at 2M events a second. Each is one run on a busy machine, and the digests were equal. Before, they grew with the state.

| Top-N | Before | After, planned for 12 threads | For 300, with a shortlist on 64 vnodes |
| --- | ---: | ---: | ---: |
| `overdue_1` | 237 | 7 | 16 |
| `zone_queue_7` | 442 | 17 | 19 |
| `zone_queue_1` | 72 | 7 | 10 |

The last column's are from when its heaps, five to a member, become large. At the mean its busiest member takes 1, 3 and 1 ms, where one vnode takes 3, 11 and 3.

For ranks, one `max` got 400,000 new values a second that never repeat, in a window of 20 s. These are its ms in an epoch, from one run of 80 s.

| Values | Before: mean; longest | After |
| --- | ---: | ---: |
| in order of time | 38; 3,448 | 23; 90 |
| scattered | 34; 3,646 | 51; 160 |

The case `forked_backfill_of_ranks_is_quadratic` took 33 CPU-seconds when its view was forked off, which includes the attempt before the fork, and 15 when it was not. A later run gave 42 and 14, and a script like the case took 52 on a busier machine. **That is at the case's limit of three times, so it stays a known issue.** We did not find what the fork still wastes.
