# 3910: What sinks still leave out, and how they are checked

## A webhook after a disk has gone back
The case `screens_and_sinks.webhook_keeps_events_of_lost_epochs` shows it. If the store and the coordinators' notes go back together, every node sees what it would see after a power cut at the time of the copy. Only a destination knows more, and a webhook's receiver can't be asked.
Waiting after every cold start would hold up each sink after any restart. So there is no fix without a new protocol for receivers. Restoring the copy first pauses the sinks.

## Epochs around a stop
[3450](3450-a-stop-dropped-events-that-screens-had-shown.md) lists three ways in which a shown epoch is netted and named. We built nothing for them.
An epoch that finishes between the leader's decision and its entry could be saved by halting the members first, or by sparing every dispatched epoch. The second makes each stopped spinner spin for 5 s more, in a team that may serve other views.
Neither helps an epoch that fails when it is computed again. That would take showing a sink's view only once it is in a checkpoint, which is about a second later.

## A table that a sink of format 3 has written
It must [still](3537-an-old-receipt-still-proves-nothing.md) be emptied before a snapshot. Accepting a table whose rows all equal the snapshot's would be safe, and would pass the case. But the view has usually changed by then, and a clear refusal would have become a sink that waits.

## The checks
The scenario `shown_alerts` now also compares PostgreSQL's keyed tables and Kafka's upserts with the screens at each epoch, where it had compared only their last state. An error alone no longer excuses a missing alert.
`connectors_load.py` passed without its control with the seeds 1 to 12. A worker had once died in it, and none did in these runs, so that is still untraced.
