# 5565: A review of the pool, the cheaper barriers, and reads of dead pools

It tested [5400](5400-one-pool-of-threads-for-each-process.md), [5401](5401-a-swapping-worker-keeps-its-heartbeat.md), [5420](5420-cheaper-barriers-and-not-fewer.md) and [5392](5392-two-faults-behind-one-flaky-case.md), on a machine with a load of 80 to 170.

## A light team lost its recent changes
Since 5401, the room for recent changes follows a seat's share of the memory. Older changes go to the disk, but their index was bounded by a quarter of that same room, and an archive that has no room is dropped whole.
So the less stayed in memory, the more pieces there were, and the fewer were allowed. On six workers of 128 MiB with two seats each, all three subscribers of a light team got a snapshot after 40 s, where deltas are promised for 60.
The index again goes by the worker's whole budget, and none did. It is still bounded, and counts towards the seat's state.

## Two more reads that waited for a dead pool
We put a view in two pools, killed one, and had the view forked, stopped, moved or dropped under queries, index lookups, `INSERT ... SELECT`, `EXPLAIN ANALYZE` and subscriptions.

| What waited for over a minute | Now |
| --- | --- |
| A query whose view was dropped. The living pool said so, which did not count as having left. | It counts. |
| `EXPLAIN ANALYZE`, and so the console's page of a view. It asked only the first pool. | It asks all, and waits for a minute at most. |
| Every reader of a view that the living pool has stopped. | It still waits, since the dead pool may yet compute the view. |

## The simulator's own clients were late
- **Seed 513 with forks.** Its last backup had about 2,800 objects, over a link that takes 16 a second. That is 175 s, and a run has 120 to recover. The link now becomes fast when the storm ends, and the backup must still end and be whole.
- **Seed 760013301 with forks and sinks.** Backups were not the cause. A slow sink's rounds take 15 to 40 s, and forks wait for it. One sink also gave the same span up four times in a row, each after 5 s of reading. Sinks now keep up from 30 s after the storm, and then give up no two rounds in a row. A round that hangs still fails the seed.
  That seed had begun to pass by chance. The other three of [5521](5521-recovery-with-relays.md) failed with a build of half an hour earlier, and pass with this change.

## Open: small workers with forks pass their memory
The promise check's `resumed` gives workers of one thread and 64 MiB four forks each, so they may take 264 MiB.

| Build | Highest peak of each run, MiB |
| --- | --- |
| With the pool | 296, 416, and within in a run that ended early |
| `d3e48a0e` | within, in two runs that ended early |

The runs that ended early timed out under a load of 170 to 364, so this does not prove that the fault is new. On both builds the workers stay near 230 MiB once the forks are open, which is where they swap. The pool adds a thread for each fork and two more, whose heaps can't be swapped. That is only a guess at the cause.

## What held
Nothing depends on an early read: it is used only for equal extents, and an extent names its contents for good. We found no other rule that the sealer takes from the epoch before.
