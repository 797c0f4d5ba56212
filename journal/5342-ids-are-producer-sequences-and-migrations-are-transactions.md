# 5342: Ids are producers' sequences, and migrations are transactions

**Problem.** No ORM could write: its first statement has a `serial` or `RETURNING`, and its second migration adds a column with a default.

| question | chosen | not built |
| --- | --- | --- |
| Where an identity's counter lives | In the log, as a producer's sequence. A gateway takes a run with an empty batch that applies only right after the last. Failover, backups and restores already keep those. | In the catalog, which would make each run a DDL that all nodes load. Ids from time and node, which do not fit an `int`. |
| `FOR UPDATE` | A write of the selected rows that changes nothing, so the coordinator's check of keys refuses the later commit. | Locks that wait. A lost client would hold up producers. |
| A default for stored rows, a new type, `NOT NULL` | One transaction that reads the rows, changes the catalog and writes them again. `ADD PRIMARY KEY` was that already, and now shares the code. | A default that is applied on reading, which every reader of rows, sink and index would have to know. It would lift the limit of a transaction's memory. |
| `RENAME COLUMN` | The text of views, policies and constraints is rewritten, and accepted only if it binds to the same plan. | Keeping an old name for each view. |

A gateway uses its spare ids for a second at most before it asks again. Otherwise one that writes seldom would give ids far below the others', and `ORDER BY id` would no longer mean anything.
