# 3513: A slow bucket gets its file

## Found by
The case `feeds.slow_bucket_stalls_parquet_sink`. At 0.5 MB/s, the sink never got past a full file.

## Cause
The library gave each request 30 s, and the sink downloaded a whole file for its receipt.

## Fix
An upload has 30 s and the time that it needs at 16 KiB/s. After the 30 s the sink says that it waits. Only a file's footer is read.

## Cost
The library does not show an upload's progress, so one of 32 MiB that hangs is given up only after 35 minutes.

## Test
It is tested by the case itself, in `audit/cases`.
