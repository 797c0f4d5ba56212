# 3551: The tombstone of a customer deleted an order

The cases `admitted.first_tombstone_deletes_another_row` and `admitted.tombstone_after_restart_deletes_another_row` found it. Orders were keyed by their customers, and the tombstone of customer 2 deleted order 2.

A key that is only a value was trusted unless the last row of its partition spoke against it, and that row was only in memory.

The evidence of [journal 3550](3550-kafka-keys-were-guessed-one-at-a-time.md) now covers the whole topic, and is in the log. Once it leaves no format, all such tombstones go to the table of errors. So do those that come before any row.
A batch that adds evidence is decoded again, so that a row in one partition counts for a tombstone in another.

The price is that one row with a wrong record's key stops all such deletes, until `kafka_key_format` is changed.

The test is `kafka::exactness::first_tombstone_and_tombstone_after_restart_delete_another_row`.
