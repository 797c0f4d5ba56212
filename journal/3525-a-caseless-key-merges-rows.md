# 3525: A caseless key merges rows

## Found by
The case `caseless_table_merges_sinks_keys`. Deleting `Ann` deleted the row of `ann` in PostgreSQL.

## Cause
Only the types of the key's columns were checked.

## Fix
The statement and each transaction refuse a key whose column or unique index has a nondeterministic collation.

## Cost
An existing sink to such a table waits.

## Test
It is tested by `sink_destinations::caseless_table_merges_sinks_keys`.
