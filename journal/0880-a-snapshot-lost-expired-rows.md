# 0880: A snapshot lost the rows that expired

**How it showed.** Under `REPEATABLE READ`, one transaction counted 1 row of a table with a retention, and then 0 (`snapshot_loses_expired_rows`).

**Cause.** Each query asked the leader where the table's rows are, and the leader lists only those that have not expired by then.

**Fix.** A transaction gets the listings of all tables with a retention when it takes its snapshot, and reads from them afterwards. To see its own writes, it adds the newer epochs.
A query fails with 40001 if a listed object has left the store, if the table got its first retention after the snapshot, or if the transaction has written the table and is older than its retention.

**Test.** `snapshot_loses_expired_rows`, in the gateway's `postgres.rs`.

**Cost.** The first query of such a transaction makes one request to the leader for each table with a retention, and the gateway holds the answers until the transaction ends.
A long dump of a table whose rows keep expiring can now fail with 40001, where it used to leave those rows out.
