# 1750: Debezium's keys remember their spelling

Cases: `sources.debezium_keys_merge_by_spelling`, `sources.debezium_keys_merge_by_nanoseconds` and `sources.debezium_keys_merge_without_a_column`.

**How it showed.** Two rows of the source became one, without an error, if their keys were different texts for one value here: `'a'` and `'a '` in a `char(2)`, `'1.0'` and `'1.00'` in a `numeric`,
a UUID in two cases, or times that differed in their nanoseconds or zones. The same happened if the table's key lacked a column of the source's.

**Cause.** An event does not say whether a string is a `text` in the source, or a number or a padded `char(n)`. [No check of one record](1580-declared-places-merged-debeziums-keys.md) can tell.

**Fix.** Each row keeps a digest of how its key was spelled, and of the other fields of its record's key, in a column without a name. Before a batch is sealed, the gateway looks its keys up.
An event that would replace or delete a row with another digest goes to the table of errors. So only real collisions are refused, for every type, and after any crash.
Each value has one usual spelling. Nothing is looked up until the topic has had another, which the log records together with that batch.
Avro's timestamps in nanoseconds keep all their digits until then, so they are now rounded and not cut.
`UPDATE` keeps the digest. A row that a client has inserted has none, and any event replaces it.

**Options that lost.** Allowing one spelling for each value refuses sound tables: PostgreSQL pads a `char(n)` and MySQL does not, and SQL Server writes UUIDs in upper case.
Recording one style for each table refuses a plain `numeric` whose keys have several scales. The source's own type is in an event only if the connector is told to add it.

**Tests.** The cases' names, in the gateway's `source/kafka/records.rs` and `avro.rs`, and `avro::debezium_keys_merge_by_spelling`, which restarts the gateway in between.
A script that is not in the repository sent about 16,000 random writes and deletes, in three spellings of nine types, while every kind of node was killed, columns were added and clients updated rows. The rows and the errors were exactly those of a model.
The tests of `kafka`'s batches now expect each record's key, where they expected it to be dropped.

**Cost.** Each row takes up to nine more bytes, and the gateway keeps and parses each record's key. In one run of each on a busy machine, a backlog of 200,000 UUIDs took 1.8 s in place of 1.2 s.
In upper case, which is looked up, it took 4.3 s in place of 1.6 s. Such a table also waits while its workers are down, and the status says so after 30 s.
A key of type `jsonb` or `interval` in an unusual spelling takes a scan of the table for each batch.
If the source changes how it spells its keys, as when a `char(n)` is widened, the events for existing rows go to the table of errors until those rows are deleted. The catalog's format has changed.
