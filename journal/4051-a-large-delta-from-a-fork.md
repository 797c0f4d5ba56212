# 4051: A large delta from a fork

## Found by
A reading of the code for the case `big_epochs_together_force_snapshot`. That case passed in five of five runs on busy cores, in which no view was forked off. `big_epoch_in_busy_fork_forces_snapshot` forks the views first, and stood.

## Cause
A delta that is read one view at a time had to end at the epoch that has its changes. A fork puts the changes of a whole run into the run's first epoch, where no delta can end, so the subscriber got a snapshot.
Such changes were also asked of the view's present teams. After a merge those do not have them, and a fork that skipped the epoch would have given other changes.
The regression test missed both, since its mock cluster has no forks.

## Fix
A delta may go on past that epoch while the view has no further changes. The ring notes which team has the changes that it had no room for, and only teams that agree with it on what was skipped are asked.

## A third cause
The case still got a snapshot, also without the large batch. We first suspected the gateway's small memory. But a second gateway gave a delta from the same epoch, so the first had wrongly noted the changes as lost.
A newly watched view misses the round that is under way, and recalls it. If that epoch forks the view off, the recall searched the other teams, and gave the busy fork only 5 s. The search now ends when the catalog names the fork, which is then waited for.

## Test
The new case. No test covers the choice of the team by itself.
