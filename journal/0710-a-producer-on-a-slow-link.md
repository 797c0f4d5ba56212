# 0710: A producer on a slow link gets more time

**How it showed.** At 6.4 Mbit/s, `freshet ingest` sent its first batch of 16 MiB again and again (`ingest_never_ends_on_slow_link`).

**Cause.** Each attempt had 15 s, including its upload.

**Fix.** After an attempt that has used up its time, the next gets twice as long, up to what the slowest link that a gateway accepts (64 KiB/s) would need.

**Test.** `ingest_never_ends_on_slow_link` in `crates/client/src/producer.rs`.

**Cost.** On a slow link, the first attempts at each large batch are wasted. If several gateways in a row hang, a producer waits longer for each.
