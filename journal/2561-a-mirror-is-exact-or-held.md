# 2561: A mirror is exact or held, and never breaks its source

## Values

Values were read as an `INSERT` reads them, which rounds. After a source's column had gained places, 0.0049 became 0.00 with no problem. Only keys were compared with what they became.

We could have refused every pair of types that allows a loss. That would refuse a plain `numeric` in a `NUMERIC(10, 2)`, which is common and usually exact. So the types decide only whether a value must be checked, and equal types cost one `match` for each value.
Pairs in which no value keeps its meaning are refused outright, such as an instant in a column without a zone. A table of an earlier release with such a pair keeps following, with a problem, until it needs a copy.

In three alternating runs of `scripts/bench-replication`, a first copy of a million rows took 2.9, 3.0 and 2.4 s before, and 3.3, 2.9 and 2.7 s after. The new build was less optimized, and its statement also waits to be caught up.
Unpaced pgbench gave 22,000 to 25,100 rows a second before, and 20,400 to 28,200 after. Both have equal types on the two sides. Columns that need the check were not timed.

`lc_monetary` is the one setting that we leave alone. Forcing `C` looked right, but `money` is an integer whose decimal places come from that setting, so 1,234 yen would print as $12.34.

## One bad value

It used to stop every table of its database, since all had to stay at one position.

| Option | A transaction shows in part | Unrelated tables go on |
| --- | --- | --- |
| All tables wait. | never | no |
| Only its table waits. | yes | yes |
| Send the row to a table of errors. | yes, and the mirror is wrong | yes |
| Its table is held, and so is each table that later shares a transaction with a held one. | never | yes |

We built the last. Being held is one bit of the table's mark in the log, so another gateway knows it. When a transaction is found to change both kinds of table, the batch is discarded, the other table is held at the sealed position, and the stream is read again.
That may hold a table one batch early, and needs no way to take a transaction back out of a batch.

A copy skips the stream, and so can't tell which transactions it shares. Every copy therefore includes all held tables. For the same reason a table is not held after a change of its definition, which can alter rows without a message. All tables still wait then.
The price is that a view may join a held table with a newer one, a state that PostgreSQL never had. Its `source_lag_ms` is that of the held table.

## The publication

PostgreSQL checks a published table's replica identity at every `UPDATE` and `DELETE`. On version 18, four of four such statements failed on tables with `REPLICA IDENTITY FULL` and a generated column. On any version, dropping a followed table's key did the same, for as long as Freshet followed it.

| Option | Why not |
| --- | --- |
| The follower takes the table out. | It may be in a copy for hours, or have lost its slot. |
| An event trigger, which leaves no gap. | It needs a superuser, and runs our code in every DDL statement of the user's. |
| `test_decoding`, which needs no publication. | It decodes every table, and its format is not a stable one. |
| Every gateway checks twice a second, on a connection of its own. | Chosen. |

So a gap remains: the transaction that drops the key, half a second after it, and any time in which no gateway runs. The manual gives an order of statements that avoids it.

## Asking before CREATE TABLE

Creating the table and dropping it again on a problem would have needed an undo of the whole request. Instead the request is applied to a copy of the catalog, and the follower's own inspection judges that. A server that does not answer fails nothing,
since deploys should not depend on it. The table then can't be read until its copy is complete.
