# 2550: Debezium's encodings come from the schema, and units from the declaration

This supersedes [2020](2020-doubtful-units-go-to-the-errors.md) and the guess of [1758](1758-a-timestamp-without-a-unit.md).

**Problem.** The column's type chose how a value was decoded, and a count's size chose its unit. So 1970-01-22 in microseconds was stored as 2027-07-01, `deadbeef` was read as base 64,
and a flattened delete was stored as a row of NULLs. Going through Debezium's documented mappings and its PostgreSQL converter for more, I found these by reading the old code:

| Value | What it became |
| --- | --- |
| A decimal with a negative scale, or without a schema, whose base 64 is digits such as `1234` | That number |
| A decimal or a time with more places than its column, and a timestamp in a `DATE` | Rounded or cut, unless it was a key |
| A zoned time in a column without a zone | Its local time |
| An interval as a float | Seconds, where it counts microseconds |
| Bytes, bits and times in a `TEXT` | Their base 64, or their count |
| A delete from PostgreSQL, if the table's key is not the source's | A delete of the filler, 0 or `''` |
| A tombstone whose key is not UTF-8, is `Struct{..}`, or has Kafka Connect's schema | A delete of another key, or an error |

**Decision.** A schema is turned into one `Encoding` for each field, and the column only says what to convert it to. What the column would alter is refused. `debezium/values.txt` has a line for each mapping, and each line is tried as an event and as two kinds of flattened record.

Without a schema, the unit is that of the column's declared precision, so the catalog now keeps a precision of 6. Next comes the table's `timestamp_unit`. With neither, a count is read only if it can't be milliseconds and the connector has no nanoseconds.
The test sends each hour from 1950 to 1989 and a day of each month up to 9999, in each unit that each connector has by default. None is stored as another time. Before, 3,506 hours were in microseconds alone.

**Options that lost.**

- *Read microseconds in a `TIMESTAMP(0)` if milliseconds would pass the year 9999.* Today's times would work in such a column, so nobody would learn that its times from 1963 to 1978 were misread.
- *Refuse a precision that disagrees with `timestamp_unit`.* I planned that first. But a table with one `TIMESTAMP(3)` and otherwise microseconds is ordinary.
- *Apply the precision to MySQL's `TIME`.* Its connector sends microseconds whatever the precision is. A count that could be milliseconds is refused there, unless `(6)` is declared.
- *Apply a truncation.* It is in one partition, and has no order among the records of the others. It stays an error, which the status now shows.

**What no reader can see.** The connector has already lost an interval's months by default, and the leading zeros of a `bit varying`. An unsigned number that has wrapped around is a valid `BIGINT`.
Without a schema, the base 64 of a decimal may be a valid whole number for a column without places, and a declaration that is false is believed.

**Cost.** A topic of milliseconds without a schema now needs `TIMESTAMP(3)` or `timestamp_unit`.
For 300,000 keyed records of four columns on a busy machine, the gateway took these microseconds of CPU for each, in three alternating runs:

| Records | ee39a249, as released | Now, in a development profile |
| --- | --- | --- |
| Plain JSON | 0.83 to 0.93 | 1.1 to 2.1 |
| Events | 4.0 to 5.0 | 6.5 to 7.4 |
| Flattened rows | | 4.2 to 4.9 |
| Rows whose key is only in the record's key | | 2.8 to 3.6 |

The two builds have different profiles, so this does not separate the cost of the change. A profile of the events is flat: no function of ours has over 2%.
Borrowing the fields' names from the record gained nothing (6.6 to 7.1), and was not kept.
