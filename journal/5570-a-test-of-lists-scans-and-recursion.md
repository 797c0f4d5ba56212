# 5570: An independent test of lists, scans, recursion and the spatial join

It covers [5540](5540-maps-on-an-idle-machine.md), [5541](5541-history-on-the-workers.md) and [5542](5542-lists-recursion-and-percentiles.md), on real processes, with PostgreSQL 18 and PostGIS as oracles.

## What was wrong

| Find | Cause | Now |
| --- | --- | --- |
| A subscriber who resumed after her list's view or schema had been swapped kept the old rows. A query whose list had lost a column stayed in error after the column came back. | A subscription followed only one of a query's relations by name, the one with the least id. | It follows all that the SQL names. |
| Under `search_path = ann, public`, a `SUBSCRIBE` read `public.watched` where a `SELECT` read `ann.watched`. | The path was narrowed to the schema of the first relation. | A query that may name several keeps the whole path, as one with `WITH` did. |
| A `UNION ALL` recursion gave 7 rows for 9, beside a `UNION` that was written alike. So did one over constants. | Steps were remembered by their text and their first plan. | They are remembered by the recursion's number in the statement. |
| A recursion over constants failed, or ran to its limit, if it read an earlier recursion over a table. | It ran while that one still stood in as empty. | Nothing is evaluated once a result is lacking. |

The first two have one root: much code took for granted that a live query names one relation.

Reading showed one more. A gateway without indexes never listed their folder again, so the draft of a killed builder could outlast `DROP TABLE`. It now lists once an hour, which no test waits for.

## What held

- **Lists:** 29 queries for four JWTs on two gateways, streamed and polled, while lists, policies, claims and views changed and nodes were killed. Each of 8,800 messages was compared with PostgreSQL's row security at its epoch. The only differences came when one subject resumed from another's epoch, for which the manual promises nothing.
- **Scans and stored indexes:** about 100 queries over 160,000 rows, in two time zones, in transactions, after changes of columns, a restore, `set-time` and an upgrade from format 4. A steady writer with late rows and a short retention ran beside kills, and lost and damaged runs. The last run left the store 31 s after the last write.
- **`FOR UPDATE`:** 771 random transactions of three sessions, with savepoints, against a model. No conflict was missed, and none was false.
- **The spatial join:** 169 random redraws, deletes, moves and kills, and then a fork, a stop, a webhook and a restore.

A wrong guess was that a merge of small batches would join slices across the end of a run. Only a backfill joins slices.
