# 0643: A Kafka backlog went to the table of late rows

**How it showed.** After an outage, about 100,000 of 160,000 records in four partitions were late, although each partition was in time order (`kafka_backlog_goes_late`).

**Cause.** Each partition was a producer of its own, and was read at its own pace. The one that was furthest ahead moved the watermark.

**Fix.** A topic is now one producer, which one gateway reads at a time, and a batch has records of all partitions. This replaces that part of [0073](0073-kafka.md). For a table with a watermark the partitions are merged by event time, in sweeps up to the ends that the brokers reported. A partition at its end holds back no other, and a record from the future waits only for the end of its sweep.

**Rejected.** Holding back the watermark would change its definition. Merging by Kafka's timestamps fails for history that was loaded in bulk.

**Test.** `kafka::kafka_backlog_goes_late`, and the tests in `buffer.rs`.

**Cost.** Gateways no longer share one topic's partitions, and a batch has at most 65,536 records. A table with a watermark and several partitions asks the brokers for their ends before most batches, decodes a backlog twice, and waits while one partition can't be reached.
