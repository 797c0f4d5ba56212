# 5060: A leap pins the store, and one command replays it with the right times

This supersedes [4254](4254-an-expiry-cannot-outlast-wrong-clocks.md), and the last part of [3657](3657-a-start-with-wrong-clocks-deleted-retained-rows.md).

## The problem

After one start with clocks 30 days ahead, rows with an expiry were gone for good. With the clocks right again, new rows got 200 and expired at once, windows stayed empty, and the state was `healthy`. At 10% slow that lasts ten months.
A jump of 40 s on a running machine also deleted a row before its time.

The proof of 3657 stands: such a start can't be told from downtime, so the rows must leave the answers. We had wrongly concluded that they must be lost.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| An expiring table hides its rows for a while. | It mends one operator. Windows, kernels, closed windows, histories and idle watermarks forget by the time too, and each would need its own way back. |
| Two times: `now()` may go back, and operators forget by one that leaves out recent leaps. | It needs no restart, which is its attraction. But a closed window can't open again, a version can't be dated anew, and epochs' times order retention, kept input and sinks' backlogs. Every new operator would have to know of it. |
| Keep a checkpoint from before the leap, for `restore`. | It loses every batch since. |
| Keep the epochs since the leap in the ledger, as for a pool that stands still. | Every snapshot of the ledger would grow by ten epochs a second, after each restart. |
| Refuse all writes and DDL after a leap, until an operator confirms it. | No cluster would come back from a power cut by itself. |
| **Pin the ledger before the leap, keep the log since, and replay it.** | |

Every view is a function of the log. So one invariant covers all that forgets: *while a leap is pinned, the collector and the log's compaction delete nothing that the ledger before it needs, and no later entry, batch or catalog.* No operator has changed.
State that was written since is collected as usual, so a pin costs one checkpoint and the input.

## How long a pin lasts

A leap of length L expires a row at most L early. So once L has really passed, those rows are due by any clock, and a pin lasts for L. That makes a restart of a minute cost a minute of delayed collection. The cap is a day, since the log has an object for each epoch.
While the clocks are behind the cluster's time the mistake is known, and pins do not age.

A new cluster's first leap is not pinned, or every cluster would keep its first day's log. So a cluster that is born with wrong clocks can't be set right.

Letting go of pins when the store is full was rejected. A `DROP` may then free nothing for up to L, but no row is lost.

Since a short leap has a short pin, a running cluster now waits five minutes for a jump of any size, where it waited as long as the jump was large. The price is that `now()` is behind for five minutes after a short sleep of the only machine.

## The right times

Each epoch records how far it is ahead of the clocks, once they disagree. Earlier epochs take the error of the first that knows. If the clocks were corrected while the cluster was down, that downtime is hidden, and those epochs are dated late by as much.
Taking the whole leap off instead would date them early by the first downtime. Nothing in the store says which is nearer, and late can't pass the present.

## What a replay can't repeat

The command applies the log's epochs to the pinned ledger, with forks and new pools, and leaves out checkpoints and members. Three things depend on state from after the leap: a build that copies a kept or lent checkpoint, a plan that was made around a stop, and a split after other DDL.
Replaying those in stages, with the leader waiting for each checkpoint, would be a second coordinator. Such a team has all its views stopped instead, and the ledger then keeps the pinned checkpoint for those over a retention, as after any stop.

A team that is split off runs all earlier epochs under its first catalog, since older ones give it no tables. If a keyed table was altered in between, its copy could follow the wrong expiry, so the command refuses.

The first draft also stopped a team whose backfill had read a batch with late rows. The first run of the case met that, so such an input now gets its new watermark.

## Refusals

A gateway tells the leader the earliest expiry of a write that the clocks have not come to. The leader refuses it if its own time is past that, or if a row is behind a watermark that is ahead of the clocks. A row that is overdue by any clock is taken.
Sources get the same verdict, and wait. Rows that only a window misses are taken, since the replay brings them in.

## Tests

`set_time.start_with_wrong_clocks_expires_rows` replaces the case of that name, which asked for the row without any command. It has rows from before, during and after the wrong clocks, for an expiry, a window over a retention, an idle watermark and a history.
`teams_made_at_wrong_time_lose_rows` has a split, and `log/tests/leaps.rs` the collector and the bound.
