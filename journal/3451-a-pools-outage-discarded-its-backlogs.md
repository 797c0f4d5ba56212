# 3451: A pool's outage discarded its sinks' backlogs

The case `admitted.pool_outage_discards_saved_backlog` found it. A pool's worker was away for `max_lag`, and none of a paused sink's 20 saved changes was ever sent.

Only forks owed anything to sinks. A pool's first team began again from the default team's checkpoint, which has none of its backlogs.

Now the first team of each running sink's pool owes its saved epochs too, and begins again from its own checkpoint. The ledger asserts that no record closes such a team, or gives it another's checkpoint. The import sets the same rule for a store of format 3.
While that team catches up, the epochs from before a view's `RESUME` do not count as that view's lag.

## Cost
The log is kept for a dead pool until `max_backlog`, which is seven days by default, where it was an hour. That is its batches in the store, and its epochs in the coordinators' memory and snapshots. We have not measured that over days.

The collector spared all state that is younger than the oldest checkpoint, so such a pool would also have kept every checkpoint of every other team. It now passes over a team with backlogs that has no members.
It first reads the log again after its listing, to be sure that the team has had none meanwhile.

## Tests
They are `sink_gaps::pool_outage_discards_saved_backlog`, which also restarts all nodes, and the two in the coordinator's `log::tests::backlogs`.
