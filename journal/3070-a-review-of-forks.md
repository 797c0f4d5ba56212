# A review of forks: sinks, floods and requests

Somebody who had not written forks ([3060](3060-a-costly-view-is-forked-off.md)) tried them on real clusters. The machine had a load of about 100 on 32 cores, so no time here is a measure of speed.

## A sink lost events

Only a pool's first team kept backlogs, and to that team a forked view looked stopped. We inserted and deleted a row three times while its view was forked off, and the webhook got none of the six events.

| Option | Why it was not taken |
| --- | --- |
| Never fork a sink's view. | One such view that spins would stop all screens. |
| Let its fork skip no epoch. | That is needed, but the fork had nowhere to record the epochs. |
| Send from the fork while it runs. | If the view is then stopped or replaced, the destination is at an epoch that no team has. |
| Keep a closing fork open while its workers report unsent changes. | A new leader or a recovering worker reports none, and the fork would be closed. |

**The decision.** A fork goes on with its copy of the parent's backlog, and skips no epoch. The catalog lists it with the sink, which keeps it open. After the merge, the sink crosses the gap in the first team's backlog on the forks' backlogs, and then releases them. It enters a gap only if checkpoints lead all the way across. A sink of changes to PostgreSQL may merge epochs, and does none of this.

The simulator's `--forks --sinks` found a fault in this at its third seed. A backlog switches to the merged view one epoch after the backfill has ended, and the fork could give the view up in just that epoch. A move now waits for the fork to save it.

## Requests

- A view that was created just as its shared join exploded got 200 and was stopped, in two tries of two. `RESUME` brought back all its rows, also past a retention. The request now does that itself.
- The manual said that a spinning `CREATE` waits for its fork. It returned after 1.1 s, and we corrected the manual. It was `CREATE OR REPLACE` that would have waited for an hour, and that now gets an error once the fork is a minute behind.

## Checks that had to change

- The simulator's load had been made to ebb, because seed 1000002020 ran out of time. We put the load back. In that seed one fork keeps 1.1 to 2.1 workers busy for good, so the test was wrong to demand its merge. Now only a fork that has been over a quarter busy for 45 s may stay.
- `overload` in audit/promises counted on two costly views to hold producers back. They were forked off, five million rows got in, and both were 110 s behind at the end. It now lifts `--view-cpu-limit`, and keeps all its checks. The new `forked_flood` has the default, and there the other views waited 0.73 s at worst while the forks caught up.
- `resumed` waited for stops that no longer come, and now sets `max_lag`.
- The audit's `exploding_build` waited for a stop too. Its view must now be stopped or have all 16 million rows.

We also took one of our own mistakes for a wrong answer: a flood with equal notes, where the oracle takes them to be distinct.

## What held

Beside a spinning fork we tried a replacement, a swap of schemas, new columns, a rename, an index, `TRUNCATE`, `DROP CASCADE`, a transaction with DDL, a policy, and a backup and restore past a retention. Every answer was right. Courier at full speed on four crowded workers forked nothing in four minutes, but that run was cut off before its answers were compared.

## Open questions

- A fork holds no producer back, so a long flood can take a costly but sound view past `max_lag`. Should a fork that makes progress slow producers down before that?
- A sink still sends a net change if its view is stopped, resumed or replaced in a fork, if a replacement is forked off before its swap, or if the fork can't save the handover within 10 s.
- A sink sends nothing until its fork has caught up. With a view that is costly in every epoch, that is never.
- A second replacement waits behind a pending one that spins, until `max_lag`.
- A join that spins on swapped memory holds the others up for 10 s. Its case allows 16 s, and the promise is 2 s.
- Of 40 seeds with `--forks --sinks`, 39 pass. Seed 1000007005 ends with "the cluster does not recover", before its sinks are judged, and we have not traced it.
