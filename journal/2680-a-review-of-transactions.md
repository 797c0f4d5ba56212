# 2680: A review of transactions

Somebody who had not written them tried transactions beside PostgreSQL 18, beside other sessions, and under faults. All of it ran on a busy machine.

## What did not hold

| Finding | Evidence | Mend |
| --- | --- | --- |
| **A copy followed by `TRUNCATE` or `DROP` lost the rows that arrived in between.** So did a rename, a copy and a drop, which PostgreSQL's locks make safe. `LOCK` is refused, so a user had no way to prevent it. | Seven runs of `INSERT INTO archive TABLE q; TRUNCATE q` beside three producers kept 54 of 75 acknowledged rows. The first release kept 51 of 81. | The commit depends on all keys of a table that it has read for a write and discards. It kept 135 of 135: six requests to `/v1/sql` succeeded in 0.7 s each, and the simple query got 40001. |
| **`COMMIT` bound the names of its DDL again, and dropped what had taken them.** | `DROP TABLE d` dropped another table that had been renamed to `d`. `IF EXISTS` and `CASCADE` dropped relations that were made afterwards. | If the catalog has moved on, the DDL is tried on it first, and may affect only what it affected in the transaction. |
| **Rows that came with DDL passed backpressure.** | With the only worker paused, an `INSERT` of 300,000 rows got 429, and the same after a `CREATE TABLE` got 200 each time. Nothing was dropped, but nothing bounded the backlog. | They wait for room like any batch, and DDL alone passes them. |
| **Rows that came with DDL stayed in the store for two hours or more**, whatever the retention. | `slow_listing_ends_retention` failed, since it begins with `CREATE TABLE ..; INSERT ..`. They were staged, which dates a segment 72,000 epochs ahead. | They are stored when the change is offered. Only more than 64 MiB is staged. |
| One `COPY` past the bound was told to wait and try again. | It waited 3.6 s for memory that it held itself, and got 53000. | Its rows are moved batch by batch, and it gets 54000 in 0.4 s. |

A table that the transaction has only queried is not checked before it is dropped. Drivers put a `SELECT` and a later `DROP` into one transaction, which could then never commit beside a producer.

I first blamed the collector's failure on the backups' leases, and then on the clocks. The name of the segment that stayed gave the cause.

## What held

- 164 random scripts with 16,509 statements gave PostgreSQL's rows and counts. They had joins, subqueries, indexes, plain views, cursors, `COPY`, savepoints, `TRUNCATE` and changes of columns, at both levels of isolation.
- Six clients made transfers, one with DDL and one with cancels, while the leader, a gateway or a worker was killed every 2 s. All 783 commits were there once, and none of the 527 that were refused. Of 184 with an unknown outcome 77 were there, and the sum never changed.
- Lost updates, a partial `INSERT` beside a whole one, a renamed table, a revoked token, late rows, a retention of zero, a dead pool and idle transactions behaved as the manual says.
- A policy that is made after a token's `UPDATE` does not refuse its `COMMIT`. That token may replace any row by its key anyway.

## Speed

Three alternating runs, with one worker and epochs of 1 ms. Each cell has the wall time and then the gateway's CPU time, in ms.

| | ee39a249 | before | after |
| --- | --- | --- | --- |
| `COPY` of 500,000 keyed rows within `BEGIN` | 140-179; 113-130 | 666-897; 720-927 | 249-305; 273-290 |
| `INSERT` of 5,000 rows | 57-79; 38-48 | 68-78; 48-56 | 59-79; 44-56 |

The index of keys copied each key to the heap, hashed it twice with SipHash, and was asked twice more for each row at the commit. It now holds positions in the log, and the commit asks it only if a key was written twice.
The rows are still encoded twice. The `INSERT` is alone in its transaction, and so runs none of the changed code. Its last two columns therefore show the noise, which is as large as its difference from the first.
