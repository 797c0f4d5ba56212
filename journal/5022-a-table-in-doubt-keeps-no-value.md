# 5022: A table in doubt keeps no value

This supersedes [4453](4453-refusals-that-name-no-row.md), which left two cases open because their only sound rule is costly. A wrong row is worse than that cost.

**The problem.** Debezium leaves out a large value that an update did not change, and the row keeps the one that it has. That is outdated if a refused record had changed it. Such rows are listed, but not if the record named no row, or was refused by an earlier release.

**The fix.** Both now set the doubt that the list already had for its overflow, so every such update goes to the table of errors. The import sets it for each keyed Kafka table whose table of errors has ever had a row. That includes format 4, which listed no record without a row, and can't tell which of its tables came from format 3.
A tombstone, a truncation, and a row whose key does not fit its column cause no doubt, since they change no value of a row that the table has.

The doubt used to end only with `TRUNCATE`, which empties the views until a snapshot is through. `ALTER TABLE .. SET (kafka_trust_rows = 'true')` now ends it too. The catalog counts those statements, and the doubt is stored with the count at which it arose.

**What lost.**

- Trusting each row once it is written whole needs a mark for each row. A list would overflow in any snapshot of a real table. The hidden column for a key's spelling could also carry a count of the doubts, but a table without an `envelope` lacks it, and a stray record would still need the statement. It was not built, and is the way to make this cheaper.
- Holding the table at the first such update would lose nothing after a stray record. But a snapshot comes behind that update in the topic, so it could never arrive.
- Ending the doubt when the record leaves the table of errors is unsafe, since the manual has users empty that table.

**Cost.** After one stray record, updates that leave a large value out are refused until somebody acts. Tables that get no such updates are not affected. `debezium_in_avro_arrives_once_through_crashes` showed the size of that: four stray records without keys sent 3,185 of its updates to the errors. Its strays now have a key.

**Tests.** `record_of_no_row_leaves_outdated_value` and `refusal_before_upgrade_leaves_outdated_value`, which also end the doubt and raise it again.
