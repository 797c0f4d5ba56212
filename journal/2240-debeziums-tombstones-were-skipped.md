# 2240: Debezium's tombstones were skipped in silence

Cases: `sources.debezium_tombstone_misses_unusual_time` and `sources.debezium_tombstone_is_skipped_after_compaction`. An independent review of [2020](2020-doubtful-units-go-to-the-errors.md) found them.

**How it showed.** A deleted row stayed in the table, and the table of errors had nothing about it. That took a tombstone without its delete event, which compaction removes, and a key that was refused.
One such key is `Struct{id=1}`, as Kafka Connect's `StringConverter` writes it. Since 2020, another was a timestamp of an unusual year, although the row had been stored because its event came from PostgreSQL.

**Cause.** A refused tombstone was never reported, since its delete event was taken to have come first. And a tombstone has no `source` that could confirm a unit.

**Fix.** A tombstone's unit is not doubted, as before 2020. A tombstone that is refused goes to the table of errors, unless the record at the offset just before it has the same key.

**Tests.** Those of the cases' names, in the gateway's `source/kafka/debezium.rs` and `records.rs`.

**Cost.** A topic whose keys can't be read gets some errors that need no action: for the tombstone of a row that the table never had, and for one that is read apart from its delete event.
