# 3614: A fork failed most snapshots

**Found by.** The review of replicas, with the case `fork_breaks_repeatable_read`.

**How it showed.** A transaction that read a table and then a forked view got 40001 in most tries.

**Cause.** The snapshot was at an epoch that the busy fork had skipped.

**Fix.** While there are forks, a transaction asks the leader for an epoch that they do not skip. A fork with eight runs left to compute skips it all the same, which bounds the lag that snapshots can cause.

Waiting for the fork's next epoch was rejected, since a view that spins would hold up transactions which never read it.

**Cost.** A new request in the protocol. While there is a fork, the first statement after `BEGIN` at this level waits for one epoch.

**Tests.** `fork_breaks_repeatable_read`.
