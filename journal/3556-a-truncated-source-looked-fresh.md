# 3556: A truncated source looked fresh

The case `admitted.truncated_source_looks_fresh` found it. After Debezium's event for a truncation, subscribers got a total of old and new rows, with a `source_lag_ms` of 0.

The truncation only fed `problems`. A table that may have rows which its source has deleted now no longer says that it has caught up. That holds for a tombstone that compaction may have removed too.

The test is `kafka::exactness::truncated_source_looks_fresh`.
