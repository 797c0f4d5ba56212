# 0741: Running nodes vouch for the log

**How it showed.** The only coordinator was restarted on an older copy of the store, while the other nodes ran. The cluster was healthy and took batches,
although five acknowledged rows were gone. A view counted 7 rows of a table that had 2.

**Cause.** Only a coordinator's memory could tell an older copy (0622). Workers kept the state of epochs that the new leader then sealed again.

**Fix.** A worker or a gateway begins each connection with the newest epoch that it has seen. A leader whose log lacked that epoch steps down, and names the
problem until the log has it. It then logs `Interrupted`, as does a coordinator that found entries missing when it started.

A segment that a PostgreSQL source had staged before an interruption was accepted after it, because its name is dated ahead. It is now refused like any other.

**Tests.** `a_coordinator_that_starts_on_an_older_copy_waits_for_the_real_store` in `freshet/tests/it/stores.rs`, and
`a_segment_that_was_staged_before_an_interruption_is_refused` in `coordinator/src/log/tests.rs`.

**Cost.** There is a new message, `Witness`. To go back to an older copy on purpose, every node must be stopped first.
