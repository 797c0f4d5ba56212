# 5141: A spatial join orders its rows by their boxes

**The problem.** A join on `ST_Covers` has no key, so it tested every pair. The target is 200,000 positions a second over 50,000 fences on four cores, at twice PostGIS's rate for each core. That leaves 20 µs for a position, which is a retraction and an insertion if it moves.

**The roofline.** An R-tree of 50,000 boxes takes 1 MB and stays in the L2 cache, so we estimate 0.3 µs for a probe. The fences take 17 MB. A copy of them on each thread is cheap, and then no position has to be shuffled by its place, so a busy port is no hot key.

## The options

Only the last was built. The others' numbers are estimates.

| Option | Why not |
| --- | --- |
| An equi-join on grid cells | A shape is copied into each of its cells, and a time zone takes 554 kB. |
| Cells that hold only ids, and a second join for the shape | Each position is stored once for each level of the grid, and each candidate once more. |
| Each shape in one cell of a loose grid | Each position is sent to four cells on every level in use, which is about 20 stored copies. |
| An R-tree beside the state | It must be rebuilt on every rollback, move and spill, and a redrawn fence needs a second one over the positions. |
| **The box as the sort key of the ordinary join** | |

## The design

The general join already keeps each side in an order, broadcasts one side if it has no key, stops in the middle of a probe when its fuel runs out, and counts matches for outer joins. So a spatial join is one more order, and no stored type changes.

A box is a point in four dimensions, and the boxes that meet a given one are those below a limit in each. `BoxKey` interleaves the bits of the four `real`s. From any key that misses, the next one that can match follows in constant time, so a probe seeks through an ordinary table, also on disk.
Each shape is stored once, whatever its size, and there is no grid whose scale could be wrong. When many probes share a key, one pass packs its rows into an R-tree, which needs no sorting since they are in order already.

These are counts for one probe, from a model of the search over 50,000 fences that crowd around 300 hubs of uneven size:

| Misses before a seek | Seeks | Rows read |
| --- | --- | --- |
| 1 | 24.3 | 24 |
| 2 | 19.8 | 40 |
| **4** | **16.6** | **66** |
| 8 | 13.5 | 108 |
| 16 | 11.1 | 177 |

**Errors.** A pair is tested if and only if its boxes meet, whichever row came first, so an error is retracted as it was raised. A row whose shape fails to be computed gets the box of everything. The condition then reports it for each pair, and another conjunct can still guard it.

**Geographies** get a box of longitudes and latitudes around a spherical cap. At the date line or a pole it has all longitudes, which costs such a shape more candidates and misses none.

## What has been measured

The fuzzer's `geofences` compares every epoch with PostGIS through moves, crashes, replans and spilling. With 50,000 fences and 200,000 trucks on one worker thread, the 9,037 matches and their checksum were PostGIS's. So they were on three workers of which two were killed in turn, and so was an outer join on `ST_DWithin` of geographies. Loading all fences at once after the trucks has each probe 256 lanes, and got the view forked off for a while.

**The target has not been measured**, since only a build at `opt-level = 1` on shared cores was at hand. A profile of that build shows where to look. Our guess was that a pass over the fences costs 20 ns a row. It was a cache miss for each, since a row has its shape in it, and took about a third of the time at 10,000 moves an epoch. So a probe is now taken to cost as much as 64 rows of a pass, and no longer 256.

## What is left

1. **Keep the packed tree between epochs** while the broadcast side does not change. It is now built for each 4,096 changes. That needs a version of a key's rows from `state`, which a rollback changes too.
2. **Large fences.** Each candidate pair decodes its shape and reads every edge. A cache of prepared shapes, with their edges by height, would make that logarithmic. It must give the bits of `relate::locate`.
3. **Bounded state under `FOR SYSTEM_TIME AS OF`.** The answers are right, but every ping is kept. The history reaches the join as periods, and a redrawing retracts the open period, which concerns every ping since the fence was first drawn. So the left side has no horizon.
   An operator should instead read the history as changes: at time `t`, take the old shape away and add the new one, for the pings from `t` on. Pings behind the history's frontier are then final and need not be stored at all. It needs a new `Op`.
4. **Sharing.** Two views with the same join share it. One that also filters the positions got a join of its own, with another copy of the fences.
