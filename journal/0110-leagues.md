# 0110: Rankings of the same groups are one aggregate

**Problem.** `GROUP BY truck_id ORDER BY count(*) DESC LIMIT 10` gains nothing from adding up rows before the shuffle: of
2M keys, a chunk has each once. Timing each vertex of the BI mix (8M events, 4 members in one thread, a shared machine)
showed 53M records for aggregates with a cutoff, nearly seven an event, and 22 of 100 CPU-seconds in receiving them.

**Options.**
1. Make the record cheaper. It would remain a probe, a journal entry and some 20 bytes of state for each view.
2. Share only aggregates that are equal but for their limit. We guessed that a quarter of the records would go. Not built.
3. One aggregate for all rankings with the same groups of the same rows: a *league*. A member's filter becomes a filter
   of its calls, and each member has an output and a cutoff of its own.

**Decision.** The third (`444e3d1`), which departs from [0050](0050-sharing-by-contents.md) as joins do: a league is named
by its members, and built anew when it gains one. It also supersedes the 64 lanes of [0053](0053-aggregates.md). An error
in a call fails only the members that have it. A view whose filter can fail, or pins a column, stays by itself.

| aggregates with a cutoff, 8M events | records | MB sent | MB held | time, over that of the unchanged DISTINCTs |
| --- | --- | --- | --- | --- |
| each by itself | 53M | 743 | 1,308 | 2.8 |
| leagues | 10M | 417 | 528 | 1.8 |

One run each, with equal digests. The MB also gained from [0111](0111-packed-pages.md).

## Aggregates meet at the end of the chain
Each place in a chain of lookups had a pre-aggregation, which numbered, classified and evaluated the same columns again,
and had leagues of its own. An aggregate now reads the last lookup that passes on all its rows and columns anyway
(`f242baa`). Old and new pinned to one core together, on two seeds: 76,400 and 81,600 events a CPU-second against 80,900 and
86,000, the revert below included. The price is that it also sees the changes of dimensions that it does not name.

## A wrong answer, found by reading
What a cutoff shows beyond the top depends on its history. A new top-N over an existing cutoff (`LIMIT 1 OFFSET 1` beside
`LIMIT 2`) was built on a private copy of the aggregate and then wired to the old one, which retracted rows that it had
never had. A cutoff and its readers are now built together. No fuzzer had found it: it takes more groups than a lane shows.

## What we got wrong
- We expected a league to cost a fifth of its members, and it costs two thirds. A record has dozens of varints, and each
  is written, read, added, written, and read twice more to be ranked. Adding them a column at a time is the next thing to try.
- Reading and writing those varints without branches (`dbf41ff`, until `8d38bfd`) made leagues about a tenth dearer, in one
  run: within a record, each number then waits for the length of the one before.
