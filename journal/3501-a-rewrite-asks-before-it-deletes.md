# 3501: A rewrite asks before it deletes

## Found by
The cases `backlogs.moved_sink_deletes_other_databases_rows` and `backlogs.resume_deletes_rows_of_no_sink`. `RESUME` of a stopped sink deleted 100 rows of the user's.

## Cause
The statement checked only new sinks, and the transaction that deletes checked nothing.

## Fix
Both use the rule of [3500](3500-a-sink-proves-whose-rows-it-deletes.md), for every run that replaces rows. The statement stops reading a large table after 10 s, and leaves the decision to the transaction.

## Cost
A sink with `snapshot = false` beside others' rows can't be rewritten until the table is emptied.

## Test
It is tested by `sink_destinations::resume_deletes_rows_of_no_sink`.
