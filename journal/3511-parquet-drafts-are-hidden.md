# 3511: Parquet drafts are hidden

## Found by
The case `feeds.killed_gateway_leaves_extra_parquet_file`. pyarrow failed on a torn `NAME.parquet#1`.

## Cause
The library stages a file under a visible name, and nothing removed it.

## Fix
A draft's name begins with `.draft-`. A sink removes its run's drafts, of the old form too, whenever it opens the directory.

## Cost
It lists the directory then.

## Test
It is tested by `sink_destinations::killed_gateway_leaves_extra_parquet_file`.
