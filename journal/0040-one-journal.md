# 0040: State is bytes in tables that journal every change

**Problem.** A crash steps survivors back to a checkpoint, a move copies a vnode while it is in use, a checkpoint is
incremental, and a `SELECT` reads an epoch that workers have already left. Were each operator to do these four things
for itself, each would have four ways to be wrong that only a fault shows.

**Decision.** Operators keep bytes in three kinds of table, and nothing else. Every change is appended to the table's
journal with its inverse, under its epoch. The four uses are then four short functions, tested once against a model.

A whole vnode *as of* an epoch is its present contents followed by the inverses of later changes. So a save never waits
for the epochs in flight, and copies no table to be safe from them.

**Price.** A map's record holds the old value and the new. Keeping only the old would halve the journal, but a save
would have to probe for each key; we did not build that. Tidewater saves about 22 bytes an event before compression.

## The hash table
Buckets of 8 bytes point into an arena of variable-length entries. That is two cache misses a probe where inline slots
would have one, but it takes any key and value with no allocation for each. Batches overlap the misses: all buckets of
64 keys are prefetched, then all entries.

`cargo run --release -p freshet-state --example speed`: 10M rows of 32 bytes, journal included, three seeds. The machine
was shared and overloaded (three threads a core), so read the ratios rather than the times.

| | ns a row | bytes a row | MB/s to load |
| --- | --- | --- | --- |
| map, no prefetch | 501, 601, 506 | 56 | 1,181, 474, 542 |
| map | 201, 250, 192 | 56 | 722, 999, 985 |
| index, distinct keys | 186, 195, 251 | 56 | 675, 650, 557 |
| index, 500 skewed keys | **2,140, 2,023, 2,379** | 50 | **176, 108, 161** |
| bag, 500 skewed keys ([0041](0041-bags.md)) | 74, 117, 66 | 39 | 898, 766, 872 |

All 1,200 Tidewater views hold 1.8 GB after 60M events, journals included.

Shards fill at one pace, so with a fixed growth factor all 4,096 would be copied in the same epoch. Each grows by a
share drawn from the hash of the key that fills it.

## What is still slow
A random insertion into a large tree. Two remedies did nothing, timed alternately three times each:
- Sorting a batch by row before storing it: 0.97, 0.97, 1.21M events a CPU-second on a `now()` filter, against 1.04,
  1.23, 1.28M without.
- Prefetching the whole leaf and trying the last leaf first: 1,973, 1,573, 2,154 ns against 1,683, 1,456, 1,876.

What did help was to stop using trees where the order is never read: [0041](0041-bags.md), [0045](0045-top-n.md).

## Wrong guesses
- We thought a node that is absent from the graph has been dropped. After a step back it may be *unborn*, and its mark
  outlived a restart and freed live state. The in-process cluster's random histories found it (f9eb14b, 25e7136).
- `memcmp` took 13% of a join without keys, for comparing *empty* keys. It fell to 1.4% once they no longer had the
  dangling address of an empty box.
