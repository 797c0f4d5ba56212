# 4260: Three kinds of value changed on their way from Kafka

An independent test of the connectors found them. Each case is now a test.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `absent_protobuf_field_gets_default`, `absent_protobuf_field_refuses_record` | An absent field got its column's default, or its record was refused. | It was left out of the row's JSON. | A row has `null` for it. An absent key is still taken from the record's key. A `NOT NULL` column keeps its default, which the first fix had overlooked. Nested messages are as before. |
| `debezium_null_document_becomes_null` | The document `null` became NULL. | A row passes through NDJSON, which has one word for both. | Such values are put into the columns after decoding. Where that would be too late, as for a key or a `CHECK`, the record is refused. |
| `debezium_text_loses_trailing_spaces` | A `VARCHAR(3)` cut `'ab    '`. | Only keys were checked for that. | Other values are too, and so is a `name`. |
