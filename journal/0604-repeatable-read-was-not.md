# 0604: REPEATABLE READ was not repeatable

**How it showed.** One such transaction counted 1 row and then 2 (`repeatable_read_is_not`). So `pg_dump` read each table at another moment.

**Cause.** The level was accepted with a warning, and ignored.

**Fix.** The first query fixes the transaction's epoch, and later ones read that epoch. Workers keep an epoch for about two seconds, which failed every dump beside a producer, so the session pins it as a paged read does.
A query that must see the transaction's own writes, or whose epoch the workers have dropped, reads a newer one, and then asks the leader whether
anybody else has written its tables in between. If so it fails with 40001. So a long dump of tables that nobody writes still succeeds. A write that conflicts is not run again, and fails with 40001 too.

**Test.** `repeatable_read_is_not`, in the gateway's `postgres.rs`.

**Cost.** The workers hold the changes since a snapshot in memory, until 20 s after its transaction. They let go in a new generation, or when their memory is full. A later read of a keyed table or view that has changed then fails, where it used to get rows of another moment. Point queries in such a transaction are planned in full.
