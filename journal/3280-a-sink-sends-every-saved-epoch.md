# 3280: A sink sends every epoch that any team has saved

## Problem
[Journal 3070](3070-a-review-of-forks.md) let a sink cross the time of a fork only if the fork handed its view back. In every other case the fork's backlog was thrown away, with epochs that it had computed and saved, and the sink sent a net change.
That happened if the view was stopped, resumed or replaced in the fork, if a replacement was forked off before its swap, and if the handover took over 10 s.

All five had one cause. The first team freezes the view's rows at the fork, and later records how its new view differs from those. A sink that had followed the fork was at other rows, and had no way back unless both teams had the view at some epoch.

## Options
Only the last was built.

| Option | Why it was not taken |
| --- | --- |
| Let DDL wait until the view is merged back. | Replacing a view that spins is how one mends it. And a stop can't wait. |
| Copy the fork's last rows to the first team. | That is a new kind of backfill, for a view that no longer exists. |
| Let the reader subtract. | |

## Decision
A backlog's entries add up to its view's rows, and a fork's copy equals the first team's up to the checkpoint that it began from, its *base*. So the change from any epoch of one copy to any epoch of another is all that the second has since the base, less all that the first has. We call that a *hop*.
With it, the route has one rule: go to the next epoch that any team has saved. A sink therefore also reads a fork that still runs, which 3070 had ruled out.

The rule needs these things to hold:

- **No copy is given up**, except by the sink once it is past it. A fork with backlogs that passes `max_lag` begins again from its own checkpoint, where other teams begin from the default team's.
- **Nothing after a base is deleted.** The first team can go on sending an old view while its replacement is in a fork that no catalog lists yet. So a worker deletes nothing until its catalog has adopted the newest fork that the gateway has seen.
- **A sink's view is served only by a team that has its backlog.** A fork gets a copy for a staged replacement too.
- **A fork finishes a view that has been replaced.** Before, the leader stopped a dropped view that held an epoch up for a second. `RESUME` and `max_lag` still do.
- **Entries add up to the rows even with `snapshot = false`.** The snapshot is now recorded and not read. Otherwise two copies that got their view at different epochs would leave out different rows. The work ends once the sink is past that epoch.

A move out of such a fork now ends when the fork has saved the handover, with no timeout.

## The price
A hop reads the fork's whole backlog again, once for each 128 MiB of it. If a view that spins is replaced, its sink waits until `max_lag`, unless somebody lowers that.

## Checks
On real processes, a fork saved four events and then spun. We stopped it at `max_lag` and restarted every node, and in two other runs resumed its view, and replaced it. Each time the webhook got the four events, and then the right net change.

The simulator's `--forks --changes` replaces, stops and resumes forked views under faults, and compares each destination with its view at every epoch. Of its first 32 seeds, 28 passed. The seeds 9, 19, 20 and 1000000007 ran out of time before their sinks were judged.
In 9 and 20 the first team was overloaded around a merge, and both pass with a later build, whose runs differ. In the other two the cluster was healthy, and the readers that are slow on purpose were still advancing. So that limit of time is too short for them.

## Open questions
- A stop takes a view back to its last checkpoint, so the second or so before the epoch that spins is netted too, although screens have shown it.
- A view that is found costly after the catalog has dropped it is stopped and not forked off, so its last epochs are netted.
- A fork deletes none of its backlog. If it did, a costly view with a sink could stay apart, and need not be merged back at once.
- A fork answers no question while it spins, so what it has saved is sent only once it is through or stopped.
