# 5031: A reader outlived the end of a doubt

**The problem.** A doubt of [5022](5022-a-table-in-doubt-keeps-no-value.md) is stored with the count of `kafka_trust_rows` that its reader knows. A reader goes on for a moment after that statement has answered. If it then stored a record that named no row, the next reader took that doubt for ended, and Debezium's next update kept an outdated value. That happened in 9 of 15 rounds, and in none with a pause of 2 s after the statement.

**The fix.** The statement counts as an alteration of the table of errors. Every batch that raises a doubt writes to that table, so the log refuses it from an earlier reader, as it does any batch for an altered table. Restarting the readers sooner would only have narrowed the window. The case is `record_just_after_trust_leaves_outdated_value`.

**The known `.proto` files** of [5020](5020-five-ways-to-misread-a-kafka-record.md) were compared with the descriptors in the packages googleapis-common-protos and confluent-kafka 2.17.0. All names, numbers and types agree. One file was missing: Python's serializer also has the decimal as `confluent/types/decimal.proto`, and a schema that imported it could not be parsed.
