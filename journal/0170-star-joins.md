# 0170: A delta join serves all lookups and sliding windows of a table

It supersedes the chain of [0052](0052-lookups.md) for any table with four readers or more, and the semi joins of
[0044](0044-moving-bounds.md) for windows.

**Problem.** Courier cost 138 µs an event in the engine alone (2M events, epochs of 20,000, four members). The profile by
operator said where:

| | joins | windows' semi joins | pre-aggregation | everything else |
| --- | --- | --- | --- | --- |
| µs an event | 58 | 17 | 26 | 37 |
| bytes of state an event | 1,135 | 530 | | 640 |

The joins took in 63 rows for each event. One chain served all views of a table, so an edit of any column of a dimension
rewrote that row's facts in every later join, and ran them through every view. Each length of window was a source of its own,
with a chain of its own.

## Options
Only the last was built. The others were worked through on paper, from the profile's rows and costs.

1. **Small dimensions on every worker, and the facts in one log.** This is what the single-threaded prototype did. In Courier
   at 100M events, the couriers, menus, customers and orders are all too large or too busy to copy to 300 workers. They would
   still have needed the chain. An edit would also have scanned the whole log, and couriers are edited in every epoch.
2. **Every view aggregates before its dimensions.** A changed cell costs about 2.5 µs, and a view changes some hundreds in an
   epoch. For 500 views that is more than the whole budget. It is now chosen for each view: see [0171](0171-deferred-lookups.md).
3. **Panes for windows.** A bound that does not fall on a pane's edge needs the raw rows of the pane that it cuts, and every
   row passes through that pane. Panes as fine as the timestamps hardly compress. So panes would have been a second mechanism
   beside the replay of raw rows, and no replacement for it.
4. **A delta join in which facts stay where they are.** No intermediate result is stored. A worker asks for each distinct
   key of its facts once, for all lookups in the same stage.

The fourth needs no statistics and no broadcast: a small dimension is cheap because it has few keys, and a hot key costs
its owner one request from each worker. A window is one more lookup, whose facts are stored by time.

Each replayed fact carries a bit for each reader that the edit concerns. A reader is concerned only if an expression that
it computes from the dimension has changed. **The bits can be wrong on the safe side without harm**, since a fact that
looks the same before and after cancels. That made it simple to share bits, to leave out columns, and to compare a
dimension's rows on the worker that sends them.

## What it gave
The engine alone, on a machine that was shared and sometimes overloaded, so times are good to about 20%. Counts are exact.
Every view's changes had the same digest as under the old plans.

| first 600,000 events, epochs of 20,000 | µs an event | state, MB |
| --- | --- | --- |
| chains of joins | 84 | 1,950 |
| star joins | 51 | 965 |
| rows compared by the sender; simple views read through their definition | 50 | 921 |
| one copy of a dimension for several stars; only the needed columns decoded | 42 | 889 |

[The benchmarks](../docs/explanation/benchmarks.md) have whole clusters on a quiet machine.

## Wrong guesses
- We expected a replayed fact to cost 0.25 µs in the star join. It cost 1.1 µs at first, mostly for decoding 40 looked-up
  columns of which a replay needs three.
- We expected replays to become a small part. Over 4M events they are still 12 rows for each event, and about half of the
  cost. With 100 views on a table, nearly every column that is edited has some reader.
- We expected the BI mix to gain much. It has no windows and few edits, and its cost is in rankings and DISTINCTs. Its joins
  went from 2.9 to 2.7 µs an event and from 317 to 207 bytes.

## Price
A star takes three stages where one join takes one. So a table with fewer than four readers, or one lookup, keeps a chain,
in which each join can also drop rows. The cost of an edit still grows with the history of its row, for the readers that it
concerns.
