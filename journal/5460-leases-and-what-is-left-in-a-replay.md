# 5460: Leases, and what is left in a replay

**The problem.** Kernels and their readers take 40% of a steady `--forever` event, and the goal for the whole engine is half the CPU time. We looked for changes to the counts of work.
**We found one, which sends 78% fewer requests to dimensions. All changes here together gain 1 to 2.5% of an event, so the goal is missed by far.**

## How it was measured

All figures are from `engine_cost` on one member, on a machine with a load of 50 to 110. Two builds ran at the same time and swapped cores, once, and gave equal digests.

A *muted* run had a patch that was not committed. It dropped the readers' records, and skipped the replays of the first five minutes. It had 20,000 events a second in epochs of 6,000, which is about what a lane gets at the full size.
The whole engine takes about 65 µs an event there, and the muted one 34.

## The account

| Share of the engine's time, at 5,000 events a second | % |
| --- | ---: |
| Kernel: finding facts through referrers and segments, and filing those | 3.0 |
| fetching and scanning pages | 3.4 |
| looking up slots, and filling the cache | 2.6 |
| gathering and coding columns | 3.0 |
| telling which readers an edit and a row concern | 1.7 |
| the rest, with new facts | 4.6 |
| Readers: evaluating and coding terms | 4.7 |
| filters | 2.6 |
| numbering groups | 2.3 |
| sums, with their filters | 4.1 |
| extremes | 1.3 |
| writing and sending records, and the rest | 7.3 |

An event replays 34 facts, which get about 700 values of columns, and it makes 240 passes through readers and 35 records. A value costs about 2 ns in each loop that it goes through, and a pass 40 ns with its records.
The roofline of [5280](5280-a-replay-is-a-scan-and-cells-are-gone.md) is still twenty times less. No loop has more than 2% of the time.

**The replays do not grow after minute five.** At 5,000 events a second, kernels emitted 63 rows an event at second 330, and 53 at second 770, and their state was nearly level. So the growing lag of [5192](5192-old-against-new-on-24-cores.md) has another cause.

## What was built

- **Leases.** Each block that expires had a reference to each of its keys, so a key was requested and given up once for each epoch in which it occurred. Now up to 128 blocks share one reference. The lease lists its keys, and gives them up when its last block has gone.
  The first version gave all up at once, which would have cost a lane about 200 ms in one epoch, by estimate. Now an epoch gives up about as many as it has lost facts. So a shard may have copies and no facts, and a change of the plan adapts those shards too.
  A block of format 4 keeps its own references, and needs no conversion.
- **A block is ordered by its coarsest key**, so an edit of a zone or a city reads a few of its pages and not all.
- **A replay is parted by what its readers need.** One rare edit had made all facts of a chunk get its readers' columns. This replaces the rule that parted only a window's bounds.
- An edited row's versions get only the columns that are read. An integer key that is at home takes one load, and not two. A page's counts are not read if all are one.

| Change, by itself, in muted runs | Before | After |
| --- | ---: | ---: |
| Leases: requests an event | 2.52 | 0.56 |
| µs an event in dimensions | 1.83 | 1.27 |
| Ordered blocks: µs in kernels; in placing facts | 17.9; 1.13 | 17.1; 1.22 |
| Parted replays: µs in kernels; in readers | 16.3; 13.8 | 15.7; 13.6 |

The three small changes were not timed apart, and the sum below leaves nothing for them. An earlier pair of runs, with blocks of 8,192 facts in the order of time, showed no gain from parting.
A request also crosses the network, which `engine_cost` does not charge for.

| All together, µs an event; MB of state | Before (188dac22) | After (59b77247) |
| --- | --- | --- |
| Muted, seconds 360 to 432 | 34.1; 851 | 32.6; **874** |
| `--forever` at 5,000 a second, in epochs of 2,500 | 85.9; 757 | 85.0; 758 |
| Plain Courier, the first million events | 26.4; 525 | 26.1; 523 |
| The BI mix | 9.17; 635 | **9.44**; 635 |
| TPC-DS at scale 0.1 | 10.03; 393 | 9.77; 394 |
| Tidewater | 0.509; 199 | 0.510; 199 |

The last three ran for a few seconds each, and their differences are within the noise. Copies that outlast their facts are the cost in state.

## What did not pay

| Idea | Result |
| --- | --- |
| Dropping a replay's facts at a copy on the way that fails all its readers' conditions | Built in c9655598, on the branch `kernel-sift`. It spared 3% of the rows, and no time. |
| Chunks of 3,000 facts and flushes of 16,000 rows, to stay in the processor's cache | 3% slower in kernels, and 5% in readers. |
| Never flushing between the two sides of a replay | 0.3% fewer records, and a time within the noise. |
| Grouping once for both sides of a replay, and skipping the calls that cancel | Not built. Edits make half of all passes, but only 24 of the 240 have the same rows and groups on both sides. We estimate 0.5% of an event. |
| Merging a shard's segments when searches have paid for that | Not built. A key is sought in four segments on average. We estimate 0.6%, less the cost of saving the result. |
| One replay for all paths that an epoch edits | Not built. By estimate it reads a quarter fewer facts, but more columns of each. |
| Sums by the edited key, for each reader | Those were the cells. A ping is replayed seven times for its zone, for 11 readers each time. About 35 readers would each have to add it twice, and again for each edit on another path. |

**The wrong guess** was that a replay's time follows its columns. Parting took up to 40% of the columns off the busiest paths, and 4% off the kernels' time. Most of that time is spent for each key and each page.
