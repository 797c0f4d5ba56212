# 0300: One pruning bound for each thread, DISTINCT in blocks, and sums as vectors

It supersedes the bounds for each vnode of [0053](0053-aggregates.md). The "leagues" of [0110](0110-leagues.md) stay, and are now called
shared rankings. "Cutoffs" stay too, as top-N pruning.

**Problem.** The BI mix was to become five times cheaper, and the star join ([0170](0170-star-joins.md)) had gained it nothing. The engine alone
took 9.4 µs an event (6M events, epochs of 200,000, four members in one thread):

| | pre-aggregation | rankings | DISTINCT | other aggregates | top-Ns | joins and tables | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs an event | 2.8 | 1.8 | 1.1 | 0.7 | 0.5 | 2.5 | 0.7 |

The operators' figures include the first load of the dimensions, so they add up to more than the total. The counts showed where work did not follow results:
rankings passed on 2.0 rows an event to top-Ns that changed 0.05, and DISTINCTs took 4.9 records an event and passed on 2.4 rows, only for them to be counted.

## What was built
- **Top-N pruning has one bound for each thread.** It had one for each of up to 256 vnodes, each of which showed its own first rows. The shown groups
  are now listed, so tightening a bound reads only those. Each vnode stores the bound by which its rows were shown, and after vnodes have moved, a
  thread adopts the tightest. A ranking with a `HAVING` is now pruned too.
- **A DISTINCT keeps blocks of 64 neighbouring values**, with their counts as bit planes. If the values are only counted, it yields one row for each group.
- **A group's sums are one packed vector**, in place of a varint each. A ranking finishes only the column that it ranks by, and the others only for shown rows.
- **Filters use a range-encoded bitmap index** for terms with up to 256 classes, and `sum(CASE WHEN .. THEN 1 ELSE 0 END)` reads those bitmaps.
- **Appended facts that share a key are stored as a page of columns**, in a star join's fact index.

| BI mix, for each event | before | after |
| --- | --- | --- |
| rows out of rankings | 2.02 | 0.35 |
| records into DISTINCTs; rows out of them | 4.85; 2.41 | 2.85; 0.07 |
| bytes of state in DISTINCTs; in top-Ns | 81; 52 | 49; 41 |

## What it gave
`c444caf` and `9f07f98` ran at the same time on one core, so that they met the same noise. Every view's changes had the same digest. The later commit has
others' changes too, among them cheaper joins to one row. One run each, and two of Tidewater.

| engine alone | events a CPU-second | state, MB | checkpoints, MB |
| --- | --- | --- | --- |
| BI mix, 5M events, a new seed | 118,800 to 154,400 | 3,198 to 2,704 | 1,660 to 1,523 |
| Courier, epochs of 20,000 | 22,900 to 26,200 | 1,110 to 914 | 460 to 409 |
| Courier, epochs of 5,000 | 16,100 to 18,600 | 560 to 476 | 491 to 446 |
| Tidewater | 1.33M to 1.35M, and 1.45M to 1.49M | 730 to 658 | 459 to 464 |

**That is 1.3 times on the BI mix, and the aim of five is missed by far.** So are those for state and for bytes written.

Measured by themselves in the same way, the pages of facts gave 3% on the BI mix and a quarter of the stored facts, and pruning after a `HAVING` gave 1.7% on Courier.

A cluster of four workers ran 6M events of the BI mix while one worker joined and another was killed, and was then started again from its store. All 1,200 views
had the same rows as in a cluster of `29569e8`.

### With a long history
The engine alone, on a busy machine, one run each:
- Over 100M events, the tenths cost 6.3, 7.2, 8.8, 10.1, 8.4, 8.4, 8.4, 7.8, 9.0 and 9.6 µs an event. So the last cost 1.33 times the second. State was 255 bytes an event: 80 in
  minimums and maximums, 72 in stored facts, 52 in top-Ns of rows, 26 in rankings and 7 in DISTINCTs.
- After 50M events, an edit of the busiest carrier took **42 CPU-seconds**, and so did one of the busiest port. On four workers that is over 10 s, where 2 s are wanted.
  Planning with the statistics of a run of 6M events made no difference. That run had seen six edits of carriers, and none of a port.

## Why it is not more
No function of the engine but `memmove` has 4% of the time. What is left follows the bytes: in a whole cluster, clearing new pages took 11% of the time,
`memmove` 8%, and compressing checkpoints 7%. And most of the bytes are values that each view keeps for itself, in case they are needed after a retraction.

A single-threaded prototype had been six to eight times cheaper. It keeps a few values for each minimum and reads the facts again when they run out, its ids are array
indexes, and it has no exchange, undo or checkpoints. Coming near it takes one store of facts that aggregates can read again within an epoch, and that was not built.

## Tried and dropped
| what | result |
| --- | --- |
| A DISTINCT in 256 vnodes in place of all | About a tenth of its time and 55 MB on Courier, but one large DISTINCT could not use 300 workers evenly. |
| Computing a view's terms for its own rows alone, 3 and 10 times as readily | 0.3% and 1.3% slower on Courier. |
| Packing a heap's values again when it is compacted | 1.5% of the heaps' bytes. |
| Tightening a bound before a batch's new rows are shown | Within 0.5% on Courier, either way. |
| No purging by the allocator | Clearing pages still took 10% of a cluster's time, so it is growth and not reuse. |

## Thought through, and not built
- **Keeping each key's raw rows once for all rankings and DISTINCTs of that key.** It is cheapest while a key has a few rows, but a change then costs that key's history.
- **One entry for each distinct value, for all views that count it.** Each change would rewrite an entry that grows with the views and their groups. We calculated four times
  the bytes written after 100M events.
- **Shared storage for top-Ns of rows.** Views that show different columns are concerned by different edits, so only those with the same columns could share, which halves the bytes at no less CPU time.

## Wrong guesses
- We expected one bound for each thread to halve the cost of Courier's rankings. They pass on a third of the rows and the top-Ns cost 30% less, but the rankings themselves cost
  about the same. We then blamed those that are ordered by `max(time) DESC`, in which nearly every change passes the bound, but tightening it earlier gained nothing.
- We expected blocks to make a DISTINCT of 2M ids much cheaper. An epoch seldom has two ids of one block and group, so it needs as many records as before. The gain is in state, and it comes late.

## Price
- A thread that runs short of shown rows reads all of its groups in one epoch, where it used to read one vnode's. That can also happen after vnodes have moved.
  So a large aggregate shows a row for each 64 KiB of its groups, which cost nothing measurable. How long such a read holds up an epoch was not measured.
- What an aggregate passes on now depends on which vnodes share a thread. Views do not, but two runs may have different state.
- A DISTINCT counts each row's copies in 64 bits, and stops its views beyond that. It used to have no limit.
