# 1871: Inherited rows were skipped

Case: `sources.pg_inherited_rows_are_skipped`.

**How it showed.** Another table of PostgreSQL inherited from a followed one, as in the older way of partitioning. `SELECT * FROM t` showed its rows there and not here, and the status named no problem.

**Cause.** Unless a table is partitioned, Freshet copies and publishes it with `ONLY`.

**Fix.** Such a table is a problem in the status, and waits until nothing inherits from it. Temporary tables do not count, since no other session sees their rows.
Following the children too lost as an option: the parent's key does not cover them, so two of their rows could become one.

**Test.** `pg_inherited_rows_are_skipped`, in `freshet/tests/it/replication.rs`.

**Cost.** A parent's own rows can no longer be followed alone. A child that is added later makes all tables from that database wait, as any other problem of a copied table does.
