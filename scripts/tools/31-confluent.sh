# Confluent's Kafka client, whose Avro serializer writes the records that tables with a schema registry are tested with.
once confluent-kafka-2.16.2 from_pypi 'confluent-kafka[avro,schemaregistry]==2.16.2'
# What its Protobuf serializer needs.
once googleapis-common-protos-1.70.0 from_pypi 'googleapis-common-protos==1.70.0' 'protobuf==6.32.1'
