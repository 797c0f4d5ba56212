# 0320: Small batches of facts are pooled, and large replays are dealt round

It amends [0170](0170-star-joins.md), in which a fact was always joined by the worker that had read or replayed it.

## Too few rows on each worker
**Problem.** The same 600,000 Courier events, in epochs of 60,000, cost the engine 34 µs each with 4 members, 67 with 64 and 139 with 300. Pre-aggregation
grew the most, from 4.9 s to 28 s. Every worker replays a few facts of every star in every epoch, and then runs all of that star's readers for them.
The largest star's 327 readers took 1.7 ms on each member in each epoch, for 77 rows on average.

**Options.**
- *Combine partial aggregates in the relays.* It would shrink the records, but every worker would still run every reader, and that was the larger cost. Not built.
- *Give each star a fixed set of workers.* That needs to know what each star costs, and a new placement whenever that changes. Not built.
- *Let each sender choose.* A fact waits one stage for the dimensions' responses anyway, so it can travel meanwhile, and any worker can join it. A sender with a small
  batch picks one worker from a group of up to 16 neighbours, by the epoch and the star. Senders need not agree for the answer to be right, only for the saving. We chose this.

| 300 members in one thread, one run each on a shared machine | CPU-seconds | the stages' slowest members, ms an epoch |
| --- | --- | --- |
| not pooled | 79 | 177 |
| pooled up to 256 rows (chosen) | 65 | 137 |
| pooled up to 1,024 rows | 61 | 133 |

The changes of every view had the same digest. We took the smaller limit because it can load one worker of a small cluster less unevenly.

**What is left.** The rest of the cost is spread evenly. An aggregate's groups are placed by their keys, so with 300 workers each call of an operator
gets one or two records, and pays for its batches and its cache misses all the same.

## Too many rows on one worker
**Problem.** On 300 real workers at 400,000 events a second, the same two or three workers were in most critical paths, with 200 to 350 ms in the stages of a star.
A key's facts go to its owner until it is found to be hot and all workers have heard so, which takes about ten epochs. We had thought those few facts would soon not
matter. But three seconds of a key's facts are as many as any other worker gets in fifteen minutes, when they are shared among 300. In one run such a worker needed more than
the limit of 2 s for an epoch, and 127 views were stopped.

**Options.** *Moving those facts* would need an operator to send its state to itself across a checkpoint. *Moving the vnode* only moves the trouble, although placement by load
tried it. So the worker still reads its facts, but it joins only the first 8,192 of an epoch, and each further 8,192 go to the next worker. If all workers replay equally much,
all shift their rows alike, and the load stays even. Clusters of under 16 workers do not do this.

**What it gave.** In the next run no view was stopped, and the stages of the joins no longer had a regular slowest worker. Reading the facts is still serial: one worker
spent 150 to 300 ms on it in ten of the slow epochs. The runs differed in their rate and in other changes, so we have no clean comparison.

## One top-N behind 170 workers
Each worker with a share of a ranking passes its own first rows to the one top-N. A ranking of unknown size was spread over 256 vnodes, which in a small cluster are a few
workers and here were about 170. One top-N got 31,000 changes an epoch, and now and then took 400 to 1,000 ms. Such rankings now get 48 vnodes. That operator was in no
later critical path. The engine alone showed no change in total cost (74 s against 73).
