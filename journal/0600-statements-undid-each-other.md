# 0600: Statements undid each other

**How it showed.** Two connections that took turns at `UPDATE t SET n = n + 1` reached 20 of 40, and deleted rows came back. The cases are `write_misses_earlier_write`, `concurrent_writes_lost` and `concurrent_updates_lost`.

**Cause.** A statement read whatever epoch its own gateway had, and its batch of whole rows was sealed later without any check.

**Fix.** A statement first asks the leader for the newest sealed epoch, and reads at least that one. If it reads the keyed table that it writes, directly or through a view, its batch names the epoch that it read.
Every batch of up to 256 rows lists the hashes of its keys, and a larger one stands for all keys. The leader remembers when each key was last written, and refuses a statement that has missed a write. A new leader
takes every key for written in the last epoch before it. The refused statement runs again under a lock on its keys, or after a second refusal on the table. The locks live only in the leader's memory and may be lost, since the check alone decides.

We rejected a check by table alone, which would make all updates of a table take turns, and retries without a lock, which starve beside a producer.

**Tests.** `write_misses_earlier_write`, `concurrent_writes_lost` and the test with large batches in the gateway's `writes.rs`, and three tests in the coordinator's `seal/tests.rs`, one with a change of leader.

**Cost.** A write that reads takes one more log entry, and waits for the workers to catch up. Updates of one row take turns, at most one in an epoch. A producer of locked keys waits while the statement runs again, for 30 s at most.
The messages between gateways and the coordinator have changed.
