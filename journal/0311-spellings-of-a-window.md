# 0311: More spellings of a sliding window, and what a window costs

**Problem.** Views with a sliding window should cost at most 1.5 times the same views without. That had not been measured since windows
became [lookups in a star join](0170-star-joins.md). We also did not know which ways of writing a window the planner recognized.

We planned 42 spellings. Thirteen of them gave the view its own copy of the facts and of its lookups. Eight of those are now windows:

| Spelling | How it becomes a window |
| --- | --- |
| `at > (SELECT now_at - INTERVAL '..' FROM clock)` | The shift moves out of the subquery. |
| `at + INTERVAL '..' > now()` | The shift moves to the bound. |
| `day = current_date`, and two like it | An equality of times is two bounds. |
| `to_timestamp(ms / 1000) > ..`, and `AT TIME ZONE` | The window takes NULL where the term fails, and the view checks the term by itself. |
| `CROSS JOIN clock WHERE at > now_at - INTERVAL '..'` | See below. |

## A table that happens to have one row
Nothing guarantees that `clock` keeps to one row, and with two rows each fact may count twice.

1. **Leave it to an ordinary join.** Each view then stores all facts.
2. **Believe the statistics.** Not built, since a second row would give wrong answers until the next replan.
3. **Plan both, and let the data choose.** One branch is a window whose bound is NULL unless the table has one row. The other is the ordinary
   join, behind a window that lets no fact through unless the table has several.

We built the third. Its price is an idle join for each view, and that the view's aggregate reads a union and so shares no pass with others.

## Measurements
We took the BI mix's first 100 simple views of `pings` and `moves`, and added windows of 10, 20, 40 and 60 seconds. A minute has two million
events. All figures are µs an event, from single runs. The engine's runs had 3M events, and the spellings of one window gave equal digests.

| Bound | Engine, before | Engine, after | Two workers at full speed | Two workers at 30,000 a second |
| --- | --- | --- | --- | --- |
| No window | | 2.7 | 4.4 | 14.8 |
| `now()` | | | | 21.5 |
| `(SELECT now_at FROM clock) - ..` | 8.2 | 7.3 | 14.6 | 22.0 |
| `(SELECT now_at - .. FROM clock)` | 25.4 | 7.2 | | |
| `CROSS JOIN clock` | did not end in 200 s | 7.6 | 12.7 | |

"Before" is also before an ordinary join learned to visit only the rows that its bound passes. At full speed, 34 of the views were
checked in each run and were right. The paced runs were not checked.

**The target holds only for paced load**, where the fixed cost of an epoch hides the windows. At full speed a window costs 2.7 to 3.3 times as much.
A view has to handle each fact twice, so 2 is the least that replays can reach. The rest has three causes. A fact is replayed once for each length
of window, and its dimensions are looked up again each time. A replayed fact is emitted both as an addition and as a retraction, although a reader
keeps only one of them. And a minimum or maximum that can be retracted costs several times one that can't.
