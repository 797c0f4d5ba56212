# 3020: A short epoch's facts go to few workers, and an aggregate to few vnodes

## The problem

On 16 members with epochs of 5,000 events, a Courier event cost 160 to 200 µs, against 37 on four members with epochs of 50,000. Each member made 800 passes and 2,200 evaluations of terms for its 312 events.
Rows that are so few do not combine either, so an event made 40 partial records and not 13.

All figures are single runs of `engine_cost`, without link-time optimization, on a machine so busy that equal runs differed by up to a quarter. The operators that had not changed served as a control. The digests were equal in every comparison.

## The options

| 16 members, epochs of 5,000; each row includes those above | µs an event | pre-aggregations | joins, as a control |
| --- | --- | --- | --- |
| at the start | 159 | 53 | 12.7 |
| make each pass cheaper ([3022](3022-what-is-left-in-an-aggregate.md)) | 180 | 58 | 13.7 |
| at most 16 times an aggregate's least vnodes | 168 | 53 | 12.6 |
| a thread caches 256 small blocks of each size, and not 16 | 164 | 51 | 11.6 |
| **pool a kernel's new facts, 1,024 to a member** | **116** | **33** | 10.5 |

**Making the passes cheaper gained next to nothing, and making fewer gained a quarter.** With a core for each member, an epoch would also compute for 54 ms and not 70, since no member runs all nine kernels any more.

## The design

- A worker's share of an epoch says how many rows each table has in all shares. So all senders agree on how many workers a kernel needs, without a message.
- Those workers own the vnodes from a start that differs for each kernel. The start changes every 256 epochs, so stored facts spread over all workers in the end.
  The first version took adjacent ranks, and would have given a whole pool to a slow worker that had been relieved of its vnodes.
- Rows that are costly for some view are not pooled, and a wide row counts once for each KiB.
- Appended facts could be anywhere already, so no state depends on this.

On 75 members with epochs of 150,000 events, pools of 1,024 rows took 18% off the kernel's stage. But the pools of different kernels overlapped, and its busiest member went from 60 ms to 77. The pools were therefore halved, to 512 rows.
That gave back about a quarter of the gain on 16 members. The run on 75 was too noisy to show whether it helped.
In the end, two builds that shared one core took 178 and 128 µs an event on 16 members. The second also had that day's changes to joins, checkpoints and the kernel.

## Placement

A DISTINCT over sessions had a shard on each of the 4,096 vnodes, most of a few kilobytes. With the limit, the DISTINCTs' state fell from 108 bytes an event to 88 after 2M events, and their time on 16 members by about 15%.
The price is that a huge aggregate among hundreds of small ones uses a few dozen workers at most. A view's own rows still spread over all vnodes.

The balance was measured with 215 views over pings and app events, as one team, in epochs of 250,000 events:

| vnodes that a table's aggregates share | members | µs an event | the owners' stage: busiest/mean | its busiest, ms | the whole epoch, ms |
| --- | --- | --- | --- | --- | --- |
| **512** | 75 | 12.4 | 4.4 | 16 | 99 |
| 4,096 | 75 | 13.5 | 2.4 | 11 | 86 |
| **512** | 300 | 20.8 | 7.9 | 8 | 103 |
| 4,096 | 300 | 21.4 | 16 (one slow call) | 25 | 100 |

The busiest owner would need 13% of a core at 2M events a second. So 512 was kept. The planner's numbers are stored with each aggregate, and can change without a new format. Only `Partitioner` can't.

One owner was far busier than that: a percentile with few groups filed each worker's values one by one. Netting them first took it from 26 ms of an epoch of 150,000 events to 5.

## Open questions

- Facts that may be retracted have fixed shards, so every member still runs the 325 readers of the orders. That is now the largest cost of a short epoch.
- An edit of a dimension, or a tick of a window, still reaches every member that has ever stored such facts.
- Pools are placed by a hash. Laying them end to end would keep them from overlapping.
- A percentile of values that never repeat is still filed by one thread.
- Nothing here was run on 24 real workers.
