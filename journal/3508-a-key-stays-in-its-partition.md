# 3508: A key stays in its partition

## Found by
The case `feeds.rewrite_leaves_keys_in_old_partition`. After a topic had grown to four partitions, it held 75 rows of a view that had 10.

## Cause
librdkafka placed each record, and each tombstone, by the present number of partitions.

## Fix
The sink places keys itself, by a number of partitions that its receipt keeps, and that a later sink of upserts inherits. Moving keys can't be made safe, since a reader may apply the old partition's tombstone after the new partition's row. A tombstone goes to the partition where its key was found. For a key that an earlier release has misplaced, it goes before the snapshot.

A sink of upserts waits when its topic grows, so that its owner learns that the new partitions stay empty. A sink of events goes on in the old ones, because the only way out of a wait would discard its backlog.

## Cost
Upserts use more partitions only in a new topic. Tansu can't add partitions, so the tests feign that.

## Test
It is tested by `sink_destinations::no_key_moves_when_its_topic_gains_partitions` and `rewrite_deletes_live_keys`, which also compares the placement with librdkafka's.
