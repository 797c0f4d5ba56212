# 3531: Two first sinks take turns

## Found by
A test of sources, in which `CREATE SINK` failed once with a duplicate key of `pg_type`, right after another sink to the same database.

## Cause
Both transactions found `freshet_sinks` missing, and created it.

## Fix
A transaction that finds it missing takes an advisory lock first.

## Cost
None once the table exists.

## Test
It is tested by `sink_destinations::two_sinks_may_be_the_first_in_a_schema`.
