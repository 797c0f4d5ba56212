# 2530: A transaction is one batch, and its DDL waits for the commit

**Problem.** Each statement took effect by itself. A transfer whose second `UPDATE` failed kept its first, and `COMMIT` succeeded. Requests with writes between DDL were imitated by 900 lines
that undid DDL or finished a dead gateway's script, and several of their bugs had lost rows.

**Decision.** The gateway holds the writes in a log for each table, and lays them over what queries read. The commit is one batch, as a source's transaction is. Nothing is locked before then.

## Conflicts

| Option | Outcome |
| --- | --- |
| The coordinator's check alone | Not built. It knows no keys of a batch of over 256 rows, nor any after a change of leader. Beside such a producer every transaction would fail, and drivers wrap single `UPDATE`s in one. |
| Locks from the first write on | Not built. An idle client would block producers. |
| Run the statements again under locks | Only for `/v1/sql`, whose client has seen nothing yet. |
| **Keep a hash of each row that was read, and compare after a refusal** | Chosen. Only a changed row is 40001. Each write that reads costs one more lookup. |

## DDL

| Option | Outcome |
| --- | --- |
| Refuse it within `BEGIN` | Not built. dbt, pandas and psycopg send it there. |
| Apply it at once, and fail the `ROLLBACK` | What we had. `TRUNCATE`, a failed `COPY` and a lost connection emptied the table. |
| Defer it, and send the writes after it | Not built. A crash in between would leave a new, empty table. |
| **Try it on a private catalog, and make the batch part of the catalog's change** | Chosen. Undoing and taking over scripts are deleted. |

A replacement takes two versions of the catalog, and the batch goes with the second. Other gateways may only give such a swap up. The price is that this batch passes the coordinator's backpressure, as all DDL does.

## A request that ends by reading a view

`INSERT ..; SELECT * FROM totals` has always shown the new row, and would silently stop doing so. Committing before any last query would keep the write of `INSERT ..; SELECT 1 / 0`.
So only a query that needs the commit causes it, and only after the remaining queries have been bound.

## Numbers

One run each, with two workers and epochs of 100 ms on four shared cores. The machine was busier for the second column.

| | ee39a249 | now |
| --- | --- | --- |
| One `INSERT`, median | 107 ms | 106 ms |
| A transfer of two `UPDATE`s, median | 211 ms | 106 ms |
| `executemany` of 100 rows | 10.6 s | 0.11 s |
| `executemany` of 10,000 `INSERT`s; of 1,000 `UPDATE`s | not run | 3.0 s; 7.7 s |
| `COPY` of 500,000 keyed rows within `BEGIN` | 0.24 s | 1.8 s |

With epochs of 1 ms, in six alternating runs on a busy machine, one `INSERT` of one row took 36 to 44 ms before and 35 to 49 ms after. One of 5,000 rows took 71 to 92 ms before and 78 to 119 ms after.
The newer build had other changes too, and the cause is not known.

A `COPY` within a transaction is encoded twice and has its keys indexed. Indexing only when the table is first read would save much of that, and was not tried.

## Wrong guesses

- I took the check of the catalog before each statement for free. It writes a log entry, so 500 `INSERT`s in one request took over 10 s. An open transaction now goes by the catalog's lease,
  and statements that arrived together share one call for the newest epoch.
- I expected a private catalog to be able to read a table that others have widened since. A slice with more columns is refused as damaged, so that is now 40001.
- The first commit obeyed `statement_timeout`, which turned `CREATE TABLE ..; SET statement_timeout` into an unknown outcome. PostgreSQL does not time its commits.
