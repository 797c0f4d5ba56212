# Teams are made by moves, from checkpoints

## The problem

Every worker ran every operator in one lock step, so 24 workers carried only twice what four did. Four pools made by hand, one for each table of facts, saved 40% of the CPU on 32 workers.
But users had to name them, each read all input, and a view over a retention could not be moved into one.

## What was built

A pool is now only a set of workers. Plans, backfills, routes and feeds are keyed by `TeamId`, and members, checkpoints and progress by `Replica`. A split and a merge are both the move that
pools already had: one catalog makes a view `Serving` in the new team and `Leaving` in the old, and the next takes it out of the old one. So delivery needed no new mechanism.

- **A split** prunes the first team's graph as a `DROP` would. The log opens the new team from the first team's checkpoint, which must be of the catalog just before. The new team runs even the epochs in between under the new catalog,
  so its engine never holds the other views' state.
- **A merge** uses what `RESUME` has: the log lends the team's checkpoint, and the first team copies nodes out of it and is fed the input since. A new view that reads a view over a retention in another team gets its copy in the same way.
- **The leader deals the workers**, and keeps nothing of that in the log. A new leader starts from the members.

## Options that were not built

- *One graph for the pool, with a mask for each team.* A new view or a replan could share a node whose state only another team has, so the planner would have had to know the teams anyway.
- *Joining two checkpoints in a merge.* Both have nodes with the same ids and different state, and their sorted runs interleave.
- *Starting a new team on all of its parent's workers.* Every vnode would move twice. A team starts on its own few workers, which skip the other views' state as they load.
- *Choosing teams by measured cost.* A view's cost is known only once it has load, which is when a split hurts most. Views times rows is the same on every gateway and can't flap, and the measured load corrects the numbers of workers.
- *Loading a keyed table into a team that lacks it.* The view goes to the first team. If most of a table's views end up there, its team is merged and split off again.

## Figures

These are single runs of Courier's 1,200 views, with all processes on four cores of a busy machine, so the times say little.

| run | result |
| --- | --- |
| 24 workers, 5,000 events a second for a minute | six teams, with 3, 7, 4, 4, 3 and 3 workers; 300 views compared with DuckDB were right |
| the same: worst freshness around a kill, a join and a leave | 0.6 s, 0.7 s and 1.1 s; each moved vnodes in one team |
| the same: worst freshness during the split | 3.2 s |
| 10 workers in five teams (the threshold was lowered), 3,000 events a second; three leave and three are killed | the four that were left served all teams, which had merged 32 s after the kills; the worst freshness was 1.4 s, and all 1,200 views were right |
| 24 workers, 10,000 events a second for 30 s, in teams | kept up, with a p99 of 1.4 s, at 318 µs and 623 bytes written an event; the views took 9.0 s to make |
| the same as one team | fell behind, with a p99 of 6.5 s, at 299 µs and 427 bytes; the views took 2.6 s |

So these runs show no saving of CPU. The one team was sent a third as many batches because it was behind, which makes an event cheaper, so the two costs are not at equal freshness.
The simulator's `--teams` passed 120 new seeds with faults, in which there were 172 splits and 140 merges.

## Wrong guesses

- The first team's average load still held the views that it had given away. Ten seconds after the first split it was dealt half of all workers. The average now starts again after a change of teams.
- A split was meant to be free. But each of its two catalogs costs every worker about a second of decoding and compiling here, and the first run began its load just then. So a request that makes 100 views or more now waits for its teams,
  and the moves of one split end in one catalog.
- A worker's change of teams was first reported as `skew`, which promises to move at most 5% of the vnodes. It has the cause `team`.
- Admission would have measured each team's pace in its own rows, and the lightest team would have limited whole epochs to those. It counts the rows of whole epochs for every team.

## Open questions

- What teams gain at full speed, and on 300 workers, has not been measured.
- Twins and forks are not built. The log and the dealer are keyed by `Replica`, but `Replica::of` assumes one for each team, and twins must agree on their stops. A fork must not hold producers back, as a starting team does not.
- Merged views keep private nodes until the next `CREATE` in the first team plans them again, which backfills them.
- A sink's views stay in the first team, so a sink on a busy view stores its facts twice.
