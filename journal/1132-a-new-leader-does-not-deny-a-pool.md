# 1132: A new leader does not deny a pool

**How it showed.** Just after a change of leader, DDL that named a pool got status 400, "has no worker", although its workers ran (`new_leader_denies_pool`).

**Cause.** A new leader lists the members that have not called yet as `down`, and the gateway took that for the statement's fault.

**Fix.** If a member of the pool has reported nothing to this leader, the answer is 503, which clients retry.

**Test.** `new_leader_denies_pool`, in `gateway/src/sql/pools.rs`.

**Cost.** A pool whose workers died under an earlier leader gets 503 too.
