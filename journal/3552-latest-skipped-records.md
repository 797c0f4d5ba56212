# 3552: `kafka_start = 'latest'` skipped records that were sent after the reply

The cases `sources.latest_skips_records_after_creation` and `sources.other_tables_problem_skips_records` found it. A table got none of 20 records that were sent after `CREATE TABLE` was answered.

The reader chose the offsets after the statement had been applied. The statement waited for that, but gave up once any problem's text had the table's name in it.

The statement now asks every partition first, and fails if one does not answer. It writes the offsets and the topic's id into its own text, as inferred columns are written, so a staged request that is applied later has them too.
They are stored in `KafkaSource::position`, which is a new field of the catalog. A start at a time takes the same way.

The test is `kafka::exactness::latest_skips_records_after_creation`.
