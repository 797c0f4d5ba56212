# 3462: Three checks of sinks had become looser

A review of the changes for [3450](3450-a-stop-dropped-events-that-screens-had-shown.md) and [3453](3453-a-sink-netted-epochs-in-silence.md) found them.

| Check | What it could hide | What it requires now |
| --- | --- | --- |
| `sink_gaps::sink_misses_first_epoch_of_new_view` | Once backfills were named, it accepted any named epochs. | Each request has at most one gap, which is named as a backfill, ends before the reply's epoch, and has no epoch that was shown. The sink runs. |
| `connectors_load.py` | It resumed any sink that asked, also a keyed one, or one that waited without cause. It did not compare the webhook by epoch. | Only a sink of events may wait, for an error at which the bad row may have been there, and it may name no epoch that was read. The webhook is compared at each epoch that was read. |
| The simulator's `--sinks` | If it had no status when a view hung a second time, it excused every epoch that the view had ever shown. | It excuses only the epochs after the newest checkpoint that it has seen, and only if they are part of a stop. |
