# 5280: A replay is a scan, and cells are gone

**The problem.** Edits of dimensions and facts that leave windows were over half of the cost of a steady `--forever` event. The goal for the whole engine was half the CPU time.
**This work gives about an eighth of it on all of Courier, and a quarter on a large share of pings.** It loses where a few sums are kept over a long history. [5281](5281-appended-facts-are-indexed-in-segments.md) has the index.

## How it was measured

All figures are from `engine_cost` on one member. The machine's load was 20 to 140, and it has no hardware counters. Two builds ran at the same time, and swapped cores twice a second. Their digests were equal in every run.
Times of phases come from timers that were not committed. Those are elapsed times, which differed by up to 30% between equal runs. So they are scaled by the time of the rankings, which did not change.

| Name | Events | Timed epochs |
| --- | --- | --- |
| long epochs | `--forever` at 5,000 a second, from second 320 on | 12,500 events |
| short epochs | the same | 2,500 events |
| large share | the 171 views of pings, at 40,000 a second, from second 320 on. That is 4.4M facts, about what a worker has at the full size. | 20,000 events |

## Where the time went

With long epochs, kernels took 19.9 of 59 µs. Cells took 6.5 of those, and spared 17 of 34 replayed facts. **Without cells the engine took the same time.** A fact that an edit replayed took 430 ns in the kernel, and no phase had a fifth of that.
Each row was a reference to its page, and each column went over all those again. An integer key was encoded to bytes in order to be looked up. Both sides of a replay were joined apart. A cache of 4 MiB read 6.7 copies again for each event.

## What was built

- **A scan goes page by page**, and takes all wanted columns from a page while it is cached. A text is handed on once for each page.
- **An integer key is looked up as it is.** Its first bucket is its own low bits, so a run of ids never collides.
- **A fact is joined once for both sides.** The two batches have the very same arrays wherever the edit changes nothing, and a reader's node evaluates a term of those arrays once.
- **The cache holds values and no rows.** Each column is an array by slot, of one to eight bytes an item.
- **The cache doubles its limit when replays have refilled a quarter of its largest path.** So keys that are used only once never make it grow.
- **It outlasts the steps of a divided epoch.** It used to be dropped after each. Now only the keys that the epoch has edited are forgotten, unless the generation began within the epoch.
  A planted bug that forgot none of them got past Courier in tiny steps, and past the first 71 seeds of the random replays. So `no_shard_is_joined_to_the_copies_of_one_that_is_ahead` was added, which catches it.
- A `CASE` whose results are all constant texts yields positions among those, and no text.
- A dimension copies the fields that a path needs, and decodes only the keys of its children.

| Change, by itself | Run | µs an event before | after |
| --- | --- | ---: | ---: |
| No cells | long epochs, kernels and pre-aggregations | 32.1 | 31.1 |
| The scan, integer keys, one join, and a cache of values in 16 MiB. These were not timed apart. | long epochs, kernels | 17.7 | 11.8 |
| Terms that both sides share | long epochs, pre-aggregations | 14.0 | 13.7 |
| A cache that grows | large share, reading copies | 1.3 | 0.3 |
| Narrow arrays | large share, gathering values | 1.00 | 0.85 |
| the same | large share, MB of cache | 67 | 40 |
| Labels of a `CASE`, with short dictionaries for windows | short epochs, evaluating and coding terms | 4.9 | 4.5 |
| The index of 5281 | short epochs, indexing and searching | 3.05 | 2.4 |

The cache that outlasts steps, the dimension's copying and the branch-free first probe of integer keys were not timed by themselves. `engine_cost` divides no epoch.

## All together

The first build is 6e37a777. The second also has that hour's changes to the threads, but none of those to aggregates and tables. The runs of `--forever` and the plain one have new seeds for events and views.

| CPU µs an event; MB of state | Before | After |
| --- | --- | --- |
| Long epochs | 55.1; 828 | 48.3; 763 |
| Short epochs | 100.3; 879 | 91.7; 768 |
| Large share | 26.8; 1,325 | 19.4; 1,128 |
| Plain at 5,000 a second, minutes 2, 5, 8 and 10 | 34.9, 40.1, 48.2, 52.6; 1,613 | 32.2, 36.0, 46.8, **52.6**; 1,425 |
| Twelve sums of pings by zone and city, the same minutes | 1.3, 1.5, 1.5, 1.4; 69 | 1.5, 1.8, 2.7, **3.3**; 65 |
| The BI mix, two seeds | 11.5, 10.7; 927 | 11.4, 10.7; 910 |
| TPC-DS at scale 0.1, twice | 11.8, 12.2; 474 | 11.3, 11.8; 467 |
| Tidewater, two seeds | 0.70, 0.70; 168 | **0.73, 0.72**; 168 |

Tidewater's loss is in describing checkpoints and in the first stages. Its kernel's time was level, so the loss is probably not from this work, but that was not shown.

## Cells lost, but not everywhere

Cells were 1,950 lines, and are last in commit c229e562. They were fed by every other path's replays too, which were over half of their additions, and their credit never counted those. So on dashboards with many paths they cost what they spared.
An addition took 110 ns, and a reader's pass over a replayed row takes about 25. With cheaper replays they would have paid even less.

**They did keep the cost level for views that only count and add, over few paths.** That cost now grows with the history: the twelve sums take 2.4 times as long after ten minutes. All of plain Courier is level with the old build at ten minutes, and will be slower beyond that.
Six such sums without filters cost 0.75 µs throughout in both builds, since the planner adds up their facts before the join. Doing that for more views is the better remedy, since those sums are state, which is saved and spills. It is not built.

## The counts, and the roofline

| For one event, with long epochs | Before | After | Least ns for each (assumed) |
| --- | ---: | ---: | ---: |
| stored facts read again | 16.9 | 33.7 | 14 |
| rows that kernels emit | 35.7 | 58.3 | |
| additions to cells | 53.9 | 0 | 2.5 |
| copies read into the cache | 4.1 | 0.5 | 14 |
| passes of a row through a kernel's reader | not counted | 233 | 2.5 |
| **the roofline of kernels and their readers, µs** | | **1.1** | |
| **measured, µs** | **32** | **24** | |

**So they take twenty times the roofline.** On the large share a replayed fact takes about 240 ns in the kernel: 47 for dimensions' values, 44 for its columns, 41 for its slots, 39 in the index, 26 for its page, and the rest in five smaller phases.
Its 6.5 passes take another 290 ns, with their filters and terms. A plain gather took 1.5 to 3 ns an item on this machine, and a fact needs about 25 in the kernel. No function has over 2% of the samples.

What stands in the way is the number of passes, and that each column is written out for a whole chunk before any reader filters it. Only code that fuses a reader with the join would remove that.

## What was weighed, and not built

| Idea | Why not |
| --- | --- |
| Facts that are clustered by key | Three or four keys and the time each replay the same facts, and none has over half of the replays. Blocks that expire are sorted by time already. |
| A copy of the facts in columns, with their slots | By estimate it saves a third of the kernel's time for edits, and takes 30 bytes a fact. |
| Finding a hot key's facts by a scan of all keys | It wins only above a density of 7%, and the index is a sixth of the kernel's time. |
| Testing readers' conditions on dimensions in the kernel, once for each slot | About 70% of the replayed rows pass some reader's filter, so few could be dropped. Large families of views would lose their own condensing. |

**The wrong guess** was that refills of the cache were a minor cost, since a trial with a small state had said so. With 4.4M facts they were a fifth of the kernel's time, even with 16 MiB.
