# 3000: Heavy keys get cells, which are weighted rows to their readers

## The problem

An edit of a dimension row replayed all its facts ([2701](2701-what-a-replay-costs.md)). At 30,000 events a second, Courier's edits replay about an eighth of all stored facts in each second, so the cost of an event grew without end.

## The design

- **A reader's cells hold the rows that the kernel has given it, netted.** They are fed from the same chunks, so windows, retractions and the edits of other keys need no code of their own.
  A key becomes heavy in a replay that was due anyway: the retracted rows count as light, and the added ones as heavy.
- **Owners know nothing of cells.** A moved cell becomes a few weighted rows, for a second pre-aggregation that makes the same records as the reader. A sum of integers is its mean and its mean plus one, with counts.
  A sum of floats is kept exactly, for each range of 32 exponents, and comes out as at most three floats and some zeros. A `min`, a `max` or a DISTINCT keeps each value, in a delta-coded multiset.
- **A cell has nothing of its heavy keys' rows.** Those are joined when it moves, so a move only reads it.
- **A move is atomic.** Cells belong to a thread, but copies to its shards, and cells may vanish between two steps. So a key's cells move only if the edits of all its shards are in hand and fit into the step. Otherwise the facts are replayed.
- **Cells roll back.** The vectors with which rows were added are kept until the next checkpoint, and are added again with negated counts.
- **Credit decides who gets cells.** A replayed fact earns its readers eight units in all, and each new fact costs a reader one. When memory is short, the reader with the least credit for its bytes loses its cells.

## Figures

All are single runs of `engine_cost`, in a build without inlining across modules, on a machine with a load of 60 to 180. Compared runs ran at the same time unless it says otherwise, and their digests were equal.

The first table has the composed views over pings and app events. One member got 4M events that were generated for 6,250 a second, which is what one of eight workers sees in eleven minutes.

| Who gets cells | µs an event, in tenths 2, 4, 6, 8 and 10 | Rows replayed for the last 200,000 events | State, MB |
| --- | --- | --- | --- |
| Nobody | 18, 32, 50, 54, 53 | 13.7M | 1,028 |
| A replay earns 8; cells must have 4 facts on average | 19, 35, 34, 47, 47 | 4.5M | 1,254 |
| It earns 32; they must have 2 | 26, 38, 44, 42, 48 | 3.3M | 1,403 |
| It earns 32; any cells are kept | 24, 36, 31, 41, 33 | 0.6M | 1,585 |

With any cells kept, earning 8 and earning 16 then cost the same (17, 25, 24, 31, 28 against 18, 24, 29, 32, 31), so 8 was chosen.
**Cells cost something before they pay.** All of Courier, 4M events on four members, took 32.4 µs and 565 bytes an event with them, and 30.7 µs and 488 bytes without. Such a run stands for 133 seconds, in which most keys are edited once.

All of Courier then ran on new seeds, with one member and 4.5M events that stand for ten minutes. The two runs overlapped only in part, and the second build has that day's work on aggregates and joins too.

| µs an event, by minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | State, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 27 | 51 | 65 | 81 | 82 | 86 | 99 | 110 | 115 | 118 | 2,727 |
| With cells | 19 | 44 | 45 | 56 | 59 | 67 | 66 | 82 | 78 | 71 | 3,005 |

**So the cost grows about half as fast, and is not level.** `engine_cost` gives cells all the memory that they want, where a worker gives them under a tenth of its own.

**The target for one edit is missed by far.** It was 0.2 CPU-seconds after 40M events. That run did not fit into the memory at hand, so one member got a quarter of it: 10M events that were generated for 7,500 a second, on new seeds, with only the views that read the edited columns.

| CPU-seconds on that one member | Before | With cells |
| --- | --- | --- |
| A usual edit of the busiest city | 2.5 | 1.2 |
| of the busiest zone | 1.2 | 0.6 |
| of the busiest merchant | not run | 0.08 |

These two columns did not run at the same time, and the second has the other changes of that day too.

## The roofline

Adding a fact to a cell touches three or four cache lines, which would take 25 ns if the misses overlapped. It took about 200 ns, terms included.
Evaluating terms is a third of that, since the kernel evaluates them again beside the reader.

## What failed, and the wrong guesses

- **Dropping cells that do not condense.** Tables with under four facts a cell had 57% of all bytes, so they looked like waste. But one reader without cells has all of a key's facts replayed, and the cost went on growing.
- **The first version lost to no cells at all**, even over 10M events: 309 CPU-seconds against 296 in kernels and readers. It gave cells after any large replay, and looked up each row's heavy key anew.
- The first cells left out the rows of their *other* heavy keys when they moved. Two of Courier's 1,200 digests showed it.
- The fuzzer's scenarios are too short to move many cells: 120 seeds moved 75 batches. So `dataflow/tests/it/cells.rs` has a generator of its own, which found a fault at once (a key that was heavy in only one of two shards).
- **A kernel for one to three aggregates over a keyed table still loses** to a chain of joins. Four such plans over Courier's orders took 10% to 21% more CPU time after 10M events, and two of them 6% and 21% more after 40M. The planner is unchanged.

## Open questions

- A move costs as much as the key has cells and distinct values, and those grow for a DISTINCT of ids, a `max` of times or a group by customer. Owners pay for each too. The city's edit was not profiled.
- A thread loses all cells of a kernel when it gives up one of its shards, or when the kernel gains or loses a reader. The cost then returns to that of replays until keys are heavy again. How long that takes under load was not measured.
- A cell takes about 100 bytes. Narrower sums and counts would save about a quarter.
- Readers could hand the kernel the terms that they have evaluated.
