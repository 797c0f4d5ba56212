# 0644: PostgreSQL went back in time, and the tables did not

**How it showed.** After a failover (`pg_failover_to_an_earlier_point`) or a restore (`pg_restored_from_a_snapshot`), a table kept rows that were undone and skipped new ones, as soon as the new log was as long as the old.

**Cause.** Only positions were compared, and the finding of a shorter log was not kept.

**Fix.** Batches are now numbered, and the position is a mark, so it can go back. Beside it are sealed the server's system identifier and timeline, and the position and time of the last transaction. A restored slot sends the sealed part of the log again, and that part must end with the same transaction. Nothing is confirmed until it has. Another server, a shorter log, a missing slot or another transaction is sealed at once, by marking every copy as outdated.

**Test.** `pg_failover_to_an_earlier_point`, `pg_restored_from_a_snapshot` and `pg_restored_from_a_snapshot_while_no_gateway_ran` in `replication.rs`. `a_crash_of_postgres_causes_no_copy` guards the other side.

**Cost.** Four more marks in each batch, which changes how the log records a database. Every change of timeline causes a copy, even if nothing was lost.
