# 0032: One payload a level, and nothing for an idle node

**Problem.** With 300 workers an epoch gives each about 1,300 events, against some thousands of nodes in the graph.
Whatever is done for each node, or for each node and peer, would cost more than the events. And each level is a barrier
across the cluster, which costs tens of milliseconds even when it is empty.

**Decisions.**
- An operator is two halves. The sending half has no state, so it can run for a later epoch while an earlier one is still
  on its way. The receiving half gets all of an epoch's records at once, in no order, so order can't reach an answer.
- Records are encoded rows, not Arrow frames. Of 1,300 events cut 300 ways, a frame would hold four rows.
- All records for one level and rank share one buffer. Those for a deeper level wait at the sender.
- Batches are pushed depth first, and only a node with input is touched. Nodes that must run without input say so.
- Whoever reads a view is wired to the input of its sink. That saves a level for each view in a chain, at the price of
  changes that are not netted. Tidewater has six barriers.
- An epoch without input ends at level 0, if that follows from the log alone. So an operator can't ask to be woken at a
  time of its own choosing: its peers would not know.
- Threads are *lanes*: whole engines over a share of the worker's vnodes, which meet only in the payloads. Nothing is
  locked, and a checkpoint does not depend on the number of threads. But each lane reads all of the worker's records to
  find its own, and a worker with few vnodes divides them unevenly.

## What it costs
The engine alone, with ten events an epoch, in microseconds for each member and epoch. One run each, on a shared machine
(`cargo run --release -p freshet-dataflow --example tidewater -- --epoch-events 10`).

| views | members | all seven levels |
| --- | --- | --- |
| 27 | 300 | 53 |
| 27 | 1,000 | 69 |
| 1,200 | 4 | 347 |
| 10,020 | 4 | 764 |

With the full 400,000 events an epoch and 300 members in one thread, and so with cold caches, it was 4 ms.

Two workers of three threads cost the same as four of one, within the noise: 590,000 and 593,000 events a CPU-second
over all processes, in one run each (of 10M and 20M events) at a load of 80 to 90.

## Tried
Payloads first had no lengths, so a level began by reading every record into a list for its node. With a length before
each node's run (`eabbb80`), records are read just before they are received, into one buffer: 1.1%, 3.3% and 2.7% more
events a CPU-second on three seeds. Sorting those records by vnode, to visit each shard once, lost 0.5%, 2.5% and 3.2%,
and was not landed.

Lanes were first run on threads started for each level. A pool took two workers of three threads, at 200,000 events a
second for 12 s, from 11.3, 11.2 and 11.0 CPU-seconds to 9.7, 8.8 and 10.1, each pair run side by side.

We expected the levels to be an idle epoch's largest cost. It was the meter, which walked every vertex. With its numbers
kept dense, a reading and a live question together take 264 us instead of 444 for 1,200 views. An idle worker with those
views uses 1.0% to 1.2% of a core and 60 MB.
