# 5360: Ids after a restore, and in upserts

These are the finds of an independent test of 5340 to 5344.

## A restore repeated ids
A restored counter went on where the backup had left it. So an id that a client had already been given, and had perhaps printed or passed on, came to mean another row.

| option | outcome |
| --- | --- |
| Skip the microseconds since the backup, as epochs' numbers do | Chosen for `bigint`. An `int` would be used up by a backup that is 36 minutes old. |
| Skip a fixed count | Not enough. Two restores of one backup would give the same ids. |
| Limit how fast a counter may rise, so that a skip is sure to be enough | Not built. A `COPY` into an `int` column would be held to 100 rows a second. |
| Let each gateway skip when it first uses a counter | Not built. It can't tell a table that was unused at the backup from one that was created after the restore. |
| **The restore skips a million, and 100 for each second of the backup's age** | Chosen for the narrow types, up to a quarter of what the column has left. At that rate an `int` runs out in 249 days anyway. |

So the promise has a limit, which the manual states. A store that goes back without a restore skips nothing, since that would mean a gap at every restart of the coordinators.

## `ON CONFLICT` went by numbers that were still NULL
Rows get their numbers after the statement's query has run, and the clause is part of that query.

- A row that breaks a constraint is passed on as if its key were new, so that the statement fails. A `NOT NULL` generated column or a check over the number looked broken, but held once the number was there. So **`DO NOTHING` replaced the stored row**.
- `SET n = excluded.serial` stored NULL, and a `WHERE` over it was never true.

The clause now knows all columns that await a number. It leaves their constraints for later, and refuses to compute from them. Drawing the numbers first would lift that refusal, but needs the query run in two parts.

## What held
Each of these was compared with PostgreSQL 15, or with the clients' own records, on real processes.

- About 24,000 random queries and 400 live ones over twelve indexes: on new stores, on one from format 4, within transactions, and while workers and the coordinator were killed.
- About 4,700 random pipelines and scripts with errors and savepoints. They differed only where PostgreSQL fails a constant `10 / 0` that no row reaches.
- Producers, `COPY`, `FOR UPDATE` and upserts beside changes of columns, through seven kills.
- 3,256 queries and deletes over 120,000 skewed rows and tables of 400 batches, and 128 `COPY`s with repeated keys of eight types.
- Policies, a webhook and open screens through each kind of migration.

A cancel that meets a pipeline's commit gives 40003 in reply to its `Sync`. That is true, but psycopg then can't leave its pipeline mode, and needs a new connection.
