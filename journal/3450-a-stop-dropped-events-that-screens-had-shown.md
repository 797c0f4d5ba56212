# 3450: A stop dropped events that screens had shown

The cases `leftovers.stop_drops_events_that_readers_saw` and `admitted.replacing_spinner_drops_shown_alerts` found it. Rows came and went just before a costly batch, and queries showed each. After the stop, the sink never sent them.

## Cause
Screens show an epoch once it is computed. A stop begins a generation from the last checkpoint, and left the view out of the whole replay. That held for every stop: a fault, `max_lag`, `RESUME` in a fork, a replacement, and a stopped table.

## Options
| Option | Why it was not taken |
| --- | --- |
| Replay to the last finished epoch, save there, and then stop. | It takes two generations, and a pool whose workers are dead can't save. |
| Let the stop hold from an epoch. | |

## Fix
In a team with backlogs, each stop has an `Onset` in the log. The replay computes the views that sinks need up to there, and then changes its circuit. `steer/shown.rs` chooses the epoch for all kinds of stop:

- If a member has halted, or all have stood still for a second, it is the first that no generation, twin or parent is known to have finished.
- If the team advances, it follows the last that was dispatched.
- If members are missing, it follows the last that was sealed.

A stop that is in the way of its own replay is brought forward. So is one whose team stands still for 5 s, but not into epochs that are known to have finished.

## Wrong guesses
At first a team with sinks stopped no dropped view while it was in an epoch that had finished before. The new test of `RESUME` then hung once. Epochs overlap, so the next one was spinning before the finished one could end again.
The view must be stopped at once, from the later epoch on.

The new scenario `shown_alerts` then lost four shown epochs when all nodes were restarted just after a stop. A new leader does not know what had finished, and we took the first unfinished epoch for the one that spins.
Now the epochs that a stop spares run one at a time, and a new leader's stop spares as many more as can overlap.

## Cost and limits
A replay after a stop computes the sink's view once more. `StoppedSince` and the record `Reopened` are new in format 4.

An epoch can still be shown and not sent: if it fails when it is computed again, if it finishes between the leader's decision and its entry, or if a new leader has not learned that it finished and it takes seconds.
The same goes for epochs that another pool shows while the sink's pool has stopped the view. [The sink names those epochs](3453-a-sink-netted-epochs-in-silence.md).

## Tests
In `sink_gaps`, the tests of the two cases, `resume_in_fork_drops_shown_alerts`, `new_leader_drops_shown_alerts`, `fault_drops_shown_alerts` and `stopped_table_drops_shown_alerts` compare a webhook with a subscriber and with queries, epoch by epoch.
The simulator's `--sinks` and `--forks --changes` now query a view just before they stop it, and require that epoch. The seed 3450020 of `--sinks` made a stopped view hang again in its replay, which is the one exception there. The promise check has the scenario `shown_alerts`.
