# 3456: A restore undid a sink's `RESUME`

The case `upkeep.resume_of_sink_is_undone` found it. A backup had a pending replacement. In the restored cluster, `RESUME FROM NOW` succeeded, and the sink was paused again after the swap.

A cluster put off taking its sinks over while any request was staged, since that might create a sink of the original's. It then halted all of them, also those that had been resumed meanwhile.

It now takes them over at once, and notes that version in `Sinks::adopted`, which is new in format 4. The swap of an older request halts only the runs that this request begins.

The test is `sink_gaps::resume_of_sink_is_undone`, whose pending backfill never ends.
