# 0761: A stuck attempt took a seq that had been freed

**How it showed.** A batch was stuck in a frozen gateway. Its retry at another gateway got 404 or `table_stopped`, which says that the `seq` is free. The table came back, the first attempt was applied, and the producer's next batch was dropped as a duplicate.

**Cause.** A refusal left no trace, so the leader could not tell an attempt from before it from one after it.

**Fix.** A numbered batch names the epoch at which its request arrived, and the leader remembers when it last refused each producer. It answers 429 to an attempt that is older than both a refusal and the catalog.
A new leader takes every producer for just refused. A request that no gateway has begun to read can't be told from a retry, and is dropped only if its client has hung up.

**Test.** `stuck_attempt_takes_freed_seq`, in the gateway's `writes.rs`.

**Cost.** A batch that is under way during both DDL and a refusal of its producer, or both DDL and a change of leader, must be sent again. The messages between gateways and the coordinator have changed.
