# 4258: Known issues that are limits

Each of these ends in a clear error or a named wait, or is what the input itself says. They are now only in the manual.

- **Nested `BETWEEN`, simple `CASE` and comparisons of rows.** Each repeats its operand. Fourteen levels were answered in 0.3 to 0.5 s on a busy machine, and forty were refused within 0.7 s.
  PostgreSQL doubles `BETWEEN` too: its plan had 688 characters at four levels and 10,289 at eight. To do better, plans need shared subexpressions, which every pass over an expression would have to know. That is speed work.
- **An enum's later labels.** Rows with them arrive, and only ordering them fails, with 22P02. Taking the labels over unasked would backfill views, which one over a retention can't have. A later column needs a statement too.
- **An upgraded Kafka table with an odd old key.** Formats 2 and 3 did not keep where a table began, so going on would be a guess at which row a tombstone means. [3370](3370-an-upgraded-table-learned-from-skipped-records.md) has the attempt.
- **A column that a batch leaves out, Debezium's values without a schema, a disk's snapshot that gets a coordinator, topics without ids, and a replay that pauses for a day.** No node can tell these from sound use.
- **An `INSERT` tells that a key is taken.** PostgreSQL tells a role that may only insert the same. The other answers would erase the columns that it leaves out, or refuse every such statement.
