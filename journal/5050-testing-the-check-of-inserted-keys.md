# 5050: Testing the check of inserted keys

This is an independent test of [5040](5040-an-insert-of-an-existing-key-fails.md). Each probe ran on real processes.

## What was found

The first three came from running 24 transactions with a time in the key on format 4, upgrading that store, and running them again.

| Find | Cause | What was done |
| --- | --- | --- |
| In an upgraded table, a transaction that fetches `now()` and inserts it three times is told of three rows and keeps one. Format 4 refused the second. So it is by way of another table. | The tracking of stale times was deleted on purpose. | 5040 says that no working program did this. But a program may meet the refusal only on some data, and handle it. The changelog said nothing, and now gives the loss and the step, `RESET (on_conflict)`. |
| `INSERT .. VALUES (DEFAULT), ('2020-01-01')` could no longer replace the second row in an upgraded table. A transaction got 40001, on every attempt. | One row with the default made all of the statement's keys count as new. | Such a statement is now treated like one with `now()` in some rows, and spares only its transaction's rows. The price is the same too: it would replace a row that another gateway has stamped with the same microsecond. |
| Two rows of one statement with one key from `now()` fail, where the last used to win. | All such keys count as new. | The refusal loses nothing. It is now in the changelog. |
| In a table without the option, two snapshots of one epoch that insert a key of `DEFAULT now()` got 23505, four times out of four. The manual promises 40001, and PostgreSQL stores both. | The binder named the stamped columns only for tables that replace. | It names them for all. Their lookups may now be put off in a pipeline, where `check_not_outdated` gives the 40001, so `executemany` does not pay a trip for each row. |
| When a rival wins, psycopg's `executemany` outside a transaction may raise `IndexError` or `OperationalError`. | The error comes at `Sync`. A deferred constraint in PostgreSQL has the same effect on it. | The manual says to use a transaction. |

`default_now_overwrites_other_inserts` left its key out of the `INSERT`, which is refused for that alone, so it now gives every column.
`stamped_insert_waits_for_workers` has more forms now, but not its first: a key of exactly `DEFAULT now()` does wait for the workers. To spare it that would bring back the check by the epoch before the time, which 5040 deleted.

## What held

- Eight clients made 13,500 rival claims through two gateways, in nine ways, under 21 kills and pauses of all roles. Every winner's rows were stored whole, no loser's were, and no 23505 was false.
  A first run showed halves of batches. Its clients had gone on using connections that psycopg had left inside a pipeline.
- 299 random pipelines, with other errors, flushes, savepoints and runs of 4,000 inserts, got the same completions, errors and stored rows as in PostgreSQL. A cancel and a timeout during the lookup stored nothing.
- Thirty pairs of equal keys, among them `1.0` and `1.00`, `0` and `-0`, padded text, `jsonb` and intervals, were duplicates in a statement, a transaction, a commit and a `COPY`.
- So were hidden rows, and rows of a stopped table after its `RESUME`. DDL in the transaction changed nothing of that. A row holds its key until the epoch that expires it, which came up to 0.3 s after its time.
- Django's `get_or_create` from four threads made each of 25 rows once.
- A limited token's `COPY` of three million rows beside a producer took 5 s and succeeded.
