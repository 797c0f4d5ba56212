# 3553: A new Kafka table raced its topic's retention

The case `surroundings.kafka_new_table_races_retention` found it. The broker deleted a partition's oldest records between the first look at it and the first fetch, and the table stopped for good.

The first offset was sealed as a position that the table was owed.

The log now records where the partition *ended* at that first look. Until a batch has been read, the table starts at whatever is oldest, and it stops only if records from that end on are gone.
An earlier attempt also went on after some records had been read, and was taken back because that left a hole. This one only ever skips a beginning.
Sealing nothing would have been simpler, but would have hidden the loss of records that were sent after the table was created.

The test is `kafka::feed::tests::kafka_new_table_races_retention`.
