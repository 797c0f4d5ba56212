# 5080: A fork replays what a sink is owed

This supersedes [4401](4401-why-a-sinks-pool-still-stops-its-view-alone.md), and two sections of [4108](4108-what-a-sink-of-events-still-nets.md).

## Problem
The cases `unrepeatable_epoch_is_netted` and `smaller_pool_stops_sinks_view_alone` showed a sink of events without alerts that a screen had had. In both, the sink's pool can't compute an epoch that was shown: its worker has shrunk, or a larger pool has the view too.
[3450](3450-a-stop-dropped-events-that-screens-had-shown.md) puts a stop off until after the shown epochs. But a stop that failed in its own replay was brought forward, and no stop looked at other pools.

## Options
Only the last was built.

| Option | Why it was not taken |
| --- | --- |
| Show a sink's view only once it is in a checkpoint. | Every such screen would be a second later, and a second pool would no longer hide a fault of the first. |
| Keep a backlog in every pool of the view. | It is the only one that sends without more memory. But it does nothing for a worker that has shrunk, every pool would keep the log when it dies, and two pools have no common base for a hop. |
| Keep the checkpoint as for a view over a retention, and have `RESUME` feed it epoch by epoch. | A build nets its input. It would be a second way to run epochs, and the screens would wait for it. |
| Leave the epochs to a fork, which may be without members. | |

A fork already is a checkpoint, the log since, and a copy of the backlog that a sink reads and releases.

## Decision
The invariant is in `steer/owed.rs`, and every stop of a generation passes through `Shown::secure`: if a screen may have shown an epoch that a sink of events needs, some replica either computes it or keeps what it takes to.

- The team first tries by itself, one epoch at a time, so that it knows which epoch fails. If that one is owed, the team opens a fork with the cause `Replay` and then stops the view as before. So the earlier epochs are sent at once.
- If another pool goes on showing the view, every later epoch is owed. The fork then takes the view without a stop, and merges back if it ever catches up.
- A fork for a replay that fails is reopened without members. It tries again when a worker starts, when the other pool stops the view too, or when no sink needs it. Only the leader knows of this suspension, so each new leader tries once more.
- No other pool ends a backfill of the view before the sink's pool has. A pool that stands still is fed its steps without waiting for it, since they only have to be in the log.
- A view that the sink's pool has stopped can't get a second pool.

It replaces the rule that a failed replay brings any stop forward. `TeamRules::for_events` and the cause are new in format 5.

## Wrong guesses
- We meant to fork at the first failure. But epochs overlap, so a new row that fails can halt a replay before the shown epochs have finished again, and the sink would have waited for an epoch that nobody had seen.
- A dropped view that lacks memory is stopped with the code `view_dropped`, so the code could not say whether other workers might have got through. `replaced_views_unrepeatable_epoch_is_netted` still stood until the stops kept their reason.
- We took a view for shown wherever it runs. But a view that only one pool has stopped in a fork is merged, built again and stopped again, every 3.5 s in our run. With two small pools, the sink's pool therefore waited for ever. Such a later build now counts only once it has been computed. The cycle itself is as it was.
- The first team of a pool had no rules while all its views were in forks, and so owed nothing. It was begun again from the default team's checkpoint, and the sink lost its backlog. `smaller_pool_stops_sinks_table_alone` found that.
- A fork for a replay first took its stopped view along. No catalog could then adopt it, since a team must lift a stop before it gets that view, and all DDL waited. The first cases had passed because a merge won the race. `replay_of_stopped_view_is_never_adopted` tests it. A stopped view now stays with the parent, and that rule spares new forks. The third release has the same hang for any costly view with a stopped reader (`fork_with_stopped_reader_is_never_adopted`).
- A view that was forked in two pools counted as forked anew at each review, so the other pool's fork was to wait 85 minutes for its merge. Forks are now counted by pool.

## Cost
The sink waits until somebody adds memory, and the coordinators keep every epoch meanwhile, as for a dead pool. Both old cases had to change, since they never gave the pool the memory that a replay needs.
After a change of leader, a view that runs out of memory in an inherited epoch holds its sink, even if that epoch was never shown.

## What is left
**A slow epoch whose leader and workers are lost.** The case is `slow_epoch_of_lost_leader_is_netted`. A new leader can't tell it from an epoch that never ends, and gives it 5 s after a stop.
To count it as owed is one condition in `Shown::last_owed`. But then any restart while a view spins, followed by the `RESUME` that mends it, would hold the sink for good, and `sink_gaps::new_leader_drops_shown_alerts` requires that it goes on. To tell the two apart, a slow epoch would have to be logged before workers answer for it.

These were read and not run. The leader goes by its workers' reports, so it misses an epoch that is shown by a worker which has lost the leader, or by twin B between the decision and its entry. It also forgets what another pool has shown of a view that was dropped before it led.
So `Nettings::shown_elsewhere` stays: the sink of a view that has been in two pools still waits before it crosses a stop.
