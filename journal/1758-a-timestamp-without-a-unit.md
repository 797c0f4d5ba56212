# 1758: Debezium's timestamps without a unit

Cases: `sources.debezium_timestamp_has_unlikely_unit`, which is fixed, and `sources.debezium_timestamp_has_wrong_unit`, which [2020](2020-doubtful-units-go-to-the-errors.md) fixed later.

**How it showed.** In events without a schema, 9999-12-31 in milliseconds was stored as 1978-01-11, and a day of 2027 in nanoseconds as one of the year 58979. A day of 1972 in microseconds is still stored as one of 3968.

**Cause.** Debezium chooses the unit by the source column's precision, and only the schema names it. Without one, a number below 10^14 is taken for milliseconds, and any other for microseconds.

**Fix.** The first two go to the table of errors: any time on 9999-12-31 in milliseconds, and whatever is after the year 9999 in microseconds.

**Why the rest is open.** No reading of such an event is right for every source. The number 1799049600000 is 2027-01-04 from a `timestamp(3)`, and 1970-01-21 from a `timestamp(6)`, and the two events are otherwise equal.
Refusing every number that could be either would refuse all timestamps in milliseconds, which work today. Refusing only the far future would refuse placeholders such as 2999-12-31, which work too.
An option that names each column's unit would settle it, but the connector already has one: it can send its schemas.

**Tests.** `debezium_timestamp_has_unlikely_unit`, in the gateway's `source/kafka/debezium.rs`. The test `debezium_keys_merge_by_declaration` had a column in nanoseconds without a schema, and now gives it the key's schema.

**Cost.** Without a schema, microseconds in 87 seconds of 1978-01-11 go to the table of errors, and so do those after the year 9999.
