# 3130: A history outlasts a stop, and what a review of forgetting, bundles and rests found

## Problem
A view with `FOR SYSTEM_TIME AS OF` that was stopped for longer than the table's `history` matched the facts that it had missed with a stale version ([3121](3121-event-time.md)).
Merging a fork or moving a view to another team takes the same path. And if the facts had no retention, `RESUME` backfilled the view, which lost its matches from before the history.

## Options
Only the last was built.

1. **Give the missed facts no match.** That is still not what the view would have held.
2. **Prolong the history once the catalog knows of the stop.** That is too late: a fork may be an hour behind by then, and the other teams have let those versions go.
3. **Let each epoch say from when the versions must stay.** The ledger knows every checkpoint that a view could be resumed from. The time is in the log, so all teams and replays keep the same versions.

## Decision
`Work::kept_versions` is the earliest of the teams' checkpoints, the loans, and the kept checkpoints of the stopped views that read that history. No version leaves during a backfill.
A view that reads a history now counts as forgetful, so the log keeps its state. The delete that a resumed view used to be given is gone.

The price is that such a history grows on the workers while its view is stopped. Statements that would backfill the view as a side effect are refused, too.
At first that included truncating its own table of facts, which loses nothing. That is now allowed.

## What else we tried
Each is a single run on real processes.

- **Forgetting.** Four runs had about 50 views each, over a stream with late, early and NULL times. They met forks, stops, backfills, `TRUNCATE`, replacement, restores, new watermarks, `idle`, and killed workers and leaders. One began on a store of `ee39a249`.
  Each view was compared with its own query as a `SELECT`, which forgets nothing. Views over a history of zero seconds were compared with a second table that kept a day. All agreed, but for ties.
- **Ties.** Of two rows with one time, an `ASOF JOIN` took one in a view and the other in a `SELECT` that had the join twice, since that prunes fewer columns. The manual had promised more, and was corrected.
- **Expiry beside sources.** An update from Debezium that left out a large value would have given an expired row NULL there. It is now rejected. PostgreSQL's causes a new copy, and the row is right.
- **Clocks.** A history ignored leaps of the clock, unlike a retention. It now goes by the same rule.
- **Bundles.** Sums over 6,000 batches of one row were right through an import, a stop, a new leader, a restore, and retentions that were set and changed afterwards.
- **Rests.** With both coordinators frozen for 8 s, subscribers saw a lag of 7.9 s. With PostgreSQL stopped for 15 s, `source_lag_ms` reached 14.6 s. Workers joined, drained, froze and died in a rest, and a transaction sat through one. A subscriber sat through one of 12 minutes, with a lag of under 0.8 s.
  Reading the code showed that a leader vouched for the time at which its last write was answered. It now takes the time at which that began. We did not reproduce a stale row from this.
- **The simulator** rested in 202 of 300 seeds, but never read a bundle. A page that had ever held a row of a table with a short retention was never merged with another, which would happen to a real cluster too.
  Such a table now counts only until those rows expire, and 111 of the seeds read a bundle. The test counts both. Only the model engine rests.

## Open questions
- A cluster with a sink never rests, since the sink renews its lease in the log twice a second.
- A deleted row still has no deadline for leaving the store.
- Replacing a view that reads a history does not ask for `history = 'discard'`, since the log does not know whether any version has left.
- Twins, and a resting leader that is cut off but not frozen, were not tried on real processes.
