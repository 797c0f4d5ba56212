# 2700: A kernel of self-contained shards

## The problem

The star join stored each fact once for each lookup, flattened nested dimensions into their parents, and asked for every dimension row again in every epoch.
For Courier's 640 composed views over 4M events, its three operators took 111 of 216 CPU-seconds, and held 1,180 of 2,185 MB.

A prototype on one thread had shown a cheaper way: store each fact once, find it by each foreign key, keep the dimension rows beside the facts, and follow paths of lookups without flattening them.
It had no undo, no checkpoints and no spilling.

## The choice: who owns the indexes and the copies

| | The prototype: a thread | Chosen: a *shard*, which is one vnode |
| --- | --- | --- |
| Rollback | Needs an undo log of its own, or all survivors go cold | The journal of `state` |
| A crash or a move | The heir rebuilds all indexes, and asks for all rows again | The heir loads the vnode |
| Spilling | Unsolved | Sorted runs, like any table |
| A change of the plan | Everything is rebuilt | Only new paths are indexed and fetched |
| The price | | Indexes and copies are saved, and each shard has its own copies |

The first was not built. What decided it was that an edit of a nested dimension can only find its facts through the copies. If those may be dropped to save memory, every such edit has to read all facts.

- **A thread appends to one shard until that has 16 MiB of facts.** With a shard for each of the 4,096 vnodes, nearly every fact would have copies of its own. Appended facts may be anywhere, so the sender picks the lookup with the most distinct keys at run time, and sends them to a thread by that.
  The planner needs no statistics, and senders need not agree. Facts that may be retracted have 256 fixed shards, since a retraction must meet its row.
- **Small and large dimensions are treated alike.** A row's owner lists the shards that follow it, with counts of references, and passes a request straight on to the next dimension. So a level of lookups costs one stage, and copies go when their last fact does.
- **A requested row is sent as it was before the epoch, and its edit follows.** So a kernel can get other lookups in any epoch, also one that edits those dimensions, and that needs no special case.
- **A window is a lookup with an empty key**, and each shard has a copy of its row. Shards are then independent, and a step may end within any of them.

Rejected on paper: copying all dimensions to all threads, which does not spill and holds the orders once for each member; and broadcasting only the edited keys, which needs a round of requests for each level.

## What went wrong

The digests of all 1,200 Courier views were right at the first run. The fuzzer then found three faults, all where features met:

1. A new path under an older one had no links back to that one's copies. Its edits found no facts.
2. A resumed view's kernel ran while its facts were still being restored, and indexed only the vnodes that had come.
3. What an operator deferred while it had to wait for an earlier stage was never stored.

Two older tests found that a large batch with one key landed on one thread, and that replays earned too little credit once they emitted only one side.

## Results

Both builds lacked inlining across modules. Each pair ran at the same time on an overloaded machine, and once unless a range is given. The new build also has the other changes of that day, to pre-aggregations and checkpoints.

| CPU µs; bytes of state, for an event | Before | After | The target |
| --- | --- | --- | --- |
| The composed views, 4M events in epochs of 50,000, `engine_cost` with four members | 53; 546 | 31; 434 | a fifth, over 10M |
| its second tenth, and its last | 42, 83 | 26, 41 | level |
| All of Courier on new seeds, 1M events, four worker processes at full speed | 208; 1,027 | 145; 889 | a quarter; 300, over 4M |
| the same on workers of 256 MiB | 273; 1,006 | 195; 797 | |
| The BI mix, 1.8M events, `engine_cost`, three runs | 10.1 to 12.3; 707 | 13.1 to 13.6; 674 | a third |
| Tidewater, the same | 1.26 to 1.48; 56 | 1.36 to 1.60; 49 | no more |

**Every target is missed.** The digests were equal in all runs of `engine_cost`, and the new build's 1,200 answers were DuckDB's, also in a run with a crash and a join.

In the first row the joins went from 118 s to 57, their state from 1,179 MB to 512, and the exchange from 14.1 GB to 2.9. The rest of the cost is in the readers.
The BI mix and Tidewater have few replays, so the kernel has little to gain there. They are slower because describing a checkpoint now takes 3.1 µs an event for the BI mix, where it took 1.2.

## Open questions

- A replay over spilled facts reads a page of up to 4 KiB for each fact, where the star read a key's facts together. That did not show after 1M events, and a long history was not tried. Sealed shards could be sorted by their most edited key.
- Copies are a third of the shards' memory. They hold columns and not terms, so that a new view seldom changes them, and each path has its own.
- Facts are in the row codec, at 55 bytes for a ping. The prototype's packed rows took 21.
- A shard is recovered by one heir, so a lost worker's kernels are spread over fewer heirs than its other state.
- A new view is still backfilled from the log, and not from the stored facts.
