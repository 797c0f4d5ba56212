# 3453: A sink netted epochs in silence

The case `admitted.error_drops_other_keys_alerts` found it. One bad row had a view in error while five alerts came and went. They were never sent, and the sink was `running` without a problem.
A review found by reading that a fork's lost backlog was passed over in the same way.

## Fix
A gap now has a cause. Before a sink of events crosses one, it records the view and the epochs in the catalog, so that they outlast any gateway. `ALTER SINK .. RESUME` clears that list.

- **An error ends by itself**, so nobody has agreed to anything. The sink counts the events of each epoch in the backlog, and those of the net change. If they are as many, it goes on and names nothing. If rows would go unsent, it waits for `RESUME`.
- **A stop or a backfill ends through a statement**, which counts as the word to go on. The epochs are named all the same.
- If a view was both in error and stopped, or a fork's backlog is lost, nothing can be counted, and the sink waits.

## What we did not build
We looked for a way to send the sound rows' events of an error one by one. The backlog can't tell a row that left from one that began to fail, and an aggregate or an anti join has false rows meanwhile.
Even a join can store a failed row and pair it later. That left only views without state, in epochs that raise no error. So those alerts are still not sent, but the sink waits and says so.

## A wrong guess
We took failed rows to be absent from a view. But an expression that fails in a projection gives NULL, so the bad row itself came and went, and made the sink wait in `other_views_error_loses_inserts`.
A row with a NULL that comes with the error and goes with it now gets the epochs named, and does not hold the sink.
The review of this fix then found that a row which fails and is set back to its old value held a sink of changes. Its return no longer counts, and `sink_gaps::mended_row_holds_sink` tests that. Both rules were guesses, and [have been replaced](3460-a-sink-guessed-which-rows-had-failed.md).

## Cost
A sink of events over a busy view needs a statement after most errors, and its backlog grows until then. An error's changes are read three times. Each named gap takes one version of the catalog, and `Sink::nettings` is new in format 4.
The load `connectors_load.py` writes through errors, so it now sends `RESUME` to the sinks that ask for it.

## Tests
`sink_gaps::error_drops_other_keys_alerts` checks the named epochs, also after a restart of the gateway. Each test of a stop checks that it is named. The scenario `shown_alerts` excuses no missing alert outside the named epochs. No test has a lost fork.
