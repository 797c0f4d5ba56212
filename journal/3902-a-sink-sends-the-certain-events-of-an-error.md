# 3902: A sink sends the certain events of an error

## Found by
The case `admitted.error_drops_other_keys_alerts`. One bad row had a view in error while five alerts came and went. Since [3453](3453-a-sink-netted-epochs-in-silence.md) the sink named those epochs, but it never sent the alerts.
It also waited for `RESUME` where only a bad row's own events were missing, if that row came with others, or the view had a join or an aggregate without `GROUP BY`.

## Cause
An error said nothing of which rows of the view it had spoiled, so all of an error's epochs had to be netted.

## Fix
An operator now reports an error together with the row that failed. `backlog/lineage.rs` works out from the graph which columns of the view's key follow from that row. Their values make a *doubt*, which has the error's sign, and is stored with the backlog's gaps. Whatever is not understood puts all rows in doubt.

The gateway's `sieve` lets the changes of all other keys pass, epoch by epoch. It withholds those of a key in doubt, and lets them out netted when the doubt ends. The last epoch lets all out, so a mistake in the doubts can't make a destination differ from any epoch that has an answer.
The doubts are used only if they explain the gap: there is one at each of its epochs, none is lifted that was not raised, and none is left at the end. An error from before an upgrade fails that test, and is netted and named as before.

A sink that must wait now does so at the end of the error, after the certain events. Its position is then within the gap, and whoever goes on reads the gap from its beginning.

## Options that were not taken
Treating a failed row as absent needs no doubts, but sends a delete for a row that only fails, and sums that never held.
Withholding changes in the workers would have no limit of memory, but one doubt that is never lifted would withhold a key for good.

## A wrong guess
We took a chunk's columns for those of its node's input. They are only those that it reads, so the wrong group was in doubt. The comparison with PostgreSQL found that at once.

## Cost and limits
The events are sent once the error has ended, since only then can its doubts be checked. An error's changes are read three times, as before. A failed row's key is evaluated by itself, for at most 65,536 rows in a stage. Nothing was measured.
`Doubt`, its question and `Netting::certain_upto` are new in format 4.

## Tests
In `sink_errors`, `every_certain_event_of_an_error_is_sent_and_no_other` writes at random to eleven views. PostgreSQL gives each epoch's answers with two other values in place of those that fail. Every event must hold for both, and every row that no failed one bears on must have arrived.
The other four tests there, and `error_drops_other_keys_alerts` and `sound_row_with_null_counts_as_failed` in `sink_gaps`, cover waits, restarts, replacements and the limit. The last two had asserted the wait, and now assert the events.
