# 3537: An old receipt still proves nothing

## Found by
The case `handovers.upgraded_sink_can_never_rewrite`. A table that only a sink of format 3 has written must be emptied before a sink is created on it again.

## Cause
A receipt of format 3 has no checksum, so the rows that the table had at the upgrade count as the user's.

## Fix
There is none. Trusting a run that began with a snapshot would delete the rows that the user has added since, as before [3500](3500-a-sink-proves-whose-rows-it-deletes.md). A proof would compare the table with the view as it was at the receipt's epoch, and a sink can read only the changes since then.

## Cost
The statement fails with 55000 and says what to do, and nothing is lost. The changelog has the upgrade step.

## Test
Only the case shows it.
