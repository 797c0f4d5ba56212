# 3524: The later run keeps the destination

## Found by
The case `original_takes_destination_back`. A sink that had never committed took its table back from the restored cluster.

## Cause
Any run without a commit could take over from any other cluster.

## Fix
A run's lease and its receipts have the time at which a gateway first took it on. A run takes over from another cluster's only if that began earlier.

## Cost
If the clocks of two clusters differ by more than the time between their runs, the wrong one waits. It says so.

## Test
It is tested by `sink_destinations::original_takes_destination_back`.
