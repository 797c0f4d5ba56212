# 3502: A sink that only added rows vouches for no others

## Found by
The case `backlogs.appending_sink_lets_next_delete_rows`. After a sink with `emit = 'inserts'` or `snapshot = false`, the next keyed sink deleted the user's rows.

## Cause
Such a sink left the same receipt as one that had filled the table.

## Fix
A receipt says whether all rows in its checksum came from sinks. A sink with `snapshot = false` decides that by the rule of [3500](3500-a-sink-proves-whose-rows-it-deletes.md), and an appending sink never claims it.

## Cost
A keyed sink with `snapshot = false` reads its table once when it begins.

## Test
It is tested by `sink_destinations::stale_receipt_lets_sink_delete_rows`.
