# 1561: Three things that the new Kafka client did not read

Cases: `sources.kafka_strong_zstd_is_not_read`, `sources.kafka_old_lz4_is_not_read`.

**How it showed.** [The new client](1421-a-kafka-client-of-our-own.md) was given batches that Apache Kafka's own Java classes had made. Two kinds held up their table, with a problem in the status. A third difference was found by reading librdkafka.

**Cause and fix.**

- At Zstandard's highest levels, Java's producer declares a window of up to 128 MiB for a batch of any size. A gateway refused a window of over a quarter of its `--memory`. It now unpacks such a batch whole, within that limit, which needs no window.
- In messages of format 0, the header of an LZ4 frame has a checksum of the wrong bytes. The header is now corrected before it is read.
- A broker's name that ends with a dot did not match its certificate. The dot is now left out.

**Tests.** Those that are named after the cases, in `kafka/src/batch/tests.rs`, and `a_name_that_ends_with_a_dot_matches_its_certificate`. The last has no case, since that would need a name server.

**Cost.** None.
