# 1100: Four more gaps in REPEATABLE READ

| How it showed, and why | Fix |
| --- | --- |
| `now()` moved on in a query that read the transaction's own write, since it was the time of that newer epoch. | The transaction keeps the time of its first query. |
| After `INSERT .. SELECT` or `UPDATE` as its first statement, a transaction saw rows that others wrote later. Only a `SELECT` took the snapshot. | A write's query takes it too. If that write meets a conflict, it takes a new one and runs again. |
| A table that another client had truncated was read as empty once it had been renamed, through a new view, or after any DDL of the transaction's own. Successors were known by name alone. | A query also fails with 40001 if a relation behind it was made by others after the snapshot, while one of the snapshot's has gone. |
| After a change of the level within a transaction, a query by key read the newest epoch. It went by the setting, and not by the snapshot. | It goes by both. |

**Tests.** `snapshot_keeps_its_time`, `snapshot_begins_with_a_write` and `snapshot_misses_hidden_truncate`, in the gateway's `postgres.rs`.

**Cost.** A transaction that begins with a write can now get 40001 in its later statements. So can one that reads a relation which is newer than its snapshot, after an unrelated one was dropped.
