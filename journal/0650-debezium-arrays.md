# 0650: The items of Debezium's arrays were not converted

**How it showed.** An item of a `timestamp[]` from 2027 became the year 58979, and the items of a `jsonb[]` became strings (`debezium_arrays_not_converted`).

**Cause.** Only whole values were converted from Debezium's encodings.

**Fix.** Each item is converted like a value of its type, by the schema of the items.

**Test.** `avro::debezium_arrays_not_converted`.

**Cost.** None.
