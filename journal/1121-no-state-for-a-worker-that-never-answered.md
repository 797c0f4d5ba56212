# 1121: No state for a worker that has never answered

**How it showed.** In a seed of `freshet-sim --mixed`, a pool's only member lost its connection for 0.1 s, and a joiner that nobody could dial got all the vnodes. The other worker had too little memory to take them back, so the pool never computed again.

**Cause.** A pool with no workers left took any that was alive, as better than none.

**Fix.** It takes only those that the leader has reached.

**Test.** `a_pool_without_workers_is_not_given_to_one_that_has_never_answered`, in `coordinator/src/steer/failure.rs`.

**Cost.** A pool whose workers can be dialed by gateways but not by the leader no longer starts. The status names their addresses.
