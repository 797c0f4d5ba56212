# 1753: Debezium's update left its old key

Case: `sources.debezium_update_leaves_old_key`.

**How it showed.** An update changed a row's key from 1 to 2. The table then had both rows, and no error.

**Cause.** Only `after` was read. Debezium sends a delete and an insert if the *record's* key changes, but that may be other columns than the table's key, or none.

**Fix.** Such an update goes to the table of errors, unless the record's key has all of the table's key. There, another key in `before` is a filler for a column outside the replica identity.
Deleting the key in `before` lost as an option, since a filler of 0 would delete a sound row.

**Test.** `debezium_update_leaves_old_key`, in the gateway's `source/kafka/debezium.rs`.

**Cost.** The new row is missing until its next event, and the old one stays until somebody deletes it. Each update's `before` is parsed, which was not measured.
