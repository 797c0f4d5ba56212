# 1752: Debezium's placeholders overwrote values

Cases: `sources.debezium_placeholder_overwrites_value` and `sources.debezium_interval_has_wrong_unit`.

**How it showed.** An update that left a large `hstore` unchanged replaced it with Debezium's placeholder. So did one of an array of floats or decimals, and of bytes whose column here is `text`.
Apart from that, a time of one hour became 3.6 s in an `interval` column, if the event had it in milliseconds.

**Cause.** The placeholder has a form for each type in the source. Only some were known, and those of bytes only for a `bytea` here. An interval was always taken for microseconds.

**Fix.** The further forms are recognized, whatever the column's type. They were taken from Debezium's source code, and not from a running connector. An interval has the unit that its schema names.

**Tests.** Both cases' names, in the gateway's `source/kafka/debezium.rs`.

**Cost.** The first 28 items of each array are parsed once more, which was not measured.
