# 2690: The last check: Parquet's zones, two slow tests, and what the reviewers changed

## Parquet's zones

The `parquet` crate takes a zone from a file's Arrow schema only if the units match, and pyarrow stores seconds as milliseconds. We now read that schema too, and put the zones back after decoding.
Giving the crate a corrected schema would have been shorter. But a longer zone name moves the places where `freshet ingest` cuts its batches, and a load that an earlier release began is resumed by their numbers.

## Two tests that failed at a load average of 190

Both causes were found by reading, and both were in the tests.

- **152 connections were kept alive, and not 128.** The test ran for over a minute. A connection is closed after 75 idle seconds, which makes room for another, and the test counted the closed ones too.
  It now checks after each request that at most 128 are open, that the first 128 are kept, and that none is closed early.
- **A request timed out after an interrupted upgrade.** Six clusters were driven by one task, which blocked on each one's files and commands while another's request for the status used up its 3 s.
  Each now has a thread, and takes its first epoch from the wait for a settled cluster.

## The reviewers' tests

| Test | As strict? |
| --- | --- |
| `pg_keys_merge_under_nested_domains` | Stricter. It wants both rows, or a refusal that names the cause. |
| A followed column that gains or loses its zone | Two refusals went with the behavior. The new test checks the notices and the exact values, copied and streamed, on a server outside UTC. |
| The stuck joiner | Stricter. It has the released 100 ms, and asserts that the joiner is stuck. |
| A `SUBSCRIBE` that ends before its snapshot | Yes for answers, and each way of reading must still give one. The rows of an unfinished snapshot are no longer looked at. |
| `hidden_value_by_time` | Yes. It is the released case again. |
| The fuzzer's offsets of over 16 hours | Yes. The instants are still compared. |
| The fuzzer's unknown zone beside an infinite time | No, it forgave an unknown *unit* too. It now forgives only a zone. |
| Late rows while nodes are replaced | No, it dropped a table and its views before it looked for problems. It now looks first, and allows only the late rows. |

## The clocks

We found no lost row. A watermark only grows, and each time that counts for it is capped at its epoch's. One that was imported from format 2 may still be ahead, since it can't go back.
Tokens had two faults:

- A gateway believed the leader's every word on the date. After a pause it would read an old one, and accept tokens that had expired meanwhile. A jump that its own clock has not made must now last 2 s.
  That also covers the first word of a new leader that has heard only its own wrong clock.
- A subscription slept until its token's expiry on a monotonic timer, so it outlived the token when the clocks were set forward. It now looks every 5 s.

A gateway still goes by its own clock if that is within 5 s of the others. If its machine has slept, it is behind until the leader speaks, or for 30 s.
