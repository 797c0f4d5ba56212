# 0840: A record from the far future made a Kafka backlog late

**How it showed.** One record with a date in the year 5138 sent the 70,000 records behind it to the table of late rows.

**Cause.** The merge of [0643](0643-a-kafka-backlog-went-late.md) held that record back until all other partitions had been read, and the rest of its partition with it. But a time more than 30 days ahead does not move the watermark, so there was no reason to wait.

**Fix.** The merge treats such a record as one without a time.

**Test.** `kafka::a_record_from_the_far_future_makes_no_backlog_late`.

**Cost.** None.
