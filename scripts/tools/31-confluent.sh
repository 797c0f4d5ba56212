# Confluent's Kafka client, whose Avro serializer writes the records that tables with a schema registry are tested with.
once confluent-kafka-2.16.2 from_pypi 'confluent-kafka[avro,schemaregistry]==2.16.2'
