# 3460: A sink guessed which rows had failed

The case `screens_and_sinks.sound_row_with_null_counts_as_failed` found it. A sound row with a NULL came and went together with a row that failed. The sink named the epochs, and dropped the alert without waiting.

## Cause
[The tally](3453-a-sink-netted-epochs-in-silence.md) took a row for a failed one if it had a NULL, and came and went with the error. It did the same with any row that went and came back with the error.
A backlog can't know either. A row that a filter hides because it fails looks just like a sound one that leaves while another fails.

## Fix
The worker that notes a gap knows how many rows each table got in that epoch. It gives the gap the cause `BadRow` if exactly one row was written to the view's table, and nothing else can have changed the view.
That is so if the view only filters, projects and groups one table without an expiry, a retention or a watermark, and the sink did not switch views in that epoch. The changes of that epoch are then the bad row's own, and the sink need not wait for their undoing.
In any other error, it waits unless the net change has every event.

## Cost and limits
A sink now waits where a bad row leaves a trace in a join or in an aggregate without `GROUP BY`, or arrives in one epoch with other rows of its table. So it does for a row of 2 KiB or more, which counts as several. `GapCause::BadRow` is new in format 4.
The sound rows' events of an error are still not sent one by one.

## A wrong guess
We first read the view's logical plan, which workers do not decode, so no row was ever known. The check now follows the graph.

## Tests
`sink_gaps::sound_row_with_null_counts_as_failed` has four instances: a NULL that is passed on, a NULL in the very expression that fails, a sound row that leaves and returns, and a join that makes a bad row and a sound one of one write.
`sink_gaps::mended_row_holds_sink` now has a `GROUP BY` too.
