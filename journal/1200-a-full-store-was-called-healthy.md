# 1200: A full store was called healthy

**How it showed.** A directory that was full refused every batch, or a checkpoint, and the status said `healthy` (`full_store_is_called_healthy`). Only the gateway that had tried a batch listed a problem, and it
kept that problem after the store had room again, until its next write.

**Cause.** The state came only from the leader, which sees neither a batch that has not been stored nor why a checkpoint is late.

**Fix.** A gateway whose writes have waited or failed for 2 s says `overloaded`, names the store as the `bottleneck`, and tells the other gateways. If no producer tries again within 5 s, it writes a tiny
segment to find out when the store works again. A worker whose writes have failed for 2 s says so in its heartbeat, and the leader then names it in the same way.

**Tests.** `full_store_is_called_healthy` in `crates/freshet/tests/it/stores.rs`, `a_request_that_hangs_or_fails_is_a_delay` in `store/src/persist.rs`, and `a_member_that_the_store_refuses_is_named` in `coordinator/src/steer/tests_of_room.rs`.

**Cost.** Heartbeats and the problems that gateways share each have a new field. An idle gateway can say `overloaded` for up to 6 s after the store has recovered.
