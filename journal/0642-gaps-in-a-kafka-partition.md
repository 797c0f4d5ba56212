# 0642: Gaps in a Kafka partition went unnoticed

**How it showed.** If nothing had been read from a partition yet, records that the broker dropped were skipped (`kafka_first_records_skipped`). After a partition lost its end, the problem lasted only until it had grown again, and the new records below the old offset were skipped (`kafka_truncated_log_skipped`).

**Cause.** The log held only an offset. It could not say "starts at 0" as opposed to "never seen", nor which records had been read.

**Fix.** A partition's start is sealed before it is first fetched, and a partition that is added later must start at 0. Each position has a digest of the last record, and reading begins by fetching that record again. If it differs, or if the partition ends before the position, the finding is sealed, and the partition is never read again. So a truncation is found even if no gateway ran while the partition was short.

**Test.** `kafka::kafka_first_records_skipped` and `kafka::kafka_truncated_log_skipped`.

**Cost.** A new table starts two epochs later. A batch sets two marks for each of its partitions, which changes how the log records a topic.
