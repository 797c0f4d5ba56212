# 3022: Owners keep their layout, since the time of an aggregate is elsewhere

## The problem

Over 4M events, aggregates took 19 of Courier's 43 µs an event and 217 of its 594 bytes. The plan was the prototype's: packed groups that change in place, columnar messages, and DISTINCT pairs at the vnode of their value.
A profile with call stacks came first. An event makes 88 passes through a view and 13 records.

| share of all samples | |
| --- | --- |
| senders: evaluating terms and coding their values | 7% |
| senders: filters, groups, sums and writing records | 12% |
| senders: handing the records on | 2.6% |
| owners: finishing rows, pruning, and encoding the rows again | 5.4% |
| owners: minimums, maximums and percentiles | 3.9% |
| **owners: reading records, probing, adding and the journal** | **5%** |
| DISTINCT's owners | 5.4% |

Packed groups could win a part of the bold row. They would need a new kind of table, and the old one beside it for format 2. So they were **not built**, and neither were columnar messages.
Pairs by value pay only if views share them, and views over a retention that are created one by one can't. They were not built either.

## What was done, and what it gained

These are single runs of `engine_cost` on a machine with a load of 70 to 300 on 32 cores. Shares of samples were steadier than times.

| change | gain |
| --- | --- |
| Records go to the outbox without a batch, a timer or a flush, and a dictionary has each value's entropy | 2.6% → 1.4%, and 4.3% → 2.5% with short epochs |
| Inputs are taken apart once for a chunk, plain columns run no program, conditions are tested on a dictionary and not on its rows, and a window's bound is compared as an integer | 5.7% → 5.2% with short epochs |
| Integers and short texts are hashed without being encoded | none that showed |
| Sums of one scale need no allocation, and overflow is looked for only after a large sum; quicker `CASE` and small plain `numeric`s | within the noise |
| [Ranks for minimums](3021-minimums-keep-ranks.md) | 30 bytes an event |
| [Pooled facts and fewer vnodes](3020-a-short-epochs-facts-go-to-few-workers.md) | a quarter of a short epoch's time, and 20 bytes an event |
| Groups numbered in 32 bits, and payloads allocated by their first record | none that showed |
| Padding a group so that it stays in place (7e7c8329) | none; it was removed |
| Keeping mimalloc from returning memory | none; the 3 to 8% in page faults is memory that is touched for the first time |

With new seeds for events and views, over 4M events on four members, ed9770cb and this work compare as follows. The digests were equal. The last row includes that day's changes to joins and checkpoints.

| µs; bytes an event | before | after |
| --- | --- | --- |
| pre-aggregations, which now include the sending | 7.95 | 7.02 |
| owners of groups | 5.10; 123 | 3.66; 100 |
| owners of DISTINCTs | 2.99; 138 | 2.04; 124 |
| the kernel, which had not changed | 10.3 | 9.3 |
| all | 38.1; 640 | 30.1; 588 |

**Against the control, aggregates became about an eighth cheaper and a seventh smaller. The aim was a half.**

In pairs of runs that shared a core, the BI mix went from 11.4 µs an event to 8.8, and Tidewater from 0.88 to 0.72. Most of that came from checkpoints and joins. The BI mix is far from its target of a third.

## The roofline

A record costs its owner 0.33 µs, where two overlapped cache misses would take 0.02. A row's pass through a view costs about 70 ns with its terms and its share of a record, and the prototype's took 35 with its owner's work.
No function of the aggregates has more than 1.5% of the samples.

## Open questions

- A DISTINCT's block takes 50 bytes, of which the value has 11. Numbering a vnode's groups would save about 15, and wider blocks for sparse integers might save as much. They are the largest state that Courier has.
- A changed group is decoded into Arrow and encoded again, twice if it is ranked. That is 3 to 5% of the time.
- Each thread of a ranking shows about twice the rows that are wanted. A bound that all threads shared would cut what the top-Ns get severalfold.
