# 1756: Nanoseconds were cut in some formats and rounded in others

Case: `sources.nanoseconds_are_cut`.

**How it showed.** An instant that ends in 999 ns was one microsecond later if it came as a text than if it came as Arrow, Parquet, Avro or Debezium's `NanoTimestamp`.
So the formats did not give the same rows, and a delete in one format missed the key that another had written.

**Cause.** Texts are rounded, as in PostgreSQL. Arrow's cast and Parquet's reader of `INT96` divide, and so did our own code for Avro and Debezium.

**Fix.** All use `calendar::round_nanos`. An `INT96` is read as its twelve bytes, as an `INTERVAL` already was. Avro's nanoseconds always reach the column as a text, which was a special case for Debezium.
An interval with exactly half a microsecond still depends on how it is written, as it does in PostgreSQL.

**Tests.** `nanoseconds_are_cut`, in the tests of `formats` for Arrow and Parquet, and in the gateway's `source/kafka/debezium.rs`.

**Cost.** About half of such timestamps are one microsecond later than before, so a file that is loaded again into a table with such a key gets other keys. An `INT96` is copied once more, which was not measured.
