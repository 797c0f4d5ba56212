# 0172: A replan waits until replays have cost as much as it does

It supersedes "When to replan" in [0171](0171-deferred-lookups.md).

**Problem.** Replans followed the growth of the statistics, and needed every worker to be under 40% busy. That was wrong in two
ways. On TPC-DS, whose dimensions are seldom edited, two replans saved no CPU time and raised the state from 1,114 to 1,430 bytes
a row. And a cluster that was busier than 40% never replanned, although its replays grew with its history until it was overloaded.

## Do the deferred plans ever pay?
0171 left that open. They do, after some minutes. These are 2.4M Courier events that span ten minutes, in the engine alone, with
epochs of 8,000 events. Each is one run on a shared machine, and both gave the same digests. The second run also had the allocator
of [0173](0173-a-flat-profile.md), which accounts for 8%.

| | µs an event | replayed rows an event | state, MB |
| --- | --- | --- | --- |
| the plans made on empty tables | 145 | 33.8 | 2,522 |
| the plans by the statistics of the whole run | 114 | 16.9 | 2,676 |

Over two minutes the same comparison gave 92 µs against 96, with 13.0 and 11.3 replays. Deferral halves the growth and does not end it.
Some views have about as many groups as facts, such as those by e-mail address and zone. Percentiles can't be deferred. And with
thousands of couriers or merchants, a view's changed groups cost more than its replays. One such view keeps its dimension's facts replayed.

## Options
A replan is like buying in place of renting. The known rule for that is to buy once the rent has added up to the price.
So workers count the rows that their joins replay, and a replan waits until those are 16 times the tables' rows. What was open
was when a cluster can afford the backfill. These are four workers on four cores, with Courier at 8,000 events a second for ten
minutes. They are single runs on a machine with a load of 50 to 90.

| | p99 of minutes 2 to 10, in s | µs an event |
| --- | --- | --- |
| no replan | 0.7, 1.0, 1.0, 1.0, 1.2, 1.3, 2.6, 3.2, 1.8 | 289 |
| no replan, again | 0.6, 0.8, 1.1, 1.1, 1.4, 1.6, 1.8, 1.5, 1.8 | 304 |
| replan while the lag is under 750 ms | 1.7, 1.9, 3.4, 1.9, 4.3, 2.5, 1.3, 1.1, 1.7 | 349 |

In the last run the workers were about 70% busy. The first backfill began after two minutes and took over four, because the old and the
new operators together left time only for its smallest steps. Freshness was better afterwards, until a second replan began. All 60
views that were checked were right.

**Choice.** A low lag does not mean that there is time to spare. A cluster replans at 16 times its rows if no worker is more than
half busy, and otherwise at 64 times. The second rule has not been timed on Courier, which would take about half an hour to reach it.

**Price.** A busy cluster has some minutes of worse freshness when it does replan. A single large edit after a long history causes
no replan, and costs all of its row's facts.

## What would be better
A backfill builds a private copy of each star join beside the running one, and reads all history through it. Reading the running
star's stored facts would save most of that. It needs a stored fact to tell whether it has been fed yet.

## Wrong guesses
- We took the share of time that a worker computes for its load. But epochs lengthen only as workers get busy, so they are 70% busy
  over a wide range of loads.
- The first of these runs never ended. Judging a slow epoch walked the whole graph for every operator of the backfill, and took longer than
  the time between two judgements. No test had replanned a catalog of a thousand views.
