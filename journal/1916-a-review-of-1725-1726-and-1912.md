# 1916: A review of 1725, 1726 and 1912

An independent review checked two changes of tests, and tried to break two fixes with real processes.

## The changed tests

- **The simulator ([1912](1912-the-simulator-never-cancelled-a-replan.md)) is justified.** It cancels a build on the same condition as the gateway's `is_replan_stopped`, and only after the storm. The seeds, faults and limits are as before, and no build may be left.
  It does not ask why the replan was stopped. So a needless stop of one, which used to show as a build that never ends, now passes. No client sees such a stop.
- **The SQL harness and the fuzzer ([1726](1726-a-stored-char-keeps-its-spaces.md)) are justified, and as strict.** They leave out only the last columns without a name. No view had those before, since SQL refuses an empty name.
  Every other column, each row's count and the key are still compared. The hidden values are checked only by queries that print them.

## Long names ([1725](1725-identifiers-are-cut.md))

Two bugs are in [1915](1915-a-subquery-took-one-long-name-for-another.md). The rest held:

- Tokens whose names differ only after 63 bytes are told apart, by a policy's `TO` and by `current_user` against a `text`. A column of the type `name` keeps only 63 bytes, so a policy on one can't tell them apart.
- A right to the cut name, or to another name that begins alike, allows no `SELECT`, live query, `INSERT` or `COPY`.
- A second policy whose name shares 63 bytes with another's is refused. Another long field does not fill a column, in JSON or from Debezium.

## Stored spaces ([1726](1726-a-stored-char-keeps-its-spaces.md))

The hidden column never showed: not in snapshots, resumed deltas, filters, live queries, `SUBSCRIBE`, `COPY`, `to_json`, `NATURAL JOIN` or a table's entry in the catalogs, nor after `ADD COLUMN` and `DROP COLUMN`.
A field with an empty name did not fill it. A gateway of 64 MiB sent a resumed delta of 16 MB without it, and sent nothing when only the spaces of those 60,000 rows changed.
Debezium kept the spaces of a bare `bpchar`, as a key, under a long field name, and in a value that an update left out.
