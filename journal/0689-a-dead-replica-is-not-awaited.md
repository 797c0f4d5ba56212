# 0689: A dead replica is not awaited for changes that are too old

**How it showed.** With one of a view's two pools dead, a subscriber who was too far behind never got her snapshot, and held up others who resumed
(`dead_replica_blocks_resuming`).

**Cause.** When one pool no longer had the changes, the gateway waited for the other without limit.

**Fix.** It waits for 2 s.

**Test.** `dead_replica_blocks_resuming`, in `delivery/tests/it/streams.rs`.

**Cost.** A subscriber gets a snapshot if only a pool that takes longer than that has her changes.
