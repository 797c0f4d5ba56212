# 3550: Kafka keys were guessed one at a time

The cases `connectors.long_key_deletes_another_row`, `backlogs.long_key_overwrites_another_row` and `sources.printable_key_deletes_another_row` found it.
An eight-byte integer over 2^24 was taken for a schema's id and a datum, the integer 825,373,492 for the text `1234`, and the text `"a1"` for JSON. Tombstones then deleted other rows, and records overwrote them.

`key_as_json` chose a format from each key's bytes alone.

A topic now has one format. Each row rules out those in which its record's key is not its own, and a mark in the log keeps that evidence. A key is used only if it means the same in every format that is left and that it is well formed in.
A key that only one format fits, in a record whose value lacks it, rules out the others too. Where nothing settles the matter, `kafka_key_format` does.

We rejected keeping the last row's format, which a restart loses. We also rejected preferring the reading that is a valid value, since the bad text `abcd` would then delete row 1,633,837,924.

One rule is left: while no format has been ruled out, or all have, a JSON object of the key's columns is that object. The eight bytes `{"id":8}` are also a `bigint`, as the seeded test pointed out, but refusing them would break the usual case.

Each row of a keyed table is now parsed once more, and its record's key is decoded. That cost was not measured. A topic whose values lack the key, and whose keys are JSON strings for a `text`, needs the option. `KafkaSource` has a new stored field.

The tests are `no_record_ever_changes_another_keys_row`, with 1,500 seeds over 15 forms of key, and `kafka::exactness::printable_key_deletes_another_row`.
