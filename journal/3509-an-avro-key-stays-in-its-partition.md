# 3509: An Avro key stays in its partition

## Found by
The review of f4be3051's known bugs, without a case. One key could go to two partitions over a sink's life.

## Cause
The hashed bytes include the id of the key's schema, which another registry, or a deleted subject, changes.

## Fix
The partitioner of [3508](3508-a-key-stays-in-its-partition.md) always hashes the first id. Compaction still goes by the real bytes, so a sink of upserts waits if the id changes. Created again, it deletes each old key before it sends the new one to the same partition.

## Cost
Readers see those deletes.

## Test
It is tested by `sink_destinations::no_avro_key_moves_when_its_schema_gets_another_id`.
