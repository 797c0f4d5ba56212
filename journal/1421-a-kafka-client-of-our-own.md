# 1421: A Kafka client of our own

This supersedes the choice of librdkafka in [0073](0073-kafka.md), and the fixes in [0843](0843-what-the-kafka-client-decompresses.md) and [1026](1026-an-election-among-old-brokers.md).

**How it showed.** A broker's null list of versions aborted a gateway (`kafka_broker_aborts_gateway`). Metadata with 90,000 partitions took one of 256 MiB far past its memory (`kafka_metadata_outgrows_memory`), and so did 400 kB of gzip from any producer (`kafka_batch_outgrows_memory`).

**Cause.** librdkafka parses answers and decompresses whole batches on its own threads, and has no setting that limits either.

**Fix.** The crate `kafka` speaks the six requests that reading a topic needs. Each answer has a limit on its size, no count is allocated for in advance, and batches stay compressed until the reader takes them, 256 KiB at a time. In the last two cases the gateway now takes 59 and 131 MiB.

It also replaces three workarounds: the unsafe call for a topic's id, a second client for questions, and the search of the library's log for lost connections. A partition is never resumed on another connection or under another leader's epoch without a check of its last record. A marker or an aborted record in that record's place now counts as a truncation too.

**Rejected.** A relay that checks answers before the library sees them would have to end TLS, parse every answer and cut batches apart, which is most of a client. A child process would only move the memory. A patched library would be ours to maintain in C.

**Tests.** Those of the crate, which are named after the cases, and `kafka::each_compression_is_read`. The other tests of `kafka::` and `avro::` are unchanged. By hand, both clients read the same kind of simulated broker, with 3,000 random batches of all three formats, interleaved and aborted transactions, and restarts, and both got exactly the committed records. Both logged in by SCRAM-SHA-256 over mutual TLS, and the new one by SCRAM-SHA-512 too. Neither client has been run against Apache Kafka here.

**Cost.** There are about 1,400 lines of protocol to maintain, in place of 330 lines around the library. Brokers before Kafka 0.11, or before 1.0 with SASL, are refused. After an election or a lost connection, a partition waits up to a second for the next survey. A record may take a quarter of `--memory`, and a topic may have 64 partitions for each MiB. librdkafka remains for the tests, as their producer and mock broker.
