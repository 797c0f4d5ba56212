# 3575: An upgraded Kafka table refused its records

The cases `upgraded_table_refuses_tombstones` and `upgraded_table_refuses_all_rows` found this regression of 3550. After an upgrade, tombstones went to the table of errors and their rows stayed. Where values lacked the key, 100 of 110 rows went there.

Earlier formats kept no evidence of a topic's keys, so an imported table was treated like a new one.

The import now marks each topic that has had a batch. While such a table has no evidence, its reader first reads the last 10,000 offsets before each partition's position again, and learns from them without applying them.
If a key is in doubt even then, the table applies nothing of that batch and names the problem. A row within the same batch ends the wait, and so does `kafka_key_format`.

We rejected keeping the old release's rule for imported tables, since that rule deleted other rows. The cost is one more fetch of each partition, and that one doubtful key holds up all partitions of an imported table.

The tests are `an_imported_table_waits_for_a_key_that_a_new_one_refuses` and `only_topics_are_marked_as_imported`. The second reading and the reader's wait are checked only by cases that need the earlier release's binary.
