# 3908: A backlog needs no disk

## Found by
The review of the promises, as W13. A paused sink's backlog filled a worker's disk, and all ingestion was then refused with `disk:`, although the view had 400 kB.

## Cause
A worker wanted all its sorted runs on its disk, and counted as full if they did not fit. That is right for state which epochs read at random. A backlog is appended to, and read only at its front.

## Fix
Once the runs take half of the disk, the engine tells the cache after each checkpoint which partitions hold only the middle of a backlog. At three quarters, the cache stops keeping those. The fronts keep a sixteenth of the disk, so the next entries are downloaded in the background while a sink catches up.
Small runs have no whole partition to leave out. So the disk also counts as full only if the share of the runs that is not backlog crowds it. The search for a view to blame then leaves the backlogs out too.

## Cost and limits
Merges read a long backlog from the store. So does a sink that catches up faster than its front is downloaded, and epochs wait for those reads. On a disk that is too small for the fronts, other state is read from the store too. None of that was measured on a bucket.
The descriptions of runs stay in memory, and take about a thousandth of the backlog.

With a directory store and two workers with disks of 64 MiB, one of which was killed, a backlog grew to over 300 MiB. No write with its query took over 0.7 s, and all 23,980 rows arrived afterwards.

## Test
It is `sink_backlogs::a_backlog_that_outgrows_the_disk_holds_no_producer_back`.
