# 1420: A Kafka partition was taken for truncated when it was not

**How it showed.** `kafka::each_record_counts_once_while_nodes_die` failed about once in fifteen runs under load. All partitions were said to be truncated, and the table waited for good.

**Cause.** A gateway that took over a topic compared each position with the end that the broker named in answer to `ListOffsets`, twice and a second apart. Tansu 0.6 answers with the offset after the *first* record of the last batch: 201 for three batches of 100 records. So every takeover of a partition that got no record for a second sealed a truncation. The crashes only caused the takeovers.

**Fix.** An end that is too low is only a suspicion. The partition is then fetched at the position, and counts as truncated only if the broker says that this is out of range. A timeout, an error or a low high watermark proves nothing, and the partition is examined again a second later. A truncation that is proven stays final, since the partition may grow again ([0642](0642-gaps-in-a-kafka-partition.md)).

**Test.** `kafka::an_end_that_the_broker_understates_is_no_truncation`.

**Cost.** With such a broker, a takeover takes one more fetch for each partition.
