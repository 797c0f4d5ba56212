# 5385: A split that `set-time` stops has saved nothing

## The problem
`set_time.teams_made_at_wrong_time_lose_rows` failed in 2 of 9 runs after the new planner. After `set-time` and `RESUME`, a `count(*)` of a join over a retention had no row, or the count 0. Older builds gave the same answer from the same store.

A team that is split off takes its first team's checkpoint, and labels it with the new catalog. The leader allows a split only if that checkpoint is of the catalog just before, so the label is true. `set-time` replays the log without its later checkpoints, so it meets splits whose label is false, and it stops those teams' views.

But it did so in two steps. After the seal, the ledger took the new team's checkpoint to hold the view, and let go of the record that said to make the view from input alone. The stop then kept that checkpoint for it. `RESUME` copied operators that had never existed, and fed them only what had changed in the keyed table since the checkpoint. So the join lacked every older row.

## The decision
The replay works out what is kept once, from the ledger before the seal and the one after the stops. This holds for every team that a seal halts, whether it is split off, merges or resumes a view.

Only the replay can make a false label. The leader checks a split, a fork is relabelled only if its checkpoint is current in the ledger at hand, and a twin, a backup and a restore copy a checkpoint with its label.

## What we guessed wrongly
- *The nodes must die between the handover and the first team's next generation.* That was chance. What matters is the last checkpoint before the leap.
- *Any checkpoint without the view will show it.* An empty one gave right answers, since all of the keyed table is then a change. The checkpoint must have a joined row and lack the view.

`set_time.teams_made_at_wrong_time_lose_unsaved_view` makes such a checkpoint. It failed in 3 of 3 runs before the change.
