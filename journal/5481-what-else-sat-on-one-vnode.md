# 5481: What else sat on one vnode, or cost as much as its state

## How we looked

All of Courier's 1,200 views ran in `engine_cost` on 32 members, planned for 300 threads, in epochs of 300 ms. Each operator's time on its busiest member was scaled to 2M events a second.
Every run was made twice, and each step counts with the lesser of its two times, since a busy machine adds 5 ms at random and scaling multiplies that.
There was one pair in the steady state at 20,000 events a second, and one with other views at 150,000 in seconds 20 to 29. What stood out then ran at 2M itself, with only its own tables.

Scaling overstates whatever is bounded, such as a heap's netting or the rows that a ranking shows. Apart from the kernels and their readers, three operators were left that follow the rate on one vnode, or the state in each epoch.

## An `ntile` without partitions

`spend_deciles_1` took 129 ms at the mean in the slow epochs on 300 cores, all on one vnode. A row's tile depends on all rows before it.

| Option | Verdict |
| --- | --- |
| A quicker tree | A change takes 1 µs, mostly in cache misses. It might be halved, and would still follow the rate. |
| Count ranges in one stage, and hand out their offsets in the next | Two more stages, at 40 ms each on many machines. |
| **Senders tell all lanes what each range has gained** | Built. Each lane adds up the offsets itself, in the stage that brings the rows. |

The ranges are fixed, with 32 between a number and its double. So nothing is ever rebalanced, but numbers within 3% of each other stay on one vnode, and so do times and texts. A pool of under 32 threads keeps the one vnode, since every lane is called for every change.

With orders at 2M events a second on 24 members, its busiest member went from 12 ms an epoch to 1 ms, and its longest step from 21 ms to 1. All members together took 13 and 15 ms.

## A ranking by the latest time

In `ORDER BY max(at) DESC LIMIT 10` every changed group passes the old bound. Each lane emitted up to 1,024 of them, tightened its bound, and retracted nearly all. So the one top-N got two rows for each change, and more with more lanes.
A lane now tightens its bound first, with the changed groups as candidates. For app events at 500,000 events a second on 126 members, `adhoc_74` passed on 87,000 rows in place of 686,000, and its top-N took 4.7 ms an epoch in place of 12.8.
All 71 rankings of that share passed on a third fewer rows.

## A window and its halves that read the time from one row

`city_momentum_1` joins a view of `now()`, filters by it, and compares with it in its aggregates. The planner marks such comparisons only above a join without a condition, so each tick retracted and added the whole window.
The condition now gets a semi join of its own first. A comparison and its opposite share one mark, which saves a stage and half of the rows.

| The view's own operators at 2M events a second, ms an epoch | Epochs of 300 ms | Of 100 ms |
| --- | ---: | ---: |
| before | 32 | 25 |
| after | 17 | 8 |

The window is only 28 s long here, and the cost before was in proportion to it. In another run, where the window became a lookup of a kernel, that took 10 ms more and the gain at 300 ms was nil.

All 1,200 views gave the digests that they did before these changes and those of [5480](5480-no-step-as-large-as-the-state.md).

## What is left

| Operator | At 2M events a second | Why it stays |
| --- | --- | --- |
| A percentile of one busy group, as in `release_health_1` | 5 ms an epoch, and 9 at most | Senders net equal values. With values that never repeat it would take about 0.5 µs for each, on one vnode. Ranges would need a sum for each group and range. |
| The top-N after a ranking | up to 5 ms | It follows the lanes, and not the rate. |
| A `min` or `max` of one busy group whose values never repeat | 23 to 51 ms an epoch for 400,000 values a second | Its sweep is on the group's vnode. |
| The join of `slower_than_city_1` | 140 ms, over all lanes | Each city's new average probes 1,024 vnodes. That follows neither the rate nor the state. |
| `city_momentum_1` in plain Courier | not measured | Its clock is a table, which may have several rows. |
