# 0641: Kafka records outgrew the gateway's memory

**How it showed.** A gateway with `--memory 256MiB` reached 1,400 MiB on a gzip backlog of 26 MiB (`kafka_backlog_outgrows_memory`), and 2,100 MiB on 4 kB of Avro (`avro_record_outgrows_memory`).

**Cause.** Reads were sized by their bytes in the topic. The client decompressed fetches of 32 MiB at once, and all Avro records of a read became JSON before any was decoded.

**Fix.** The topics share a buffer that follows `--memory`, and a fetch has at most 256 KiB ([0843](0843-what-the-kafka-client-decompresses.md) has the rule). Records become JSON 4 MiB at a time, on as many threads as the memory allows. A batch whose rows grow to twice the buffer is given up and cut in half. The brokers are asked for offsets by one thread each, where there was one for each partition. An Avro record of more than 64 MiB of JSON goes to the table of errors.

**Test.** `kafka::kafka_backlog_outgrows_memory`, and `avro_record_outgrows_memory` in `records.rs`.

**Cost.** A broker delivers at most 256 KiB of compressed records, or one batch of its producer's, for each round trip. That is 50 MB a second at 5 ms. The client still decompresses one such fetch whole.
