# 3400: A ring knows which epochs a fork has skipped

## Who found it
The cases `replicas.resumed_subscriber_misses_rows`, `replicas.screen_disagrees_after_merge`, `records.delta_of_forked_view_lacks_rows` and `records.live_query_runs_ahead_of_its_epoch`, and the simulator's seeds 232140063 and 555000011 with `--forks`.

## How it showed
A subscriber who resumed after a fork or a move missed rows or got them twice, for good. Two views of one message showed different epochs. No fault was needed.

## Cause
A fork gives the input of a run of epochs to the run's first, and its workers answer for every epoch. Each reader guarded itself, by the forks that this gateway had seen on the view's route.
A recall took changes from any team, also from a fork that had the view only as another's input. Nobody asked whether `after` was skipped.

## Fix
- `Route::readable_at` is the one rule. Queries, lookups, snapshots and resumed subscribers ask it.
- Each run of changes carries the `Skips` of the team that gave it, and the ring keeps them. So does a live query's ring. `Skips::joined` asserts that two runs meet only where both agree, and `State::take` that no delta begins or ends at a skipped epoch.
- A delta that is cut short goes back to an epoch that nobody skipped, or else on to the first. One from a skipped epoch becomes a snapshot.
- The uplink asks no fork for rows at an epoch that it has skipped.

We did not move a run's changes to its last epoch. The epochs in between would then have had too few rows in place of too many, and needed the same guard.

## Cost
A client who resumes from an acknowledgement's epoch that a fork has skipped gets a snapshot. So does one whose view's old pool is gone, if only such a fork has the changes.

## Tests
The simulator's `resumer` resumes from any recent epoch, on new gateways, half of them with 40 KiB. With the delivery code from before the fix, 12 of the seeds 0 to 39 fail, and 4 of those are among the 12 that the tests run. `ring::tests::two_teams_changes_never_meet_at_an_epoch_that_one_has_skipped`. The four cases are gone, and both seeds passed before the new client changed their runs.
