# 5300: Tighter tables, which fill their holes again

## The problem

A plain Courier event added 294 bytes of state, where the goal is 150. A census of all hash tables in steady `--forever` found 5.2M entries with 44 bytes of key and value each, in 80 bytes of memory.
A bucket took 8 bytes and was half empty. An arena grew by 19 to 44%, and each entry that left or changed its size stayed as a hole until the whole arena was copied. So under a sliding window every arena was copied over and over.

## What was built

- **A bucket is one cache line**, with twelve places and a byte of the hash for each, as in Folly's F14. An entry takes about 7.5 bytes there, where it took about 14. The buckets no longer have whole hashes, so growing them reads the arena.
- **A table of over 150 entries lists its holes by size, and fills them again.** Sizes are rounded to 48 classes, which also lets more updates stay in place. Other holes are closed in place.
- **An arena grows by 10 to 20%.**
- **A tree's leaf is allocated by what it holds**, and not for its limit.

Nothing stored has changed.

## Results

The marginal state is the growth of all operators' state from 0.5M to 1M plain events, on two members, just after a checkpoint. Counts of bytes are exact.

| Bytes an event | All | Facts | DISTINCTs | Rankings | Other aggregates | Joins | Views and tables | Others |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 294 | 75 | 68 | 51 | 21 | 36 | 20 | 25 |
| after | 251 | 66 | 55 | 43 | 17 | 33 | 17 | 21 |

The later build also has the kernel without cells. A leaf's memory was an estimate before, and is now its capacity.

By themselves, with a quicker netting of checkpoints, the buckets and the arena took steady `--forever` from 798 to 738 MB and its CPU time down by 1.1%. For plain Courier that was 520 to 484 MB, and 1.3%. The leaves, with an arena that shrinks when its holes are closed, then gave 683 to 665 MB.
The peak resident size of `engine_cost` fell by only 3 to 5%, since journals and a checkpoint's sections make its peak.

**So the goal of 150 bytes is missed by far.** The keys and values alone take about 185.

## Frozen entries were designed, and not built

| Design | Estimate from the census | Why not |
| --- | --- | --- |
| Sorted blocks with shared prefixes, which the same buckets point into. A hit scans one block, and a change of size thaws the entry. | 251 to about 212 bytes | About 3% more CPU time, for sorting and scanning. Every scan would have to copy its keys. |
| Each key as its difference from a nearby one, so that no block is scanned | to about 230 bytes | A second cache miss for each hit. |
| Compressed blocks | near 100 bytes | That is what sorted runs are, and a worker makes them as soon as memory is short. They cost 1.4 times the CPU time. |

In `--forever` every entry changes again within five minutes, so freezing it is only a cost, and the state of the target fits in memory as it is. The bytes that remain are long group keys, with the texts of dimensions in them.

## Huge pages

A worker turned huge pages off for good when it first reached `--memory`, be it for one backfill. It now turns them on again whenever it is 256 MiB below that, and off when it reaches it.

One worker with 1.5 GiB took 12M distinct texts of 180 bytes, and spilled from the sixth of 24 batches on. Each row is one run, on a busy machine.

| | In huge pages while it spilled | Peak resident size | CPU-seconds |
| --- | --- | --- | --- |
| before | about 50 MiB, and then 10 | 1,558 MiB | 77.8 |
| after | 36 to 478 MiB, of about 1,300 | 1,639 MiB | 74.6 |

The later build has other changes too, so the gain in time is not proven. **A worker that keeps touching its budget gets back only a tenth or so.** Each time that it does, giving memory back splits its huge pages, and the kernel joins them only slowly.
Never turning them off was measured in [0251](0251-what-spilling-holds-in-memory.md), and breaks the promise of 200 MiB.
