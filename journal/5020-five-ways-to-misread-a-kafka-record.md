# 5020: Five ways to misread a Kafka record

A comparison with Confluent's registry and serializers found five cases. Two altered a row in silence, and three sent sound records to the table of errors, from which no later fix brings them back.

| Test | Cause | Fix |
| --- | --- | --- |
| `reference_comes_from_another_context` | A reference's subject was asked for as it stood, and the registry tries the default context first. | Each reference gets the context of the schema that has it, at every depth. An older registry leaves the subject out of its answer for an id, and is then asked for the id's subjects. |
| `protobuf_map_shifts_nested_message` | Java counts the messages that the text declares. We counted the hidden type of each map's entries too, as Python does. | Both counts are tried. A record that is a different message by each is refused. |
| `protobuf_built_in_import_refuses_records` | Serializers do not register `google/type/` and `confluent/`. | Freshet has their fields. |
| `debezium_prefix_with_hyphen_refuses_events` | The Avro library checks names, which play no part in decoding. | Its four checks are replaced by one that passes all. The type `error` is read as a record. |
| `avro_unread_uuid_refuses_record` | The library converts UUIDs and decimals while it decodes, and fails the whole datum. | It decodes with a second schema that has plain strings and bytes there. Freshet converts them, where it knows whether a column reads the field. |

**The kind behind the third and fourth** is that a schema which we could not parse made its records bad. Now it holds the table, as does one whose names can't be resolved (`a_schema_that_is_not_understood_holds_its_table`). Only an id that the registry lacks, or that is of another format than the table's, still makes a record bad. No later release could read those, so the table would wait for ever.

**What lost.**

- Counting only as Java does would misread Python's records in the same way. Refusing every record whose two counts differ by `is_map_entry` would refuse Java's default, whose registered text declares the entries with `option map_entry`. So the count goes by the places that the parser found in the text.
- Passing every UUID string on as it is would have doubled rows at the upgrade. A `TEXT` key has its UUIDs stored in lower case, and the next update would have come in capitals. So a key keeps the usual form.

**Cost.** An Avro schema with a UUID or a decimal takes twice the memory. A Protobuf schema's own text is parsed twice.
