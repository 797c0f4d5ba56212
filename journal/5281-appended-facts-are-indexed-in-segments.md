# 5281: Appended facts are indexed in segments

**The problem.** Each block put one record into a bag for each of its keys. With short epochs that is nearly one for each fact and path, and each was retracted when its block expired.
The bag then had to index, strike out, net and index again its whole log, and the first search after that had no interruption point. A search took 90 ns for each fact that it found.

## The choice

Blocks get immutable *segments*: sorted keys in leaves of 2 KiB, each key with its ids end to end. Eight or more small segments are merged, up to 512 KiB. An expired block is only struck from its segment's list.
A key of under eight bytes is its own rank, so ids that were made together are in few leaves, and a search gallops along both lists. Longer keys are ranked by a hash, and are stored and compared whole.

**A block that no segment has is in the bag.** So a store of format 4 needs no conversion: its old blocks are searched and retracted as before, until they are gone. Facts that may be retracted keep the bag too.

| Option | Result |
| --- | --- |
| A segment for each block, at once | On TPC-DS, indexing and searching took about 0.35 µs an event where the bag took 0.26, and the kernels' state rose from 56 to 60 MB. Most paths there are seldom edited, and were merged three times for nothing. |
| **Blocks wait until an edit needs them, or until they weigh 6 MiB** | 0.24 µs, and 52 MB. The BI mix went from 101 to 91 MB. |
| One bag record for a key and many blocks, and a scan of the newest blocks | Not built. Each edit would scan some 16,000 facts, and the retractions would stay. |

The runs are those of [5280](5280-a-replay-is-a-scan-and-cells-are-gone.md), and the times are scaled in the same way.

| | The bag | Segments |
| --- | ---: | ---: |
| Short epochs: µs an event for indexing and searching, windows included | 3.05 | 2.4 |
| Large share: MB of the kernels' tables | 351 | 294 |
| Plain, 3M events: the same | 214 | 199 |

The three indexes of a ping take 7 bytes in all. **The gain in state is 4 to 5 bytes for each event of all of Courier**, and dropping cells saves nearly 60 in a run of ten minutes. The kernels' share of the state is still far from small.
On the large share, the records are 79 MB of facts, 56 of copies, 32 of segments, 18 of referrers and 11 of windows' ranges.

## What is left

- A search of spilled state reads a leaf from each segment, which is up to about twenty for a shard, where the bag read one key. That was not timed.
- The first edit on a path that has had none files the waiting blocks of each shard that follows the key.
- Referrers are still in a bag, with retractions. They cost about 1 µs an event with short epochs.
- How the blocks of format 4 are tested is in [5376](5376-old-blocks-after-an-upgrade.md).
