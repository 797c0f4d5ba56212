# 0845: A broker came back with other records

**How it showed.** A broker restarted without the end of a partition, and had more records than before when the gateway connected again. The new records below the old offset were skipped, with no problem.

**Cause.** The last record ([0642](0642-gaps-in-a-kafka-partition.md)) was compared only when a gateway began to read. The Kafka client reconnects by itself, and notices a truncation only if the leader's epoch has changed.

**Fix.** Whenever the client reports a failed connection, each partition is started again, which compares its last record. The client does not report a connection that closes while other brokers stay up. There it still relies on the leader's epoch, which Kafka has had since 2.1.

**Test.** `kafka::a_broker_that_comes_back_with_other_records_is_noticed`.

**Cost.** What the client had fetched ahead is fetched again.
