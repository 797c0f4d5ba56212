# 3532: A rewrite deleted respelled keys

## Found by
The case `handovers.rewrite_deletes_respelled_keys`. A sink was created again with its key's columns in another order, and the topic's reader was left with 0 of 20 rows.

## Cause
Since [3507](3507-a-rewrite-deletes-only-stale-keys.md), tombstones followed the snapshot. Keys were compared as bytes, but readers go by what they mean.

## Fix
Every tombstone comes before the snapshot. To spare live keys, the sink first reads the snapshot without sending it. Comparing keys by their meaning was not taken, since only a reader knows what it takes for equal.

## Cost
The topic and the snapshot are read once for each 32 MiB of old keys. That was not measured. A respelled key may go to another partition than its tombstone, and Kafka keeps no order between the two. That was so at f4be3051 too, and still stands.

## Test
It is tested by `sink_destinations::rewrite_deletes_respelled_keys`.
