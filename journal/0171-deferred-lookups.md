# 0171: Lookups are deferred by statistics, and replans wait for spare time

**Problem.** A [star join](0170-star-joins.md) replays a dimension row's facts when the row is edited, so an edit gets dearer as
its history grows. Over 4M events of Courier, replays were 12 rows for each event and about half of the cost. Views are
made on empty tables, when nothing tells which dimensions will be small or edited.

## Options
1. **Always replay.** It needs no statistics, and is the cheapest while history is short.
2. **Always aggregate before the dimensions.** An edit then costs the row's groups. But each group that changes in an epoch
   passes through a join, at about 2.5 µs, for each view. We worked this through on paper only.
3. **Choose for each view.** Workers sample the rows, the distinct values and the edits of each column. A lookup is deferred
   when its expected replays cost more than its groups. A live view changes its plan by a backfill.

We built the third, which holds the first as the plan without statistics. These figures are of the engine alone, one run
each on a shared machine, so a difference of a tenth means little. Every view's changes had the same digest in both plans.

| Courier | always replay, µs an event | chosen by statistics |
| --- | --- | --- |
| 600,000 events, with the statistics of a longer history | 47 | 55 |
| 4M events, with the statistics of 2M | 67.5 | 64.7 |
| 4M events, with the statistics of 4M | 57.9 | 61.8 |

**On Courier it has gained nothing so far.** Replays fell only from 12.05 to 10.4 rows an event. We keep it because it is
the only plan in which an edit's cost stays flat, which `crates/sharing/tests/it/stars.rs` shows by counting rows. We have not
run Courier long enough to see whether the two lines cross.

## When to replan
The first rule allowed a replan in an overloaded cluster, on the thought that it needs the better plan most. That was wrong.
The old operators and the new ones run side by side during a backfill, and the backfill reads all history too.

| four workers, three runs each | no replans, or the last release | replans also under overload | replans only with spare time |
| --- | --- | --- | --- |
| Courier, 3M events offered at 50,000 a second | ended, at 43,000 to 44,000 a second | did not end in 110 s | not run |
| the BI mix at full speed, µs an event | 10.4 to 15.1 | 17.1 to 18.0 | 12.0 to 14.0 |

Now a replan begins only after three looks in a row have found the cluster healthy, with no worker more than 40% busy.
The price is that a cluster which is always busier than that keeps its first plans.

## Wrong guesses
- We expected deferral to remove most replays, and it removed a seventh.
- We judged replans by the engine's cost after the swap, and forgot the cost of getting there until a whole cluster was timed.
- A sample of one change in 128 can't count a large table's keys: 1.5M read as 65,540. Every key is now counted.
