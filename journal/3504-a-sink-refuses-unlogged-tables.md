# 3504: A sink refuses unlogged tables

## Found by
The case `connectors.unlogged_table_loses_sent_rows`. After a crash of PostgreSQL, the table had 1 of 101 rows.

## Cause
The crash emptied the table and kept its receipt. Nothing looked at `relpersistence`.

## Fix
The statement and each transaction refuse an unlogged table, partition or `freshet_sinks`.

## Cost
An existing sink to such a table waits until it is logged.

## Test
It is tested by `sink_destinations::sink_goes_on_in_recreated_table`.
