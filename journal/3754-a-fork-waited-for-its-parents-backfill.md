# 3754: A fork's views waited for its parent's backfill

**Found by.** Reading the code for [3751](3751-ddl-waits-for-a-fork-in-one-place.md). It was not run on a cluster.

**How it showed.** If two new views are forked off together and one of them spins, the other gets a fork of its own. It could not be read while the first fork's backfill lasted.

**Cause.** `Sealed::ready_in` counted the backfill of a fork's parent at every epoch. That is right only until the fork is adopted.

**Fix.** Every epoch says which forks have been adopted, and `ready_in` goes by that.

**Cost.** None.

**Tests.** `an_adopted_fork_does_not_wait_for_its_parents_backfill`, in `crates/protocol/src/fork.rs`.
