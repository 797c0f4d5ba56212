# 1872: A review of new ways to lose data

An independent review tried new instances of the five kinds of loss, with every node as its own process. Its scripts are not in the repository.
*Faults* below are kills and pauses of one to three random nodes, every few seconds. No node panicked in any run.

| Kind | What was tried | Result |
| --- | --- | --- |
| Statements undo each other | Eight clients on three gateways each appended a token of their own to a row, by `UPDATE`, `ON CONFLICT`, a subquery, and a view in another pool. The keys were equal values in different spellings: `numeric`, `numeric[]`, `jsonb`, `interval`, `-0` and `char(n)`. Beside them ran faults, renames, changes of columns, and replacements and moves of views. | Each acknowledged token was there once. |
| A reply says that nothing happened | The same runs had timeouts of 5 to 60 ms, `REPEATABLE READ`, and scripts that fail between two changes of the catalog. | No token of a refused statement was there, and none with an unknown outcome was there twice. |
| The store | In those runs the store's folder was also taken away for seconds. Three backups at a time went to one place, and nearly half were killed. In two runs of the next row, about 1,000 segments, checkpoints and pages of history each were deleted or damaged for seconds, and then put back. | Each restored cluster had all that was acknowledged before the last successful backup began. Damage never reached a result. |
| A view loses what it covers | Ten to fourteen views over retentions of 1 to 4 s met about 1,000 random statements, among them `RESUME CASCADE`, moves, replacements of their sources and new retentions. There were faults, leaves, lost cache disks, stops by `max_lag`, a runaway, and a retention that was set only later. A backup was taken while a pool was stalled. | In four runs, each view had the count and the sum of all acknowledged rows, also in the restored cluster. |
| Sources and loaders | PostgreSQL ran about 6,000 random statements with savepoints, large values, changed keys, partitions, truncations and DDL. It crashed twice, among faults. Two loads under one name raced, and were killed 32 times. | All rows were equal, and each was loaded once. |
| | Twenty single changes in PostgreSQL, such as deferrable keys, swapped names, other styles of output and arrays of two dimensions | Inherited rows were skipped ([1871](1871-inherited-rows-were-skipped.md)). All else was followed, or was a named problem. |
| | What [1754](1754-a-review-of-the-sources-and-loaders.md) had left, and each sentence in the documents that speaks of a loss | [1755](1755-an-avro-long-lost-its-high-bits.md), [1756](1756-nanoseconds-were-cut-or-rounded.md) and [1757](1757-copy-misread-backslashes.md) are fixed. One sentence excused misread timestamps: [1758](1758-a-timestamp-without-a-unit.md) fixes a part of that, and **the rest is open**. |

## The newest fixes

- **[Debezium's column without a name](1750-debeziums-keys-remember-their-spelling.md)** did not show in `SELECT *`, `to_jsonb`, a natural join, an index, a view, `COPY`, the catalog, `pg_attribute` or `\d`. No statement or batch could name it.
  It still kept keys apart after `UPDATE`, `ON CONFLICT`, `ADD COLUMN`, a rename and a restore. `TRUNCATE` and a table of 1,600 columns work. Only `EXPLAIN` skips a number for it. The changed test of `kafka`'s batches is as strict as before, and now compares the keys too.
- **[The check of PostgreSQL's keys](1751-more-of-postgresqls-keys-merged.md)** refused a key that had worked ([1759](1759-a-key-of-one-bit-was-refused.md)). Reading [1752](1752-more-of-debeziums-placeholders.md) and [1753](1753-an-update-left-its-old-key.md) found nothing.
- **[A plain `numeric`](1700-each-numeric-has-its-own-scale.md)** got 520 values of up to 16,384 digits through NDJSON, CSV, all formats of `COPY`, parameters, literals, Arrow, Parquet, Avro, Debezium and PostgreSQL, also as keys and in arrays.
  They were compared as text, and again after a restart and a restore. Only Avro's zero was altered ([1870](1870-a-zero-in-avro-lost-its-places.md)). Values beyond the limits were refused, and so were those that leave over 1,000 zeros unwritten.

The review did not try S3, a failing `fsync`, a loss of power or a real broker.
