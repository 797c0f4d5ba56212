# 0843: What the Kafka client decompresses

**How it showed.** A gateway with `--memory 256MiB` reached 314 MiB on batches that gzip had made 800 times smaller (`kafka_fetch_outgrows_memory`).

**Cause.** The client decompresses a whole fetch at once, and fetches were sized for a ratio of 64.

**Fix.** They are sized for 1,024, which is about the most that gzip can do. The fetches of all topics from one broker may then take a quarter of `--memory`. A fetch has between 16 and 256 KiB. That gateway now reaches 191 MiB.

**What failed.** A broker always sends a producer's batch whole, and librdkafka has no limit on what gzip, LZ4 or Snappy make of one. So one batch that expands beyond `--memory` still takes that much (`kafka_batch_outgrows_memory`). Zstandard can also pass the ratio of 1,024. A fix needs a client that decompresses in pieces.

**Test.** `kafka_fetch_outgrows_memory` in `crates/gateway/src/source/kafka/mod.rs`.

**Cost.** With less than 1 GiB of `--memory` for each topic, fetches are smaller, and so is the most that one round trip to a broker brings: 64 KiB at 256 MiB.
