# 2020: A timestamp whose unit is doubtful goes to the table of errors

Cases: `sources.debezium_timestamp_has_wrong_unit` and `sources.debezium_timestamp_has_other_wrong_units`, which are fixed, and `sources.debezium_timestamp_near_1970_has_wrong_unit`, which is open.

**How it showed.** In Debezium's events without a schema, 1972-01-01 in microseconds was stored as a day of 3968. That held for all microseconds from January 1968 to March 1973, and for nanoseconds from 1968 to 1977.
In milliseconds, 9999-01-01 was stored as a day of 1978.

**Cause.** The unit is [guessed from the number's size](1758-a-timestamp-without-a-unit.md), and the guess was trusted however unlikely its result was.

**Fix.** If the guess gives a year outside 1800 to 2199, the event goes to the table of errors, unless one of these confirms it:

- The result is a common placeholder, such as 0001-01-01 or 2999-12-31.
- The column's declared precision is one for which Debezium uses that unit, or a larger one.
- The guess is microseconds, and the event comes from PostgreSQL, MySQL or MariaDB, which have no finer column.

A number that is a placeholder in milliseconds and a time of the 1970s in microseconds goes there too. No number is stored as another time than before, and the outcome depends only on the record and the table, so a replay gives the same one.

**What is still misread.** The test sends each of the 350,640 hours from 1950 to 1989 in each unit, to a plain `timestamp`.

| Unit | Hours stored as another time | Which |
| --- | --- | --- |
| milliseconds | 0 | |
| microseconds | 3,506 | from 1969-10-30 21:49 to 1970-03-26 00:08 |
| nanoseconds | 3,455 | the same, except for 51 hours around 1970-01-01 |

Outside that test, a value is misread if one of the three confirmations is false, as for a `timestamp(0)` here whose source has six places. So are milliseconds after the year 5138 that are no placeholder,
and a time of day in nanoseconds in the first 87 seconds after midnight.

**Why no reader can get the rest right.** Source A has a `timestamp(3)` column with 2027-07-01, and source B has a `timestamp(6)` column with 1970-01-22. Each has only that row, and each feeds a column that is declared `timestamp`.
Both send `{"op": "c", "after": {"id": 1, "at": 1814400000000}}`, with the same key and the same `source`, which has no types. So a reader gives both the same outcome. If it stores a time, that is wrong for one of them. If it refuses the event, it refuses A.
There is such a B for every time of A except 1970-01-01 00:00. So a reader that never misreads refuses all timestamps in milliseconds, which work today. The choice is only which years to accept: each thousand years cost one year of B.

**Options that lost.**

- *Read a doubtful number in the smaller unit.* A true date of 2500 in milliseconds, which was stored correctly, would be altered in silence.
- *Let `timestamp(6)` mean microseconds.* The catalog stores it as a plain `timestamp`, as which most users declare a column in milliseconds too. And with `time.precision.mode=connect`, Debezium sends milliseconds for any precision.
- *Remember each column's unit from earlier events.* That does not help a topic's first events, as above. And the unit does change, when the source's column is altered or two sources share a topic.
  The test `debezium_in_json_is_read_with_and_without_its_schema` has a day of 2024 in microseconds and then in milliseconds, and the second would be refused. This option was not built.

**Tests.** `debezium_timestamp_has_wrong_unit` and `debezium_keeps_timestamps_of_unusual_years`, in the gateway's `source/kafka/debezium.rs`.

**Cost.** Without a schema, a true time before 1800 or after 2199 that nothing confirms now goes to the table of errors, whose message says to send schemas. Before, it was stored correctly. Each timestamp is parsed once more, which was not measured.
