# 0112: What the BI mix costs, and why it still misses its aim

**Problem.** It made 88,000 to 104,000 events a CPU-second where 125,000 are wanted, and of 64 workers the busiest had 2.12
times the mean.

## Where the time went
The engine alone, 8M events, 4 members, each vertex timed, on a shared machine; of 100 CPU-seconds at `bafd6a2`:

| pre-aggregation | rankings | joins | saves | DISTINCT | minimums | top-Ns |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 22 | 14 | 9 | 8 | 6 | 4 |

We had blamed the joins' wide rows, and they are a seventh. No line of ours is above 5%. The views ask for about 14
records and 470 bytes of checkpoint an event, and a byte costs wherever it goes: a payload, a table, a journal, a section,
lz4, and a page that the kernel has to clear.

## What was gained
[Leagues](0110-leagues.md), [packed pages](0111-packed-pages.md), text coded a word at a time, and buffers sized as the last were.
Whole clusters of 4 workers, 20M events, the two commits in turn on a machine that ran nothing else but two more such
clusters. It was a slow one: the standard mix had made 1.4M to 1.9M on others.

| | `bafd6a2` | `dbf41ff` |
| --- | --- | --- |
| BI, events a CPU-second | 57,600, 66,400, 64,900 | 78,600, 63,700, 75,600 |
| its state, GiB | 10.7, 12.0, 10.7 | 8.2, 8.1, 8.1 |
| its workers' peak, GiB | 15.0, 16.5, 15.8 | 11.0, 10.8, 10.9 |
| written to the store, GiB | 6.7, 7.0, 6.9 | 6.3, 6.7, 6.2 |
| standard, events a CPU-second | 0.92M, 1.37M, 1.09M | 1.26M, 1.14M, 1.14M |

In the second pair the new commit was the slower, while the host kept it waiting. The later commit has others' changes too,
among them more frequent checkpoints. With `f242baa`, side by side on a shared machine (2 workers, 5M events, three seeds):
52,000, 56,500 and 59,300 became 61,700, 70,300 and 73,700, or with huge pages 64,700, 73,500 and 76,100.

**That is a fifth to a quarter more, and the aim is missed.** The mix still costs about 15 times the standard one, not 8.

## Skew
A hot key's rows were dealt over 256 vnodes and a ranking's groups over 64, of which the busiest of 64 workers holds
several times its share. The example had hidden that by dealing vnodes in turn. They are now all 4,096, and 256.

With 64 members in one thread, once the hot keys were spread, the busiest had 1.14 times the mean at `444e3d1` and 1.19 at `f242baa`
(one run each, on other seeds). The busiest of each level of each epoch add up to 2.1 and 2.3 times the mean, and epochs in
flight together must hide that. It includes the noise of a shared machine, a heap that is netted at one go, and a carrier's
change, which is redone by whoever holds its rows. Over the first 12 epochs, while keys were being spread, it was 3.3.

## Tried, or thought through
- Delaying the allocator's purges from 1 s to 4 s: about 1% in each of the three runs of `dbf41ff` above.
- Writing only a key's last value to a checkpoint, and netting an index's changes: counted, 480 bytes an event would be 355 over 15 epochs.
  Most of that was heaps being rewritten, which they now are less often, and the rest shrinks with the interval. Not built.
- Small dimensions on every worker, with their facts kept once and in columns, would remove two of a ping's three joins. It
  needs sizes that the planner does not have, and a way back for a dimension that grows. Not built.
