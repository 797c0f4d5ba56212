# 3523: A receipt from a lost epoch

## Found by
The case `sink_skips_rows_after_disk_goes_back`. After a disk's snapshot was put back, the view had the rows 1, 3 and 4, and its sink's table 1, 2 and 4.

## Cause
A receipt named an epoch by its internal number, which the older copy uses again. So the sink skipped new epochs as sent.

## Fix
A receipt also has the epoch's public number. A sink whose receipt disagrees with the log about that waits, and says so. For a new sink, such a receipt counts as another cluster's.

## Cost
Receipts from format 3 can't be checked. A webhook has no receipt, and nor has a folder whose files were moved away: those get all new events, and nothing takes the lost ones back.

## Test
It is tested by `sink_destinations::sink_skips_rows_after_disk_goes_back`, with PostgreSQL, Kafka and Parquet.
