# 3534: A rule stopped a sink

## Found by
The case `handovers.delete_rule_stops_sink`. A sink waited at its first delete from a table with a rule.

## Cause
The checksum of [3500](3500-a-sink-proves-whose-rows-it-deletes.md) put each `DELETE` within `WITH`, where PostgreSQL allows no `DO ALSO` rule. So it did with the `INSERT` for a view of one row.

## Fix
Those statements stand alone, and a `SELECT` gives the checksum. It locks the rows, and a snapshot locks the table against writers.

## Cost
Each deleted row is looked up and locked first. That was not measured. Others' writes wait for a snapshot.

## Test
It is tested by `sink_destinations::delete_rule_stops_sink`.
