# 2630: A review of the Kafka source

This reviews [2550](2550-debeziums-units-are-declared.md) and [2551](2551-a-gap-may-hide-a-tombstone.md). The cases ran on a real cluster, against stand-ins for the broker and the registry.

## What did not hold

| Fault | Now |
| --- | --- |
| A producer's transaction that never ends hides all later records, and `source_lag_ms` stayed 0. | The lag counts up to the high watermark. |
| Orders are keyed by their customers. The tombstone of customer 7 deleted order 7, and a text key such as `user-a` deleted nothing. | The row before the tombstone judges it. |
| A truncation left its rows for good, and the status said so for ten minutes. | A mark keeps the problem until `TRUNCATE` gives the table another id. |
| Plain Avro rounded typed decimals and times to the column, and a rounded tombstone deleted another row. | They are refused, as Debezium's are. |
| An outbox's row in Kafka Connect's envelope went whole into its column `payload`, and the other columns were NULL. | It is unwrapped. |
| A tombstone that could not be read was dropped in silence after any event with its key, and not only after a delete. | It is an error. |
| Today's nanoseconds from SQL Server were refused without a schema, although they can have no other unit. | They are read. |

## Decisions

**The lag counts open transactions.** A fetch can't tell whether committed records lie behind an open one. The cost is that a producer which commits once a minute shows a lag of up to a minute, and its rows are indeed that old.
Counting only from the brokers' limit on a transaction, 15 minutes by default, would have let stale rows look fresh for that long.

**A tombstone is judged by one row.** Comparing the keys of all records would decode each one twice, for topics that mostly have no tombstones. A mark in the log would need the key's Avro schema at the end of every batch.
So a queue keeps its last row, and looks at it only when a tombstone's key is a bare value. This is evidence and no proof: that row's two keys may agree by chance, and a gateway that takes over after a tombstone has no row.
I first took a key that can't be read, or an empty one, as evidence too. An existing test, whose rows have empty keys, showed that this refuses sound deletes.

**Two ambiguities stay, and the manual lists them.** Without a schema, `"1234"` is both a decimal's text and its base 64, and every count of microseconds is also one of nanoseconds.
Refusing them would refuse each number of four digits from a connector that is set up as the manual says, and each time from PostgreSQL. In both cases the column's other values go to the errors, with the setting to change.

**The registry is always asked with `?subject=`.** Without it, the answer for another context's id looks like any other. So there is no request that is both right and understood by a stand-in that can't parse a query.

## What held

The lag was 0 for an empty topic, an idle one, and one that ends in a transaction's marker, with and without a watermark. It grew with a backlog, in a restored cluster whose broker was away, and the cluster was degraded behind a lost broker, a silent one and a stopped partition.
The rows were right through `ADD COLUMN`, `SET (timestamp_unit)`, renames, `TRUNCATE`, a restore and killed gateways. A policy hid the bad records after the table and its table of errors were renamed, and after `TRUNCATE`.

## The cost of an event has not risen

2550 compares builds of two profiles. In one and the same development profile, 400,000 events of four columns with PostgreSQL's full `source`, half of them updates, took the gateway these microseconds of CPU each, alternately:

| ee39a249 | After 2550 |
| --- | --- |
| 8.25 and 7.93 | 7.93 and 8.08 |

The released build of ee39a249 took 4.5. About two fifths of the profile is in the JSON parser and a quarter in ordered maps, so a reader that passes over an event once could gain, but nothing was changed.
