# 3969: The test of overtaken queries waited for a lost order

**Found by.** `a_query_that_a_new_policy_overtakes_is_answered_even_without_a_leader`, which once failed under load with "waited 60 s for epoch".

**Cause.** The test was wrong. It paused the only worker, killed the only coordinator, and expected the worker to find the last epochs' orders in its socket. If the worker wakes and writes to the dead leader first, the connection ends with its input unread.
A script that did the same on a busy machine waited in 5 of 60 runs. In all five the worker's log had "Broken pipe", and none of the 44 that read the connection to its end waited. In an earlier series, a new coordinator ended each such wait within 0.6 s.
So the cluster does not hang. A query that needs an uncomputed epoch waits or fails, as promised.

**Fix.** The test is now in `crates/serve/tests/it/reads.rs`, and takes the queries' futures step by step. They are vouched for and bound before the policy changes, and go on only after its epoch is published and the leader is dead. It has one try, and excuses no refusal.
