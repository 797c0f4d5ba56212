# 3100: A join keeps its rows in logs that are their own journal

## Problem
On TPC-H's 22 queries without declared keys, joins took 80% of the operators' CPU time, at 0.5 µs for each row of their input, and describing checkpoints took a fifth of the whole. A row of a right side was sorted into its key's run, which was
then copied. It was written again to the journal, and a checkpoint hashed it to net the journal, and copied it a third time. Yet most stored facts are never read, since their dimensions seldom change.

## Options
| | |
| --- | --- |
| Rows of fixed width, as in the prototype | Not built. Encoding and decoding are about a tenth of the profile, the row codec takes 12 bytes a row with its key, and format 2's state would have needed converting. |
| One log for a whole table | Not built. Every flush, move and rewrite of one vnode would scan all vnodes. |
| Delta joins over one index for each table and key | Not built. Each probe is a stage, and stages of several epochs run at once, so an index would need reads as of a step, also on disk. A stored intermediate row now costs one append, and [3101](3101-dimensions-first.md) removes many of them. |
| **A log for each vnode, with a lazy index** | Chosen. It replaces the inside of `Bag`, so it serves every kind of join and the kernel, and old state loads as it is. |

## The design
- A record is appended in the form that a checkpoint has. The table notes only how many bytes each step gave each vnode. A checkpoint copies the log's end, and a rollback cuts it off.
- The first eight reads of a vnode scan it. Later ones build a hash index of about 7 bytes a record. A key above all in the log needs neither, and a new id nearly always is one.
- A key with more than 32 rows is put in order when it is read, or with more than 1,024 if only one edit reads it. It is then what it was before: equal rows are added up, ranges are probed, and a cursor lets a step end within it.
- An outer or semi join asks only whether a touched key had rows before and has some after. An update needs no lookup for that.
- The joins of a plan share about 8,192 vnodes, with at least 256 for each.

## What each change gained
`engine_cost` ran with one member and epochs of 50,000 events, in a build without inlining across modules, on a machine with a load of about three for each core. Each pair is a single run, side by side, and all digests were equal.
*TPC-H* has scale 0.25. *Videos* has six queries over ten tables that all stream, with random and skewed keys.

| change | workload | CPU-seconds | MB of state |
| --- | --- | --- | --- |
| logs | TPC-H | 12.0 to 6.7 | 547 to 434 |
| 512 vnodes in place of 4,096 | TPC-H | 6.6 to 6.4 | 443 to 379 |
| | with four members and epochs of 5,000 | 14.6 to 12.3 | 433 to 374 |
| buckets of sixteen slots, not the linear probing of 744bfa6d; no entropy for short keys | videos, the joins alone | 5.6 to 4.9 | the same |
| a key that one edit reads stays unordered | videos with the dimensions last, the joins alone | 3.9 to 3.1 | 295 to 260 |
| an order for a value that can fail, against a bound for each key | Courier's `slower_than_city`, not side by side | 1.03 to 0.16 | 3.4 to 4.1 |

With 512 vnodes, the busiest of four members had 1.53 times the mean work in a stage, where it had 1.45. That is why a plan with one or two joins keeps all vnodes. With 128 it had 1.58, and CPU time fell by a tenth more.

## All changes, beside ee39a249
These are the workers' CPU-seconds and the bytes of state for an event, from `freshet bench` with two workers, in turn on the same cores. They include [3101](3101-dimensions-first.md) and everything else since that release.
The release was built with link-time optimization, and the new build was not. Each workload's first run at full speed had DuckDB's answers. The target was a third of the CPU time and half of the state, or 40% for TPC-DS.

| workload | CPU before | CPU after | state before | state after |
| --- | --- | --- | --- | --- |
| TPC-H without keys | 18.4, 21.2, 19.8 | 7.1, 7.6, 6.5 | 322 to 367 | 173 to 177 |
| at 100,000 events a second | 15.9 | 8.6 | 357 | 181 |
| videos, on a new seed | 10.5, 13.8, 12.3 | 5.1, 6.3, 6.0 | 223 to 258 | 147 |
| at 100,000 events a second | 11.1 | 7.9 | 213 | 150 |
| Courier's 60 hand-written views | 22.5 | 19.4 | 320 | 229 |
| TPC-DS at scale 0.1 | 12.3 | 12.0 | 1,182 | 737 |
| with keyed facts | 17.4 | **35.0** | 1,240 | **1,531** |

**Only TPC-H at full speed comes near the target.** With keyed facts, the kernel and its dimensions take 14.6 of 20.6 seconds in `engine_cost`, as much as before this change, and the joins take 2.4.
Nexmark's q3, q4, q7, q8, q9 and q20 ran once each over 2M events, before and after this change. None took more of the workers' time, and q9 took 6.3 seconds where it had taken 10.9.

## What went wrong
- Growing each log by copying, up to 16 KiB, took 6% of the time. Only the first KiB grows that way now.
- We believed that an append-only side never holds a negative count. A rollback appends the inverse of a row that has been put in order, so it can.
- A log holds equal rows apart, while they have one count of matches. A semi join with a condition then counted one copy. The fuzzer found that within 15 seeds, before it was merged.

## Open questions
- Views still store a table once for each join. Sharing by table and key would remove about 5M of the 16M rows that the videos' joins store. One operator with several outputs could do it without delta joins, but must stop and blame each output by itself.
- A view still stores its rows again, and aggregates and top-Ns with one key do not share a slot. Joins are now a fifth of Courier's hand-written views and a quarter of TPC-DS, so those workloads can't gain much more here.
- Many edits of a dimension at once can index a large log within one step, at some 40 ns a record. Fuel does not bound that.
- A side that retracts and whose matches are counted is still an ordered table. If the other side is known to have one row for each key, nothing need be counted.
