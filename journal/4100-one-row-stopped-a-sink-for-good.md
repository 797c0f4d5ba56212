# 4100: One row stopped a sink for good

**Found by.** The cases `nul_in_a_text_stops_sink` and `long_key_stops_sink`, which [3906](3906-values-that-postgresql-cannot-store.md) had left. An independent test added `deep_document_stops_appending_sink` and `wide_row_stops_kafka_sink_for_good`.

**How it showed.** Any producer could send one row at which a sink waited, with all later changes behind it.

| Row | Cause | Fix |
| --- | --- | --- |
| A text with a NUL | PostgreSQL stores none. | The sink writes U+FFFD and the noncharacter U+FDD0. It doubles each U+FDD0 that follows a NUL or U+FFFD anyway, so no two keys merge. |
| A key of over 2,700 bytes | The sink's own `UNIQUE` constraint can't index it. | The row goes to an inheriting table with hash indexes, which is created when the first such key comes. |
| A `json` of 30,000 levels | PostgreSQL's parser runs out of stack. | A limit for batches was tried, and [undone](4110-what-a-test-of-these-fixes-found.md). The case still stands. |
| A record of 17 MB | The sink's producer had a limit of 16 MiB, whatever the topic took. | The library's limits are as high as they go, and the sink bounds its queue itself. |

**What lost, on paper.** To refuse a NUL at the input breaks what the manual promises, and leaves the stored ones. To put such rows aside would make the table differ from its view.
To replace the constraint by an index of hashes would take the index away from the user's queries, and lock a large table meanwhile.

**Cost and limits.** A text with a NUL is not stored as it is, and nor is one with U+FFFD before U+FDD0. An inheriting table escapes its parent's triggers and constraints, so a table that has any of the user's still makes the sink wait, as any other refusal by her schema does.
A sink to Kafka waits for its brokers after each 32 MiB. No cost was measured.

**Tests.** The four cases, and `sink_destinations::a_sink_gets_past_the_values_that_postgresql_cannot_store`. That had asserted the wait. It now compares the table with the view after each kind of change, and asserts the wait beside a second unique index.
