# 1026: A truncation among several old brokers

**How it showed.** With two brokers from before Kafka 2.1, a partition lost its end and grew again between two fetches, after an election or a restart of one broker. The new records below the old offset were skipped, with no problem.

**Cause.** The last record was compared again only after an error of the client ([0845](0845-a-broker-that-comes-back.md)). The client reports none when it follows a new leader, or reconnects while another broker is up.

**Fix.** The client does log both, in the queue that brings the records and ahead of any later record. On either message every partition is started again, which compares its last record.

**Test.** `kafka::kafka_truncated_between_fetches`. It also fails if a new version of librdkafka words those messages otherwise.

**Cost.** What the client had fetched ahead is fetched again after each election and each closed connection.
