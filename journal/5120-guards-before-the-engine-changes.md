# 5120: Six guards, before the engine changes

**The problem.** The engine is to get threads that share a stage, new replays and new layouts of state. The likeliest wrong answer is then an edit that a kernel fails to replay. That is silent, and both twins make the same mistake.
Only the test harness looked for a retraction without an addition. CI compared 300 of Courier's views once, without faults, and no test filled a shard of 16 MiB.

[ARCHITECTURE.md](../ARCHITECTURE.md#guards-keep-a-mistake-from-being-silent) lists the guards. None of them found a wrong answer in today's engine.

## No row is retracted without having been added

**The first plan was to check only the views' rows, and it would have missed most mistakes of a kernel.** Nearly all of Courier's views end in an aggregate. That retracts the very row which it has shown, so a group of -1 rows reaches the view as an ordinary row.
So aggregates and DISTINCTs check too, where they have the count at hand anyway. A group without rows must also have no sums left.

| Where it could fire falsely | What is done |
| --- | --- |
| A view gets the parts of a divided epoch as they come. | Its negative rows are listed in the epoch's own state, which is saved and moved, and are judged at the end. A list in the ledger lost, since it would be changed in two stages, and so out of order. |
| A frontier holds only for an epoch's net changes. | An aggregate with a frontier is not judged in a divided epoch. |
| A narrowed join keeps only the wanted rows right. | No aggregate behind one is judged. Its views are. |
| A shared ranking's own count includes rows that no view wants. | Each output's count is judged instead. |

Backfills, errors, resumed views and imported state needed no exception. The values of a `min` or `max`, and the rows of a join, a top-N or a window function, are not checked, since those are mostly appended without being read.
The guard also sees a missed edit only once a count goes below zero. In a large group that may be never.

## Courier against the plan without kernels

Six tests run the generator's own events: as they are, with cells that come and go, in tiny steps, spilled, in the form `--forever`, and with views created in four parts over a retention. The generator edits only a few columns, so each epoch also edits any column of eight rows of each keyed table, or deletes them.
Each test has 12 or 24 epochs of 700 events, and compares 8,000 to 19,000 changes. Between 950 and 1,110 of the 1,200 views change in one test. Together they take about five minutes of one core at `opt-level = 1`. The seeds 0 to 3 passed.

## Sizes

A `Size` reads a thread-local seed, which a lane sets for each stage. Passing a struct instead would have changed dozens of signatures. Each member draws anew in each generation, so members disagree, and state that was written under one size is read under another.

## Digests

A view's digest is the sum of its rows' hashes. An entry for each vnode would have cost up to one more write for each changed row, so a lane keeps its whole share in one vnode. The price is that a single vnode can't be checked against it.

Twins save different epochs, so comparing their checkpoints in the leader would seldom find a common one. Instead a gateway asks both for one epoch, and the digest is read through the journal like a row. That needed no change to the coordinator.

Two checkpoints of format 4 lack different rows in their digests, so an import closes twin B. Comparing only the differences between two epochs would have needed no import, but loses a mistake that falls between two comparisons.

## A rollback against a reload

The comparison hashes every table of every running node. Its first two failures came from a wrong guess, that all copies of the shared vnode are equal byte for byte. A member queues records in the order of their arrival, and forgets a join's closed keys at its own pace. Those two are left out.

A test that rolled back after every single step never ended. A generation that begins within an epoch first runs another round of the saved part, so it needs two steps to get further.

`Local` had loaded one vnode in each call, and each call reads the control group's files to count the cores. Loading all at once paid for the comparison: the test of skipping went from 64 s to 16 s, in single runs on a busy machine.

## The planted bugs

All were behind an environment variable in one build, which was not committed.

| Guard | The bug | What caught it | Without the guard |
| --- | --- | --- | --- |
| Retractions | An edit of a dimension's last column concerns nobody. | Two of Courier's views were stopped in `replan_wedges`. | Wrong rows, until that test's last comparison. |
| Retractions | An edit of a key concerns none of its followers. | Views were stopped in the same test. | Not run. |
| Courier | The first bug again. | `adhoc_247` differed in the first round. The guard on retractions had not fired yet. | |
| Courier | A window's bound passes one value too few. | `city_fleet_1` differed in round 4. | The small test of kernels catches it too. |
| Courier | Cells ignore an edit of a key. | An older assertion of the cells. | Not run. |
| Sizes | Edits are dropped for the shards that do not fit in one replay. | The small test of kernels, and Courier's `order_facts`. | With the usual sizes, that test and those of cells pass. |
| Order of calls | A worker lets seven epochs overlap. | The assertion, in 2 of the simulator's 12 seeds. | All 12 pass. |
| Skipping | Rows are judged late by their epoch's watermark, and not by their own. | The second run of the first seed. | Not run. |
| Rollback | A rollback does not undo a kernel's fills. | "A rollback to 2 differs from a reload", in the first strict cluster. | The two other clusters of that test had passed. |
| Digests | A batch is falsified after one twin has read it. | The view, which nobody watches, is stopped within 11 s. This one is a test in CI. | Not run. |

**One planted bug got past Courier in tiny steps:** a kernel that keeps its cache although its shards stand at different versions. `cells_change_no_answer` caught it.

## What they cost

Cachegrind counted the instructions of `engine_cost` on Courier, with two members, at `opt-level = 1`. Each figure is a run with four epochs of 10,000 events, less a run without them. One pair was run, and both gave the same answers.

| Build | Instructions for each event |
| --- | --- |
| Before | 224,287 |
| With all guards | 225,353, or 0.5% more |

What a worker spends on a question for digests was not measured.

## A judge that was too strict

The drawn sizes changed the simulator's runs. In seed 2 of `--forks --changes` a view now turns costly in the last epoch before its replacement is swapped in. The leader stops it, and its sink names a gap of one epoch, as the manual says. The judge allowed no gap at all for a replaced view.
It now allows a stop that ends with a swap, if the former view was found costly at most a second before that was asked for, or later. The seed and the faults are as they were.
