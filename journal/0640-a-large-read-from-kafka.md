# 0640: A large read from Kafka stopped the table

**How it showed.** With a compressed backlog no record ever arrived, and the status stayed healthy (`kafka_backlog_stops_the_table`).

**Cause.** More than 8 MiB of text decodes into several pieces, and the reader expected one. It panicked, logged that, and read the same records again.

**Fix.** The reader takes any number of pieces. A failure to decode is now the table's problem in the status, and so is a refusal by the cluster that lasts for 5 s.

**Test.** `kafka::kafka_backlog_stops_the_table`, and `a_read_with_more_text_than_one_piece_keeps_each_keys_order` in `records.rs`.

**Cost.** None.
