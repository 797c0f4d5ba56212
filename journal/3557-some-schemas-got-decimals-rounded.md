# 3557: Some schemas got decimals and times rounded

The review of the open bugs named it, without a case. The check that a column holds all digits was planned from the schema, and only if that was itself a record. A union of records got none.

The Avro reader now notes each decimal or time as it writes it, whatever the schema's shape, and finds the columns through unions and names. A float column is checked too, as the manual promised.
Protobuf's `Timestamp` and `Duration` had no check, and now have the same. Debezium's hints are also found in a schema that is a nullable record, or only a name.

The tests are `no_shape_of_schema_gets_a_decimal_rounded` and `protobufs_time_is_rounded_to_its_column`.
